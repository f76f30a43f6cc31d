package bridge

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/audit/population"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// A crawl receives about 500 bytes per node, so crawlIntervalPerNode holds
	// refreshes near 100 kB/s in a large mesh.
	crawlIntervalPerNode = 5 * time.Millisecond
	minCrawlInterval     = 5 * time.Second
	// blockedCrawlSpeedup divides the interval while publishing is blocked.
	blockedCrawlSpeedup = 5
	// maxPingCount keeps simultaneous pongs within the socket buffer.
	maxPingCount = 1024
)

// membership is what the bridge knows about the mesh after a crawl.
type membership struct {
	// nodes is in ascending order of position. Without a quorum, it omits those that the latest crawl or poll has missed.
	nodes []crawl.Node
	// poll began at pollTime.
	poll     population.Poll
	pollTime time.Time
	rule     quorumRule
}

func (b *bridge) waitForNodes(ctx context.Context) ([]crawl.Node, error) {
	current, _, err := b.membership.waitForValue(ctx)
	return current.nodes, err
}

// refreshMembership crawls and polls the mesh periodically.
func (b *bridge) refreshMembership(ctx context.Context) error {
	warnings := newWarningLimiter()
	for {
		listed, err := b.mesh.ListNodes(ctx)
		current := b.pollNodes(ctx, listed)
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if err != nil {
			warnings.Do(func() { b.Logger.Warn("crawl failed, retrying", "error", err) })
		}
		tilesErr := b.neededTiles.observeNodes(current.nodes)
		if err := errors.Join(b.sizeFile.saveSize(b.size), tilesErr); err != nil {
			warnings.Do(func() { b.Logger.Warn("writing to the data directory failed, retrying", "error", err) })
		}
		// An offer to these nodes would make them skip tiles that a restart forgets.
		if tilesErr == nil {
			b.membership.setValue(current)
		}
		interval := max(minCrawlInterval, time.Duration(len(listed))*crawlIntervalPerNode)
		for range blockedCrawlSpeedup {
			timing.Sleep(ctx, interval/blockedCrawlSpeedup)
			if b.isBlocked() || len(listed) < network.SavedCopies {
				break
			}
		}
	}
}

// pollNodes combines a crawl with the established nodes. During a partition and just
// after it, a crawl omits live nodes. An omitted node is therefore removed only if
// it is silent while a quorum answers. A new node counts only once the established ones have
// a quorum, because nodes can join the smaller side too.
func (b *bridge) pollNodes(ctx context.Context, listed []crawl.Node) membership {
	nodes, joined := listed, []crawl.Node(nil)
	if b.established != nil && !b.wasIsolated {
		nodes, joined = separateJoined(listed, b.established)
	}
	nodes, omitted := mergeNodes(nodes, b.established)
	// keptCount is the earlier weight of nodes that are all still in the list.
	keptCount := population.SelectPanel(b.established, b.Network.SubnetLimits).ListedCount
	if stored := b.size.countLimits; b.established == nil && stored.PerAddress > 0 {
		keptCount = population.SelectPanelWithin(nodes, b.Network.SubnetLimits, stored, stored).ListedCount
	}
	maps.DeleteFunc(b.size.isDraining, func(contact wire.Contact, _ bool) bool {
		_, isListed := slices.BinarySearchFunc(nodes, crawl.Node{Contact: contact}, comparePositions)
		return !isListed
	})
	for {
		batch, isSilent := omitted[:min(len(omitted), maxPingCount)], map[wire.Contact]bool{}
		for _, contact := range batch {
			isSilent[contact] = true
		}
		var pings sync.WaitGroup
		pings.Go(func() {
			for contact := range population.PingNodes(ctx, b.mesh, batch) {
				delete(isSilent, contact)
			}
		})
		current := membership{nodes: nodes, pollTime: time.Now()}
		current.poll = b.selectPanel(nodes).PollAll(ctx, b.mesh)
		b.size.subtractDrained(current.poll)
		b.size.followWeights(current.poll, keptCount)
		current.rule = b.size.observePoll(current.poll, time.Now())
		pings.Wait()
		if !current.rule.isMetBy(current.poll) {
			// The established nodes may all be replaced while the bridge's own link is down.
			b.wasIsolated = b.wasIsolated || current.poll.CountReached() == 0
			for _, contact := range current.poll.ListSilent() {
				isSilent[contact] = true
			}
			current.nodes = slices.DeleteFunc(slices.Clone(listed), func(node crawl.Node) bool { return isSilent[node.Contact] })
			return current
		}
		b.size.recordQuorum(current.poll, current.pollTime)
		b.established = slices.Clone(nodes)
		b.wasIsolated = false
		if len(batch)+len(joined) == 0 {
			return current
		}
		keptCount = current.poll.CountReached()
		nodes = slices.DeleteFunc(append(nodes, joined...), func(node crawl.Node) bool { return isSilent[node.Contact] })
		slices.SortFunc(nodes, comparePositions)
		omitted = omitted[len(batch):]
		joined = nil
	}
}

// separateJoined divides listed into the nodes that have the key or the address of an established one, and the
// others. A new key at a known address is a replaced disk, so its predecessor is on no other side of a partition.
func separateJoined(listed, established []crawl.Node) (known, joined []crawl.Node) {
	isVacated := map[netip.AddrPort]bool{}
	for _, node := range established {
		if _, isListed := slices.BinarySearchFunc(listed, node, comparePositions); !isListed {
			isVacated[node.Address] = true
		}
	}
	for _, node := range listed {
		if _, isKnown := slices.BinarySearchFunc(established, node, comparePositions); isKnown || isVacated[node.Address] {
			known = append(known, node)
		} else {
			joined = append(joined, node)
		}
	}
	return known, joined
}

// selectPanel keeps the stored weights while they give no quorum. After a restart, nodes lacks
// the other side of a partition, which would raise the weight of the hosts on this side.
func (b *bridge) selectPanel(nodes []crawl.Node) population.Panel {
	if b.established == nil && b.size.countLimits.PerAddress > 0 {
		if panel := population.SelectPanelWithin(nodes, b.Network.SubnetLimits, b.Network.SubnetLimits, b.size.countLimits); !placement.HasQuorum(panel.ListedCount, b.size.knownCount) {
			return panel
		}
	}
	return population.SelectPanel(nodes, b.Network.SubnetLimits)
}

func comparePositions(a, b crawl.Node) int { return cmp.Compare(a.Position, b.Position) }

// mergeNodes returns listed with the established nodes whose keys it omits, and the contacts of those.
func mergeNodes(listed, established []crawl.Node) (merged []crawl.Node, omitted []wire.Contact) {
	merged = slices.Clone(listed)
	for _, node := range established {
		if _, isListed := slices.BinarySearchFunc(listed, node, comparePositions); !isListed {
			merged, omitted = append(merged, crawl.Node{Contact: node.Contact}), append(omitted, node.Contact)
		}
	}
	slices.SortFunc(merged, comparePositions)
	return merged, omitted
}
