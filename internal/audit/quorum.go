package audit

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/audit/population"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/network"
)

// An auditor has no history, and the nodes' lasts only 15 minutes. After that, only a stated size shows a partition.

// ErrNoExpectedSize means that a deletion audit has neither Options.ExpectedNodeCount nor a size in the network file.
var ErrNoExpectedSize = errors.New("a deletion audit needs the size of the mesh, and the network file has no expected_node_count")

func (a *Auditor) getExpectedSize() network.MeshSize {
	if a.expectedNodeCount > 0 {
		return network.MeshSize{NodeCount: a.expectedNodeCount}
	}
	return a.network.ExpectedSize
}

// CheckQuorum reports whether the auditor reaches most of the mesh whose crawl gave nodes, and of the expected size.
func (a *Auditor) CheckQuorum(ctx context.Context, nodes []crawl.Node) bool {
	poll := population.SelectPanel(nodes, a.network.SubnetLimits).PollAll(ctx, a.mesh)
	return poll.HasQuorum(poll.EstimateMeshSize()) && poll.ReachesSizeWithoutNewcomers(a.getExpectedSize())
}

// checkQuorum fails the audit unless the auditor was on the larger side of any partition at the latest crawl, and still is.
// Unless it is for deletion, the nodes can vouch for a mesh that has shrunk below the network file's size.
func (s *scan) checkQuorum(ctx context.Context) {
	first, expectedSize := s.getCensus().poll, s.getExpectedSize()
	knownCount := first.EstimateMeshSize()
	isSizeBinding := s.request.ForDeletion || s.expectedNodeCount > 0
	hasQuorum := func(poll population.Poll) bool {
		return poll.HasQuorum(knownCount) &&
			(poll.ReachesSizeWithoutNewcomers(expectedSize) || !isSizeBinding && !poll.IsLossReported())
	}
	switch {
	case s.tally.CutOff || !hasQuorum(first):
		s.tally.CutOff = true
	case first.ReachesSizeWithoutNewcomers(expectedSize):
		s.tally.CutOff = !hasQuorum(first.PollUntil(ctx, s.mesh, func(poll population.Poll) bool {
			return hasQuorum(poll) && poll.ReachesSizeWithoutNewcomers(expectedSize)
		}))
	default:
		timing.Sleep(ctx, population.DetectionPeriod-time.Since(s.getCensus().crawlTime))
		s.tally.CutOff = !hasQuorum(first.PollAll(ctx, s.mesh))
	}
}
