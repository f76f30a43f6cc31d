package node

import (
	"context"
	"errors"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
)

// stableTickCount is how long a replaced directory must gain no file, so that a copy in progress is not opened.
const stableTickCount = 3

var errDirectoryReplaced = errors.New("data directory was replaced")

// runWithRestarts calls runNode again each time that monitorDirectory has stopped the node.
func runWithRestarts(ctx context.Context, config Config, work func(*node) error) error {
	for {
		nodeCtx, cancel := context.WithCancelCause(ctx)
		err := runNode(nodeCtx, config, false, func(n *node) error {
			n.tasks.Go(func() { n.monitorDirectory(cancel) })
			return work(n)
		})
		cancel(nil)
		// Closing the store of a detached volume may fail, which must not prevent the restart.
		if ctx.Err() != nil || !errors.Is(context.Cause(nodeCtx), errDirectoryReplaced) {
			return err
		}
	}
}

// monitorDirectory calls stop once the path of the data directory names another one. After
// each change of the commitment state, it recovers the records of damaged packs that now verify.
func (n *node) monitorDirectory(stop context.CancelCauseFunc) {
	var checkedState *commitment.State
	fileCount, unchangedCount := 0, 0
	timing.RepeatAligned(n.ctx, tickInterval, func() {
		if n.archive.IsReplaced() {
			if count := n.archive.CountFilesAtPath(); count != fileCount {
				fileCount, unchangedCount = count, 0
			}
			if unchangedCount++; unchangedCount <= stableTickCount {
				return
			}
			n.logger.Warn("the data directory or its records were replaced, as by a late mount; restarting on the new files", "data_dir", n.config.DataDirectory)
			stop(errDirectoryReplaced)
		} else if state := n.archive.GetState(); state != checkedState {
			checkedState = state
			n.archive.RecoverRecords()
		}
	})
}
