package audit

import (
	"context"
	"errors"
	"iter"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/audit/population"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// coreLimitPercent of the expected core radius is the most that placement honors.
const coreLimitPercent = 150

// failure is why a member is no longer challenged.
type failure uint8

const (
	failureNone failure = iota
	// After failureTimeout and failureBusy, the member's holdings are unknown.
	failureTimeout
	failureBusy
	// failureConclusive means that the member is down, or has sent an invalid confirmation.
	failureConclusive
)

func classifyFailure(err error) failure {
	switch {
	case errors.Is(err, transport.ErrBusy):
		return failureBusy
	case errors.Is(err, transport.ErrTimeout) || errors.Is(err, transport.ErrLocalNetwork):
		return failureTimeout
	default:
		return failureConclusive
	}
}

// census is what challenges have shown about the nodes of one crawl.
type census struct {
	mesh         mesh
	view         placement.View
	independence independence
	// requiredCopies is the count below which a shortfall must rest on the widest search, and on no timeout.
	requiredCopies int
	crawlTime      time.Time
	// poll followed the crawl.
	poll population.Poll
	// All nodes within coreLimit of a record are challenged, if independence.excludesCrowds.
	coreLimit uint64
	// failures, hasAnswered and isInCrowd are parallel to view.Members.
	failures               []failure
	hasAnswered, isInCrowd []bool
	// restoreCounts has, by member index, how often a ping was answered after a timeout.
	restoreCounts map[int]int
}

func (a *Auditor) newCensus(ctx context.Context, nodes []crawl.Node, targetCopies int, rule independence) *census {
	c := &census{
		mesh:           a.mesh,
		view:           placement.View{TargetCopies: targetCopies, SubnetLimits: a.network.SubnetLimits},
		independence:   rule,
		requiredCopies: network.SavedCopies,
		crawlTime:      time.Now(),
		failures:       make([]failure, len(nodes)),
		hasAnswered:    make([]bool, len(nodes)),
		isInCrowd:      population.MarkCrowds(nodes),
		restoreCounts:  map[int]int{},
	}
	c.poll = population.SelectPanel(nodes, a.network.SubnetLimits).PollAll(ctx, a.mesh)
	storingCount, _ := c.poll.MeasureStorage()
	c.coreLimit = placement.ComputeCoreRadius(targetCopies*coreLimitPercent/100, storingCount)
	for _, node := range nodes {
		c.view.Members = append(c.view.Members, placement.Member{Contact: node.Contact})
	}
	return c
}

// getCountLimit returns the number of copies at which a search ends.
func (c *census) getCountLimit() int { return max(c.view.TargetCopies, c.requiredCopies) }

func (c *census) recordFailure(index int, cause failure) {
	c.view.Members[index].Liveness = placement.Dead
	c.failures[index] = max(c.failures[index], cause)
}

func (c *census) walkClosest(located *subject) iter.Seq[int] {
	getPosition := func(index int) uint64 { return c.view.Members[index].Position }
	return placement.WalkClosest(len(c.view.Members), getPosition, located.id.Position())
}

// selectMembers updates a subject's counts, and returns the unasked members that
// may be in its core, or else the closest ones: surplus for each copy that is lacking.
func (c *census) selectMembers(counted *subject, surplus int) []int {
	if c.independence.excludesCrowds {
		if unasked := c.inspectCore(counted); len(unasked) > 0 {
			return unasked
		}
	}
	unasked := c.countHolders(counted, c.getCountLimit()*surplus)
	return unasked[:min(len(unasked), (c.getCountLimit()-counted.copyCount)*surplus)]
}

// markReduced sets isReduced of the subjects that are below the target.
func (c *census) markReduced(subjects []*subject) {
	var plan placement.Plan
	for _, counted := range subjects {
		if counted.copyCount == 0 || counted.copyCount >= c.view.TargetCopies || counted.isCrowded {
			continue
		}
		c.view.PlanRecord(&plan, counted.id.Position(), c.view.GetRepairGoal(), func(index int) placement.Holding {
			if counted.holdings[index] == holdingHeld {
				return placement.HoldingHeld
			}
			return placement.HoldingMissing
		})
		counted.isReduced = len(plan.Offers) == 0
	}
}

// countFailedNodes returns how many nodes timed out or sent an invalid confirmation.
func (c *census) countFailedNodes() (failedCount int) {
	for _, cause := range c.failures {
		if cause != failureNone {
			failedCount++
		}
	}
	return failedCount
}
