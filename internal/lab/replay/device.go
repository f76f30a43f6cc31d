package replay

import (
	"math/rand/v2"
	"net/http"
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/lab/browser"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/kernelnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

const (
	// In the field profile, browserShare of the clients are browsers, and udpBlockedShare of the others have no UDP.
	browserShare, udpBlockedShare = 0.3, 0.05
	// hostsPerSubnet is a whole number of cycles of the regions.
	hostsPerSubnet = 12 * netsim.RegionCycleLength
)

// device is the machine and the link of one client.
type device struct {
	history.Profile
	kernelnet.Attachment
	linkConfig  netsim.Config
	linkSeed    uint64
	clockOffset time.Duration
	// host and httpClient are nil unless the factory has entry proxies.
	host       *kernelnet.Host
	httpClient *http.Client
}

// drawDevice gives a device on a link with regions its own address, if isOnLoopback.
func drawDevice(random *rand.Rand, config netsim.Config, clientType string, isOnLoopback bool) *device {
	d := &device{Profile: history.Profile{ClientType: clientType}}
	d.linkSeed = random.Uint64()
	d.linkConfig, d.LinkClass = config.DrawClientLink(random)
	if config.HasRegions && isOnLoopback {
		// No devnet uses 127.255.0.0/16.
		d.setAddress(netip.AddrFrom4([4]byte{127, 255, byte(random.Uint32()), byte(1 + random.IntN(hostsPerSubnet))}))
	}
	if clientType == "" && config.IsField {
		d.ClientType = drawClientType(random)
	}
	d.QueueMs = d.linkConfig.Queue.Milliseconds()
	return d
}

func (d *device) setAddress(address netip.Addr) {
	d.PublicAddress, d.Region = address, string(d.linkConfig.GetRegion(address))
}

func (d *device) getLocalRoundTrip() time.Duration {
	return d.linkConfig.GetRoundTrip(d.PublicAddress, d.PublicAddress)
}

func drawClientType(random *rand.Rand) string {
	if random.Float64() < browserShare {
		return history.TypeBrowser
	}
	if random.Float64() < udpBlockedShare {
		return history.TypeUDPBlocked
	}
	return history.TypeNative
}

// wrapSocket moves a wildcard socket to the device's address, and behind its link.
func (d *device) wrapSocket(socket transport.Socket) transport.Socket {
	if d.PublicAddress.IsValid() {
		// Where only 127.0.0.1 exists, as on macOS, all clients and nodes are in one region.
		if bound, err := d.Link.OpenSocket(d.PublicAddress, d.applyFirewall); err == nil {
			_ = socket.Close()
			return bound
		}
	}
	return d.Link.WrapSocket(d.applyFirewall(socket))
}

func (d *device) applyFirewall(socket transport.Socket) transport.Socket {
	if d.ClientType != history.TypeUDPBlocked {
		return socket
	}
	var firewall link.Filter
	firewall.SetPartition(link.Partition{DropAll: true})
	return firewall.WrapSocket(socket)
}

// deviceClient is a client on a device.
type deviceClient struct {
	Client
	device *device
}

// hasDownlink reports whether the link of fetcher acts on received packets, and so counts them.
func hasDownlink(fetcher Client) bool {
	c, hasDevice := fetcher.(deviceClient)
	return hasDevice && c.device.linkConfig.ShapesIngress()
}

// describeClient sets the fields of a completed entry that depend on the device.
func (c deviceClient) describeClient(entry *history.Entry) {
	entry.Profile = c.device.Profile
	if hasDownlink(c) {
		entry.FloorMs = workload.ToMilliseconds(c.device.computeFloor(entry))
	}
	if page, isPage := c.Client.(browser.Page); isPage {
		entry.SessionCount = page.CountOpenedSessions()
	}
}

// GetStats prefers the counters of the link, which include TCP and dropped packets.
func (c deviceClient) GetStats() client.Stats {
	stats := c.Client.GetStats()
	if hasDownlink(c) {
		uplink, downlink := c.device.Link.GetCounters()
		stats.SentBytes, stats.ReceivedBytes = uplink.OfferedBytes, downlink.OfferedBytes
	}
	return stats
}

func (c deviceClient) Close() error {
	err := c.Client.Close()
	if c.device.host != nil {
		c.device.httpClient.CloseIdleConnections()
		time.AfterFunc(link.LingerTime, c.device.host.Close)
	}
	return err
}
