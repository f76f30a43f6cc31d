package replication

import (
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// maxIncomingBytes bounds the records that a node buffers. One larger record is admitted alone.
	maxIncomingBytes = 16 << 20
	// A transfer keeps other senders of its records waiting for claimGracePeriod
	// plus the time that its bytes take at claimRate. After that a standby sender
	// may start too, so a slow sender cannot block a key.
	claimGracePeriod = 5 * time.Second
	claimRate        = 100_000 // Bytes per second.
)

// claim is the records that one incoming offer is transferring.
type claim struct {
	ids    []content.ID
	size   int64
	expiry time.Time
}

// admission gives each offered record a verdict, and keeps one transfer per
// record. It is safe for concurrent use.
type admission struct {
	archive *Archive

	mutex  sync.Mutex
	claims map[*claim]struct{}
	byID   map[content.ID]*claim
}

// decide returns the verdicts for an offer, and the claim on the records that
// it asks for. The caller must release the claim.
func (a *admission) decide(offer *wire.Offer, flags wire.Flags, now time.Time) ([]wire.Verdict, *claim) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	incomingSize := a.sumIncoming(now)
	usage := a.archive.GetUsage()
	fill := placement.Fill{Used: usage.RecordBytes + incomingSize, Capacity: usage.RecordCapacity}
	granted := &claim{expiry: now.Add(claimGracePeriod)}
	verdicts := make([]wire.Verdict, len(offer.Items))
	for index, item := range offer.Items {
		size := granted.size + a.archive.EstimateSize(int(item.Size))
		other := a.byID[item.ID]
		switch {
		case flags.Has(wire.FlagSyncing):
			verdicts[index] = wire.VerdictRetry
		case flags.Has(wire.FlagLeaving) || !a.archive.Covers(item.ID.Position()):
			verdicts[index] = wire.VerdictDeclined
		case a.archive.Has(item.ID):
			verdicts[index] = wire.VerdictHeld
		case other != nil && now.Before(other.expiry):
			verdicts[index] = wire.VerdictRetry
		case !fill.HasRoom(size, offer.IsUrgent):
			verdicts[index] = wire.VerdictDeclined
		case incomingSize+size > maxIncomingBytes && incomingSize+granted.size > 0:
			verdicts[index] = wire.VerdictRetry
		default:
			verdicts[index] = wire.VerdictSend
			granted.ids, granted.size = append(granted.ids, item.ID), size
			a.byID[item.ID] = granted
		}
	}
	granted.expiry = granted.expiry.Add(time.Duration(min(granted.size, MaxBatchSize)) * time.Second / claimRate)
	a.claims[granted] = struct{}{}
	return verdicts, granted
}

func (a *admission) sumIncoming(now time.Time) (size int64) {
	for active := range a.claims {
		if now.Before(active.expiry) {
			size += active.size
		}
	}
	return size
}

func (a *admission) release(granted *claim) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.claims, granted)
	for _, id := range granted.ids {
		if a.byID[id] == granted {
			delete(a.byID, id)
		}
	}
}
