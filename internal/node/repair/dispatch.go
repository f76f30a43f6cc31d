package repair

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/liveness"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
)

const (
	// maxTaskSize bounds the records of one task, and so its memory and duration.
	maxTaskSize = 4096
	// A peer that answers pings but fails maxFailureCount tasks of one kind in a row owns nothing
	// for exclusionDuration. That is no ban: it proves nothing, and the peer still serves reads.
	maxFailureCount   = 4
	failureBackoff    = 2 * time.Second
	exclusionDuration = 10 * time.Minute
	// A busy reply comes at once, so it takes more of them to last about a minute.
	maxBusyCount = 8
)

// taskKind is the kind of exchange that a task has with a partner.
type taskKind uint8

const (
	taskInquiry taskKind = iota
	taskOffer
	taskChallenge
	taskHeartbeat
	taskKindCount
)

// recipient is a partner as a task sees it without the mutex.
type recipient struct {
	wire.Contact
	table   *routing.Table
	partner *partner
}

func (p *partner) getRecipient() recipient {
	return recipient{p.Contact, p.table, p}
}

// demand is what all pages need from one partner.
type demand struct {
	// sharesRecords is false if the peer has only said that it lacks records, and is due none.
	sharesRecords, hasClaims, hasInquiries bool
	// hasNegativeAnswers is true if the peer is believed to lack or decline a record.
	hasNegativeAnswers bool
	// offerOrder is the lowest getOfferOrder of its offers, or noOffer.
	offerOrder int
}

const noOffer = math.MaxInt

// sumDemands returns the demand on each partner that the plans depend on.
func (r *Repairer) sumDemands() map[*partner]*demand {
	demands := make(map[*partner]*demand)
	for _, listed := range r.pages.pages {
		for index := range listed.holdings {
			known := &listed.holdings[index]
			sum := demands[known.partner]
			if sum == nil {
				sum = &demand{offerOrder: noOffer}
				demands[known.partner] = sum
			}
			sum.sharesRecords = sum.sharesRecords || known.held|known.inquiries|known.offers != 0 || known.known == 0
			sum.hasClaims, sum.hasInquiries = sum.hasClaims || known.held != 0, sum.hasInquiries || known.inquiries != 0
			sum.hasNegativeAnswers = sum.hasNegativeAnswers || known.known&^known.held&known.consulted != 0
			for slot := range known.offers.listSlots() {
				sum.offerOrder = min(sum.offerOrder, listed.getOfferOrder(slot))
			}
		}
	}
	return demands
}

// dispatchTasks starts a task for each idle partner that has work. The caller holds the mutex.
func (r *Repairer) dispatchTasks(ctx context.Context, current *pass) {
	demands := r.sumDemands()
	var offering []*partner
	for _, known := range r.partners {
		sum := demands[known]
		if (sum == nil || sum.offerOrder == noOffer) && !known.isPostponementOverdue(current.now) {
			known.postponedSince = time.Time{} // Another holder has delivered the postponed records.
		}
		isSpotCheckNext := sum != nil && sum.hasClaims && sum.offerOrder == noOffer && current.now.After(known.nextSpotCheck)
		hasUnreadChanges := sum != nil && known.hasUnreadChanges(sum.hasNegativeAnswers)
		switch {
		case sum == nil || known.hasTask || known.Liveness != placement.Live:
		case current.now.Before(known.retryTime):
			advanceDeadline(&current.nextTime, known.retryTime)
		case sum.offerOrder == noOffer && (sum.hasInquiries || hasUnreadChanges || isSpotCheckNext) &&
			!r.admitInquiry(current):
			advanceDeadline(&current.nextTime, current.now)
		// Inquiries and offers take turns, so that a status that keeps changing starves neither.
		case sum.hasInquiries && (sum.offerOrder == noOffer || !known.isOfferNext):
			known.isOfferNext = true
			r.startTask(ctx, known, taskInquiry, func(peer recipient) error {
				return r.newInquirer(peer).runInquiries(ctx)
			})
		// Every other task reads changes too, but a paced offer may wait for long.
		case hasUnreadChanges && !isSpotCheckNext && (sum.offerOrder == noOffer || !known.isOfferNext):
			known.isOfferNext = true
			r.startTask(ctx, known, taskInquiry, func(peer recipient) error {
				return r.newInquirer(peer).readChanges(ctx)
			})
		case sum.offerOrder != noOffer:
			known.isOfferNext, offering = false, append(offering, known)
			if sum.hasInquiries || hasUnreadChanges {
				advanceDeadline(&current.nextTime, current.now)
			}
		case isSpotCheckNext:
			distances := r.selectRecords(known, func(_ *page, h *holdings) slotSet { return h.held })
			r.startTask(ctx, known, taskChallenge, func(peer recipient) error {
				return r.newInquirer(peer).queryHoldings(ctx, routing.SampleSlice(distances, spotCheckCount))
			})
		}
	}
	r.Table.SetPartners(func(peer wire.Contact) bool {
		sum := demands[r.partners[peer.Position]]
		return sum != nil && sum.sharesRecords
	})
	// Among equals the least served peer goes first, so peers that stall offers or keep losing records cannot starve the others.
	slices.SortFunc(offering, func(a, b *partner) int {
		return cmp.Or(cmp.Compare(demands[a].offerOrder, demands[b].offerOrder), cmp.Compare(a.offerSeconds.GetValue(current.now), b.offerSeconds.GetValue(current.now)))
	})
	r.dispatchOffers(ctx, current, offering, demands)
}

// admitInquiry paces inquiries after a restart and in an overload, unless
// a record that may be unsaved or a hand-off depends on them.
func (r *Repairer) admitInquiry(current *pass) bool {
	if current.BelowSavedCount+current.endangeredCount > 0 || r.handOffRadius != placement.MaxRadius {
		return true
	}
	interval := min(overloadInquiryFactor*r.Endpoint.GetAdmissionInterval(), maxPassInterval)
	if interval >= passInterval && current.now.Sub(r.inquiryTime) < interval {
		return false
	}
	if !current.now.After(r.pacingEndTime) && !r.inquiries.AllowN(current.now, 1) {
		return false
	}
	r.inquiryTime = current.now
	return true
}

// selectRecords returns the distances of about maxTaskSize records that getSlots
// selects for known. It starts at a random page, so that holders pick different records.
func (r *Repairer) selectRecords(known *partner, getSlots func(*page, *holdings) slotSet) (distances []uint64) {
	pages := r.pages.pages
	for offset, start := 0, rand.IntN(len(pages)); offset < len(pages) && len(distances) < maxTaskSize; offset++ {
		listed := pages[(start+offset)%len(pages)]
		if found := listed.findHoldings(known); found != nil {
			for slot := range getSlots(listed, found).listSlots() {
				distances = append(distances, listed.records[slot].distance)
			}
		}
	}
	return distances
}

// startTask runs task in the background. The caller holds the mutex.
func (r *Repairer) startTask(ctx context.Context, known *partner, kind taskKind, task func(recipient) error) {
	known.hasTask = true
	peer := known.getRecipient()
	r.tasks.Go(func() {
		r.recordResult(ctx, peer, kind, task(peer))
		r.mutex.Lock()
		defer r.mutex.Unlock()
		known.hasTask, r.nextPassTime = false, time.Time{}
	})
}

// recordResult bans a peer that signed a false statement, and otherwise backs off after an error.
func (r *Repairer) recordResult(ctx context.Context, peer recipient, kind taskKind, err error) {
	failureLimit, isSilent, isOwnFault := maxFailureCount, false, false
	switch {
	case ctx.Err() != nil:
		return
	case errors.Is(err, record.ErrInvalidConfirmation):
		r.Reject(peer.Contact, err)
		failureLimit = 1 // A ban applies only to the node's own table.
	case errors.Is(err, transport.ErrBusy):
		failureLimit = maxBusyCount
	case errors.Is(err, errThrottled) || err != nil && liveness.IsEndpointLate(r.Endpoint):
		isOwnFault = true
	case err != nil:
		isSilent = !r.Prober.Probe(peer.Contact)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	known, now := peer.partner, time.Now()
	switch {
	case err == nil:
		known.failureCounts[kind] = 0
	case isOwnFault || isSilent && peer.table == r.Table:
		known.retryTime = now.Add(failureBackoff) // The prober decides when the peer is down.
	case isSilent:
		peer.table.RecordFailure(peer.Contact, now)
		r.invalidatePlans()
	case known.failureCounts[kind]+1 < failureLimit:
		known.failureCounts[kind]++
		known.retryTime = now.Add(failureBackoff * time.Duration(known.failureCounts[kind]))
	default:
		known.failureCounts[kind], known.excludedUntil = 0, now.Add(exclusionDuration)
		r.invalidatePlans()
	}
}
