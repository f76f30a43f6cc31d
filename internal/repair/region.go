package repair

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/wire"
)

const (
	// A record lies outside the node's neighborhood if the mesh has grown since
	// it was stored. Its owners are looked up every remotePlanInterval, and that
	// knowledge is used for remoteRegionLifetime.
	remotePlanInterval   = 6 * time.Hour
	remoteRegionLifetime = time.Minute
	maxRemoteRegions     = 8
	lookupSeedCount      = 8
	lookupAnswerCount    = 3
)

// remoteRegion is the neighborhood of another position.
type remoteRegion struct {
	table  *routing.Table
	expiry time.Time
}

// region is one neighborhood during one pass. Its slices are parallel to Members.
type region struct {
	placement.View
	table *routing.Table
	// established holds the positions of the peers that are not newcomers.
	established map[uint64]bool
	partners    []*partner
	work        []*peerWork
	plan        placement.Plan // The latest plan.
}

// buildRegions returns the node's own neighborhood, followed by the remote ones.
func (r *Repairer) buildRegions(now time.Time) []*region {
	r.regions = slices.DeleteFunc(r.regions, func(remote remoteRegion) bool {
		return now.After(remote.expiry) && r.offerCount.Load() == 0
	})
	establishmentTime := computeEstablishmentTime(r.Table.CopyNeighborhood(), now)
	regions := []*region{r.buildRegion(r.Table, now, func(peer routing.Peer) bool { return !peer.FirstSeen.After(establishmentTime) })}
	for _, remote := range r.regions {
		regions = append(regions, r.buildRegion(remote.table, now, func(peer routing.Peer) bool {
			// A drain is a new process with no history, and its copies are about to go either way.
			return r.handOff.isDraining || !r.remoteHistory[peer.PublicKey].firstSeen.After(establishmentTime)
		}))
	}
	return regions
}

func (r *Repairer) buildRegion(table *routing.Table, now time.Time, isEstablished func(routing.Peer) bool) *region {
	built := &region{View: r.newView(), table: table, established: make(map[uint64]bool)}
	for _, peer := range table.CopyNeighborhood() {
		built.Members = append(built.Members, placement.Member{Contact: peer.Contact, Status: peer.Status, Liveness: peer.GetLiveness(now)})
		built.established[peer.Position] = isEstablished(peer)
	}
	built.UpdateCrowding()
	return built
}

func (r *Repairer) newView() placement.View {
	return placement.View{
		TargetCopies: r.Network.ComputeTargetCopies(r.Archive.GetState().Version().Size),
		SubnetLimits: r.Network.SubnetLimits,
	}
}

func (g *region) addMember(member placement.Member) {
	index, _ := slices.BinarySearchFunc(g.Members, member, func(a, b placement.Member) int { return cmp.Compare(a.Position, b.Position) })
	g.Members = slices.Insert(g.Members, index, member)
}

// isMostlySuspected reports whether most neighbors went silent just now. Then
// the node itself is probably cut off, or the whole mesh is restarting, and
// repair waits for the grace period.
func (g *region) isMostlySuspected() bool {
	var counts [placement.Dead + 1]int
	for _, member := range g.Members {
		counts[member.Liveness]++
	}
	return counts[placement.Live] == 0 || counts[placement.Suspected] > counts[placement.Live]
}

func (g *region) getWork(current *pass, index int) *peerWork {
	if g.work[index] == nil {
		peer := g.Members[index].Contact
		g.work[index] = cmp.Or(current.work[peer], &peerWork{peer: peer, table: g.table, partner: g.partners[index]})
		current.work[peer] = g.work[index]
	}
	return g.work[index]
}

// findRegion returns the first region that knows every node near position, or nil.
func findRegion(regions []*region, position uint64) *region {
	for _, candidate := range regions {
		if candidate.table.IsNeighbor(position) {
			return candidate
		}
	}
	return nil
}

// exploreRegion looks up and pings the nodes around position.
func (r *Repairer) exploreRegion(ctx context.Context, position uint64) {
	if len(r.regions) >= maxRemoteRegions {
		return
	}
	table := routing.NewTable(position, r.Network.SubnetLimits)
	var pings sync.WaitGroup
	for _, peer := range r.lookUpPeers(ctx, position, wire.MaxNodeCount) {
		pings.Go(func() {
			var pong wire.Pong
			if r.Endpoint.Exchange(ctx, peer, new(wire.Ping), &pong) == nil {
				table.RecordAnswer(peer, pong.Status, time.Now())
			}
		})
	}
	pings.Wait()
	r.remoteHistory.recordAnswers(table.CopyNeighborhood(), r.Table, time.Now())
	r.regions = append(r.regions, remoteRegion{table, time.Now().Add(remoteRegionLifetime)})
}

// lookUpPeers returns up to count other nodes, closest to position first.
func (r *Repairer) lookUpPeers(ctx context.Context, position uint64, count int) []wire.Contact {
	seeds := r.Table.FindClosest(position, lookupSeedCount, time.Now())
	peers := routing.LookUpNodes(ctx, r.Endpoint, seeds, &wire.FindNodes{Target: position, Count: uint16(count)}, lookupAnswerCount)
	peers = slices.DeleteFunc(peers, func(peer wire.Contact) bool { return peer.PublicKey == r.Self.PublicKey })
	return peers[:min(len(peers), count)]
}
