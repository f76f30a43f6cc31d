package scenario

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/disks"
	"github.com/nuvola-mesh/nuvola/internal/publish/bridge"
)

const (
	sampleFileName = "disks.jsonl"
	// Between two samples the sampler rests for sampleRestFactor times the length
	// of the last one, and at least minSampleInterval, to bound its CPU use.
	sampleRestFactor  = 4
	minSampleInterval = 250 * time.Millisecond
	// publishStallTimeout bounds the time in which the bridge makes no progress.
	publishStallTimeout = 2 * time.Minute
)

// ReadBridgeStatus returns the status of the devnet's bridge, or the zero status
// if it is not live or does not answer.
func (h *Harness) ReadBridgeStatus() (status bridge.Status) {
	for _, p := range h.ListLive(devnet.RoleBridge) {
		if err := devnet.FetchStatus(h.ctx, p.StatusURL(), &status); err != nil {
			return bridge.Status{}
		}
	}
	return status
}

// WaitUntilPublished waits until the initial blocks are saved and the bridge has
// sent their remaining copies.
func (h *Harness) WaitUntilPublished() {
	// A bridge is never idle if blocks arrive faster than it can publish one.
	isContinuous := h.Options.Source.BlockInterval > 0 && h.Options.Source.BlockInterval < time.Second
	h.RunStep("publish the initial blocks", func(context.Context) error {
		var status bridge.Status
		for !h.isPublished {
			previousCount := status.SavedCount
			h.isPublished = h.WaitUntil(publishStallTimeout, func() (bool, string) {
				status = h.ReadBridgeStatus()
				return status.Cursor >= h.BlockCount && (status.InFlightCount == 0 || isContinuous), describeBridge(status)
			})
			if !h.isPublished && min(status.SavedCount, h.BlockCount) <= previousCount {
				return fmt.Errorf("no progress toward %d blocks for %s: %s", h.BlockCount, publishStallTimeout, describeBridge(status))
			}
		}
		return nil
	})
}

func describeBridge(status bridge.Status) string {
	return fmt.Sprintf("%d blocks are saved and %d in flight (bridge: %q, cursor %d)", status.SavedCount, status.InFlightCount, status.State, status.Cursor)
}

func (h *Harness) listDisks() (nodes []disks.Node) {
	for _, p := range h.copyProcesses(h.selectProcesses(func(p *Process) bool { return p.Role == devnet.RoleNode })) {
		nodes = append(nodes, disks.Node{Directory: p.DataDirectory, CapBytes: p.CapBytes, IsLive: p.state == stateRunning, LostDirectories: p.lostDirectories})
	}
	return nodes
}

func (h *Harness) sampleContinuously() {
	for rest := time.Duration(0); timing.Sleep(h.backgroundContext, max(rest, minSampleInterval)); {
		startedAt := time.Now()
		if !h.hasExternalRestarts.Load() {
			h.detectCrashes()
		}
		h.TakeSample(false)
		rest = sampleRestFactor * time.Since(startedAt)
	}
}

// TakeSample samples the disks now, and adds the sample to the evidence. With
// verifiesChecksums it reads every record, and counts only intact ones.
func (h *Harness) TakeSample(verifiesChecksums bool) (sample disks.Sample) {
	h.sampleMutex.Lock()
	defer h.sampleMutex.Unlock()
	h.RunStep("sample the disks", func(ctx context.Context) (err error) {
		// Blocks are saved out of order, so only the cursor bounds a saved prefix.
		if err := h.sampler.AddSavedBlocks(ctx, h.ReadBridgeStatus().Cursor); err != nil {
			return err
		}
		if sample, err = h.sampler.TakeSample(verifiesChecksums); err != nil {
			return err
		}
		h.lastSample = sample
		h.checker.AddSample(sample)
		file, err := os.OpenFile(h.getPath(sampleFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			return err
		}
		return errors.Join(json.NewEncoder(file).Encode(sample), file.Close())
	})
	return sample
}

func (h *Harness) getLastSample() disks.Sample {
	h.sampleMutex.Lock()
	defer h.sampleMutex.Unlock()
	return h.lastSample
}

// WaitForCopies waits until every saved piece is on at least copies live nodes.
// It returns the seconds from since, or +Inf once timeout has passed since then.
func (h *Harness) WaitForCopies(copies int, since time.Time, timeout time.Duration) float64 {
	calledAt := time.Now()
	isReached := h.WaitUntil(timeout-time.Since(since), func() (bool, string) {
		sample := h.getLastSample()
		return sample.Time.After(calledAt) && sample.Live.Copies >= copies,
			fmt.Sprintf("the fewest live copies are %d of %d (%s)", sample.Live.Copies, copies, sample.Live.Piece)
	})
	if !isReached {
		return math.Inf(1)
	}
	return time.Since(since).Seconds()
}

// MeasureRecordBytes returns the size of the records on the disks of nodes.
func (h *Harness) MeasureRecordBytes(nodes []*Process) (recordBytes float64) {
	for _, p := range nodes {
		h.RunStep("list "+p.Name(), func(context.Context) error {
			listing, err := disks.ListDirectory(p.DataDirectory, false)
			recordBytes += float64(listing.RecordBytes)
			return err
		})
	}
	return recordBytes
}
