package repair

import "github.com/nuvola-mesh/nuvola/internal/storage/placement"

// holdings is what the node knows about one partner's copies of the records of
// one page, and what the latest plans need from that partner.
type holdings struct {
	partner *partner
	// held and declined are disjoint subsets of known.
	known, held, declined slotSet
	// restoring are the slots whose latest offer could use the partner's repair reserve.
	restoring slotSet
	// stale slots are asked for again. Their last answer counts meanwhile, so that ranks stay steady.
	stale             slotSet
	inquiries, offers slotSet
	// served are the departing records that the partner has held or declined at any time during their hand-off.
	served slotSet
	// versions are those of the partner when stale was last extended.
	versions answerVersions
	// consulted are the slots whose latest plan depends on the partner.
	consulted slotSet
}

// markConsulted notes that a plan has used the holdings of slots, and schedules inquiries for the stale ones.
func (h *holdings) markConsulted(slots slotSet) {
	h.consulted |= slots
	h.inquiries |= h.stale & slots
}

// selectEqualSlots returns the slots that have the holding of slot.
func (h *holdings) selectEqualSlots(slot int) slotSet {
	selectDifferent := func(set slotSet) slotSet { return set ^ -(set >> slot & 1) }
	return ^(selectDifferent(h.known) | selectDifferent(h.held) | selectDifferent(h.declined))
}

func (h *holdings) getHolding(slot int) placement.Holding {
	switch {
	case h == nil || !h.known.hasSlot(slot):
		return placement.HoldingUnknown
	case h.held.hasSlot(slot):
		return placement.HoldingHeld
	case h.declined.hasSlot(slot):
		return placement.HoldingDeclined
	default:
		return placement.HoldingMissing
	}
}

// setHolding records a fresh answer, and reports whether it differs from the previous one.
func (h *holdings) setHolding(slot int, holding placement.Holding) (isChanged bool) {
	h.markStaleSlots()
	if holding == h.getHolding(slot) {
		h.stale, h.inquiries = h.stale&^(1<<slot), h.inquiries&^(1<<slot)
		return false
	}
	h.forgetSlots(1 << slot)
	h.known |= 1 << slot
	switch holding {
	case placement.HoldingHeld:
		h.held |= 1 << slot
	case placement.HoldingDeclined:
		h.declined |= 1 << slot
	}
	return true
}

func (h *holdings) forgetSlots(slots slotSet) {
	for _, set := range []*slotSet{&h.known, &h.held, &h.declined, &h.stale, &h.inquiries, &h.offers} {
		*set &^= slots
	}
}

// markStaleSlots applies what the partner's status has made doubtful since the last call.
func (h *holdings) markStaleSlots() {
	if h.versions.log != h.partner.versions.log {
		h.stale |= h.known
	}
	if h.versions.declined != h.partner.versions.declined {
		h.stale |= h.declined
	}
	h.versions = h.partner.versions
}

// expectAdditions makes the node read the feeds of the partners that lacked the record in slot.
func (p *page) expectAdditions(slot int) {
	for index := range p.holdings {
		if h := &p.holdings[index]; (h.known &^ h.held).hasSlot(slot) {
			h.partner.feed.mayHaveAdditions = true
		}
	}
}

// clearOrdinaryRefusals forgets the refusals of the record in slot, except those of restoring offers. It reports whether there was one.
func (p *page) clearOrdinaryRefusals(slot int) (isChanged bool) {
	for index := range p.holdings {
		if h := &p.holdings[index]; (h.declined &^ h.restoring).hasSlot(slot) {
			h.declined, isChanged = h.declined&^(1<<slot), true
		}
	}
	return isChanged
}

// findHoldings returns the page's entry for known, or nil.
func (p *page) findHoldings(known *partner) *holdings {
	// Consecutive calls are for the same page.
	if known.holdingsIndex < len(p.holdings) && p.holdings[known.holdingsIndex].partner == known {
		return &p.holdings[known.holdingsIndex]
	}
	for index := range p.holdings {
		if p.holdings[index].partner == known {
			known.holdingsIndex = index
			return &p.holdings[index]
		}
	}
	return nil
}

// ensureHoldings returns the page's entry for known. It is valid until the next call.
func (p *page) ensureHoldings(known *partner) *holdings {
	if found := p.findHoldings(known); found != nil {
		return found
	}
	p.holdings = append(p.holdings, holdings{partner: known, versions: known.versions})
	return &p.holdings[len(p.holdings)-1]
}
