package repair

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

const (
	// A record lies outside the node's neighborhood if the mesh has grown since
	// it was stored. Its owners are looked up every remotePlanInterval, and that
	// knowledge is used for remoteRegionLifetime.
	remotePlanInterval   = 6 * time.Hour
	remoteRegionLifetime = time.Minute
	maxRemoteRegions     = 8
)

// remoteTable is the neighborhood of another position. Its table is nil during the lookup.
type remoteTable struct {
	table  *routing.Table
	expiry time.Time
}

// region is one neighborhood as of one pass.
type region struct {
	placement.View
	table *routing.Table
	// partners is parallel to Members, and nil for the node itself.
	partners []*partner
	plan     placement.Plan // The latest plan.
}

// buildRegions takes a snapshot of the tables, and gives each member its partner. The caller holds the mutex.
func (r *Repairer) buildRegions(current *pass, status wire.Status) {
	now := current.now
	r.remoteTables = slices.DeleteFunc(r.remoteTables, func(remote remoteTable) bool {
		return remote.table != nil && now.After(remote.expiry) && !r.IsSending()
	})
	view := placement.View{TargetCopies: r.Network.ComputeTargetCopies(current.state.Version().Size), SubnetLimits: r.Network.SubnetLimits}
	// The peak keeps a partition from enlarging every core.
	view.CoreRadius = placement.ComputeCoreRadius(view.TargetCopies, current.KnownNodeCount)

	previous := r.partners
	r.partners = make(map[uint64]*partner, len(previous))
	own := r.buildRegion(view, r.Table, previous, now)
	r.regions = []*region{own}
	for _, remote := range r.remoteTables {
		if remote.table != nil {
			r.regions = append(r.regions, r.buildRegion(view, remote.table, previous, now))
		}
	}
	status.Radius = min(status.Radius, r.handOffRadius)
	own.insertSelf(placement.Member{Contact: r.Self, Status: status})
	own.MarkSubnets()
	r.plannedRadius, current.Neighborhood = status.Radius, &own.View
}

func (r *Repairer) buildRegion(view placement.View, table *routing.Table, previous map[uint64]*partner, now time.Time) *region {
	built := &region{View: view, table: table}
	for _, peer := range table.CopyNeighborhood() {
		known := r.partners[peer.Position]
		if known == nil {
			liveness := peer.GetLiveness(now)
			if known = previous[peer.Position]; known == nil || liveness == placement.Dead {
				known = &partner{Member: placement.Member{Status: peer.Status}, offerSeconds: timing.DecayingSum{HalfLife: offerTimeHalfLife}}
			}
			if now.Before(known.excludedUntil) {
				liveness = placement.Dead
			}
			known.Contact, known.Liveness, known.table = peer.Contact, liveness, table
			known.observeStatus(peer.Status, now)
			r.partners[peer.Position] = known
		}
		built.Members, built.partners = append(built.Members, known.Member), append(built.partners, known)
	}
	return built
}

func (g *region) insertSelf(self placement.Member) {
	index, _ := slices.BinarySearchFunc(g.Members, self, func(a, b placement.Member) int { return cmp.Compare(a.Position, b.Position) })
	g.Members, g.partners = slices.Insert(g.Members, index, self), slices.Insert(g.partners, index, nil)
}

// findRegion returns the first region that knows every node near position, or nil.
func (r *Repairer) findRegion(position uint64) *region {
	for _, candidate := range r.regions {
		if candidate.table.IsNeighbor(position) {
			return candidate
		}
	}
	return nil
}

// exploreRegion starts to look up and ping the nodes around position, unless another lookup runs. The caller holds the mutex.
func (r *Repairer) exploreRegion(ctx context.Context, position uint64) {
	if count := len(r.remoteTables); count >= maxRemoteRegions || count > 0 && r.remoteTables[count-1].table == nil {
		return
	}
	r.remoteTables = append(r.remoteTables, remoteTable{})
	r.tasks.Go(func() {
		table := r.Table.NewRemoteTable(position)
		var pings sync.WaitGroup
		for _, peer := range r.LookUpPeers(ctx, position, wire.MaxNodeCount) {
			pings.Go(func() {
				var pong wire.Pong
				if r.Endpoint.Exchange(ctx, peer, new(wire.Ping), &pong) == nil {
					table.RecordAnswer(peer, pong.Status, time.Now())
				}
			})
		}
		pings.Wait()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.remoteTables[len(r.remoteTables)-1] = remoteTable{table, time.Now().Add(remoteRegionLifetime)}
	})
}
