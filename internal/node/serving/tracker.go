package serving

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// A node remembers up to maxMemberCount members of the swarms of trackedSwarmCount blocks.
	trackedSwarmCount = 32
	maxMemberCount    = 128
	// A block is hot once a holder has turned hotWalletCount wallets away, until it turns none away for hotTimeout.
	hotWalletCount = 3
	hotTimeout     = 500 * time.Millisecond
	// Each missing uplink earns invitationFactor invitations: some nodes are down, and the swarm must also supply its own fills.
	invitationFactor = 3
	// Reads often coincide at one node of a slot while thousands are idle. The slot lacks uplinks only if minWaitingCount
	// of the refused wallets, and 1/waitingShareDivisor of them, had found no holder before.
	minWaitingCount     = 2
	waitingShareDivisor = 4
	// A sudden crowd shows earlier by its rate: burstWalletCount wallets or more, at most burstInterval apart on average.
	// That is 4 times the requests that a node of the busiest slot gets.
	burstWalletCount = 5
	burstInterval    = 70 * time.Millisecond
	// While its slot fills, most wallets find no holder, and a node turns about 3 away. The block is then hot only from
	// spreadingWalletCount on.
	spreadingWalletCount = 24
)

// trackedSwarm is what a node knows about the spread of one block.
type trackedSwarm struct {
	members []wire.Contact
	crowd
}

// crowd is the refusals since a pause of hotTimeout.
type crowd struct {
	// wallets are the first distinct ones, of which waitingCount had been refused before.
	wallets      []netip.AddrPort
	waitingCount int
	// hotCount wallets make the block hot.
	hotCount           int
	startTime, endTime time.Time
	invitationCount    int
}

// exceedsSlot reports whether the refusals show more than a coincidence at this node.
func (c *crowd) exceedsSlot() bool {
	count := len(c.wallets)
	isBurst := count >= burstWalletCount && c.endTime.Sub(c.startTime) <= time.Duration(count-1)*burstInterval
	return isBurst || c.waitingCount >= max(minWaitingCount, count/waitingShareDivisor)
}

// refusal is a read that a node has refused to a wallet.
type refusal struct {
	address netip.AddrPort
	// sendTime is that of the payload, and waitTime that of wire.Get.
	sendTime, waitTime time.Duration
	// hasSlot is true if a slot keeps the block, and isSpreading if that is still fetching it.
	hasSlot, isSpreading bool
}

// isDemand excludes later refusals, so a wallet causes few copies however long it waits.
func (r refusal) isDemand() bool { return r.waitTime == 0 || r.hasSlot && r.waitTime <= lateWaitTime }

// tracker follows the swarms that a node takes part in. It does no I/O and is safe for concurrent use.
type tracker struct {
	mutex  sync.Mutex
	swarms *simplelru.LRU[content.ID, *trackedSwarm]
}

func newTracker() *tracker {
	swarms, _ := simplelru.NewLRU[content.ID, *trackedSwarm](trackedSwarmCount, nil)
	return &tracker{swarms: swarms}
}

// getSwarm requires t.mutex.
func (t *tracker) getSwarm(id content.ID) *trackedSwarm {
	swarm, exists := t.swarms.Get(id)
	if !exists {
		swarm = new(trackedSwarm)
		t.swarms.Add(id, swarm)
	}
	return swarm
}

// addMember gives a host one entry, whatever keys it claims.
func (t *tracker) addMember(id content.ID, added wire.Contact) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	swarm, host := t.getSwarm(id), wire.GetSenderKey(added.Address)
	switch index := slices.IndexFunc(swarm.members, func(member wire.Contact) bool { return wire.GetSenderKey(member.Address) == host }); {
	case index >= 0:
		swarm.members[index] = added
	case len(swarm.members) == maxMemberCount:
		swarm.members[rand.IntN(maxMemberCount)] = added
	default:
		swarm.members = append(swarm.members, added)
	}
}

// sampleMembers returns up to count random members.
func (t *tracker) sampleMembers(id content.ID, count int) []wire.Contact {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if swarm, exists := t.swarms.Get(id); exists {
		return slices.Clone(routing.SampleSlice(swarm.members, count))
	}
	return nil
}

// observeRefusal returns how many more nodes to invite. Their total follows the number of uplinks that the refused
// reads would fill.
func (t *tracker) observeRefusal(id content.ID, refused refusal, now time.Time) (invitationCount int) {
	if !refused.isDemand() {
		return 0
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	swarm := t.getSwarm(id)
	if now.Sub(swarm.endTime) > hotTimeout {
		swarm.crowd = crowd{startTime: now, hotCount: hotWalletCount}
		if refused.isSpreading {
			swarm.hotCount = spreadingWalletCount
		}
	}
	if swarm.endTime = now; len(swarm.wallets) < maxMemberCount && !slices.Contains(swarm.wallets, refused.address) {
		swarm.wallets = append(swarm.wallets, refused.address)
		if refused.waitTime > 0 {
			swarm.waitingCount++
		}
	}
	walletCount := len(swarm.wallets)
	if walletCount < swarm.hotCount || refused.hasSlot && !swarm.exceedsSlot() {
		return 0
	}
	demandSeconds := float64(walletCount) * min(refused.sendTime, hotTimeout).Seconds()
	uplinkCount := demandSeconds / max(now.Sub(swarm.startTime), horizon).Seconds()
	invitationCount = max(0, min(int(invitationFactor*uplinkCount), maxMemberCount)-swarm.invitationCount)
	swarm.invitationCount += invitationCount
	return invitationCount
}

func (t *tracker) isHot(id content.ID, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	swarm, exists := t.swarms.Get(id)
	return exists && len(swarm.wallets) >= swarm.hotCount && now.Sub(swarm.endTime) <= hotTimeout
}
