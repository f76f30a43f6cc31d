package monitor

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// pingRate is in pings per second. It lists 50,000 nodes in 13 s, on about half a core.
	pingRate = 4000
	// pingBurst keeps simultaneous replies within the socket buffer.
	pingBurst = 256
	// maxConcurrentPings lets the 3 s timeouts of a 30% outage overlap without lowering pingRate.
	maxConcurrentPings = 4096
)

// answers has the Pong of each node that has answered. It implements population.Pinger without I/O.
type answers map[wire.Contact]wire.Pong

func (a answers) PingNode(_ context.Context, peer wire.Contact) (wire.Status, error) {
	if pong, exists := a[peer]; exists {
		return pong.Status, nil
	}
	return wire.Status{}, transport.ErrTimeout
}

// selectLiveNodes returns those of listed that have answered, in the same order.
func (a answers) selectLiveNodes(listed []crawl.Node) (liveNodes []crawl.Node) {
	for _, node := range listed {
		if pong, exists := a[node.Contact]; exists {
			liveNodes = append(liveNodes, crawl.Node{Contact: node.Contact, Status: new(pong.Status)})
		}
	}
	return liveNodes
}

type meshPinger struct{ mesh mesh }

func (p meshPinger) PingNode(ctx context.Context, peer wire.Contact) (wire.Status, error) {
	pong, err := p.mesh.RequestReport(ctx, peer)
	return pong.Status, err
}

// requestReports pings nodes in random order, so that a short outage of the monitor's link silences no whole region.
func requestReports(ctx context.Context, target mesh, nodes []crawl.Node, random *rand.Rand) answers {
	var mutex sync.Mutex
	var pings errgroup.Group
	pings.SetLimit(maxConcurrentPings)
	limiter := rate.NewLimiter(pingRate, pingBurst)
	received := make(answers, len(nodes))
	for _, index := range random.Perm(len(nodes)) {
		if limiter.Wait(ctx) != nil {
			break
		}
		pings.Go(func() error {
			if pong, err := target.RequestReport(ctx, nodes[index].Contact); err == nil {
				mutex.Lock()
				defer mutex.Unlock()
				received[nodes[index].Contact] = pong
			}
			return nil
		})
	}
	_ = pings.Wait() // No ping returns an error.
	return received
}

// Reachability counts the nodes of one crawl. Nodes that strangers cannot reach are in no crawl.
type Reachability struct {
	ListedNodeCount    int `json:"listed_node_count"`
	ReachableNodeCount int `json:"reachable_node_count"`
	// The next five count reachable nodes, by what they say about themselves.
	ProbationNodeCount int `json:"probation_node_count"`
	SyncingNodeCount   int `json:"syncing_node_count"`
	FullNodeCount      int `json:"full_node_count"`
	LeavingNodeCount   int `json:"leaving_node_count"`
	CutOffNodeCount    int `json:"cut_off_node_count"`
	// BootnodeCount is that of the network file.
	BootnodeCount          int `json:"bootnode_count"`
	ReachableBootnodeCount int `json:"reachable_bootnode_count"`
}

func countReachability(listed []crawl.Node, received answers, config *network.Config) Reachability {
	counts := Reachability{
		ListedNodeCount: len(listed), ReachableNodeCount: len(received), BootnodeCount: len(config.Bootnodes),
	}
	for _, pong := range received {
		switch flags := pong.Status.Flags; {
		case flags.Has(wire.FlagCutOff):
			counts.CutOffNodeCount++
		case flags.Has(wire.FlagLeaving):
			counts.LeavingNodeCount++
		case flags.Has(wire.FlagSyncing):
			counts.SyncingNodeCount++
		case flags.Has(wire.FlagFull | wire.FlagNearlyFull):
			counts.FullNodeCount++
		case pong.Status.Radius == 0:
			counts.ProbationNodeCount++
		}
	}
	counts.ReachableBootnodeCount = len(slices.DeleteFunc(routing.ConvertBootnodes(config.Bootnodes),
		func(bootnode wire.Contact) bool {
			_, hasAnswered := received[bootnode]
			return !hasAnswered
		}))
	return counts
}
