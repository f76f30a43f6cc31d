package multihost

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
)

// Node is a node that the fleet runs or has run.
type Node struct {
	devnet.Process
	// Handle is nil unless the node is live: running and not paused.
	Handle *process.Process
}

func listNodes(directory string) ([]Node, error) {
	manifest, err := devnet.LoadManifest(directory)
	if err != nil {
		return nil, err
	}
	pids, err := devnet.FindRunning(directory)
	var nodes []Node
	for _, entry := range manifest.SelectRole(devnet.RoleNode) {
		handle := &process.Process{Pid: int32(pids[entry.Name()])}
		if states, err := handle.Status(); handle.Pid == 0 || err != nil || slices.Contains(states, process.Stop) {
			handle = nil
		}
		nodes = append(nodes, Node{entry, handle})
	}
	return nodes, err
}

// ShuffleLiveNodes returns the live nodes of the fleet or devnet in directory, in random order.
func ShuffleLiveNodes(directory string) ([]Node, error) {
	nodes, err := listNodes(directory)
	nodes = slices.DeleteFunc(nodes, func(node Node) bool { return node.Handle == nil })
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes, err
}

// Selection is a subset of the live nodes of the fleet in Directory.
type Selection struct {
	Directory string
	// OnlyName and ExceptName, if set, are names of nodes.
	OnlyName, ExceptName string
}

func (s Selection) shuffleNodes() ([]Node, error) {
	nodes, err := ShuffleLiveNodes(s.Directory)
	return slices.DeleteFunc(nodes, func(node Node) bool {
		return node.Name() == s.ExceptName || s.OnlyName != "" && node.Name() != s.OnlyName
	}), err
}

// SilenceNodes pauses a random share of selection at the given time, and returns their number.
func SilenceNodes(ctx context.Context, selection Selection, share float64, at time.Time) (int, error) {
	if !timing.Sleep(ctx, time.Until(at)) {
		return 0, ctx.Err()
	}
	nodes, err := selection.shuffleNodes()
	nodes = nodes[:int(math.Round(share*float64(len(nodes))))]
	for _, node := range nodes {
		err = errors.Join(err, node.Handle.Suspend())
	}
	return len(nodes), err
}

// ResumeNodes continues the paused nodes of the fleet in directory.
func ResumeNodes(directory string) error {
	pids, err := devnet.FindRunning(directory)
	for _, pid := range pids {
		err = errors.Join(err, (&process.Process{Pid: int32(pid)}).Resume())
	}
	return err
}

// EraseNodes kills the nodes of selection at the given time, deletes their data directories, and starts as many
// empty nodes. It returns their number.
func EraseNodes(ctx context.Context, selection Selection, at time.Time) (int, error) {
	if !timing.Sleep(ctx, time.Until(at)) {
		return 0, ctx.Err()
	}
	nodes, err := selection.shuffleNodes()
	for _, node := range nodes {
		err = errors.Join(err, node.Handle.Kill())
	}
	for _, node := range nodes {
		err = errors.Join(err, os.RemoveAll(node.DataDirectory))
	}
	if err == nil {
		_, err = devnet.AddNodes(ctx, selection.Directory, len(nodes))
	}
	return len(nodes), err
}

// ChurnNodes replaces hourlyShare of selection per hour with empty ones, as
// a Poisson process, until ctx ends. It returns the number of replacements.
func ChurnNodes(ctx context.Context, selection Selection, hourlyShare float64) (replacedCount int, err error) {
	nodes, err := selection.shuffleNodes()
	for err == nil && len(nodes) > 0 {
		delay := rand.ExpFloat64() * float64(time.Hour) / (hourlyShare * float64(len(nodes)))
		if !timing.Sleep(ctx, time.Duration(min(delay, math.MaxInt64/2))) {
			break
		}
		if nodes, err = selection.shuffleNodes(); err != nil || len(nodes) == 0 {
			break
		}
		if err = nodes[0].Handle.Kill(); err == nil {
			_, err = devnet.AddNodes(context.WithoutCancel(ctx), selection.Directory, 1)
			replacedCount++
		}
	}
	return replacedCount, err
}
