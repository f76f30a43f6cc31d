// Package monitor watches from outside whether a mesh still holds the whole history.
//
// The blocks of one ID region share their holders, so a round challenges a few records in every
// region, and many only where nodes have left or copies are missing. See docs/monitor.md.
package monitor

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/audit"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

// mesh is all the I/O between a monitor and the nodes.
type mesh interface {
	Crawl(ctx context.Context) ([]crawl.Node, error)
	RequestReport(ctx context.Context, peer wire.Contact) (wire.Pong, error)
	FetchState(ctx context.Context, nodes []crawl.Node) (*commitment.State, error)
	FetchRecord(ctx context.Context, fetched audit.Record) (*content.Piece, error)
	openSurvey(ctx context.Context, nodes []crawl.Node, targetCopies int) copyCounter
}

type copyCounter interface {
	CountCopies(ctx context.Context, records []audit.Record) ([]audit.Count, error)
}

type auditorMesh struct{ *audit.Auditor }

func (m auditorMesh) openSurvey(ctx context.Context, nodes []crawl.Node, targetCopies int) copyCounter {
	return m.NewSurvey(ctx, nodes, targetCopies)
}

// Options configures a Monitor.
type Options struct {
	// Blocks are those that the mesh should hold. Blocks.Last may be units.NoLastBlock.
	Blocks units.BlockRange
	// ExpectedNodeCount, unless it is 0, replaces the network file's ExpectedSize.
	ExpectedNodeCount int
}

// Monitor runs one round at a time, and remembers what earlier rounds have found.
type Monitor struct {
	mesh    mesh
	network *network.Config
	blocks  units.BlockRange
	random  *rand.Rand
	quorum  quorumTracker

	// A round changes the following fields only if the monitor was not cut off.
	state     *commitment.State
	liveNodes []crawl.Node
	grid      grid
	findings  findings
	scan      scan
	growth    growth
}

// New returns a monitor that reaches the mesh of config through auditor.
func New(auditor *audit.Auditor, config *network.Config, options Options) *Monitor {
	return newMonitor(auditorMesh{auditor}, config, options, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())))
}

func newMonitor(target mesh, config *network.Config, options Options, random *rand.Rand) *Monitor {
	return &Monitor{
		mesh:     target,
		network:  config,
		blocks:   options.Blocks,
		random:   random,
		quorum:   newQuorumTracker(config, options.ExpectedNodeCount),
		findings: findings{},
		scan:     newScan(random.Uint64()),
	}
}

// errCutOff ends a round whose counts would describe only the monitor's side of a partition.
var errCutOff = errors.New("the monitor reaches under 60% of the mesh: it is cut off, or most nodes are down")

// RunRound inspects the mesh once. A failure is a Report with StatusCutOff or StatusFailed.
func (m *Monitor) RunRound(ctx context.Context) *Report {
	startTime := time.Now()
	report := newReport(m.network.ID, startTime)
	report.BootnodeCount = len(m.network.Bootnodes)
	switch err := m.inspectMesh(ctx, report); {
	case errors.Is(err, errCutOff) || errors.Is(err, crawl.ErrUnreachable):
		report.Status = StatusCutOff
		report.Error = err.Error()
	case err != nil:
		report.Status = StatusFailed
		report.Error = err.Error()
	}
	lease := m.network.Policy().Lease
	if m.state != nil {
		lease = m.state.GetPolicy().Lease
	}
	report.setLease(lease, time.Now())
	report.DurationSeconds = time.Since(startTime).Round(time.Millisecond).Seconds()
	return report
}

func (m *Monitor) inspectMesh(ctx context.Context, report *Report) error {
	listed, err := m.mesh.Crawl(ctx)
	if err != nil {
		return err
	}
	answers := requestReports(ctx, m.mesh, listed, m.random)
	report.Reachability = countReachability(listed, answers, m.network)
	poll := m.quorum.selectPanel(listed).PollAll(ctx, answers)
	if !m.quorum.hasQuorum(poll) {
		return errCutOff
	}
	current := &round{Monitor: m, liveNodes: answers.selectLiveNodes(listed)}
	if err := current.loadState(ctx, report); err != nil {
		return err
	}
	if err := current.countSample(ctx); err != nil {
		return err
	}
	if !m.quorum.hasQuorum(poll.PollUntil(ctx, meshPinger{m.mesh}, m.quorum.hasQuorum)) {
		return errCutOff
	}
	m.quorum.observePoll(poll, time.Now())
	current.commitResults()
	report.setCopies(current)
	report.setHints(summarizeHints(current.liveNodes, answers, m.network.SubnetLimits), m.growth)
	return nil
}
