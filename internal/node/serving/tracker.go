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
	// A wallet asks about slotWaveWidth live nodes of a slot, and needs one. Refused reads that would fill fewer uplinks
	// than that have only coincided at this node.
	slotWaveWidth = 3
)

// trackedSwarm is what a node knows about the spread of one block.
type trackedSwarm struct {
	members []wire.Contact
	crowd
}

// crowd is the refusals since a pause of hotTimeout.
type crowd struct {
	// wallets are the first distinct ones.
	wallets            []netip.AddrPort
	startTime, endTime time.Time
	invitationCount    int
}

// refusal is a read that a node has refused to a wallet.
type refusal struct {
	address netip.AddrPort
	// sendTime is that of the payload, and waitTime that of wire.Get.
	sendTime, waitTime time.Duration
	// hasSlot is true if a slot keeps the block.
	hasSlot bool
}

// isDemand excludes later refusals, so a wallet causes few copies however long it waits. Those that have waited for a
// slot to fill were not counted before.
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
		swarm.crowd = crowd{startTime: now}
	}
	if swarm.endTime = now; len(swarm.wallets) < maxMemberCount && !slices.Contains(swarm.wallets, refused.address) {
		swarm.wallets = append(swarm.wallets, refused.address)
	}
	demandSeconds := float64(len(swarm.wallets)) * min(refused.sendTime, hotTimeout).Seconds()
	uplinkCount := demandSeconds / max(now.Sub(swarm.startTime), horizon).Seconds()
	if len(swarm.wallets) < hotWalletCount || refused.hasSlot && uplinkCount < slotWaveWidth {
		return 0
	}
	invitationCount = max(0, min(int(invitationFactor*uplinkCount), maxMemberCount)-swarm.invitationCount)
	swarm.invitationCount += invitationCount
	return invitationCount
}

func (t *tracker) isHot(id content.ID, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	swarm, exists := t.swarms.Get(id)
	return exists && len(swarm.wallets) >= hotWalletCount && now.Sub(swarm.endTime) <= hotTimeout
}

// hasInvited reports whether a crowd for the block id lasts, and has earned invitations.
func (t *tracker) hasInvited(id content.ID, now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	swarm, exists := t.swarms.Get(id)
	return exists && swarm.invitationCount > 0 && now.Sub(swarm.endTime) <= hotTimeout
}
