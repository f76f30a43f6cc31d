package node_test

import (
	"flag"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

var recoveryNodeCount = flag.Int("recovery-nodes", 40, "nodes in TestReferralsRecoverAfterFault")

// countMissingReferrals returns the number of pairs in which one node does not refer to the other.
func countMissingReferrals(t *testing.T, mesh *testmesh.Mesh) int64 {
	var missingCount atomic.Int64
	var requests sync.WaitGroup
	for _, asked := range mesh.Nodes {
		requests.Go(func() {
			var reply wire.Nodes
			_ = mesh.Requester.Endpoint.Exchange(t.Context(), asked.Contact, &wire.FindNodes{Count: wire.MaxNodeCount}, &reply)
			missingCount.Add(int64(len(mesh.Nodes) - 1 - len(reply.Contacts)))
		})
	}
	requests.Wait()
	return missingCount.Load()
}

func TestReferralsRecoverAfterFault(t *testing.T) {
	getSide, random := func(address netip.AddrPort) byte { return address.Addr().As4()[2] % 2 }, rand.New(rand.NewPCG(1, 1))
	filterDatagrams := func(duration time.Duration, shouldDeliver func(from, to byte) bool) func(*testmesh.Mesh) {
		return func(mesh *testmesh.Mesh) {
			mesh.SetFilter(func(datagram testmesh.Datagram) bool {
				return shouldDeliver(getSide(datagram.From), getSide(datagram.To))
			})
			time.Sleep(duration)
		}
	}
	for name, applyFault := range map[string]func(*testmesh.Mesh){
		"short partition":   filterDatagrams(40*time.Second, func(from, to byte) bool { return from == to }),
		"long partition":    filterDatagrams(8*time.Minute, func(from, to byte) bool { return from == to }),
		"one-way partition": filterDatagrams(2*time.Minute, func(from, to byte) bool { return from <= to }),
		"no network":        filterDatagrams(2*time.Minute, func(_, _ byte) bool { return false }),
		"loss":              filterDatagrams(2*time.Minute, func(_, _ byte) bool { return random.IntN(10) > 0 }),
		"restart": func(mesh *testmesh.Mesh) {
			for _, restarted := range mesh.Nodes {
				restarted.Stop()
			}
			for _, restarted := range mesh.Nodes {
				time.Sleep(8 * time.Second / time.Duration(len(mesh.Nodes)))
				restarted.Start()
			}
		},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			history := testmesh.NewLedger(t, mesh.Signers, 1, 1, 100)
			mesh.StartNodes(*recoveryNodeCount, nil)[0].StoreRecords(history.State, history.Records...)
			time.Sleep(90 * time.Second)
			applyFault(mesh)
			var requestCount atomic.Int64
			mesh.SetFilter(func(datagram testmesh.Datagram) bool {
				if datagram.Data[0] == transport.ProtocolVersion<<1 && datagram.From != mesh.Requester.Address {
					requestCount.Add(1)
				}
				return true
			})
			end, missingCount := time.Now(), countMissingReferrals(t, mesh)
			testmesh.WaitUntil(t, 15*time.Second, "every node refers to every other", func() bool {
				time.Sleep(time.Second / 2)
				return countMissingReferrals(t, mesh) == 0
			})
			recoveryTime := time.Since(end)
			time.Sleep(15*time.Second - recoveryTime)
			requestsPerPair := float64(requestCount.Load()) / float64(len(mesh.Nodes)*len(mesh.Nodes))
			t.Logf("%d missing referrals returned in %v; %.2f requests per pair of nodes in 15 s", missingCount, recoveryTime, requestsPerPair)
			if requestsPerPair > 4 {
				t.Error("expected at most 4 requests per pair")
			}
		})
	}
}
