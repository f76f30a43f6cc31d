package handoff_test

import (
	"crypto/ed25519"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

// Node 1 confirms the records and then deletes them, as it may if it reaches an eighth holder that node 0 does not.
func TestDeletionAtConfirmerStopsDeletion(t *testing.T) {
	for name, editStatus := range map[string]func(*wire.Status){
		"trim":     func(status *wire.Status) { status.Epoch++ },
		"hand-off": func(status *wire.Status) { status.Radius = 0 },
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			nodes, _ := mesh.StartHolders(network.SavedCopies+1, heldRecordCount, 100)
			var hasDeleted atomic.Bool
			editReply := func(message any) {
				switch reply := message.(type) {
				case *wire.Pong:
					editStatus(&reply.Status)
				case *wire.InventoryReply:
					editStatus(&reply.Status)
					clear(reply.IsHeld)
				}
			}
			nodes[1].Stop()
			nodes[1].Config.WrapHandler = func(next transport.Handler, _ ed25519.PrivateKey) transport.Handler {
				return testmesh.Script{OnRequest: func(request *transport.Request) {
					if challenge, isChallenge := request.Message.(*wire.Challenge); isChallenge && len(challenge.IDs) > 2 {
						hasDeleted.Store(true)
					} else if replier := request.Replier; hasDeleted.Load() {
						request.Replier = interceptedReplier{replier, func(message any) {
							editReply(message)
							replier.Reply(message)
						}}
					}
					next.HandleRequest(request)
				}}
			}
			nodes[1].Start()
			time.Sleep(30 * time.Second)
			err := drainNodes(t, nodes[:1], 0)
			testmesh.RequireEqual(t, "occurrence of the deletion", hasDeleted.Load(), true)
			if count := len(nodes[0].ReadStoredRecords()); err == nil || count < heldRecordCount {
				t.Fatalf("the drain kept %d of %d records with error %v", count, heldRecordCount, err)
			}
		})
	}
}

// partitionChecker compares the disks with their previous listing, on the sides of the current partition.
type partitionChecker struct {
	t    *testing.T
	mesh *testmesh.Mesh
	// isSeparated has the nodes of one side, and previousSide had them until changeTime.
	isSeparated, previousSide map[netip.AddrPort]bool
	changeTime                time.Time
	copies                    map[copyKey]bool
	listingTime               time.Time
	// splitCount deletions occurred during a partition.
	splitCount int
}

// detectionTime is the longest time from a heartbeat's answer to a deletion, in a mesh with round trips of up to 300 ms.
const detectionTime = 150*time.Millisecond + 500*time.Millisecond

func (c *partitionChecker) partitionNodes(side []*testmesh.Node) {
	c.checkDeletions()
	c.mesh.PartitionNodes(side)
	c.previousSide, c.isSeparated = c.isSeparated, map[netip.AddrPort]bool{}
	for _, separated := range side {
		c.isSeparated[separated.Address] = true
	}
	c.changeTime = time.Now()
	time.Sleep(detectionTime)
	c.checkDeletions()
}

func (c *partitionChecker) checkDeletions() {
	current, _ := listDiskCopies(c.t, c.mesh.Nodes)
	countCopies := func(deleted copyKey, isSeparated map[netip.AddrPort]bool) (count int) {
		for _, holder := range c.mesh.Nodes {
			if current[copyKey{holder.Address, deleted.id}] && isSeparated[holder.Address] == isSeparated[deleted.holder] {
				count++
			}
		}
		return count
	}
	maps.DeleteFunc(c.copies, func(key copyKey, _ bool) bool { return current[key] })
	for deleted := range c.copies {
		count := countCopies(deleted, c.isSeparated)
		// No protocol can tell a partition just before a deletion from one just after it.
		if c.listingTime.Equal(c.changeTime) {
			count = max(count, countCopies(deleted, c.previousSide))
		} else if len(c.isSeparated) > 0 {
			c.splitCount++
		}
		if count < network.SavedCopies {
			c.t.Fatalf("%v deleted %v, and left %d copies on its side", deleted.holder, deleted.id, count)
		}
	}
	c.copies, c.listingTime = current, time.Now()
}

// Both sides of each partition trim, hand off and drain, while nodes crash and pause.
func TestNoDeletionLeavesFewerThanSavedCopiesOnItsSide(t *testing.T) {
	const nodeCount, blockCount, dataSize = 20, 24, 60_000
	for seed := range uint64(*seedCount) {
		testmesh.RunSubtest(t, fmt.Sprint("seed ", seed), func(t *testing.T, mesh *testmesh.Mesh) {
			random := rand.New(rand.NewPCG(seed, 2))
			var processors []*testmesh.Processor
			nodes := mesh.StartNodes(nodeCount, func(config *node.Config) {
				config.Cap = node.MinCap + random.Int64N(node.MinCap/2)
				processors = append(processors, new(testmesh.Processor))
				processors[len(processors)-1].AttachNode(config)
			})
			for _, delayed := range nodes {
				mesh.SetLink(delayed.Address.Addr(), netsim.Config{RTT: time.Duration(20+random.IntN(280)) * time.Millisecond})
			}
			history := testmesh.NewLedger(t, mesh.Signers, blockCount, blockCount, dataSize)
			checker := &partitionChecker{t: t, mesh: mesh}
			for _, offered := range history.Records {
				for _, receiver := range nodes {
					go func() {
						_, _ = mesh.Requester.Offer(t.Context(), receiver.Contact, history.State, testmesh.NewItems(offered), true)
					}()
				}
				for range 8 {
					shuffled := slices.Clone(nodes)
					random.Shuffle(len(shuffled), func(a, b int) { shuffled[a], shuffled[b] = shuffled[b], shuffled[a] })
					switch random.IntN(16) {
					case 0, 1:
						checker.partitionNodes(shuffled[:random.IntN(nodeCount/2+1)])
					case 2:
						for _, drained := range shuffled[:2] {
							startDrain(t, drained)
						}
					case 3, 4, 5:
						crashNode(t, shuffled[0])
						shuffled[0].Start()
					case 6, 7:
						processors[random.IntN(nodeCount)].PauseNodes(time.Duration(random.Int64N(int64(5 * time.Second))))
					}
					time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second))))
					checker.checkDeletions()
				}
			}
			if t.Logf("%d deletions in partitions", checker.splitCount); checker.splitCount < blockCount/2 {
				t.Errorf("only %d copies were deleted in partitions, so the property was hardly tested", checker.splitCount)
			}
		})
	}
}

// countMissingCopies returns the copies that bring each record of counts to network.SavedCopies.
func countMissingCopies(counts map[content.ID]int) (missingCount int) {
	for _, count := range counts {
		missingCount += max(network.SavedCopies-count, 0)
	}
	return missingCount
}
