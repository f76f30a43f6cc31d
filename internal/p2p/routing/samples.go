package routing

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

// A sample is a random node outside the table that has just answered a ping. Only referrals use samples. A node that
// refers many wallets, such as a seed, would otherwise send them all to its few peers. See journal/near-buckets.md.

const (
	// A sample is not probed again, so it expires before churn or a change of its status is likely.
	sampleLifetime = time.Minute
	// maxSamplesPerSlot exceeds a slot's mean share of the samples in a sampleLifetime.
	maxSamplesPerSlot = 256
	// minSamplingDepth is that of a mesh of 1,024 nodes. A table holds much of a smaller one.
	minSamplingDepth = 3
	// A referral draws from maxHoldersPerRound of each round's samples. An honest source yields about that many near
	// slot holders or more, and a dishonest one could make all samplesPerRound its own.
	maxHoldersPerRound = 3
)

// selectSamplingSource returns a usable peer in the far bucket of target, and the length of that bucket's prefix.
func (t *Table) selectSamplingSource(target uint64, now time.Time) (source wire.Contact, bitCount int, isFound bool) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if t.depth < minSamplingDepth || t.isNeighbor(target) {
		return wire.Contact{}, 0, false
	}
	bitCount = t.getBucketBits(target)
	sources := t.appendSample(nil, target, bitCount, 1, SharedRandom, now)
	if len(sources) == 0 {
		return wire.Contact{}, 0, false
	}
	return sources[0], bitCount, true
}

// recordSample notes the answer of contact, unless it is a peer or exceeds the subnet limits of its bucket.
// The samples of one round have the same now.
func (t *Table) recordSample(contact wire.Contact, status wire.Status, roundTrip time.Duration, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeSample(contact)
	if t.findPeer(contact) != nil || t.isExcluded(contact, &status) ||
		status.Flags.Has(wire.FlagLeaving) || status.Flags.Has(wire.FlagSyncing) {
		return
	}
	subnets := placement.SubnetCounter{Limits: t.limits}
	bucket, _ := t.getBucket(contact.Position)
	for _, peer := range slices.Concat(bucket, t.listBucketSamples(contact.Position, now)) {
		subnets.Add(peer.getHost())
	}
	if !subnets.HasRoom(contact.Address.Addr()) {
		return
	}
	status.NearRadius = 0
	sample := &Peer{Contact: contact, Status: status, FirstSeen: now, LastSeen: now}
	sample.minRoundTrip.addSample(roundTrip, now)
	slot := wire.GetNodeSlot(contact.Position)
	kept := t.getSamples(slot, now)
	t.samples[slot] = append(slices.Clone(kept[max(len(kept)+1-maxSamplesPerSlot, 0):]), sample)
}

func (t *Table) findSampleIndex(contact wire.Contact) int {
	return slices.IndexFunc(t.samples[wire.GetNodeSlot(contact.Position)], func(sample *Peer) bool {
		return sample.Position == contact.Position && sample.PublicKey == contact.PublicKey
	})
}

func (t *Table) removeSample(contact wire.Contact) {
	if index := t.findSampleIndex(contact); index >= 0 {
		slot := wire.GetNodeSlot(contact.Position)
		t.samples[slot] = slices.Delete(t.samples[slot], index, index+1)
	}
}

// findReferredPeer returns the peer or the sample with contact's key, or nil.
func (t *Table) findReferredPeer(contact wire.Contact) *Peer {
	if peer := t.findPeer(contact); peer != nil {
		return peer
	}
	if index := t.findSampleIndex(contact); index >= 0 {
		return t.samples[wire.GetNodeSlot(contact.Position)][index]
	}
	return nil
}

// getSamples returns the samples of slot that have neither expired nor preceded the current outage, oldest first.
func (t *Table) getSamples(slot int, now time.Time) []*Peer {
	samples := t.samples[slot]
	for len(samples) > 0 &&
		(now.Sub(samples[0].LastSeen) >= sampleLifetime || samples[0].LastSeen.Before(t.reports.outageTime)) {
		samples = samples[1:]
	}
	return samples
}

// listBucketSamples returns the samples that share a bucket and a slot with position.
func (t *Table) listBucketSamples(position uint64, now time.Time) (samples []*Peer) {
	bitCount := t.getBucketBits(position)
	for _, sample := range t.getSamples(wire.GetNodeSlot(position), now) {
		if placement.CountCommonBits(sample.Position, position) >= bitCount {
			samples = append(samples, sample)
		}
	}
	return samples
}

// drawSlotSamples returns up to maxHoldersPerRound random near holders of slot from each round.
func (t *Table) drawSlotSamples(slot int, firstNumber uint64, now time.Time) (drawn []*Peer) {
	var holders []*Peer
	for _, sample := range t.getSamples(slot, now) {
		if t.isNear(sample) && sample.Status.SlotStart.Covers(firstNumber) {
			holders = append(holders, sample)
		}
	}
	slices.SortFunc(holders, func(a, b *Peer) int { return a.LastSeen.Compare(b.LastSeen) })
	for len(holders) > 0 {
		count := 1
		for count < len(holders) && holders[count].LastSeen.Equal(holders[0].LastSeen) {
			count++
		}
		drawn = append(drawn, SampleSlice(holders[:count], maxHoldersPerRound)...)
		holders = holders[count:]
	}
	return drawn
}

// mixSlotSamples returns up to count holders of slot from firstNumber on. Each is a random near sample, or the next
// of peers, which are best first. The next of peers weighs as much as count samples if it is near.
func (t *Table) mixSlotSamples(peers []*Peer, slot int, firstNumber uint64, count int, now time.Time) []*Peer {
	samples := t.drawSlotSamples(slot, firstNumber, now)
	if len(samples) == 0 {
		return peers
	}
	mixed := make([]*Peer, 0, count)
	for len(mixed) < count && len(samples)+len(peers) > 0 {
		peerWeight := 0
		if len(peers) > 0 && (t.isNear(peers[0]) || len(samples) == 0) {
			peerWeight = count
		}
		if index := rand.N(len(samples) + peerWeight); index < len(samples) {
			mixed = append(mixed, samples[index])
			samples = slices.Delete(samples, index, index+1)
		} else {
			mixed = append(mixed, peers[0])
			peers = peers[1:]
		}
	}
	return mixed
}
