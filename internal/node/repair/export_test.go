package repair

import (
	"context"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

// RunDuePasses runs passes at now until no page is due, and calls afterPass after each. It starts no exchange.
func (r *Repairer) RunDuePasses(ctx context.Context, now time.Time, afterPass func()) {
	for isDue := true; isDue; isDue = !now.Before(r.nextPassTime) {
		for _, known := range r.partners {
			known.hasTask = true
		}
		r.runPass(ctx, now)
		afterPass()
	}
}

// AnswerInquiries answers the pending inquiries with getHolding, and returns their number.
func (r *Repairer) AnswerInquiries(getHolding func() placement.Holding) (answerCount int) {
	for _, listed := range r.pages.pages {
		for index := range listed.holdings {
			for slot := range listed.holdings[index].inquiries.listSlots() {
				listed.holdings[index].setHolding(slot, getHolding())
				answerCount++
			}
		}
	}
	r.invalidatePlans()
	return answerCount
}

// RunWithLateness is Run on a host whose timers fire late by lateness.
func (r *Repairer) RunWithLateness(ctx context.Context, lateness time.Duration) {
	defer r.tasks.Wait()
	schedule := passSchedule{meanLateness: lateness}
	timing.RepeatAligned(ctx, passInterval, func() { r.runDuePass(ctx, &schedule, lateness) })
}
