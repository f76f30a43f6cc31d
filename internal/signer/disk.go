package signer

import (
	"errors"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/internal/atomicfile"
)

const (
	probeFileName = "write-probe"
	// probeInterval bounds the writes that unauthenticated status requests cause.
	probeInterval = 100 * time.Millisecond
	// probeTimeout keeps a slow fsync from making a status request time out.
	probeTimeout = 500 * time.Millisecond
)

// diskProbe tells whether a signer could record a signature. A standby signer of a static ledger has no other write that would show it.
type diskProbe struct {
	path      string
	limiter   *rate.Limiter
	writes    singleflight.Group
	hasFailed atomic.Bool
}

func newDiskProbe(path string) *diskProbe {
	return &diskProbe{path: path, limiter: rate.NewLimiter(rate.Every(probeInterval), 1)}
}

// isWritable waits for a write, which concurrent callers share. After probeTimeout, it reports the previous one.
func (p *diskProbe) isWritable() bool {
	finished := p.writes.DoChan("", func() (any, error) {
		time.Sleep(p.limiter.Reserve().Delay())
		err := errors.Join(atomicfile.Write(p.path, make([]byte, 4<<10), 0o600), os.Remove(p.path))
		p.hasFailed.Store(err != nil)
		return nil, err
	})
	select {
	case <-finished:
	case <-time.After(probeTimeout):
	}
	return !p.hasFailed.Load()
}
