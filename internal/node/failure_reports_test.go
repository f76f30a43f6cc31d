package node_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

const (
	// Scripted peers report a failed neighbor from reportDelay after its failure until they drop it.
	reportDelay    = 20 * time.Second
	reportLifetime = 15 * time.Minute
	blockInterval  = 12 * time.Second
)

func (m *largeMesh) getDowntime(peer wire.Contact) time.Duration {
	if m.getFailureTime == nil {
		return 0
	}
	return time.Since(m.getFailureTime(peer))
}

// buildPong adds what self knows about its neighbors to status.
func (m *largeMesh) buildPong(self wire.Contact, status wire.Status) *wire.Pong {
	pong := &wire.Pong{Status: status}
	if m.getFailureTime == nil {
		return pong
	}
	pong.Status.Density.StoringNodeCount = 0
	for _, peer := range m.listClosest(self.Position, wire.MaxNodeCount) {
		switch downtime := m.getDowntime(peer); {
		case placement.CountCommonBits(peer.Position, self.Position) < largeMeshDepth:
		case downtime < reportDelay:
			pong.Status.Density.StoringNodeCount += 1 << largeMeshDepth
		case downtime < reportLifetime:
			pong.Failures = pong.Failures.AppendPosition(peer.Position)
		}
	}
	return pong
}

// measureDeadShares returns the percentages of failed peers among the neighbors and the far peers that asked names.
func (m *largeMesh) measureDeadShares(asked *testmesh.Node) (neighborPercent, farPercent int) {
	var namedCounts, deadCounts [2]int
	for prefix := range uint64(1 << largeMeshDepth) {
		request := wire.FindNodes{Target: prefix << (64 - largeMeshDepth), Count: farBucketSize}
		kind := 1
		if placement.CountCommonBits(request.Target, asked.Position) >= largeMeshDepth {
			request.Count = wire.MaxNodeCount
			kind = 0
		}
		var reply wire.Nodes
		asked.Exchange(&request, &reply)
		for _, named := range reply.Contacts {
			if placement.CountCommonBits(named.Position, request.Target) < largeMeshDepth {
				continue
			}
			if namedCounts[kind]++; m.getDowntime(named) > 0 {
				deadCounts[kind]++
			}
		}
	}
	return 100 * deadCounts[0] / namedCounts[0], 100 * deadCounts[1] / namedCounts[1]
}

// The node has no partners and gets no pings, so it learns only from its own probes. It gives one referral each second.
func TestLargeTableFollowsChurnAndOutageWithFewProbes(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const outageOffset, meanLifetime = 42 * time.Minute, 5 * time.Hour
		m, startTime := startLargeMesh(t, mesh), time.Now()
		m.getFailureTime = func(peer wire.Contact) time.Time {
			random := rand.New(rand.NewPCG(peer.Position, 1))
			lifetime := time.Minute + time.Duration(random.ExpFloat64()*float64(meanLifetime))
			if random.IntN(10) < 3 {
				lifetime = min(lifetime, outageOffset)
			}
			return startTime.Add(lifetime)
		}
		measured := mesh.StartNodes(1, nil)[0]
		hashes, blockCount := commitmenttest.GenerateHashes(1, 400), 0
		for _, phase := range []struct {
			name                              string
			endOffset                         time.Duration
			maxProbeRate                      float64
			maxNeighborPercent, maxFarPercent int
		}{
			{"join", 2 * time.Minute, 20, 3, 3},
			{"churn", outageOffset - blockInterval, 0.7, 10, 6},
			{"2 minutes of outage", outageOffset + 2*time.Minute, 3, 10, 33},
			{"10 minutes of outage", outageOffset + 10*time.Minute, 1.2, 6, 10},
		} {
			phaseTime := time.Now()
			m.answeredPingCount.Store(0)
			for elapsed := time.Since(startTime); elapsed < phase.endOffset; elapsed = time.Since(startTime) {
				if elapsed >= time.Duration(blockCount)*blockInterval {
					blockCount++
					measured.StoreRecords(mesh.Signers.BuildState(t, hashes[:blockCount], nil))
				}
				measured.Exchange(&wire.Get{Number: 1 << 40}, new(wire.GetReply))
				time.Sleep(time.Second)
			}
			rate := float64(m.answeredPingCount.Load()) / time.Since(phaseTime).Seconds()
			neighborPercent, farPercent := m.measureDeadShares(measured)
			t.Logf("%s: %.2f answered probes per second; %d%% of the named neighbors and %d%% of the far peers are dead",
				phase.name, rate, neighborPercent, farPercent)
			isOutdated := neighborPercent > phase.maxNeighborPercent || farPercent > phase.maxFarPercent
			if rate > phase.maxProbeRate || isOutdated {
				t.Errorf("expected the limits %+v", phase)
			}
		}
	})
}
