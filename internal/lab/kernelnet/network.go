// Package kernelnet runs the kernel's own TCP, and other programs, behind emulated links.
//
// Servers and clients have their sockets in separate network namespaces, whose
// only route is a TUN device. A Network reads each IP packet from there, passes it
// through the link of its source and of its destination, and writes it unchanged to
// the other namespace. Nothing changes outside these namespaces, and they end with
// the process. This needs Linux, the ip command, and the right to create a namespace.
//
// Network and Host are safe for concurrent use.
package kernelnet

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/nuvola-mesh/nuvola/internal/lab/link"
)

const ethernetMTU = 1500

var (
	clientPrefix = netip.MustParsePrefix("10.0.0.0/8")
	// Servers have loopback addresses, because the SDK lets only those refer it to a devnet's nodes.
	serverPrefix = netip.MustParsePrefix("127.1.0.0/16")
)

// Config describes a Network.
type Config struct {
	// MTU is that of the devices, so TCP needs no path discovery. 0 selects Ethernet's.
	MTU int
	// CongestionControl is a TCP algorithm such as bbr or cubic, or "" for the system's default.
	CongestionControl string
}

// Network routes packets between hosts.
type Network struct {
	config           Config
	servers, clients *namespace
	// hosts maps a netip.Addr to a *Host.
	hosts sync.Map

	mutex                  sync.Mutex
	lastServer, lastClient netip.Addr
}

// New returns a network without hosts.
func New(config Config) (n *Network, err error) {
	config.MTU = cmp.Or(config.MTU, ethernetMTU)
	n = &Network{config: config, lastServer: serverPrefix.Addr(), lastClient: clientPrefix.Addr()}
	if n.servers, err = n.startNamespace(serverPrefix); err != nil {
		return nil, err
	}
	if n.clients, err = n.startNamespace(clientPrefix); err != nil {
		n.servers.close()
		return nil, err
	}
	return n, nil
}

// Close stops the forwarding of packets.
func (n *Network) Close() {
	n.servers.close()
	n.clients.close()
}

func (n *Network) startNamespace(local netip.Prefix) (*namespace, error) {
	created, err := createNamespace(local, n.config)
	if err != nil {
		return nil, fmt.Errorf("create a network namespace for TCP, which needs Linux, ip, /dev/net/tun, and root or \"unshare --map-root-user\": %w", err)
	}
	go func() {
		buffer := make([]byte, n.config.MTU)
		for {
			length, err := created.device.Read(buffer)
			if err != nil {
				return
			}
			n.routePacket(buffer[:length])
		}
	}()
	return created, nil
}

func (n *Network) routePacket(packet []byte) {
	parsed, isValid := parsePacket(packet)
	source := n.findHost(parsed.from.Addr())
	if !isValid || source == nil {
		return
	}
	if parsed.isUDP {
		source.relayDatagram(parsed)
	} else if destination := n.findHost(parsed.to.Addr()); destination != nil {
		from, to := source.attachment.Load(), destination.attachment.Load()
		from.Link.ForwardPacket(packet, from.PublicAddress, to.PublicAddress, to.Link, destination.namespace.writePacket)
	}
}

func (n *Network) findHost(address netip.Addr) *Host {
	value, _ := n.hosts.Load(address)
	host, _ := value.(*Host)
	return host
}

// Attachment is the place of a host in the emulated Internet.
type Attachment struct {
	Link *link.Link
	// PublicAddress selects the host's region.
	PublicAddress netip.Addr
}

// Host is an IP address behind a link.
type Host struct {
	// Address is valid only inside the network.
	Address netip.Addr

	network    *Network
	namespace  *namespace
	attachment atomic.Pointer[Attachment]
	// relays maps a UDP port to a transport.Socket.
	relays sync.Map
}

// AddServer returns a host that clients can reach.
func (n *Network) AddServer(attachment Attachment) *Host {
	return n.addHost(n.allocateAddress(&n.lastServer), n.servers, attachment)
}

// AddClient returns a host that can reach servers.
func (n *Network) AddClient(attachment Attachment) *Host {
	return n.addHost(n.allocateAddress(&n.lastClient), n.clients, attachment)
}

// AddIsolatedClient returns a client with its own namespace, in which programs
// need not bind an address. Its own loopback is 127.0.0.0/16, and its datagrams to
// the rest of 127.0.0.0/8 are relayed to the loopback of this process.
func (n *Network) AddIsolatedClient(attachment Attachment) (*Host, error) {
	address := n.allocateAddress(&n.lastClient)
	created, err := n.startNamespace(netip.PrefixFrom(address, address.BitLen()))
	if err != nil {
		return nil, err
	}
	return n.addHost(address, created, attachment), nil
}

func (n *Network) allocateAddress(last *netip.Addr) netip.Addr {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	*last = last.Next()
	return *last
}

func (n *Network) addHost(address netip.Addr, namespace *namespace, attachment Attachment) *Host {
	host := &Host{Address: address, network: n, namespace: namespace}
	host.SetAttachment(attachment)
	n.hosts.Store(address, host)
	return host
}

// SetAttachment moves the host, which ends its UDP flows.
func (h *Host) SetAttachment(attachment Attachment) {
	h.attachment.Store(&attachment)
	h.closeRelays()
}

// Close removes the host from its network.
func (h *Host) Close() {
	h.network.hosts.Delete(h.Address)
	h.closeRelays()
	if h.namespace != h.network.clients && h.namespace != h.network.servers {
		h.namespace.close()
	}
}

// RunInNamespace calls action on a thread whose new sockets and processes belong to
// the host's namespace. All of its hosts share that thread, so action must not block.
func (h *Host) RunInNamespace(action func() error) error { return h.namespace.run(action) }

// DialContext opens a TCP connection to an IP address and port.
func (h *Host) DialContext(ctx context.Context, _, address string) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: h.Address.AsSlice()}, KeepAlive: -1}
	// The socket is replaced before it is bound, so the handshake needs no thread in the namespace.
	dialer.Control = func(_, _ string, raw syscall.RawConn) (replaceErr error) {
		controlErr := raw.Control(func(descriptor uintptr) {
			replaceErr = h.RunInNamespace(func() error { return replaceSocket(descriptor) })
		})
		return cmp.Or(controlErr, replaceErr)
	}
	return dialer.DialContext(ctx, "tcp4", address)
}

// Listen accepts TCP connections at any port of the host's address.
func (h *Host) Listen() (listener net.Listener, err error) {
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	err = h.RunInNamespace(func() (err error) {
		listener, err = config.Listen(context.Background(), "tcp4", netip.AddrPortFrom(h.Address, 0).String())
		return err
	})
	return listener, err
}
