package replay

import (
	"cmp"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

// stepRecorder condenses the trace events of one fetch, which can still arrive after it has returned.
type stepRecorder struct {
	scheduledAt time.Time

	mutex sync.Mutex
	steps history.Steps
}

func (r *stepRecorder) observeEvent(event client.TraceEvent) {
	// TraceEvent.Elapsed restarts with each route and each lookup of a fetch.
	elapsedMs := workload.ToMilliseconds(time.Since(r.scheduledAt))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.steps.UsedHTTPS = r.steps.UsedHTTPS || event.EntryURL != ""
	switch event.Step {
	case client.StepHolds:
		r.steps.HolderMs = cmp.Or(r.steps.HolderMs, elapsedMs)
	case client.StepVerified:
		r.steps.VerifiedMs = cmp.Or(r.steps.VerifiedMs, elapsedMs)
	case client.StepBusy:
		r.steps.BusyCount++
	case client.StepStalled:
		r.steps.StallCount++
	}
}

func (r *stepRecorder) getSteps() history.Steps {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.steps
}
