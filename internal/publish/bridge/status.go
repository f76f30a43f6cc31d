package bridge

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
)

// The values of Status.State.
const (
	// StateStarting lasts until the first checkpoint and the first crawl.
	StateStarting = "starting"
	// StatePublishing means that committed blocks are not yet on all their owners.
	StatePublishing = "publishing"
	// StateFollowing means that the bridge waits for the next block.
	StateFollowing = "following"
	// StateMeshFull means that fewer than 8 nodes have room for some record.
	StateMeshFull = "mesh full"
	// StateTooFewNodes means that fewer than 8 nodes within the subnet limits answer.
	StateTooFewNodes = "too few nodes"
	// StateCutOff means that the bridge may be on the smaller side of a partition.
	StateCutOff = "cut off"
)

const (
	// progressInterval keeps progress readable in a log file.
	progressInterval = 2 * time.Second
	// rateSampleCount intervals are averaged for the rate and the ETA.
	rateSampleCount = 15
	// warningInterval limits repeated warnings.
	warningInterval = 30 * time.Second
)

// Status is the JSON document at /status.
type Status struct {
	State string
	// SavedCount and CommittedCount count the blocks of the bridge's range. In a shared
	// range, SavedCount is an estimate that includes the other bridges' blocks.
	SavedCount, CommittedCount uint64
	// IsPartial is set if the bridge has a Selection. SavedCount then includes the blocks that it has skipped.
	IsPartial bool `json:",omitzero"`
	// InFlightCount is the blocks and tiles that are being read or sent, saved or not.
	InFlightCount int
	// UnindexedCount is the recent blocks whose runs the signers have yet to sign.
	UnindexedCount int `json:",omitzero"`
	// UnstoredCount is the final blocks whose stored runs are complete, and have yet to be saved.
	UnstoredCount int `json:",omitzero"`
	// NodeCount is the number of nodes on the bridge's list.
	NodeCount int
	// ReachedNodeCount of KnownNodeCount nodes answered after the latest crawl. Both are estimates without crowds.
	ReachedNodeCount, KnownNodeCount int
	// Cursor is the block at which a restart would resume.
	Cursor uint64
	// CheckpointTime is the newest checkpoint's timestamp in Unix milliseconds, or 0.
	CheckpointTime int64
	Lease          signer.LeaseStatus `json:",omitzero"`
}

func newWarningLimiter() *rate.Sometimes {
	return &rate.Sometimes{Interval: warningInterval}
}

func (b *bridge) getStatus() Status {
	status := b.tracker.getStatus()
	status.Lease = signer.NewLeaseStatus(b.signers.GetPolicy().Lease, time.Now())
	status.IsPartial = b.Part.Count > 0 || len(b.ranges) > 0
	if b.shared != nil {
		status.SavedCount = b.shared.countSavedBlocks()
	}
	status.UnindexedCount = b.countUnsignedRuns()
	status.UnstoredCount = b.runPublisher.countUnsavedBlocks()
	current, isCrawled := b.membership.getValue()
	status.NodeCount, status.ReachedNodeCount, status.KnownNodeCount = len(current.nodes), current.poll.CountReached(), current.rule.knownCount
	switch blockedState, _ := b.blockedState.getValue(); {
	case blockedState != "":
		status.State = blockedState
	case !isCrawled || status.CheckpointTime == 0:
		status.State = StateStarting
	case status.InFlightCount > 0 || status.SavedCount < status.CommittedCount:
		status.State = StatePublishing
	default:
		status.State = StateFollowing
	}
	return status
}

// reportProgress writes a line whenever the state or the saved count has
// changed, and a summary when the bridge stops.
func (b *bridge) reportProgress(ctx context.Context) error {
	if b.Progress == nil {
		return nil
	}
	type sample struct {
		Status
		time time.Time
	}
	computeRate := func(from, to sample) float64 {
		return max(0, float64(to.SavedCount)-float64(from.SavedCount)) / to.time.Sub(from.time).Seconds()
	}
	first := sample{b.getStatus(), time.Now()}
	for samples := []sample{first}; timing.Sleep(ctx, progressInterval); {
		previous, current := samples[len(samples)-1], sample{b.getStatus(), time.Now()}
		if current.State != previous.State || current.SavedCount != previous.SavedCount {
			fmt.Fprintln(b.Progress, formatProgress(current.Status, computeRate(samples[0], current)))
		}
		if current.State == StateStarting {
			samples = nil
		}
		samples = append(samples[max(0, len(samples)+1-rateSampleCount):], current)
	}
	if last := (sample{b.getStatus(), time.Now()}); last.State != StateStarting {
		fmt.Fprintf(b.Progress, "%s after %v, %.0f blocks/s\n",
			formatSavedCount(last.Status), last.time.Sub(first.time).Round(time.Millisecond), computeRate(first, last))
	}
	return nil
}

func formatSavedCount(status Status) string {
	text := fmt.Sprintf("%d of %d blocks saved", status.SavedCount, status.CommittedCount)
	if status.IsPartial {
		text += " or not selected"
	}
	return text
}

func formatProgress(status Status, blocksPerSecond float64) string {
	line := fmt.Sprintf("%s: %s, %d nodes", status.State, formatSavedCount(status), status.NodeCount)
	if status.State != StatePublishing || blocksPerSecond <= 0 || status.SavedCount >= status.CommittedCount {
		return line
	}
	remaining := time.Duration(float64(status.CommittedCount-status.SavedCount)/blocksPerSecond+1) * time.Second
	return fmt.Sprintf("%s, %.1f blocks/s, ETA %v", line, blocksPerSecond, remaining)
}
