package signer

import (
	"errors"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/internal/atomicfile"
)

const (
	probeFileName = "write-probe"
	// probeInterval bounds the writes that unauthenticated status requests cause.
	probeInterval = time.Second
)

// diskProbe tells whether a signer could record a signature. A standby signer of a static ledger has no other write that would show it.
type diskProbe struct {
	path      string
	limiter   rate.Sometimes
	hasPassed atomic.Bool
}

func newDiskProbe(path string) *diskProbe {
	return &diskProbe{path: path, limiter: rate.Sometimes{Interval: probeInterval}}
}

func (p *diskProbe) isWritable() bool {
	p.limiter.Do(func() {
		p.hasPassed.Store(errors.Join(atomicfile.Write(p.path, make([]byte, 4<<10), 0o600), os.Remove(p.path)) == nil)
	})
	return p.hasPassed.Load()
}
