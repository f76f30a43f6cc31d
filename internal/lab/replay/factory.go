package replay

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/network"
)

// networkReloadInterval lets new clients see refreshed bootnodes without each
// of them parsing the network file.
const networkReloadInterval = time.Second

// Factory creates real clients that share nothing but the network file. Each
// has its own link. A Factory is safe for concurrent use.
type Factory struct {
	NetworkFile string
	Link        link.Config
	// MaxClockSkew bounds the random offset of each client's clock, either way.
	MaxClockSkew time.Duration

	mutex    sync.Mutex
	network  *network.Config
	loadedAt time.Time
}

// NewClient returns a client whose link and clock offset are drawn from value.
func (f *Factory) NewClient(value int64) (*client.Client, error) {
	config, err := f.loadNetwork()
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(uint64(value), 1))
	options := client.Options{WrapSocket: link.New(f.Link, random.Uint64()).WrapSocket}
	if f.MaxClockSkew != 0 {
		offset := time.Duration((2*random.Float64() - 1) * float64(f.MaxClockSkew))
		options.Now = func() time.Time { return time.Now().Add(offset) }
	}
	return client.New(config, options)
}

func (f *Factory) loadNetwork() (*network.Config, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if time.Since(f.loadedAt) > networkReloadInterval {
		config, err := network.Load(f.NetworkFile)
		if err != nil {
			return nil, err
		}
		f.network, f.loadedAt = config, time.Now()
	}
	return f.network, nil
}
