package replication

import (
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// maxIncomingBytes and maxSenderBytes bound the transfers in progress, from
	// all senders and from one. A claim counts as one batch at most, because an
	// announced size costs a liar nothing.
	maxIncomingBytes = 32 << 20
	maxSenderBytes   = 8 << 20
	// A transfer keeps other senders of its records waiting for claimGracePeriod
	// plus the time that its bytes take at claimRate. After that a standby sender
	// may start too, so a slow sender cannot block a key.
	claimGracePeriod = 5 * time.Second
	claimRate        = 100_000 // Bytes per second.
	// After a claim ends without its records, its sender's claims keep nobody
	// waiting for claimSuspension. Otherwise it could renew a claim forever.
	claimSuspension     = 10 * time.Minute
	maxSuspendedSenders = 1024
)

// claim is the records that one incoming offer is transferring.
type claim struct {
	ids    []content.ID
	sender netip.AddrPort
	size   int64
	// expiry is zero if the sender is suspended.
	expiry time.Time
	// isReceived is true while the records wait for the node's own disk.
	isReceived bool
}

func (c *claim) isActive(now time.Time) bool {
	return c.isReceived || now.Before(c.expiry)
}

// admission gives each offered record a verdict, and keeps one transfer per
// record. It is safe for concurrent use.
type admission struct {
	archive *Archive

	mutex  sync.Mutex
	claims map[*claim]struct{}
	byID   map[content.ID]*claim
	// suspensionEnds is keyed by claim.sender.
	suspensionEnds *simplelru.LRU[netip.AddrPort, time.Time]
}

// decideVerdicts returns the verdicts for an offer, and the claim on the records that
// it asks for. The caller must release the claim.
func (a *admission) decideVerdicts(offer *wire.Offer, from netip.AddrPort, status wire.Status, now time.Time) ([]wire.Verdict, *claim) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	granted := &claim{sender: wire.GetSenderKey(from), expiry: now.Add(claimGracePeriod)}
	incomingSize, senderSize := a.sumIncoming(granted.sender, now)
	fill, hasWriteFault := a.archive.GetFill(), a.archive.GetUsage().WriteFault != nil
	verdicts := make([]wire.Verdict, len(offer.Items))
	for index, item := range offer.Items {
		size := granted.size + a.archive.EstimateSize(int(item.Size))
		other := a.byID[item.ID]
		distance := a.archive.GetDistance(item.ID.Position())
		isCovered := distance <= a.archive.Radius()
		priority := placement.PrioritizeCopy(status, distance, int(item.Rank), item.IsSaved)
		switch {
		case status.Flags.Has(wire.FlagSyncing):
			verdicts[index] = wire.VerdictRetry
		case status.Flags.Has(wire.FlagLeaving) || !isCovered && !item.IsLastResort:
			verdicts[index] = wire.VerdictDeclined
		case isCovered && a.archive.Has(item.ID):
			verdicts[index] = wire.VerdictHeld
		case other != nil && other.isActive(now):
			verdicts[index] = wire.VerdictRetry
		case hasWriteFault || !fill.HasRoom(size, priority):
			verdicts[index] = wire.VerdictDeclined
		case !isCovered:
			verdicts[index] = wire.VerdictRetry
			a.archive.RequestedRadius.Store(max(a.archive.RequestedRadius.Load(), distance))
		case incomingSize >= maxIncomingBytes || senderSize >= maxSenderBytes || !fill.HasRoom(incomingSize+size, priority):
			verdicts[index] = wire.VerdictRetry
		default:
			verdicts[index] = wire.VerdictSend
			granted.ids, granted.size = append(granted.ids, item.ID), size
			a.byID[item.ID] = granted
		}
	}
	granted.expiry = granted.expiry.Add(time.Duration(min(granted.size, MaxBatchSize)) * time.Second / claimRate)
	if a.isSuspended(granted.sender, now) {
		granted.expiry = time.Time{}
	}
	a.claims[granted] = struct{}{}
	return verdicts, granted
}

// isSuspended reports whether sender has an overdue claim, or has recently failed to deliver one.
func (a *admission) isSuspended(sender netip.AddrPort, now time.Time) bool {
	for other := range a.claims {
		if other.sender == sender && !other.expiry.IsZero() && !other.isActive(now) {
			return true
		}
	}
	end, _ := a.suspensionEnds.Get(sender)
	return now.Before(end)
}

func (a *admission) sumIncoming(sender netip.AddrPort, now time.Time) (totalSize, senderSize int64) {
	for active := range a.claims {
		size := min(active.size, MaxBatchSize)
		if active.isActive(now) {
			totalSize += size
		}
		if active.sender == sender {
			senderSize += size
		}
	}
	return totalSize, senderSize
}

// retainClaim keeps a claim from expiring once its records have arrived.
// Otherwise a stalled disk would let further batches accumulate in memory.
func (a *admission) retainClaim(granted *claim) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	granted.isReceived = true
}

func (a *admission) releaseClaim(granted *claim, now time.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	delete(a.claims, granted)
	if slices.ContainsFunc(granted.ids, func(id content.ID) bool { return !a.archive.Has(id) }) {
		a.suspensionEnds.Add(granted.sender, now.Add(claimSuspension))
	}
	for _, id := range granted.ids {
		if a.byID[id] == granted {
			delete(a.byID, id)
		}
	}
}
