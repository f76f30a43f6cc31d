package replay

import (
	"math/rand/v2"
	"reflect"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/netsim"
	"github.com/nuvola-mesh/nuvola/network"
)

// networkReloadInterval lets new clients see refreshed bootnodes without each
// of them parsing the network file.
const networkReloadInterval = time.Second

// Factory creates real clients that share nothing but the network file. Each
// has its own link. A Factory is safe for concurrent use.
type Factory struct {
	NetworkFile string
	Link        netsim.Config
	// MaxClockSkew bounds the random offset of each client's clock, either way.
	MaxClockSkew time.Duration

	network atomic.Pointer[network.Config]
	isFresh atomic.Bool
}

// NewClient returns a client whose link and clock offset are drawn from value.
func (f *Factory) NewClient(value int64) (*Wallet, error) {
	config, err := f.loadNetwork()
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(uint64(value), 1))
	linkConfig, _ := f.Link.DrawClientLink(random)
	options := client.Options{WrapSocket: link.New(linkConfig, random.Uint64()).WrapSocket}
	if f.MaxClockSkew != 0 {
		offset := time.Duration((2*random.Float64() - 1) * float64(f.MaxClockSkew))
		options.Now = func() time.Time { return time.Now().Add(offset) }
	}
	created, err := client.New(config, options)
	if err != nil {
		return nil, err
	}
	wallet := &Wallet{Client: created, factory: f}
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
	// An unchanged file keeps its pointer, which spares each fetch a comparison of all bootnodes.
	if !reflect.DeepEqual(config, f.network.Load()) {
		f.network.Store(config)
	}
	return f.network.Load(), nil
}
