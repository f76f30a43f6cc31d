//go:build linux

// Package netns runs real processes on hosts with the networks that phones have.
// The test executes itself again in new network and mount namespaces, so no packet
// or setting leaves them. That namespace is the Internet, and each host has another.
package netns

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

const (
	isolationVariable = "NUVOLA_TEST_IS_ISOLATED"
	// nat64Prefix is network-specific, so a client cannot guess it.
	nat64Prefix = "2001:db8:64::"
)

var requireNoError = testmesh.RequireNoError

func TestMain(m *testing.M) {
	if os.Getenv(isolationVariable) == "" {
		isolated := exec.Command(os.Args[0], os.Args[1:]...)
		isolated.Env, isolated.Stdout, isolated.Stderr = append(os.Environ(), isolationVariable+"=1"), os.Stdout, os.Stderr
		isolated.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNET | syscall.CLONE_NEWNS}
		if _ = isolated.Run(); isolated.ProcessState != nil {
			os.Exit(isolated.ProcessState.ExitCode())
		}
	}
	const parallelCount = 8 // The subtests mostly wait.
	harness.RunTests(m, parallelCount)
}

// host is the prefix of the commands that run on it. nil is the Internet.
type host []string

func (h host) runScript(t *testing.T, format string, arguments ...any) {
	t.Helper()
	script := fmt.Sprintf(format, arguments...)
	if result := harness.StartArgv(t, append(h, "sh", "-ec", script)...).Wait(t); result.ExitCode != 0 {
		t.Fatalf("%s: %s", script, result.Stderr)
	}
}

func (h host) startNuvola(t *testing.T, networkFile, arguments string) *harness.Command {
	return harness.StartArgv(t, append(append(append(h, harness.BuildExecutable(t, "nuvola")), strings.Fields(arguments)...), "--network", networkFile)...)
}

// startInternet gives the namespace the addresses 10.1.0.0/24, and a resolver for names that is DNS64 over IPv6.
func startInternet(t *testing.T) {
	if os.Getenv(isolationVariable) == "" {
		t.Skip("creating network and mount namespaces is not permitted")
	}
	for _, program := range []string{"ip", "tc", "nft", "nsenter"} {
		testfixture.FindProgram(t, program)
	}
	t.Setenv("NO_PROXY", "*")
	host(nil).runScript(t, "ip link set lo up; ip address replace 10.1.0.1/24 dev lo")
	host(nil).runScript(t, "ip address replace 2001:db8::53 dev lo nodad")
	path := filepath.Join(t.TempDir(), "resolv.conf")
	requireNoError(t, errors.Join(
		os.WriteFile(path, []byte("nameserver 10.1.0.53\nnameserver 2001:db8::53\n"), 0o644),
		syscall.Mount(path, "/etc/resolv.conf", "", syscall.MS_BIND, "")))
	t.Cleanup(func() { requireNoError(t, syscall.Unmount("/etc/resolv.conf", 0)) })
	for _, address := range []string{"10.1.0.53:53", "[2001:db8::53]:53"} {
		server := listenUDP(t, address)
		go readDatagrams(server, func(query []byte, from netip.AddrPort) {
			_, _ = server.WriteToUDPAddrPort(answerQuery(query, from.Addr().Is6()), from)
		})
	}
}

// answerQuery knows node-N.test, example.com and ipv4only.arpa.
func answerQuery(query []byte, isDNS64 bool) []byte {
	var message dnsmessage.Message
	if message.Unpack(query) != nil || len(message.Questions) != 1 {
		return nil
	}
	question := message.Questions[0]
	address := map[string]string{"ipv4only.arpa.": "192.0.0.170", "example.com.": entryAddress}[question.Name.String()]
	var index int
	if _, err := fmt.Sscanf(question.Name.String(), "node-%d.test.", &index); err == nil {
		address = getNodeAddress(index).Addr().String()
	}
	message.Response, message.RecursionAvailable = true, true
	switch header := (dnsmessage.ResourceHeader{Name: question.Name, Class: question.Class}); {
	case address == "":
		message.RCode = dnsmessage.RCodeNameError
	case question.Type == dnsmessage.TypeA:
		message.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AResource{A: netip.MustParseAddr(address).As4()}}}
	case question.Type == dnsmessage.TypeAAAA && isDNS64:
		message.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AAAAResource{AAAA: netip.MustParseAddr(nat64Prefix + address).As16()}}}
	}
	answer, _ := message.Pack()
	return answer
}

func listenUDP(t *testing.T, address string) *net.UDPConn {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.MustParseAddrPort(address)))
	requireNoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	return socket
}

func readDatagrams(socket *net.UDPConn, handle func([]byte, netip.AddrPort)) {
	for buffer := make([]byte, 2048); ; {
		size, from, err := socket.ReadFromUDPAddrPort(buffer)
		if err != nil {
			return
		}
		handle(buffer[:size], from)
	}
}

// startTranslator is a stateful NAT64 for the datagrams to target.
func startTranslator(t *testing.T, target netip.AddrPort) {
	host(nil).runScript(t, "ip address add %s%v dev lo nodad", nat64Prefix, target.Addr())
	inside, bindings := listenUDP(t, fmt.Sprintf("[%s%v]:%d", nat64Prefix, target.Addr(), target.Port())), map[netip.AddrPort]*net.UDPConn{}
	go readDatagrams(inside, func(datagram []byte, from netip.AddrPort) {
		if bindings[from] == nil {
			bindings[from] = listenUDP(t, "10.1.0.64:0")
			go readDatagrams(bindings[from], func(reply []byte, _ netip.AddrPort) { _, _ = inside.WriteToUDPAddrPort(reply, from) })
		}
		_, _ = bindings[from].WriteToUDPAddrPort(datagram, target)
	})
}

// addHost returns a host without an address. Its device "uplink" leads to the
// Internet's device "hostN", which has 10.2.N.1/24 and 2001:db8:N::1/64.
func addHost(t *testing.T, number int) host {
	holder := exec.Command("sleep", "600")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	requireNoError(t, holder.Start())
	t.Cleanup(func() { _ = errors.Join(holder.Process.Kill(), holder.Wait()) })
	host(nil).runScript(t, `ip link add name host%[1]d up type veth peer name uplink netns %[2]d
		ip address add 10.2.%[1]d.1/24 dev host%[1]d; ip address add 2001:db8:%[1]d::1/64 dev host%[1]d nodad`, number, holder.Process.Pid)
	added := host{"nsenter", "--net", "--target", strconv.Itoa(holder.Process.Pid)}
	added.runScript(t, "ip link set lo up; ip link set uplink up")
	return added
}

// setAddress replaces the host's addresses with that of prefix, whose first address is the router.
func (h host) setAddress(t *testing.T, prefix string) {
	h.runScript(t, "ip address flush dev uplink scope global; ip address add %s dev uplink nodad; ip route replace default via %v",
		prefix, netip.MustParsePrefix(prefix).Masked().Addr().Next())
}
