package fetch

import (
	"errors"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
)

// A holder may withhold the checkpoint that has replaced its block. So a non-final block is returned by
// number only after other peers have had the time to show theirs. The replies to all fetches count.
const (
	// maxWitnessAge is how long before a lookup a peer may have been asked. Gossip takes about as long.
	maxWitnessAge = time.Second
	// After checkpointWitnessTimeout the holder's word suffices, because it may be the only peer left.
	// The handshake with a distant entry node prolongs it, up to SurveyTimeout.
	checkpointWitnessTimeout = 1200 * time.Millisecond
)

// checkpointWitness is a peer that has answered a request of askTime with a valid checkpoint.
type checkpointWitness struct {
	name    string
	askTime time.Time
}

// checkpointWitnesses is guarded by the mutex of its signerWatch.
type checkpointWitnesses struct {
	// recentWitnesses are distinct, newest first.
	recentWitnesses []checkpointWitness
	// quorumTime is the latest wall-clock time since which a quorum was asked and has answered.
	quorumTime time.Time
}

func (w *signerWatch) addCheckpointWitness(name string, askTime time.Time, quorum int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	recent := slices.DeleteFunc(w.recentWitnesses, func(known checkpointWitness) bool { return known.name == name })
	recent = slices.Insert(recent[:min(len(recent), quorum-1)], 0, checkpointWitness{name, askTime.Round(0)})
	if w.recentWitnesses = recent; len(recent) == quorum {
		w.quorumTime = slices.MinFunc(recent, func(a, b checkpointWitness) int { return a.askTime.Compare(b.askTime) }).askTime
	}
}

// lacksWitnesses reports whether result is not final, and too few peers have shown their checkpoints for it.
func (f *Fetcher) lacksWitnesses(result *Result) bool {
	f.watch.mutex.Lock()
	defer f.watch.mutex.Unlock()
	// A later quorumTime shows that the wall clock was set back.
	hasQuorum := result.startTime.Sub(f.watch.quorumTime) <= maxWitnessAge && !f.watch.quorumTime.After(time.Now())
	return f.Verifier != nil && !result.Finalized && !result.hasAskedWitnesses && !hasQuorum
}

// getLateReplyDuration returns for how much longer a result waits for the requests in flight, which may spare it askCheckpointWitnesses.
func (o *operation) getLateReplyDuration() (duration time.Duration) {
	if _, isByNumber := o.request.Key.Reference.Number(); isByNumber && o.result != nil && o.fetcher.lacksWitnesses(o.result) {
		for _, sent := range o.exchanges {
			if sent.evidence == nil {
				duration = max(duration, o.fetcher.GetHedgeDelay()-time.Since(sent.sendTime))
			}
		}
	}
	return duration
}

// askCheckpointWitnesses fetches the checkpoint if result lacks witnesses. It reports whether the signers of result are still current.
func (f *Fetcher) askCheckpointWitnesses(route Route, result *Result) (areSignersCurrent bool, err error) {
	if !f.lacksWitnesses(result) {
		return true, nil
	}
	startTime := time.Now()
	_, err = route(Request{Key: lookup.CheckpointKey, ProgressTimeout: checkpointWitnessTimeout, maxHandshakeTimeout: SurveyTimeout})
	if err != nil && !errors.Is(err, ErrNotYetAvailable) && time.Since(startTime) < checkpointWitnessTimeout {
		return false, err
	}
	result.hasAskedWitnesses = true
	return f.AcceptEvidence(result.Evidence), nil
}
