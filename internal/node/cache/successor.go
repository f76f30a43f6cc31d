package cache

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// The fill of a successor starts after minSuccessorDelay and a random part of successorSpread. With 12 s between
// blocks, the crowd for one block has then ended, and that for the next has not begun.
const (
	minSuccessorDelay = 5 * time.Second
	successorSpread   = 3 * time.Second
)

// ScheduleSuccessor fetches the block hash before its crowd arrives. The wallet at reader, whose address must be
// validated, reads the cached block before it. That counts as an invitation of its host. selectSeeds returns the peers
// to ask first. It reports whether it has scheduled the fill.
func (f *Filler) ScheduleSuccessor(
	hash ledger.Hash, reader netip.AddrPort, selectSeeds func() []wire.Contact, now time.Time,
) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	host := wire.GetSenderKey(reader)
	if hash == f.successorHash || !f.isHostDue(host, now) {
		return false
	}
	f.successorHash = hash
	f.acceptTimes.Add(host, now)
	go func() {
		if !timing.Sleep(f.ctx, minSuccessorDelay+rand.N(successorSpread)) {
			return
		}
		invitation := Invitation{Hash: hash, Seeds: selectSeeds()}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.startFill(invitation, time.Now())
	}()
	return true
}
