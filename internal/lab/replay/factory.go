package replay

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/lab/browser"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/network"
)

// networkReloadInterval lets new clients see refreshed bootnodes without each
// of them parsing the network file.
const networkReloadInterval = time.Second

// ClientTypes lists the values of Factory.ClientType other than "".
var ClientTypes = []string{history.TypeNative, history.TypeUDPBlocked, history.TypeBrowser, browser.Chromium, browser.Firefox}

// Factory creates real clients that share nothing but the network file. Each
// has its own link. After Start, a Factory is safe for concurrent use.
type Factory struct {
	NetworkFile string
	Link        netsim.Config
	// Drivers, if any, run the links of all clients and proxies.
	Drivers link.Drivers
	// Impairer, if set, degrades the links of all clients.
	Impairer *link.Impairer
	// HasCarrier gives the clients from workload.FirstCarrierClient on one address, which a devnet's nodes see as public.
	HasCarrier bool
	// SourceAddress, if set, is the address of this host that all other clients use, and so selects their region.
	SourceAddress netip.Addr
	// MaxClockSkew bounds the random offset of each native client's clock, either way.
	MaxClockSkew time.Duration
	// Confirmations is the client.Options field of the native clients.
	Confirmations *uint64
	// ClientType "" selects the mix of the field profile on that link, and native clients on others.
	ClientType string
	// SDKBundle is the path of nuvola.min.js. It and BrowserProcessCount apply to real browsers.
	SDKBundle           string
	BrowserProcessCount int

	network  atomic.Pointer[network.Config]
	isFresh  atomic.Bool
	entries  entryProxies
	browsers *browser.Group
}

// UsesHTTPS reports whether some clients are pages or lack UDP.
func (f *Factory) UsesHTTPS() bool {
	return f.ClientType != history.TypeNative && (f.ClientType != "" || f.Link.IsField)
}

// Start starts the HTTPS proxies and the browsers, if the client types need them.
// Call Close afterwards, even after an error.
func (f *Factory) Start() error {
	if !f.UsesHTTPS() {
		return nil
	}
	config, err := network.Load(f.NetworkFile)
	if err != nil {
		return err
	}
	err = f.entries.start(f.NetworkFile, config.EntryURLs, f.Link, f.Drivers)
	if err != nil || f.ClientType != browser.Chromium && f.ClientType != browser.Firefox {
		return err
	}
	group := browser.GroupConfig{Program: f.ClientType, ProcessCount: f.BrowserProcessCount, Network: f.entries.network, Entries: f.entries.servers}
	if group.SDKBundle, err = os.ReadFile(f.SDKBundle); err != nil {
		return fmt.Errorf("read --sdk-bundle, which \"npm run build\" writes: %w", err)
	}
	config.EntryURLs = f.entries.urls
	if group.NetworkFile, err = config.Encode(); err == nil {
		f.browsers, err = browser.StartGroup(group)
	}
	return err
}

// Close reverses Start.
func (f *Factory) Close() (err error) {
	if f.browsers != nil {
		err = f.browsers.Close()
	}
	return errors.Join(err, f.entries.close())
}

// CountProxyBytes returns the bytes that the HTTPS proxies have sent, with IP and TCP headers.
func (f *Factory) CountProxyBytes() (byteCount uint64) {
	for _, proxyLink := range f.entries.links {
		uplink, _ := proxyLink.GetCounters()
		byteCount += uplink.OfferedBytes
	}
	return byteCount
}

// IsPage reports whether NewClient returns a page for value, in a devnet on the loopback interface.
func (f *Factory) IsPage(value int64) bool {
	return drawDevice(newClientRandom(value), f.Link, f.ClientType, true).IsBrowser()
}

func newClientRandom(value int64) *rand.Rand { return rand.New(rand.NewPCG(uint64(value), 1)) }

// NewClient returns a client whose type, link and clock offset are drawn from value.
func (f *Factory) NewClient(value int64) (Client, error) {
	config, d, err := f.prepareDevice(value)
	if err != nil {
		return nil, err
	}
	created := deviceClient{device: d}
	switch {
	case !d.IsBrowser():
		created.Client, err = f.newWallet(config, d)
	case f.browsers != nil:
		created.Client, err = f.browsers.OpenPage(d.Attachment)
	default:
		var socket transport.Socket
		if socket, err = transport.OpenSocket(netip.AddrPort{}, d.wrapSocket); err == nil {
			created.Client = browser.NewEmulatedPage(config, d.httpClient, socket)
		}
	}
	return created, err
}

// NewWallet is like NewClient, but always returns a native client. It needs no call of Start.
func (f *Factory) NewWallet(value int64) (*Wallet, error) {
	config, d, err := f.prepareDevice(value)
	if err != nil {
		return nil, err
	}
	d.ClientType = history.TypeNative
	return f.newWallet(config, d)
}

func (f *Factory) prepareDevice(value int64) (*network.Config, *device, error) {
	config, err := f.loadNetwork()
	if err != nil {
		return nil, nil, err
	}
	random := newClientRandom(value)
	d := drawDevice(random, f.Link, f.ClientType, len(config.Bootnodes) > 0 && config.Bootnodes[0].Address.Addr().IsLoopback())
	d.Link = f.Drivers.NewLink(d.linkConfig, d.linkSeed)
	d.Link.Impairer = f.Impairer
	if f.HasCarrier && value >= workload.FirstCarrierClient {
		d.setAddress(link.CarrierAddress)
	} else if f.SourceAddress.IsValid() {
		d.setAddress(f.SourceAddress)
	}
	d.clockOffset = time.Duration((2*random.Float64() - 1) * float64(f.MaxClockSkew))
	if f.entries.network != nil {
		d.host = f.entries.network.AddClient(d.Attachment)
		d.httpClient = d.host.NewHTTPClient(f.entries.roots)
	}
	return config, d, nil
}

func (f *Factory) newWallet(config *network.Config, d *device) (*Wallet, error) {
	options := client.Options{WrapSocket: d.wrapSocket, HTTPClient: d.httpClient, Resolver: d, Confirmations: f.Confirmations}
	if d.clockOffset != 0 {
		options.Now = func() time.Time { return time.Now().Add(d.clockOffset) }
	}
	created, err := client.New(config, options)
	if err != nil {
		return nil, err
	}
	wallet := &Wallet{Client: created, Link: d.linkConfig, factory: f}
	wallet.network.Store(config)
	return wallet, nil
}

// loadNetwork is on the timed path, so no caller waits for another's reload.
func (f *Factory) loadNetwork() (*network.Config, error) {
	if f.isFresh.CompareAndSwap(false, true) {
		time.AfterFunc(networkReloadInterval, func() { f.isFresh.Store(false) })
	} else if config := f.network.Load(); config != nil {
		return config, nil
	}
	config, err := network.Load(f.NetworkFile)
	if err != nil {
		return nil, err
	}
	if f.entries.urls != nil {
		config.EntryURLs = f.entries.urls
	}
	// An unchanged file keeps its pointer, which spares each fetch a comparison of all bootnodes.
	if !reflect.DeepEqual(config, f.network.Load()) {
		f.network.Store(config)
	}
	return f.network.Load(), nil
}
