package fetch_test

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

func TestDeadPeersInAWaveCostNoRoundTrip(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, 100_000)
		f.addSeeds(2, behavior{})
		f.addReferrer(0, append(f.startPeers(2, behavior{}), f.startPeers(1, f.newHolder())...))
		f.requireBlock(wire.PurposeInteractive, 7*testmesh.RoundTrip/2)
		f.requireBans(0)
	})
}

func TestInventedReferralsDoNotDisplaceHonestOnes(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, 100)
		invented := testmesh.GenerateContacts(2 * wire.MaxReferralCount)
		f.addReferrer(0, invented[:wire.MaxReferralCount])
		f.addReferrer(time.Millisecond, append(f.startPeers(3, behavior{}), f.startPeers(1, f.newHolder())...))
		f.addReferrer(2*time.Millisecond, invented[wire.MaxReferralCount:])
		f.requireBlock(wire.PurposeInteractive, 250*time.Millisecond)
	})
}

func TestStripedTransferUsesAllHoldersAndRepeatsOnlyLostChunks(t *testing.T) {
	const dataSize = 600_000
	for _, lossPercent := range []int{0, 2, 10} {
		testmesh.RunSubtest(t, fmt.Sprint(lossPercent), func(t *testing.T, mesh *testmesh.Mesh) {
			f, random, bytesBySource := newFixture(t, mesh, dataSize), rand.New(rand.NewPCG(1, 1)), map[netip.AddrPort]int{}
			f.addSeeds(3, f.newHolder())
			mesh.SetFilter(func(datagram testmesh.Datagram) bool {
				bytesBySource[datagram.From] += len(datagram.Data)
				return random.IntN(100) >= lossPercent
			})
			f.requireBlock(wire.PurposeInteractive, 2*time.Second)
			f.requireBans(0)
			mesh.SetFilter(nil)
			totalBytes := 0
			for source, byteCount := range bytesBySource {
				if totalBytes += byteCount; totalBytes > dataSize*(110+10*lossPercent)/100 || lossPercent == 0 && byteCount > dataSize/2 {
					t.Fatalf("%v sent %d bytes of %v for a payload of %d", source, byteCount, bytesBySource, dataSize)
				}
			}
		})
	}
}

func TestForgersInStripedTransferAreIdentified(t *testing.T) {
	for _, forgerCount := range []int{1, 2} {
		testmesh.RunSubtest(t, fmt.Sprint(forgerCount), func(t *testing.T, mesh *testmesh.Mesh) {
			f := newFixture(t, mesh, 300_000)
			forger := f.newHolder()
			forger.sendRange = func(replier transport.Replier, chunks [][]byte) {
				chunks[len(chunks)/2][0]++
				sendChunks(replier, chunks)
			}
			f.addSeeds(forgerCount, forger)
			f.addSeeds(3-forgerCount, f.newHolder())
			f.requireBlock(wire.PurposeInteractive, time.Second)
			f.requireBans(forgerCount)
		})
	}
}

func TestForgedReplyIsRejectedAndCounted(t *testing.T) {
	for name, forge := range map[string]func(*wire.GetReply, *fixture){
		"proof": func(reply *wire.GetReply, _ *fixture) { reply.Envelope.Proof[0]++ },
		"payload": func(reply *wire.GetReply, f *fixture) {
			includePayload(reply, f.history.Records[1])
		},
		"other block": func(reply *wire.GetReply, f *fixture) {
			*reply = *behavior{state: f.history.State, held: f.history.Records[1]}.buildReply()
		},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			f := newFixture(t, mesh, 100)
			forger, honest := f.newHolder(), f.newHolder()
			forger.modifyReply, honest.delay = func(reply *wire.GetReply) { forge(reply, f) }, time.Millisecond
			f.addSeeds(1, forger)
			f.addSeeds(1, honest)
			for range 2 {
				f.requireBlock(wire.PurposeInteractive, 2*testmesh.RoundTrip)
				f.requireBans(1)
			}
		})
	}
}

// runFirstHolderTests fetches from a misbehaving holder, which alone refers to an honest one.
func runFirstHolderTests(t *testing.T, name string, sendRange func(transport.Replier, [][]byte)) {
	for _, purpose := range []wire.Purpose{wire.PurposeInteractive, wire.PurposeBulk} {
		testmesh.RunSubtest(t, fmt.Sprintf("%s/purpose %d", name, purpose), func(t *testing.T, mesh *testmesh.Mesh) {
			f := newFixture(t, mesh, 250_000)
			first, honest := f.newHolder(), f.startPeers(1, f.newHolder())
			first.sendRange, first.modifyReply = sendRange, func(reply *wire.GetReply) { reply.Contacts = honest }
			f.addSeeds(1, first)
			f.requireBlock(purpose, 2*time.Second)
		})
	}
}

func TestFetchLeavesUnproductiveHolder(t *testing.T) {
	runFirstHolderTests(t, "silent", func(transport.Replier, [][]byte) {})
	runFirstHolderTests(t, "refusing", func(replier transport.Replier, _ [][]byte) { replier.ReplyFragments(0, 1, nil) })
	runFirstHolderTests(t, "slow", func(replier transport.Replier, chunks [][]byte) {
		for index, chunk := range chunks {
			replier.ReplyFragments(index, len(chunks), chunk)
			time.Sleep(90 * time.Millisecond)
		}
	})
}

// FuzzGetReply requires that no reply makes a fetch return other bytes than the block's.
func FuzzGetReply(f *testing.F) {
	history := testmesh.NewLedger(f, commitmenttest.NewSigners(1), 2, 2, 10)
	for _, held := range append(history.Records, nil) {
		f.Add(wire.Encode(behavior{state: history.State, held: held}.buildReply()))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
			tested := newFixture(t, mesh, 10)
			tested.seeds = append(tested.seeds, mesh.StartPeer(testmesh.Script{OnRequest: func(request *transport.Request) {
				request.ReplyFragments(0, transport.CountFragments(len(encoded)), encoded)
			}}).Contact)
			if result, err := tested.fetchBlock(content.ByNumber(0), wire.PurposeInteractive); err != nil {
				testmesh.RequireError(t, err, fetch.ErrUnavailable)
			} else {
				testmesh.RequireEqual(t, "block", result.Block, history.Blocks[0])
			}
		})
	})
}

func TestFetchSurvivesMisbehavingFirstHolder(t *testing.T) {
	runFirstHolderTests(t, "repeated chunk", func(replier transport.Replier, chunks [][]byte) {
		for range chunks {
			replier.ReplyFragments(0, len(chunks), chunks[0])
		}
	})
	runFirstHolderTests(t, "last chunk only", func(replier transport.Replier, chunks [][]byte) {
		replier.ReplyFragments(len(chunks)-1, len(chunks), chunks[len(chunks)-1])
	})
}

func TestInflatedSizeIsBypassedAndBanned(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		f := newFixture(t, mesh, 100_000)
		liar, honest := f.newSizeForger(ledger.MaxPieceSize), f.startPeers(1, f.newHolder())
		liar.modifyReply = func(reply *wire.GetReply) { reply.Contacts = honest }
		f.addSeeds(1, liar)
		f.requireBlock(wire.PurposeBulk, time.Second)
		f.requireBans(1)
	})
}
