package repair

import "time"

// overloadOfferInterval keeps saved records gaining copies in a lasting overload.
const overloadOfferInterval = time.Minute

// admitPacedOffer admits one offer task per overloadOfferInterval while the node's requests wait for the CPU.
// Repair would otherwise start the shedding of fetches, and take the time that it frees. See journal/overload.md.
func (r *Repairer) admitPacedOffer(current *pass) bool {
	if r.Endpoint.IsAboveTargetDelay() && current.now.Sub(r.pacedOfferTime) < overloadOfferInterval {
		advanceDeadline(&current.nextTime, current.now.Add(passInterval))
		return false
	}
	r.pacedOfferTime = current.now
	return true
}
