package rpc_test

import (
	"context"
	"iter"
	"net/http/httptest"
	"testing"

	gethrpc "github.com/ethereum/go-ethereum/rpc"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// replayingFetcher proves every hash as unconfirmed block 0, but its checkpoint lists only that of head.
type replayingFetcher struct {
	rpc.Fetcher
	head ledger.Block
}

func (f replayingFetcher) Fetch(_ context.Context, _ content.Kind, reference content.Reference) (*content.Piece, error) {
	hash, _ := reference.Hash()
	return &content.Piece{Hash: hash, Unconfirmed: true, Block: f.head}, nil
}

func (f replayingFetcher) FetchCheckpoint(context.Context) (*commitment.Checkpoint, error) {
	return &commitment.Checkpoint{Unconfirmed: []ledger.Hash{ledger.HashHeader(f.head.Header)}}, nil
}

func (f replayingFetcher) SubscribeHeads(context.Context) iter.Seq2[*content.Piece, error] {
	return func(yield func(*content.Piece, error) bool) { yield(&content.Piece{Block: f.head}, nil) }
}

func TestWebSocketDeliversHeadsAndHidesReplacedBlocks(t *testing.T) {
	head := testmesh.NewBlock(t, 0, 100)
	handler, err := rpc.NewHandler(replayingFetcher{head: head}, rpc.Options{})
	testmesh.RequireNoError(t, err)
	server := httptest.NewServer(handler)
	defer server.Close()
	url := "ws://" + server.Listener.Addr().String()
	if _, err := gethrpc.DialWebsocket(t.Context(), url, "https://other.example"); err == nil {
		t.Error("a foreign origin was accepted")
	}
	connection, err := gethrpc.DialContext(t.Context(), url)
	testmesh.RequireNoError(t, err)
	defer connection.Close()
	type header struct{ Hash ledger.Hash }
	heads, expected := make(chan *header), &header{ledger.HashHeader(head.Header)}
	subscription, err := connection.EthSubscribe(t.Context(), heads, "newHeads")
	testmesh.RequireNoError(t, err)
	testmesh.RequireEqual(t, "head", <-heads, expected)
	subscription.Unsubscribe()
	for hash, expected := range map[ledger.Hash]*header{expected.Hash: expected, {1}: nil} {
		var actual *header
		testmesh.RequireNoError(t, connection.Call(&actual, "eth_getHeaderByHash", hash))
		testmesh.RequireEqual(t, "header", actual, expected)
	}
}
