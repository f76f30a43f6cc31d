package replication

import (
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

const (
	// maxIncomingBytes and maxSenderBytes bound the transfers in progress, from
	// all senders and from one, and are divided as in transport.Quota. A claim counts
	// as one batch at most, because an announced size costs a liar nothing.
	maxIncomingBytes = 32 << 20
	maxSenderBytes   = 8 << 20
	// maxBufferedBytes bounds the received bytes in memory beyond the first MaxBatchSize of each
	// transfer. Those are never refused, so counting them would let one subnet take all.
	maxBufferedBytes = 2 * wire.MaxRecordSize
	// A transfer keeps other senders of its records waiting for claimGracePeriod
	// plus the time that its bytes take at claimRate. After that a standby sender
	// may start too, so a slow sender cannot block a key.
	claimGracePeriod = 5 * time.Second
	claimRate        = 100_000 // Bytes per second.
	// After a claim is overdue or ends without its records, its sender's claims reserve
	// nothing for claimSuspension. Otherwise it could renew a claim forever.
	claimSuspension     = 10 * time.Minute
	maxSuspendedSenders = 1024
)

// claim is the records that one incoming offer is transferring.
type claim struct {
	ids  []content.ID
	from netip.AddrPort
	size int64
	// bufferedSize is the number of bytes that the offer has delivered.
	bufferedSize atomic.Int64
	// expiry is zero if the claim is empty or its sender is suspended.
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
	// suspensionEnds is keyed by getSuspensionKey.
	suspensionEnds *simplelru.LRU[netip.AddrPort, time.Time]
}

// decideVerdicts returns the verdicts for an offer, and the claim on the records that
// it asks for. The caller must release the claim.
func (a *admission) decideVerdicts(offer *wire.Offer, from netip.AddrPort, status wire.Status, now time.Time) ([]wire.Verdict, *claim) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	granted := &claim{from: from, expiry: now.Add(claimGracePeriod)}
	a.suspendOverdueSenders(now)
	incoming := a.sumIncoming(from, now)
	fill, hasWriteFault := a.archive.GetFill(), a.archive.GetUsage().WriteFault != nil
	requestedBytes := a.archive.GetRequestedBytes(now)
	verdicts := make([]wire.Verdict, len(offer.Items))
	var paddingBytes int64 // The part of granted.size that is free again once the records are packed. It must cause no refusal.
	for index, item := range offer.Items {
		grantedSize := granted.size + a.archive.EstimateSize(int(item.Size))
		size := grantedSize
		other := a.byID[item.ID]
		distance := a.archive.GetDistance(item.ID.Position())
		isCovered := distance <= a.archive.Radius()
		priority := placement.PrioritizeCopy(status, distance, int(item.Rank), item.IsSaved)
		if status.Flags.Has(wire.FlagCutOff) && !offer.IsPublished && !item.IsRestoring {
			priority = placement.PriorityCutOff
		}
		needsNoRoom := offer.IsPublished && isCovered && a.archive.canRetain(item)
		needsTrim := isCovered && !hasWriteFault && priority == placement.PriorityEssential && a.archive.canMakeRoom(fill, item)
		if priority != placement.PriorityEssential {
			size += requestedBytes // The room that trims have made is reserved.
		}
		// The record is downloaded to verify its size, and its failed write then requests the space.
		needsNoRoom = needsNoRoom || needsTrim && requestedBytes == 0 && len(granted.ids) == 0
		// The last record may end inside the repair reserve, so that large ones still start a hand-off.
		hasRoom := func(extraBytes int64) bool {
			return fill.HasRoom(size+extraBytes, priority) && (item.IsRestoring || !a.archive.hasOnlyRepairReserve(fill, granted.size+extraBytes))
		}
		isDeferred := !item.IsRestoring && a.archive.Restoration.isReserved(fill.Capacity-fill.Used-incoming.Total-size, status.Version.Size, now)
		switch {
		case status.Flags.Has(wire.FlagSyncing):
			verdicts[index] = wire.VerdictRetry
		case status.Flags.Has(wire.FlagLeaving) || !isCovered && !item.IsLastResort:
			verdicts[index] = wire.VerdictDeclined
		case isCovered && a.archive.Has(item.ID) && !a.archive.isUnprovable(item.ID):
			verdicts[index] = wire.VerdictHeld
		case isDeferred && offer.IsPublished:
			verdicts[index] = wire.VerdictDeclined
		case isDeferred, other != nil && other.isActive(now), needsTrim && !needsNoRoom:
			verdicts[index] = wire.VerdictRetry
		case !needsNoRoom && (hasWriteFault || !hasRoom(-paddingBytes)):
			verdicts[index] = wire.VerdictDeclined
		case !isCovered:
			verdicts[index] = wire.VerdictRetry
			a.archive.RequestedRadius.Store(max(a.archive.RequestedRadius.Load(), distance))
		case !incoming.HasShareLeft(maxIncomingBytes, maxSenderBytes) || !needsNoRoom && !hasRoom(incoming.Total):
			verdicts[index] = wire.VerdictRetry
		default:
			verdicts[index] = wire.VerdictSend
			paddingBytes += grantedSize - granted.size - int64(item.Size)
			granted.ids, granted.size = append(granted.ids, item.ID), grantedSize
			a.byID[item.ID] = granted
		}
	}
	granted.expiry = granted.expiry.Add(time.Duration(min(granted.size, MaxBatchSize)) * time.Second / claimRate)
	if end, _ := a.suspensionEnds.Get(getSuspensionKey(from)); now.Before(end) || len(granted.ids) == 0 {
		granted.expiry = time.Time{}
	}
	a.claims[granted] = struct{}{}
	return verdicts, granted
}

// getSuspensionKey identifies a public sender by its subnet, because it may have many addresses there.
func getSuspensionKey(from netip.AddrPort) netip.AddrPort {
	if wire.IsPublic(from.Addr()) {
		return netip.AddrPortFrom(wire.GetSubnetPrefix(from.Addr()).Addr(), 0)
	}
	return from
}

// suspendOverdueSenders ends the reservations of each sender that has an overdue claim. Their transfers continue.
func (a *admission) suspendOverdueSenders(now time.Time) {
	for other := range a.claims {
		if !other.expiry.IsZero() && !other.isActive(now) {
			a.suspendSender(other.from, now)
		}
	}
}

func (a *admission) suspendSender(from netip.AddrPort, now time.Time) {
	key := getSuspensionKey(from)
	a.suspensionEnds.Add(key, now.Add(claimSuspension))
	for other := range a.claims {
		if getSuspensionKey(other.from) == key {
			other.expiry = time.Time{}
		}
	}
}

// sumUsage adds up the sizes of all claims. A claim always counts for its own sender and group, and in the total if isReserved.
func (a *admission) sumUsage(from netip.AddrPort, measure func(*claim) (size int64, isReserved bool)) (usage transport.Usage) {
	sender, group := transport.GetQuotaKeys(from)
	for other := range a.claims {
		size, isReserved := measure(other)
		if isReserved {
			usage.Total += size
		}
		otherSender, otherGroup := transport.GetQuotaKeys(other.from)
		if otherSender == sender {
			usage.Sender += size
		}
		if otherGroup == group {
			usage.Group += size
		}
	}
	return usage
}

func (a *admission) sumIncoming(from netip.AddrPort, now time.Time) transport.Usage {
	return a.sumUsage(from, func(other *claim) (int64, bool) { return min(other.size, MaxBatchSize), other.isActive(now) })
}

// chargeBufferedBytes adds byteCount to the memory of a claim, and reports whether its transfer may continue.
func (a *admission) chargeBufferedBytes(granted *claim, byteCount int) bool {
	if granted.bufferedSize.Add(int64(byteCount)) <= MaxBatchSize {
		return true
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	usage := a.sumUsage(granted.from, func(other *claim) (int64, bool) { return max(other.bufferedSize.Load()-MaxBatchSize, 0), true })
	return usage.HasShareLeft(maxBufferedBytes, maxBufferedBytes)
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
		a.suspendSender(granted.from, now)
	}
	for _, id := range granted.ids {
		if a.byID[id] == granted {
			delete(a.byID, id)
		}
	}
}
