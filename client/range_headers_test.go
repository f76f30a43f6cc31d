package client_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"flag"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/headerbatch"
	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// buildLinkedLedger returns a ledger with a full tile, whose blocks name their parents.
func buildLinkedLedger(t *testing.T, mesh *testmesh.Mesh, blockCount int) *testmesh.Ledger {
	var parentHash ledger.Hash
	return testmesh.BuildLedger(t, mesh.Signers, 300, blockCount, func(number int) ledger.Block {
		block := testmesh.NewBlock(t, number, 100)
		block.Header = bytes.Replace(block.Header, make([]byte, len(parentHash)), parentHash[:], 1)
		parentHash = ledger.HashHeader(block.Header)
		return block
	})
}

func TestHeaderRangeIsCorrectWhateverBatchesReturn(t *testing.T) {
	const headerCount = 40
	replyWithBlock := func(block *record.Record) func(*transport.Request) {
		return func(request *transport.Request) {
			count := len(request.Message.(*wire.GetHeaders).IDs)
			request.Reply(&wire.Headers{Compressed: headerbatch.PackHeaders(slices.Repeat([]*record.Record{block}, count))})
		}
	}
	for _, test := range []struct {
		name         string
		serveHeaders func(*transport.Request)
		isRejected   bool
	}{
		{"honest", nil, false},
		{"earlier release", func(*transport.Request) {}, false},
		{"busy", (*transport.Request).ReplyBusy, false},
		{"withheld", replyWithBlock(nil), false},
		{"malformed", func(request *transport.Request) { request.Reply(&wire.Headers{Compressed: []byte("x")}) }, true},
		{"forged", replyWithBlock(&record.Record{Header: testmesh.NewBlock(t, 1, 7).Header}), true},
	} {
		testmesh.RunSubtest(t, test.name, func(t *testing.T, mesh *testmesh.Mesh) {
			var singleCount, nodeCount atomic.Int32
			nodes := mesh.StartNodes(4, func(config *node.Config) {
				isHonest := test.serveHeaders == nil || test.isRejected && nodeCount.Add(1) <= 2 // Forgers are banned.
				config.WrapHandler = func(inner transport.Handler, _ ed25519.PrivateKey) transport.Handler {
					return testmesh.Script{OnStream: inner.HandleStream, OnRequest: func(request *transport.Request) {
						if get, isGet := request.Message.(*wire.Get); isGet && get.Kind == content.KindHeader && get.Purpose == wire.PurposeBulk {
							singleCount.Add(1)
						}
						if _, isBatch := request.Message.(*wire.GetHeaders); isBatch && !isHonest {
							test.serveHeaders(request)
						} else {
							inner.HandleRequest(request)
						}
					}}
				}
			})
			history := buildLinkedLedger(t, mesh, headerCount)
			nodes[0].StoreRecords(history.State, history.Records[:headerCount/2]...)
			nodes[1].StoreRecords(history.State, history.Records[headerCount/2:]...)
			reader, start, number := newClient(t, mesh, client.Options{}), time.Now(), 0
			for piece, err := range reader.FetchRange(t.Context(), content.KindHeader, 0, headerCount-1) {
				testmesh.RequireNoError(t, err)
				testmesh.RequireEqual(t, "piece", piece, &content.Piece{
					Number: uint64(number), Hash: history.Hashes[number], Finalized: true,
					Confirmations: uint64(len(history.Hashes) - 1 - number), Block: history.GetPiece(content.KindHeader, number),
				})
				number++
			}
			testmesh.RequireEqual(t, "header count", number, headerCount)
			testmesh.RequireEqual(t, "presence of single fetches", singleCount.Load() > 0, test.serveHeaders != nil && !test.isRejected)
			testmesh.RequireEqual(t, "presence of rejections", reader.GetStats().RejectedCount > 0, test.isRejected)
			if elapsed := time.Since(start); elapsed > 3*time.Second {
				t.Errorf("the range took %v of virtual time", elapsed)
			}
		})
	}
}

func TestSlowerBatchesCannotExtendTheirTimeout(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const headerCount = 250
		nodes := mesh.StartNodes(4, func(config *node.Config) {
			config.WrapHandler = func(inner transport.Handler, _ ed25519.PrivateKey) transport.Handler {
				var lastDelay atomic.Int64
				return testmesh.Script{OnStream: inner.HandleStream, OnRequest: func(request *transport.Request) {
					if _, isBatch := request.Message.(*wire.GetHeaders); isBatch && request.IsValidated {
						delay := max(50*time.Millisecond, 2*time.Duration(lastDelay.Load()))
						time.AfterFunc(delay, func() {
							lastDelay.Store(int64(delay))
							inner.HandleRequest(request)
						})
					} else {
						inner.HandleRequest(request)
					}
				}}
			}
		})
		history := buildLinkedLedger(t, mesh, headerCount)
		nodes[0].StoreRecords(history.State, history.Records[:headerCount/2]...)
		nodes[1].StoreRecords(history.State, history.Records[headerCount/2:]...)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		for _, err := range newClient(t, mesh, client.Options{}).FetchRange(ctx, content.KindHeader, 0, headerCount-1) {
			testmesh.RequireNoError(t, err)
		}
	})
}

var (
	rangeNetworkFile = flag.String("range-network", "", "network file of a devnet with 10,000 final blocks, for BenchmarkHeaderRange")
	rangeLink        = flag.String("range-link", "reference", "the client's link")
)

// BenchmarkHeaderRange fetches 10,000 headers with a new client.
func BenchmarkHeaderRange(b *testing.B) {
	if *rangeNetworkFile == "" {
		b.Skip("-range-network is not set")
	}
	config, err := network.Load(*rangeNetworkFile)
	testmesh.RequireNoError(b, err)
	linkConfig, err := netsim.Parse(*rangeLink)
	testmesh.RequireNoError(b, err)
	for b.Loop() {
		reader, err := client.New(config, client.Options{WrapSocket: link.New(linkConfig, uint64(time.Now().UnixNano())).WrapSocket})
		testmesh.RequireNoError(b, err)
		var headerBytes float64
		for piece, err := range reader.FetchRange(b.Context(), content.KindHeader, 0, 9999) {
			testmesh.RequireNoError(b, err)
			headerBytes += float64(len(piece.Header))
		}
		stats := reader.GetStats()
		b.ReportMetric(headerBytes, "header-bytes")
		b.ReportMetric(float64(stats.ReceivedBytes)/headerBytes, "received/byte")
		b.ReportMetric(float64(stats.SentBytes)/headerBytes, "sent/byte")
		b.ReportMetric(float64(stats.SentRequestCount), "requests")
		testmesh.RequireNoError(b, reader.Close())
	}
}
