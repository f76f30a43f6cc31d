package recovery

import (
	"context"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/control"
	"github.com/nuvola-mesh/nuvola/internal/lab/multihost"
)

// ReplayPrefix starts the --control name of each replay in a group's directory.
const ReplayPrefix = "replay-"

// Cores divides the cores on which this process may run.
type Cores struct{ Nodes, Clients []int }

// DivideCores gives the first nodeCoreCount cores to the nodes. A host without nodes passes 0.
func DivideCores(nodeCoreCount int) (Cores, error) {
	if nodeCoreCount%2 != 0 {
		return Cores{}, fmt.Errorf("--node-cores is %d, but must be even", nodeCoreCount)
	}
	return ReserveCores(nodeCoreCount)
}

// ReserveCores is like DivideCores for a run that does not halve the nodes' cores.
func ReserveCores(nodeCoreCount int) (Cores, error) {
	cores, err := listCores()
	if err != nil {
		return Cores{}, err
	}
	if nodeCoreCount < 0 || nodeCoreCount >= len(cores) {
		return Cores{}, fmt.Errorf("--node-cores is %d, but must be below the %d available cores", nodeCoreCount, len(cores))
	}
	return Cores{Nodes: cores[:nodeCoreCount], Clients: cores[nodeCoreCount:]}, nil
}

// host applies faults to the devnet or fleet in directory. The first error cancels ctx.
type host struct {
	ctx       context.Context
	cancel    context.CancelCauseFunc
	directory string
	cores     Cores
	startAt   time.Time
	// pinnedCores are those on which the nodes may run now.
	pinnedCores atomic.Pointer[[]int]
}

// Inject runs plan on the devnet or fleet in directory, with trace time 0 at
// startAt, and returns the counters of its nodes. It ends every fault before it returns.
func Inject(ctx context.Context, plan Plan, directory string, cores Cores, startAt time.Time) (Timeline, error) {
	h := &host{directory: directory, cores: cores, startAt: startAt}
	h.ctx, h.cancel = context.WithCancelCause(ctx)
	defer h.cancel(nil)
	h.pinNodes(cores.Nodes)
	h.sleepUntil(0)
	endFunctions := []func(){h.pauseNodes(plan.DownShare)}
	steps, endSecond := plan.listSteps()
	timeline := NewTimeline()
	var sampling sync.WaitGroup
	sampling.Go(func() { h.sampleUntil(endSecond, timeline) })
	for _, current := range steps {
		if current.startFault == nil || !h.sleepUntil(current.active.from) {
			continue
		}
		if end := current.startFault(h); current.isPermanent {
			endFunctions = append(endFunctions, end)
		} else {
			h.sleepUntil(current.active.to)
			end()
		}
	}
	sampling.Wait()
	for _, end := range slices.Backward(endFunctions) {
		end()
	}
	h.pinNodes(slices.Concat(cores.Nodes, cores.Clients))
	return timeline, context.Cause(h.ctx)
}

func (h *host) sleepUntil(second int) bool {
	return timing.Sleep(h.ctx, time.Until(h.startAt.Add(convertSeconds(second))))
}

func (h *host) checkError(action string, err error) {
	if err != nil {
		h.cancel(fmt.Errorf("%s: %w", action, err))
	}
}

func (h *host) listLiveNodes() []multihost.Node {
	if len(h.cores.Nodes) == 0 {
		return nil
	}
	nodes, err := multihost.ShuffleLiveNodes(h.directory)
	h.checkError("list the nodes", err)
	return nodes
}

func (h *host) pinNodes(cores []int) {
	h.pinnedCores.Store(&cores)
	for _, node := range h.listLiveNodes() {
		h.checkError("pin "+node.Name(), PinProcess(int(node.Handle.Pid), cores))
	}
}

func (h *host) halveCores() (restore func()) {
	h.pinNodes(h.cores.Nodes[:len(h.cores.Nodes)/2])
	return func() { h.pinNodes(h.cores.Nodes) }
}

func (h *host) pauseNodes(share float64) (resume func()) {
	nodes := h.listLiveNodes()
	nodes = nodes[:int(math.Round(share*float64(len(nodes))))]
	for _, node := range nodes {
		h.checkError("pause "+node.Name(), node.Handle.Suspend())
	}
	return func() {
		for _, node := range nodes {
			h.checkError("resume "+node.Name(), node.Handle.Resume())
		}
	}
}

func (h *host) killNodes() (restart func()) {
	nodes := h.listLiveNodes()
	for _, node := range nodes {
		h.checkError("kill "+node.Name(), node.Handle.Kill())
	}
	return func() {
		var names []string
		for _, node := range nodes {
			names = append(names, node.Name())
		}
		if len(names) > 0 {
			h.checkError("restart the nodes", devnet.RestartNodes(h.directory, names))
			h.pinNodes(h.cores.Nodes)
		}
	}
}

// setFaults reaches the live nodes, the bridges and the replays. Only a node must
// answer, because the others exit when they have finished.
func (h *host) setFaults(faults control.Faults) {
	ctx := context.WithoutCancel(h.ctx)
	var requests sync.WaitGroup
	for _, node := range h.listLiveNodes() {
		requests.Go(func() {
			h.checkError("set the faults of "+node.Name(), control.SetFaults(ctx, node.DataDirectory, faults))
		})
	}
	for _, prefix := range []string{ReplayPrefix, filepath.Join("data", devnet.RoleBridge)} {
		paths, err := filepath.Glob(filepath.Join(h.directory, prefix+"*"+control.URLFileSuffix))
		h.checkError("list the control listeners", err)
		for _, path := range paths {
			requests.Go(func() {
				if err := control.SetFaults(ctx, strings.TrimSuffix(path, control.URLFileSuffix), faults); errors.Is(err, context.DeadlineExceeded) {
					h.checkError("set the faults through "+path, err)
				}
			})
		}
	}
	requests.Wait()
}
