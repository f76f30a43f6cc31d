package node_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// seedOutcomes counts what the requests to a seed got within 150 ms.
type seedOutcomes struct{ sentCount, replyCount, redirectCount int }

// sendToSeed sends the first request of a new wallet to the first node every interval, for duration.
func sendToSeed(t *testing.T, mesh *testmesh.Mesh, interval, duration time.Duration) seedOutcomes {
	const timeout = 150 * time.Millisecond
	var mutex sync.Mutex
	outcomes := seedOutcomes{sentCount: int(duration / interval)}
	seed, nodes := mesh.Nodes[0].Contact, mesh.ListContacts()
	for range outcomes.sentCount {
		wallet := transport.NewEndpoint(mesh.OpenSocket(mesh.AllocateHost()), mesh.Config.ID, new(transport.Counters))
		request := &wire.Get{Kind: content.KindHeader, ReferralCount: 10}
		_, err := wallet.AsInitial(0).Start(seed, request, 2*transport.FragmentSize,
			func(fragment transport.Fragment) {
				mutex.Lock()
				defer mutex.Unlock()
				named := fragment.GetRedirect()
				isUnknown := func(contact wire.Contact) bool { return contact == seed || !slices.Contains(nodes, contact) }
				if len(named) >= 3 && !slices.ContainsFunc(named, isUnknown) {
					outcomes.redirectCount++
				} else if fragment.Index == fragment.Count-1 && fragment.Count > 0 {
					outcomes.replyCount++
				}
			})
		testmesh.RequireNoError(t, err)
		time.AfterFunc(timeout, func() { _ = wallet.Close() })
		time.Sleep(interval)
	}
	time.Sleep(timeout)
	mutex.Lock()
	defer mutex.Unlock()
	return outcomes
}

func TestBusySeedRedirectsEveryNewWalletThatItCannotServe(t *testing.T) {
	for name, limits := range map[string]struct {
		requestTime time.Duration
		uploadRate  int64
	}{"CPU": {4 * time.Millisecond, 12_500_000}, "uplink": {0, 650_000}} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			nodes, _ := mesh.StartHolders(12, 1, 100)
			seed, processor := nodes[0], new(testmesh.Processor)
			seed.Stop()
			networkFile := *seed.Config.Network
			networkFile.Seeds = []network.Seed{{PublicKey: seed.PublicKey, Host: seed.Address.Addr().String(), Port: 9000}}
			seed.Config.Network = &networkFile
			seed.Config.UploadLimit = limits.uploadRate
			processor.AttachNode(&seed.Config)
			mesh.SetLink(seed.Address.Addr(), netsim.Config{Uplink: limits.uploadRate * 11 / 10})
			seed.Start()
			seed.WaitUntilReady()
			time.Sleep(5 * time.Second)
			processor.SetRequestTime(limits.requestTime)

			burst := sendToSeed(t, mesh, time.Millisecond, 2*time.Second)
			t.Logf("%+v", burst)
			if burst.replyCount+burst.redirectCount != burst.sentCount || min(burst.replyCount, burst.redirectCount) < 300 {
				t.Errorf("the burst got %+v, expected a reply or a redirect for each request, and 300 of each", burst)
			}
			after := sendToSeed(t, mesh, 10*time.Millisecond, time.Second)
			testmesh.RequireEqual(t, "outcomes after the burst", after, seedOutcomes{sentCount: 100, replyCount: 100})
		})
	}
}
