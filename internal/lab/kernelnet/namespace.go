package kernelnet

import (
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
)

const deviceName = "tun0"

// namespaceSettings are files under /proc/sys/net/ipv4, of which each namespace has its own.
var namespaceSettings = map[string]string{
	// Loopback addresses can cross the device.
	"conf/all/route_localnet": "1",
	// A connection inherits no window or round-trip time from an earlier one.
	"tcp_no_metrics_save": "1",
}

// namespace is a network namespace with a TUN device, and the one thread that runs in it.
type namespace struct {
	device io.ReadWriteCloser
	tasks  chan func()
	closed chan struct{}
}

// createNamespace returns a namespace that owns the addresses of local.
func createNamespace(local netip.Prefix, config Config) (*namespace, error) {
	n := &namespace{tasks: make(chan func()), closed: make(chan struct{})}
	go n.runTasks()
	err := n.run(func() (err error) {
		if err := enterNewNamespace(); err != nil {
			return err
		}
		if n.device, err = openDevice(); err != nil {
			return err
		}
		return configureNamespace(local, config)
	})
	if err != nil {
		n.close()
		return nil, err
	}
	return n, nil
}

// runTasks never unlocks its thread, so the thread ends with it and runs no other goroutine.
func (n *namespace) runTasks() {
	runtime.LockOSThread()
	for {
		select {
		case task := <-n.tasks:
			task()
		case <-n.closed:
			return
		}
	}
}

func configureNamespace(local netip.Prefix, config Config) error {
	for name, value := range namespaceSettings {
		if err := os.WriteFile("/proc/sys/net/ipv4/"+name, []byte(value), 0); err != nil {
			return err
		}
	}
	// The device's queue must not drop packets while its reader is descheduled.
	script := fmt.Sprintf(`link set lo up
address delete 127.0.0.1/8 dev lo
address add 127.0.0.1/16 dev lo
route add local %[2]s dev lo
link set %[1]s mtu %[4]d txqueuelen 10000 addrgenmode none
link set %[1]s up
address add %[3]s dev %[1]s
route add default dev %[1]s`, deviceName, local, local.Addr(), config.MTU)
	if config.CongestionControl != "" {
		script += fmt.Sprintf(" congctl %q", config.CongestionControl)
	}
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(script)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("ip: %w: %s", err, output)
	}
	return nil
}

func (n *namespace) run(action func() error) error {
	result := make(chan error, 1)
	select {
	case n.tasks <- func() { result <- action() }:
		return <-result
	case <-n.closed:
		return net.ErrClosed
	}
}

// writePacket loses the packet if the namespace is closed.
func (n *namespace) writePacket(packet []byte) { _, _ = n.device.Write(packet) }

func (n *namespace) close() {
	if n.device != nil {
		_ = n.device.Close()
	}
	close(n.closed)
}
