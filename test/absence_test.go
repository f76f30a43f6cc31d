//go:build unix

package test

import (
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

// The ledger is longer than the hashes that a node keeps, so the shards must come from the bridge.
func TestUnknownHashIsProvenAbsentAfterTheWholeMeshRestarts(t *testing.T) {
	t.Parallel()
	mesh := harness.StartDevnet(t, append(formatStaticFlags(9, (commitment.RecentTileCount+1)*commitment.TileSize), "--block-size", "1kB")...)
	harness.Kill(t, mesh.LoadManifest(t).Processes...)
	harness.MustRun(t, mesh.FormatUpArguments("--detach")...)
	unknown := ledger.Hash{1}.Hex()
	assertFailure(t, harness.Run(t, "get", "header", unknown, "--network", mesh.NetworkFile, "--timeout", "1m"), 3, "no block has this hash")
	if reply := rpctest.PostRequest(t, mesh.LoadManifest(t).RPCURL, rpctest.FormatCall("eth_getBlockByHash", "%q,false", unknown)); !strings.Contains(reply, `"result":null`) {
		t.Errorf("reply is %s, expected null", reply)
	}
}
