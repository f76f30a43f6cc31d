package repair_test

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/node/repair"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
)

var ownerStatus = wire.Status{Radius: placement.MaxRadius, Reach: placement.MaxRadius, CoreRadius: placement.MaxRadius}

func signRefusal(mesh *testmesh.Mesh, key ed25519.PrivateKey, status wire.Status, challenge *wire.Challenge) *wire.Confirmation {
	return record.SignConfirmation(key, mesh.Config.ID, status, challenge, make([][]byte, len(challenge.IDs)))
}

// refuseOffer gives every record verdict, and replies with the result of sign.
func refuseOffer(offer *wire.Offer, stream transport.Stream, verdict wire.Verdict, sign func(*wire.Challenge) *wire.Confirmation) {
	challenge := &wire.Challenge{Nonce: offer.Nonce}
	for _, item := range offer.Items {
		challenge.IDs = append(challenge.IDs, item.ID)
	}
	_ = stream.SetDeadline(time.Time{})
	_ = wire.WriteMessage(stream, &wire.OfferReply{Verdicts: slices.Repeat([]wire.Verdict{verdict}, len(offer.Items))})
	_ = wire.WriteMessage(stream, sign(challenge))
}

// decliners are owners that take offerDelay to refuse an offer, and keep announcing new epochs.
type decliners struct {
	count int
	// abortsOffers ends each offer without a confirmation.
	abortsOffers bool
	// An inventory that includes ignoredPosition gets no reply.
	ignoredPosition uint64
}

func (d decliners) startPeers(t *testing.T, mesh *testmesh.Mesh, target wire.Contact) {
	const offerDelay = 20 * time.Second
	drawStatus := func() wire.Status {
		status := ownerStatus
		status.Epoch = rand.Uint32()
		return status
	}
	for range d.count {
		_, key, _ := ed25519.GenerateKey(nil)
		script := testmesh.Script{PrivateKey: key}
		script.OnRequest = func(request *transport.Request) {
			switch message := request.Message.(type) {
			case *wire.Ping:
				request.Reply(&wire.Pong{Status: drawStatus()})
			case *wire.FindNodes:
				request.Reply(&wire.Nodes{Status: drawStatus()})
			case *wire.Inventory:
				if !slices.Contains(message.Positions, d.ignoredPosition) {
					isHeld := make([]bool, len(message.Positions))
					changes := &wire.Changes{HasGap: true}
					request.Reply(&wire.InventoryReply{Status: drawStatus(), IsHeld: isHeld, Changes: changes})
				}
			}
		}
		script.OnStream = func(request wire.Request, stream transport.Stream) {
			refuseOffer(request.(*wire.Offer), stream, wire.VerdictDeclined, func(challenge *wire.Challenge) *wire.Confirmation {
				if time.Sleep(offerDelay); d.abortsOffers {
					_ = stream.Close()
				}
				return signRefusal(mesh, key, drawStatus(), challenge)
			})
		}
		peer := mesh.StartPeer(script)
		go timing.Repeat(t.Context(), 10*time.Second, func() {
			_ = peer.Endpoint.Exchange(t.Context(), target, &wire.Ping{Sender: &peer.Contact, Status: drawStatus()}, new(wire.Pong))
		})
	}
	time.Sleep(15 * time.Second)
}

func requireDrain(t *testing.T, drained *testmesh.Node, timeout time.Duration) {
	t.Helper()
	drained.Stop()
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	drained.Config.Cap = 0
	testmesh.RequireNoError(t, node.Drain(ctx, drained.Config))
}

func TestSlowDeclinersDoNotStarveAnotherOwner(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.Config.TargetCopies = 24
		nodes, history := mesh.StartNodes(2, nil), testmesh.NewLedger(t, mesh.Signers, 30, 30, 100)
		decliners{count: mesh.Config.TargetCopies - len(nodes)}.startPeers(t, mesh, nodes[0].Contact)
		for _, block := range history.Records {
			nodes[0].StoreRecords(history.State, block)
			time.Sleep(12 * time.Second)
		}
		testmesh.RequireEqual(t, "index of a missing record", slices.Index(testmesh.CountCopies(nodes[1:], history.Records[:20]...), 0), -1)
	})
}

func TestUncooperativeOwnersDoNotBlockDrain(t *testing.T) {
	for name, test := range map[string]struct {
		decliners
		blockCount int
	}{
		"slow refusals":     {decliners{count: 15}, 1},
		"aborted offers":    {decliners{count: 3, abortsOffers: true}, 1},
		"ignored inquiries": {decliners{count: 3, ignoredPosition: record.FromBlock(0, testmesh.NewBlock(t, 0, 100), nil).ID().Position()}, wire.MaxOfferCount},
	} {
		testmesh.RunSubtest(t, name, func(t *testing.T, mesh *testmesh.Mesh) {
			mesh.Config.TargetCopies = 24
			nodes, _ := mesh.StartHolders(network.SavedCopies+1, test.blockCount, 100)
			test.startPeers(t, mesh, nodes[0].Contact)
			requireDrain(t, nodes[0], 10*time.Minute)
		})
	}
}

func TestHolderThatWithholdsConfirmationsDoesNotBlockDrain(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes, history := mesh.StartHolders(network.SavedCopies+2, 1, 100)
		sortByDistance(nodes, history.Records[0])
		closest, drained := nodes[0], nodes[1]
		drained.Stop()
		closest.Stop()
		var challengeCount atomic.Int32
		closest.Config.WrapHandler = func(next transport.Handler, key ed25519.PrivateKey) transport.Handler {
			return testmesh.Script{OnStream: next.HandleStream, OnRequest: func(request *transport.Request) {
				// The first challenge is the spot check.
				if challenge, isChallenge := request.Message.(*wire.Challenge); isChallenge && request.From == drained.Address && challengeCount.Add(1) > 1 {
					request.Reply(signRefusal(mesh, key, ownerStatus, challenge))
				} else {
					next.HandleRequest(request)
				}
			}}
		}
		closest.Start()
		closest.WaitUntilReady()
		requireDrain(t, drained, 5*time.Minute)
		testmesh.RequireEqual(t, "challenge count", challengeCount.Load(), 2)
	})
}

func TestEarlierPostponementDoesNotTurnRetryIntoRefusal(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		var shouldPostpone atomic.Bool
		var status atomic.Pointer[wire.Status]
		nodes := mesh.StartNodes(2, func(config *node.Config) {
			config.WrapHandler = func(next transport.Handler, key ed25519.PrivateKey) transport.Handler {
				sign := func(challenge *wire.Challenge) *wire.Confirmation {
					return signRefusal(mesh, key, *status.Load(), challenge)
				}
				return testmesh.Script{OnRequest: next.HandleRequest, OnStream: func(request wire.Request, stream transport.Stream) {
					if offer, isOffer := request.(*wire.Offer); isOffer && !offer.IsPublished && shouldPostpone.Swap(false) {
						refuseOffer(offer, stream, wire.VerdictRetry, sign)
					} else {
						next.HandleStream(request, stream)
					}
				}}
			}
		})
		history := testmesh.NewLedger(t, mesh.Signers, 2, 2, 100)
		postponeOnce := func(block *record.Record) {
			status.Store(new(nodes[1].FetchStatus()))
			shouldPostpone.Store(true)
			nodes[0].StoreRecords(history.State, block)
			for deadline := time.Now().Add(time.Minute); shouldPostpone.Load(); time.Sleep(testmesh.RoundTrip) {
				testmesh.RequireEqual(t, "timeout of the offer", time.Now().After(deadline), false)
			}
		}
		postponeOnce(history.Records[0])
		nodes[1].StoreRecords(history.State, history.Records[0]) // Another sender delivers it before the retry.
		time.Sleep(2 * time.Minute)
		postponeOnce(history.Records[1])
		waitForCopies(t, 15*time.Second, nodes, 2, history.Records...)
	})
}

type staticIdentity struct{ wire.Contact }

func (i staticIdentity) GetContact() wire.Contact           { return i.Contact }
func (staticIdentity) GetStatus() wire.Status               { return ownerStatus }
func (staticIdentity) ObservePong(wire.Contact, *wire.Pong) {}

// newRepairer returns the repairer of a node that holds history, knows peers and answers no request.
func newRepairer(t *testing.T, mesh *testmesh.Mesh, history *testmesh.Ledger, peers []wire.Contact) *repair.Repairer {
	table, self := mesh.NewTable(peers...), mesh.Requester
	identity, archive := staticIdentity{self.Contact}, mesh.OpenArchive(node.MinCap, history.State, history.Records...)
	return repair.New(repair.Node{
		Self: wire.Contact{Position: archive.NodeID().Position()}, Network: mesh.Config, Archive: archive, Table: table, Sender: &self.Sender,
		Prober: routing.NewProber(t.Context(), self.Endpoint, table, identity), Endpoint: self.Endpoint, Logger: slog.New(slog.DiscardHandler),
		GetStatus: identity.GetStatus, Reject: func(_ wire.Contact, err error) { t.Errorf("a peer was banned without proof: %v", err) },
	})
}

func TestClaimsOfPeerThatDefersEveryProofDoNotCount(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		var claimants []wire.Contact
		for range network.SavedCopies {
			_, key, _ := ed25519.GenerateKey(nil)
			claimants = append(claimants, mesh.StartPeer(testmesh.Script{PrivateKey: key, OnRequest: func(request *transport.Request) {
				switch message := request.Message.(type) {
				case *wire.Ping:
					request.Reply(&wire.Pong{Status: ownerStatus})
				case *wire.Inventory:
					changes := new(wire.Changes)
					request.Reply(&wire.InventoryReply{Status: ownerStatus, IsHeld: []bool{true}, Changes: changes})
				case *wire.Challenge:
					request.Reply(signRefusal(mesh, key, wire.Status{Flags: wire.FlagSyncing}, message))
				}
			}}).Contact)
		}
		repairer := newRepairer(t, mesh, testmesh.NewLedger(t, mesh.Signers, 1, 1, 100), claimants)
		go repairer.Run(t.Context())
		testmesh.WaitUntil(t, time.Minute, "the record counts as unsaved", func() bool { return repairer.GetSummary().BelowSavedCount == 1 })
	})
}
