package simulator

import (
	"cmp"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport/uplink"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

// offer is a record that any of senders may transfer to each of owners.
type offer struct {
	record          *record
	senders, owners []*node
	// ranks is parallel to owners.
	ranks   []uint8
	isPaced bool
}

// listOfferedNodes returns the owners that lack the record of the latest plan.
func (m *mesh) listOfferedNodes() (owners []*node) {
	for _, index := range m.plan.Offers {
		owners = append(owners, m.members[index])
	}
	return owners
}

// planOffer converts the latest plan, which is that of planned, and adds its share to the holders' repair rates.
func (m *mesh) planOffer(planned *record) *offer {
	planned.shortSince = cmp.Or(planned.shortSince, m.now)
	result, elapsed := &offer{record: planned, isPaced: m.plan.IsPaced()}, m.now-planned.shortSince
	for offerIndex, index := range m.plan.Offers {
		if m.isPublishing || m.view.ComputeExchangeDelay(&m.plan, planned.position, index) <= elapsed {
			result.owners, result.ranks = append(result.owners, m.members[index]), append(result.ranks, m.plan.OfferRanks[offerIndex])
		}
	}
	for _, holder := range planned.holders {
		if result.isPaced {
			holder.store.repairRate += m.view.ComputeRepairRate(&m.plan, m.recordSize, elapsed)
		}
		if m.view.ComputeOfferDelay(&m.plan, holder.Position) < elapsed+stepInterval {
			result.senders = append(result.senders, holder.node)
		}
	}
	return result
}

// sendOffers makes the transfers that can start in this step. A record gets its
// next copy only after every record with fewer copies has had its turn.
func (m *mesh) sendOffers(offers []*offer) {
	for copyCount := 0; len(offers) > 0; copyCount++ {
		offers = slices.DeleteFunc(offers, func(next *offer) bool {
			for ; next.record.copyCount <= copyCount; next.owners, next.ranks = next.owners[1:], next.ranks[1:] {
				if len(next.owners) == 0 || !m.transferRecord(next, 0, m.now+stepInterval) {
					return true
				}
			}
			return false
		})
	}
}

// findSender returns the live sender that is ready first, or nil if none is ready before deadline.
func (m *mesh) findSender(sent *offer, deadline time.Duration) (sender *store) {
	for _, holder := range sent.senders {
		readyTime := holder.store.uplinkIdleTime
		if sent.isPaced {
			readyTime = max(readyTime, holder.store.nextBatchTime)
		}
		if holder.isLive(m.now) && readyTime < deadline {
			sender, deadline = holder.store, readyTime
		}
	}
	return sender
}

// transferRecord copies a record to sent.owners[index], if that accepts it and the transfer
// can start before deadline. It reports whether a sender was ready.
func (m *mesh) transferRecord(sent *offer, index int, deadline time.Duration) (hasSender bool) {
	sender, owner := m.findSender(sent, deadline), sent.owners[index]
	if sender == nil || owner.store.downlinkIdleTime >= deadline || !m.storeCopy(sent.record, owner, sent.ranks[index]) {
		return sender != nil
	}
	m.transferredBytes += m.recordSize
	sent.record.copyCount++
	if m.isPublishing {
		return true
	}
	chargeRecord := func(idleTime *time.Duration, bytesPerSecond float64) {
		*idleTime = max(*idleTime, m.now) + time.Duration(float64(m.recordSize)/bytesPerSecond*float64(time.Second))
	}
	chargeRecord(&sender.uplinkIdleTime, float64(netsim.Reference.Uplink)*uplink.BackgroundPercent/100)
	chargeRecord(&owner.store.downlinkIdleTime, downlinkRate)
	if sent.isPaced {
		chargeRecord(&sender.nextBatchTime, max(sender.repairRate, placement.MinRepairRate))
	}
	return true
}
