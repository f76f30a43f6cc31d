package kernelnet

import (
	"fmt"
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

// namespace is a network namespace with a TUN device.
type namespace struct {
	handle, device *os.File
}

// runOnOwnThread calls action on a thread that ends afterwards, so no other goroutine runs in its namespace.
func runOnOwnThread(action func() error) error {
	result := make(chan error)
	go func() {
		runtime.LockOSThread()
		result <- action()
	}()
	return <-result
}

// createNamespace returns a namespace that owns the addresses of local.
func createNamespace(local netip.Prefix, config Config) (*namespace, error) {
	n := new(namespace)
	err := runOnOwnThread(func() (err error) {
		if n.handle, err = enterNewNamespace(); err != nil {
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
	return runOnOwnThread(func() error {
		if err := enterNamespace(n.handle); err != nil {
			return err
		}
		return action()
	})
}

// writePacket loses the packet if the namespace is closed.
func (n *namespace) writePacket(packet []byte) { _, _ = n.device.Write(packet) }

func (n *namespace) close() {
	_ = n.device.Close()
	_ = n.handle.Close()
}
