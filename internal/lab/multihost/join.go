package multihost

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/node"
)

// joinPollInterval is the resolution of a phase's time.
const joinPollInterval = time.Second

// WaitUntilJoined waits until each live node of the fleet in directory has once reported that it is ready.
func WaitUntilJoined(ctx context.Context, directory string) error {
	nodes, err := ShuffleLiveNodes(directory)
	for err == nil {
		nodes = slices.DeleteFunc(nodes, func(target Node) bool {
			var status node.Status
			return devnet.FetchStatus(ctx, target.StatusURL(), &status) == nil && status.Ready
		})
		if len(nodes) == 0 {
			return nil
		}
		if !timing.Sleep(ctx, joinPollInterval) {
			err = fmt.Errorf("%d nodes have not joined, among them %s: %w", len(nodes), nodes[0].Name(), ctx.Err())
		}
	}
	return err
}
