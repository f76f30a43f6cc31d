package crawl

import (
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

func TestCrawlListsHonestNodesInsideCrowd(t *testing.T) {
	const honestCount, maxRequestCount = 3000, 1500
	for name, test := range map[string]struct{ crowdSize, spannedCount int }{
		"160 in the core":    {160, 16},
		"2500 at the key":    {2500, 1},
		"2500 in the core":   {2500, 16},
		"2500 in four cores": {2500, 64},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				mesh, random, crowd := &simulatedMesh{nodeCount: honestCount}, rand.New(rand.NewPCG(1, 1)), make([]wire.Contact, test.crowdSize)
				for index := range crowd {
					crowd[index] = newTestContact(uint64(honestCount + index))
					crowd[index].Position = random.Uint64N(placement.ComputeCoreRadius(test.spannedCount, honestCount))
				}
				crawler := mesh.newCrawler()
				crawler.askForNodes = func(ctx context.Context, peer wire.Contact, request *wire.FindNodes) (*wire.Nodes, error) {
					return askCrowdedMesh(ctx, mesh, crowd, peer, request), nil
				}
				nodes, err := crawler.ListNodes(t.Context())
				listed := slices.DeleteFunc(nodes, func(node Node) bool { return isCrowdMember(mesh, node.Contact) })
				if requestCount := mesh.requestCount.Load(); err != nil || len(listed) != honestCount || requestCount > maxRequestCount {
					t.Errorf("%d requests listed %d of %d honest nodes, with error %v", requestCount, len(listed), honestCount, err)
				}
			})
		})
	}
}

func isCrowdMember(mesh *simulatedMesh, peer wire.Contact) bool {
	return binary.BigEndian.Uint64(peer.PublicKey[:]) >= uint64(mesh.nodeCount)
}

// askCrowdedMesh lets the crowd name only its members. An honest neighbor knows 2 members in each of 256 subnets.
func askCrowdedMesh(ctx context.Context, mesh *simulatedMesh, crowd []wire.Contact, peer wire.Contact, request *wire.FindNodes) *wire.Nodes {
	const depth, admittedCount = 4, 512
	isMember := isCrowdMember(mesh, peer)
	if isMember {
		peer = mesh.contacts[0]
	}
	reply, _ := mesh.askForNodes(ctx, peer, request)
	if isMember {
		reply.Contacts = slices.Clone(crowd)
	} else if placement.CountCommonBits(peer.Position, 0) >= depth {
		reply.Contacts = append(reply.Contacts, crowd[:min(len(crowd), admittedCount)]...)
	}
	routing.SortByDistance(reply.Contacts, request.Target)
	return &wire.Nodes{Contacts: reply.Contacts[:min(len(reply.Contacts), int(request.Count))]}
}
