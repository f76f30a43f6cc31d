package signer

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
)

const (
	probeFileName = "write-probe"
	// probeInterval bounds the writes that unauthenticated status requests cause.
	probeInterval = 100 * time.Millisecond
	// probeTimeout is below the 3 s that a rotation waits for a status.
	probeTimeout = 2 * time.Second
)

// diskProbe tells whether a signer could record a signature. A standby signer of a static ledger has no other write that would show it.
type diskProbe struct {
	path    string
	limiter *rate.Limiter
	writes  singleflight.Group
}

func newDiskProbe(path string) *diskProbe {
	return &diskProbe{path: path, limiter: rate.NewLimiter(rate.Every(probeInterval), 1)}
}

// isWritable waits for a write, which concurrent callers share. One that exceeds probeTimeout counts as failed.
func (p *diskProbe) isWritable() bool {
	finished := p.writes.DoChan("", func() (any, error) {
		time.Sleep(p.limiter.Reserve().Delay())
		return nil, errors.Join(atomicfile.Write(p.path, make([]byte, 4<<10), 0o600), os.Remove(p.path))
	})
	select {
	case result := <-finished:
		return result.Err == nil
	case <-time.After(probeTimeout):
		return false
	}
}
