package population

import (
	"cmp"
	"context"
	"iter"
	"net/netip"
	"slices"
	"sort"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// MaxNodeCount exceeds what a crawl can list.
const MaxNodeCount = network.MaxNodeCount

// panelSize measures a share of the mesh with a standard deviation of at most 3 points.
const panelSize = 256

// The replies to pingBurstSize pings fit in the socket buffer, and those to a ping every pingInterval in 10 Mbit/s.
const (
	pingBurstSize = 1024
	pingInterval  = 250 * time.Microsecond
)

var maxCountLimits = network.SubnetLimits{PerAddress: MaxNodeCount, PerSubnet: MaxNodeCount}

// Pinger asks nodes for their status.
type Pinger interface {
	PingNode(ctx context.Context, peer wire.Contact) (wire.Status, error)
}

// EndpointPinger implements Pinger on a socket.
type EndpointPinger struct {
	Endpoint *transport.Endpoint
}

// PingNode implements Pinger.
func (p EndpointPinger) PingNode(ctx context.Context, peer wire.Contact) (wire.Status, error) {
	var pong wire.Pong
	err := p.Endpoint.Exchange(ctx, peer, new(wire.Ping), &pong)
	return pong.Status, err
}

// PingNodes yields the peers that answer a ping. It sends at a fixed rate, so silent peers cost one timeout in all.
func PingNodes(ctx context.Context, pinger Pinger, peers []wire.Contact) iter.Seq2[wire.Contact, wire.Status] {
	return func(yield func(wire.Contact, wire.Status) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		results := make(chan crawl.Node, len(peers))
		for index, peer := range peers {
			go func() {
				if index >= pingBurstSize {
					timing.Sleep(ctx, time.Duration(index-pingBurstSize)*pingInterval)
				}
				result := crawl.Node{Contact: peer}
				if status, err := pinger.PingNode(ctx, peer); err == nil {
					result.Status = &status
				}
				results <- result
			}()
		}
		for range peers {
			if result := <-results; result.Status != nil && !yield(result.Contact, *result.Status) {
				return
			}
		}
	}
}

// Panel is a random sample of a node list. Crowds are neither sampled nor counted,
// so nothing that they do or claim changes a Poll.
type Panel struct {
	// ListedCount is the length of the list, had it no crowds and no address or subnet with excess weight.
	ListedCount int
	// CountLimits are the largest weights that any neighborhood gives to an address and to a subnet.
	CountLimits network.SubnetLimits
	members     []wire.Contact
	// surplusCount nodes exceed the weight of their address or subnet.
	surplusCount int
	// surplusMembers are surplus nodes of the members' subnets. They show which share of a subnet answers, and have no vote.
	surplusMembers []wire.Contact
	// weights divide the number of a subnet's members among those and its surplusMembers. Without an entry, a member weighs 1.
	weights map[wire.Contact]float64
}

// SelectPanel draws a panel from nodes, which are in ascending order of position.
func SelectPanel(nodes []crawl.Node, limits network.SubnetLimits) Panel {
	return SelectPanelWithin(nodes, limits, limits, maxCountLimits)
}

// SelectPanelWithin is like SelectPanel, but the panel's CountLimits lie between floor and ceiling.
func SelectPanelWithin(nodes []crawl.Node, limits, floor, ceiling network.SubnetLimits) (panel Panel) {
	counted := panel.excludeSurplus(nodes, limits, floor, ceiling)
	contacts, nodeCount := excludeCrowds(counted)
	panel.ListedCount, panel.members, panel.surplusCount = nodeCount, routing.SampleSlice(contacts, panelSize), len(nodes)-len(counted)
	if panel.HasSurplus() && len(panel.members) < panelSize {
		panel.addSurplusMembers(nodes, counted, limits)
	}
	return panel
}

// addSurplusMembers fills the panel with nodes that are not among counted. The few members of a large
// subnet would otherwise give one side of a partition a quorum whenever most of them are drawn from it.
func (p *Panel) addSurplusMembers(nodes, counted []crawl.Node, limits network.SubnetLimits) {
	getSubnet := func(contact wire.Contact) netip.Prefix { return wire.GetSubnetPrefix(contact.Address.Addr()) }
	memberCounts, isCounted := map[netip.Prefix]float64{}, map[wire.Contact]bool{}
	for _, member := range p.members {
		memberCounts[getSubnet(member)]++
	}
	for _, node := range counted {
		isCounted[node.Contact] = true
	}
	for _, node := range nodes {
		if !isCounted[node.Contact] && memberCounts[getSubnet(node.Contact)] > 0 {
			p.surplusMembers = append(p.surplusMembers, node.Contact)
		}
	}
	p.surplusMembers = routing.SampleSlice(p.surplusMembers, panelSize-len(p.members))
	asked := slices.Concat(p.members, p.surplusMembers)
	addresses := make([]netip.Addr, len(asked))
	for index, contact := range asked {
		addresses[index] = contact.Address.Addr()
	}
	limits.PerAddress = p.CountLimits.PerAddress
	weights, subnetWeights := new(placement.GroupPeaks).WeighNodes(limits, addresses), map[netip.Prefix]float64{}
	for index, contact := range asked {
		subnetWeights[getSubnet(contact)] += weights[index]
	}
	p.weights = make(map[wire.Contact]float64, len(asked))
	for index, contact := range asked {
		p.weights[contact] = weights[index] * memberCounts[getSubnet(contact)] / subnetWeights[getSubnet(contact)]
	}
}

func (p Panel) getWeight(contact wire.Contact) float64 { return cmp.Or(p.weights[contact], 1) }

// CountKeys returns ListedCount plus the surplus nodes.
func (p Panel) CountKeys() int { return p.ListedCount + p.surplusCount }

// HasSurplus reports whether some nodes exceed the weight of their address or subnet.
func (p Panel) HasSurplus() bool { return p.surplusCount > 0 }

// ConvertKeyCount scales a count that has every key of each address to the weights of ListedCount.
func (p Panel) ConvertKeyCount(keyCount int) int {
	return keyCount * p.ListedCount / max(p.CountKeys(), 1)
}

// ExcludeSurplus returns a random subset of nodes in which no address or subnet exceeds its weight.
// nodes are in ascending order of position.
func ExcludeSurplus(nodes []crawl.Node, limits network.SubnetLimits) []crawl.Node {
	return new(Panel).excludeSurplus(nodes, limits, limits, maxCountLimits)
}

// excludeSurplus bounds the weight of each address and subnet in each neighborhood, as the nodes' own counts do.
func (p *Panel) excludeSurplus(nodes []crawl.Node, limits, floor, ceiling network.SubnetLimits) []crawl.Node {
	if len(nodes) == 0 {
		return nil
	}
	getHost := func(node crawl.Node) netip.Addr { return node.Address.Addr() }
	countCommonBits := func(index int) int { return placement.CountCommonBits(nodes[0].Position, nodes[index].Position) }
	middle := sort.Search(len(nodes), func(index int) bool { return countCommonBits(index) == countCommonBits(len(nodes)-1) })
	if placement.FillsNeighborhood(limits, nodes[:middle], getHost) && placement.FillsNeighborhood(limits, nodes[middle:], getHost) {
		return append(p.excludeSurplus(nodes[:middle], limits, floor, ceiling), p.excludeSurplus(nodes[middle:], limits, floor, ceiling)...)
	}
	addresses := make([]netip.Addr, len(nodes))
	for index, node := range nodes {
		addresses[index] = getHost(node)
	}
	limits = placement.ComputeCountLimits(limits, addresses)
	limits.PerAddress, limits.PerSubnet = min(max(limits.PerAddress, floor.PerAddress), ceiling.PerAddress), min(max(limits.PerSubnet, floor.PerSubnet), ceiling.PerSubnet)
	p.CountLimits.PerAddress, p.CountLimits.PerSubnet = max(p.CountLimits.PerAddress, limits.PerAddress), max(p.CountLimits.PerSubnet, limits.PerSubnet)
	subnets := placement.SubnetCounter{Limits: limits}
	return slices.DeleteFunc(routing.SampleSlice(slices.Clone(nodes), len(nodes)), func(node crawl.Node) bool { return !subnets.Admit(getHost(node)) })
}

// PollAll waits until every member has answered or timed out.
func (p Panel) PollAll(ctx context.Context, pinger Pinger) Poll {
	return p.PollUntil(ctx, pinger, func(Poll) bool { return false })
}

// PollUntil is like PollAll, but returns as soon as the answers so far satisfy isSufficient.
func (p Panel) PollUntil(ctx context.Context, pinger Pinger, isSufficient func(Poll) bool) Poll {
	poll := Poll{Panel: p, isDraining: map[wire.Contact]bool{}}
	for contact, status := range PingNodes(ctx, pinger, slices.Concat(p.members, p.surplusMembers)) {
		poll.isDraining[contact] = status.IsDraining()
		if poll.weightCorrection += p.getWeight(contact); !slices.Contains(p.surplusMembers, contact) {
			poll.answers = append(poll.answers, status)
			poll.weightCorrection--
		}
		if isSufficient(poll) {
			break
		}
	}
	return poll
}

// Poll is the answers of a panel at one moment.
type Poll struct {
	Panel
	// answers are those of the members.
	answers []wire.Status
	// weightCorrection is the weight of all nodes that have answered, minus len(answers).
	weightCorrection float64
	// isDraining has an entry for each node that has answered.
	isDraining map[wire.Contact]bool
}

// UpdateDraining sets or clears the entry of each member that has answered.
func (p Poll) UpdateDraining(isDraining map[wire.Contact]bool) {
	for member := range p.isDraining {
		if p.isDraining[member] {
			isDraining[member] = true
		} else {
			delete(isDraining, member)
		}
	}
}

// ListSilent returns the nodes that were asked and have not answered.
func (p Poll) ListSilent() []wire.Contact {
	return slices.DeleteFunc(slices.Concat(p.members, p.surplusMembers), func(asked wire.Contact) bool {
		_, hasAnswered := p.isDraining[asked]
		return hasAnswered
	})
}

// ListDrained returns the silent members that were draining, and the number of nodes that they stand for.
func (p Poll) ListDrained(isDraining map[wire.Contact]bool) (drained []wire.Contact, drainedCount int) {
	drainedWeight := 0.0
	for _, member := range p.ListSilent() {
		if isDraining[member] {
			drained, drainedWeight = append(drained, member), drainedWeight+p.getWeight(member)
		}
	}
	return drained, p.extrapolateCount(drainedWeight)
}

func (p Poll) extrapolateCount(weight float64) int {
	return placement.TruncateWeight(float64(p.ListedCount) * weight / float64(max(len(p.members), 1)))
}

// CountReached estimates the number of nodes that the observer reaches.
func (p Poll) CountReached() int {
	return p.extrapolateCount(float64(len(p.answers)) + p.weightCorrection)
}

// MeasureStorage estimates the number of reached nodes that are not on probation, and their median core radius.
func (p Poll) MeasureStorage() (storingCount int, coreRadius uint64) {
	var radii []uint64
	for _, status := range p.answers {
		if status.Radius > 0 {
			radii = append(radii, status.CoreRadius)
		}
	}
	return p.extrapolateCount(float64(len(radii))), computeMedian(radii)
}

// computeMedian sorts values, and returns 0 if there are none.
func computeMedian(values []uint64) uint64 {
	if len(values) == 0 {
		return 0
	}
	slices.Sort(values)
	return values[len(values)/2]
}
