//go:build unix

package test

import (
	"math/big"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

// locateHolders returns the nodes that hold a block, closest first. It requires
// targetCopies of them, and further ones only within the largest core that peers honor.
func locateHolders(t *testing.T, mesh *harness.Devnet, number, targetCopies int) []devnet.Process {
	t.Helper()
	type holder struct {
		NodeID  string `json:"node_id"`
		Address string `json:"address"`
	}
	var location struct {
		ContentID string   `json:"content_id"`
		Holders   []holder `json:"holders"`
	}
	harness.MustRun(t, "locate", strconv.Itoa(number), "--json", "--network", mesh.NetworkFile).DecodeJSON(t, &location)
	holders := slices.DeleteFunc(mesh.LoadManifest(t).Processes, func(entry devnet.Process) bool {
		return !slices.Contains(location.Holders, holder{entry.NodeID, entry.Address})
	})
	if len(holders) != len(location.Holders) {
		t.Fatalf("the manifest has %d of the holders %v", len(holders), location.Holders)
	}
	computeDistance := func(entry devnet.Process) *big.Int {
		return new(big.Int).Xor(common.HexToHash(entry.NodeID).Big(), common.HexToHash(location.ContentID).Big())
	}
	slices.SortFunc(holders, func(a, b devnet.Process) int { return computeDistance(a).Cmp(computeDistance(b)) })
	if len(holders) < targetCopies {
		t.Fatalf("got %d holders, expected at least %d", len(holders), targetCopies)
	}
	coreLimit := 1.5 * float64(placement.ComputeCoreRadius(targetCopies, len(mesh.LoadManifest(t).SelectRole(devnet.RoleNode))))
	for _, extra := range holders[targetCopies:] {
		if distance := new(big.Int).Rsh(computeDistance(extra), 256-64).Uint64(); float64(distance) > coreLimit {
			t.Fatalf("got %d holders, of which %s is neither among the %d closest nor within a core", len(holders), extra.NodeID, targetCopies)
		}
	}
	return holders
}

func killBridgeAndSigners(t *testing.T, mesh *harness.Devnet) {
	t.Helper()
	manifest := mesh.LoadManifest(t)
	harness.Kill(t, append(manifest.SelectRole(devnet.RoleBridge), manifest.SelectRole(devnet.RoleSigner)...)...)
}

func TestBlockSurvivesUntilLastHolder(t *testing.T) {
	t.Parallel()
	const number, targetCopies = 123, 16
	mesh := harness.StartDevnet(t, formatStaticFlags(32, 300)...)
	origin := openDevnetSource(t, mesh)
	killBridgeAndSigners(t, mesh)
	holders := locateHolders(t, mesh, number, targetCopies)

	harness.Kill(t, holders[:7]...)
	assertRetrievable(t, mesh.NetworkFile, origin, number)

	// The farthest holder is the last that a lookup reaches. A client also needs
	// one live bootnode, so one is kept if all of them are holders.
	remaining := holders[7:]
	survivorIndex := len(remaining) - 1
	if countBootnodes(holders) == countBootnodes(mesh.LoadManifest(t).Processes) {
		survivorIndex = slices.IndexFunc(remaining, func(entry devnet.Process) bool { return entry.IsBootnode })
	}
	harness.Kill(t, slices.Delete(remaining, survivorIndex, survivorIndex+1)...)
	assertRetrievable(t, mesh.NetworkFile, origin, number)
}

func countBootnodes(processes []devnet.Process) (count int) {
	for _, entry := range processes {
		if entry.IsBootnode {
			count++
		}
	}
	return count
}

func TestNodesAloneRecoverAfterEveryProcessIsKilled(t *testing.T) {
	t.Parallel()
	const nodeCount, blockCount = 24, 600
	mesh := harness.StartDevnet(t, formatStaticFlags(nodeCount, blockCount)...)
	manifest := mesh.LoadManifest(t)
	harness.Kill(t, manifest.Processes...)
	assertFailure(t, harness.Run(t, "get", "header", "0", "--timeout", "500ms", "--network", mesh.NetworkFile), 4, "unavailable")

	nodes := manifest.SelectRole(devnet.RoleNode)
	for _, entry := range nodes {
		harness.StartArgv(t, entry.Argv...)
	}
	waitUntilJoined(t, nodes, nodeCount-1)
	assertAllSaved(t, mesh.NetworkFile, blockCount)
	origin := openDevnetSource(t, mesh)
	for _, number := range []uint64{0, 255, 256, 511, 512, blockCount - 1} {
		assertRetrievable(t, mesh.NetworkFile, origin, number)
	}
}

func getMainnetArchiveDirectory(t *testing.T) string {
	t.Helper()
	directory, err := filepath.Abs(testfixture.GetPath(t, "era1"))
	requireNoError(t, err)
	return directory
}

func TestMainnetBlocksAreServedWithoutBridgeAndSigners(t *testing.T) {
	t.Parallel()
	const blockCount = 16384
	mesh := harness.StartDevnet(t, "--source", "era:"+getMainnetArchiveDirectory(t), "--nodes", "64")
	killBridgeAndSigners(t, mesh)

	origin := openDevnetSource(t, mesh)
	numbers := []uint64{0, 1, 8191, 8192, blockCount - 1}
	for random := rand.New(rand.NewPCG(1, 1)); len(numbers) < 25; {
		numbers = append(numbers, random.Uint64N(blockCount))
	}
	for _, number := range numbers {
		assertRetrievable(t, mesh.NetworkFile, origin, number)
	}
	var block struct{ Hash, Number string }
	harness.MustRun(t, "get", "block", "1", "--network", mesh.NetworkFile).DecodeJSON(t, &block)
	if block.Hash != "0x88e96d4537bea4d9c05d12549907b32561d3bf31f45aae734cdc119f13406cb6" || block.Number != "0x1" {
		t.Errorf("got %+v for mainnet block 1", block)
	}
	assertAllSaved(t, mesh.NetworkFile, blockCount)
}
