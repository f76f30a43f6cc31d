package audit

import (
	"context"
	"errors"
	"iter"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/audit/population"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
)

const (
	// maxConcurrentNodes lets the timeouts of many dead nodes overlap. Each node
	// has one challenge in flight.
	maxConcurrentNodes = 1024
	// searchFactor widens the search for a record that is short of copies.
	searchFactor = 3
	// coreLimitPercent of the expected core radius is the most that placement honors.
	coreLimitPercent = 150
)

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

// census challenges the nodes of one crawl.
type census struct {
	mesh         mesh
	view         placement.View
	independence independence
	crawlTime    time.Time
	// poll followed the crawl.
	poll population.Poll
	// All nodes within coreLimit of a record are challenged, if independence.excludesCrowds.
	coreLimit uint64
	// failures, hasAnswered and isInCrowd are parallel to view.Members.
	failures               []failure
	hasAnswered, isInCrowd []bool
	// restoreCounts has, by member index, how often a ping was answered after a timeout.
	restoreCounts map[int]int
	// mutex guards the holdings of all subjects during a round of challenges.
	mutex sync.Mutex
}

func (a *Auditor) newCensus(ctx context.Context, nodes []crawl.Node, targetCopies int, rule independence) *census {
	c := &census{mesh: a.mesh, independence: rule, crawlTime: time.Now(), hasAnswered: make([]bool, len(nodes)), failures: make([]failure, len(nodes))}
	c.restoreCounts = map[int]int{}
	c.view = placement.View{TargetCopies: targetCopies, SubnetLimits: a.network.SubnetLimits}
	c.poll = population.SelectPanel(nodes, a.network.SubnetLimits).PollAll(ctx, a.mesh)
	c.isInCrowd = population.MarkCrowds(nodes)
	storingCount, _ := c.poll.MeasureStorage()
	c.coreLimit = placement.ComputeCoreRadius(targetCopies*coreLimitPercent/100, storingCount)
	for _, node := range nodes {
		c.view.Members = append(c.view.Members, placement.Member{Contact: node.Contact})
	}
	return c
}

// challengeMembers counts the copies on the members that have not failed. It starts
// with the closest nodes, and goes further only for subjects below the target.
func (c *census) challengeMembers(ctx context.Context, subjects []*subject) error {
	for surplus := 1; ; surplus = min(surplus*searchFactor, placement.MaxOwnerRank) {
		byMember := map[int][]*subject{}
		for _, counted := range subjects {
			for _, index := range c.selectMembers(counted, surplus) {
				byMember[index] = append(byMember[index], counted)
			}
		}
		if len(byMember) == 0 {
			break
		}
		var challenges errgroup.Group
		challenges.SetLimit(maxConcurrentNodes)
		for index, assigned := range byMember {
			challenges.Go(func() error { return c.challengeMember(ctx, index, assigned) })
		}
		if err := challenges.Wait(); err != nil {
			return err
		}
	}
	var plan placement.Plan
	for _, counted := range subjects {
		if counted.canonical != nil && counted.copyCount < c.view.TargetCopies && !counted.isCrowded {
			c.view.PlanRecord(&plan, counted.id.Position(), c.view.GetRepairGoal(), func(index int) placement.Holding { return counted.holdings[index] })
			counted.isReduced = len(plan.Offers) == 0
		}
	}
	return nil
}

func (c *census) walkClosest(located *subject) iter.Seq[int] {
	getPosition := func(index int) uint64 { return c.view.Members[index].Position }
	return placement.WalkClosest(len(c.view.Members), getPosition, located.id.Position())
}

// selectMembers updates a subject's counts, and returns the unasked members that
// may be in its core, or else the closest ones: surplus for each copy that is lacking.
func (c *census) selectMembers(counted *subject, surplus int) []int {
	if !counted.isIdentified() || counted.copyCount == c.view.TargetCopies {
		return nil
	}
	if c.independence.excludesCrowds {
		if unasked := c.inspectCore(counted); len(unasked) > 0 {
			return unasked
		}
	}
	unasked := c.countHolders(counted, c.view.TargetCopies*surplus)
	return unasked[:min(len(unasked), (c.view.TargetCopies-counted.copyCount)*surplus)]
}

// challengeMember records whether one member holds each subject. It fails only if ctx ends.
func (c *census) challengeMember(ctx context.Context, index int, subjects []*subject) error {
	member := &c.view.Members[index]
	for len(subjects) > 0 {
		items := selectBatch(subjects)
		result, err := c.mesh.ChallengeNode(ctx, member.Contact, items)
		if errors.Is(err, transport.ErrBusy) || errors.Is(err, transport.ErrTimeout) && c.hasAnswered[index] {
			// It may only be busy, and excluding it would fail all its other records.
			result, err = c.mesh.ChallengeNode(ctx, member.Contact, items)
		}
		if err != nil {
			member.Liveness, c.failures[index] = placement.Dead, classifyFailure(err)
			break
		}
		member.Status, c.hasAnswered[index] = result.Status, true
		c.recordOutcomes(index, subjects, result)
		subjects = subjects[len(items):]
	}
	return ctx.Err()
}

// selectBatch returns the leading subjects that a node can read and hash within one request timeout.
func selectBatch(subjects []*subject) (items []replication.Item) {
	byteCount := 0
	for _, next := range subjects[:min(len(subjects), wire.MaxChallengeCount)] {
		byteCount += next.getSize()
		if len(items) > 0 && byteCount > replication.MaxBatchSize {
			break
		}
		items = append(items, next)
	}
	return items
}

func (c *census) recordOutcomes(memberIndex int, subjects []*subject, result replication.Result) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index, outcome := range result.Outcomes {
		holding := placement.HoldingMissing
		isClaimed := subjects[index].canonical == nil && outcome != replication.OutcomeDeclined
		if (outcome == replication.OutcomeConfirmed || isClaimed) && !result.Status.Flags.Has(wire.FlagLeaving|wire.FlagSyncing) {
			holding = placement.HoldingHeld
		}
		if subjects[index].holdings == nil {
			subjects[index].holdings = make(map[int]placement.Holding, c.view.TargetCopies)
		}
		subjects[index].holdings[memberIndex] = holding
	}
}

// countFailedNodes returns how many nodes timed out or sent an invalid confirmation.
func (c *census) countFailedNodes() (failedCount int) {
	for index := range c.view.Members {
		if c.view.Members[index].Liveness == placement.Dead {
			failedCount++
		}
	}
	return failedCount
}
