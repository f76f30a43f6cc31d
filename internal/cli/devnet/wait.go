package devnet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/internal/base/httpio"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/publish/bridge"
)

const (
	// pollInterval adds little to a start that takes about a second.
	pollInterval = 50 * time.Millisecond
	// progressInterval keeps progress readable in a log file.
	progressInterval = time.Second
	// statusTimeout allows for a process that waits for a busy machine's CPU.
	statusTimeout = 5 * time.Second
	// stallTimeout bounds the time without any progress, not the whole start.
	stallTimeout = 2 * time.Minute
	// blockedTimeout is how long the bridge may be stopped, or report that it
	// cannot publish, without progress. It allows for a restart or a new crawl.
	blockedTimeout = 15 * time.Second
)

// FetchStatus decodes the JSON at a process's status URL into status.
func FetchStatus(ctx context.Context, url string, status any) error {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return httpio.FetchJSON(ctx, url, status)
}

// checkReady requires only an answer from a fleet's node, because the hosts of
// its bootnodes may start later.
func (g *group) checkReady(ctx context.Context, process Process) error {
	if process.Role != RoleNode {
		return FetchStatus(ctx, process.StatusURL(), new(json.RawMessage))
	}
	var status node.Status
	if err := FetchStatus(ctx, process.StatusURL(), &status); err != nil {
		return err
	}
	if status.NodeID != process.NodeID {
		return fmt.Errorf("another process answers at %s", process.StatusURL())
	}
	if g.Options.Fleet == nil && (!status.Ready || status.PeerCount == 0) {
		return fmt.Errorf("it is still joining, with %d peers", status.PeerCount)
	}
	return nil
}

// waitUntilReady waits for those of processes that this operation started.
func (g *group) waitUntilReady(ctx context.Context, processes []Process) error {
	pending := slices.DeleteFunc(processes, func(process Process) bool {
		return g.runningPIDs[process.Name()] != 0 || g.launcher.failures.hasFailed(process)
	})
	totalCount, progressTime := len(pending), time.Now()
	reporter := createReporter()
	for len(pending) > 0 {
		if !timing.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
		stillPending, firstError := g.selectUnready(ctx, pending)
		if err := g.launcher.checkChildren(true); err != nil {
			return err
		}
		stillPending = slices.DeleteFunc(stillPending, g.launcher.failures.hasFailed)
		if len(stillPending) < len(pending) {
			progressTime = time.Now()
		} else if time.Since(progressTime) > stallTimeout {
			return g.failUnready(pending, firstError)
		}
		reporter.Do(func() {
			fmt.Fprintf(g.Options.Progress, "%d of %d %s processes are ready\n", totalCount-len(stillPending), totalCount, pending[0].Role)
		})
		pending = stillPending
	}
	return nil
}

func (g *group) failUnready(processes []Process, cause error) error {
	for _, process := range processes {
		err := fmt.Errorf("%s is not ready after %s: %w; %s", process.Name(), stallTimeout, cause, quoteLog(process.LogFile, 0))
		if err = g.launcher.failures.isolateError(process.Name(), err); err != nil {
			return err
		}
	}
	return nil
}

// selectUnready returns the processes that are not ready and the first one's reason.
func (g *group) selectUnready(ctx context.Context, processes []Process) (unready []Process, firstError error) {
	results := make([]error, len(processes))
	if err := runConcurrently(ctx, len(processes), func(index int) error {
		results[index] = g.checkReady(ctx, processes[index])
		return nil
	}); err != nil {
		return processes, err
	}
	for index, err := range results {
		if err != nil {
			unready, firstError = append(unready, processes[index]), cmp.Or(firstError, err)
		}
	}
	return unready, firstError
}

// waitUntilSaved waits until the bridge has published the initial blocks. The
// manifest exists by now, so users may kill processes; that is an error only if
// it stops publishing.
func (g *group) waitUntilSaved(ctx context.Context, manifest *Manifest) error {
	bridgeProcess := manifest.SelectRole(RoleBridge)[0]
	hasStoppedProcess := func() bool {
		running, _ := FindRunning(g.Options.Directory)
		return slices.ContainsFunc(manifest.Processes, func(process Process) bool { return running[process.Name()] == 0 })
	}
	var savedCount, cursor uint64
	progressTime, reporter := time.Now(), createReporter()
	var restorationEnd time.Time
	if g.hasAddedNodes {
		restorationEnd = progressTime.Add(stallTimeout) // Nodes that join a full mesh first take only repair.
	}
	for {
		var status bridge.Status
		if err := FetchStatus(ctx, bridgeProcess.StatusURL(), &status); err != nil {
			if running, _ := FindRunning(g.Options.Directory); len(running) == 0 {
				return errors.New("the devnet was stopped before its initial blocks were saved")
			}
			status = bridge.Status{State: stateNoAnswer}
		}
		if count := min(status.SavedCount, g.initialBlockCount); count > savedCount {
			savedCount, progressTime = count, time.Now()
		}
		// SavedCount includes newer blocks, so only the cursor shows that the initial ones are saved.
		if next := min(status.Cursor, g.initialBlockCount); next > cursor {
			cursor, progressTime = next, time.Now()
		}
		if isPublished(status, g.initialBlockCount, time.Since(progressTime)) {
			fmt.Fprintf(g.Options.Progress, "all %d initial blocks are saved\n", g.initialBlockCount)
			return nil
		}
		if err := g.launcher.checkChildren(false); err != nil {
			return err
		}
		summary := fmt.Sprintf("%d of %d blocks are saved (bridge: %s)", cursor, g.initialBlockCount, status.State)
		if advice, isStalled := detectStall(status.State, time.Since(progressTime), hasStoppedProcess); isStalled && g.Options.Wait == WaitUntilSaved && time.Now().After(restorationEnd) {
			return fmt.Errorf("publishing stopped: %s; %s; %s", summary, advice, quoteLog(bridgeProcess.LogFile, 0))
		}
		reporter.Do(func() { fmt.Fprintln(g.Options.Progress, summary) })
		if !timing.Sleep(ctx, pollInterval) {
			return ctx.Err()
		}
	}
}

const stateNoAnswer = "no answer"

// isPublished also waits for the copies beyond the saved count. New blocks can
// keep transfers in flight forever, so with them that wait is limited.
func isPublished(status bridge.Status, blockCount uint64, idleTime time.Duration) bool {
	hasNewBlocks := status.CommittedCount > blockCount
	return status.CheckpointTime != 0 && status.Cursor >= blockCount &&
		(status.InFlightCount == 0 || hasNewBlocks && idleTime > blockedTimeout)
}

// detectStall judges a bridge that has saved no block for idleTime.
func detectStall(state string, idleTime time.Duration, hasStoppedProcess func() bool) (advice string, isStalled bool) {
	switch state {
	case bridge.StateMeshFull:
		return "run the command again with a higher --nodes, and optionally a larger --cap for the added nodes", idleTime > blockedTimeout
	case bridge.StateTooFewNodes, stateNoAnswer:
		// A stalled disk causes both states too, and they end when it recovers.
		if idleTime > blockedTimeout && hasStoppedProcess() {
			return "run the command again to restart the stopped processes", true
		}
	}
	return fmt.Sprintf("no block was saved for %s", stallTimeout), idleTime > stallTimeout
}

// createReporter returns a limiter that stays silent for the first interval.
func createReporter() *rate.Sometimes {
	reporter := &rate.Sometimes{Interval: progressInterval}
	reporter.Do(func() {})
	return reporter
}
