//go:build linux

package compatibility

import (
	"bytes"
	"encoding/hex"
	"errors"
	"os"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/publish/bridge"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

const clientStateName = "rpc-0/client-state"

// inventory lists the blocks of node-0, which also has every full tile.
type inventory struct {
	Blocks      []uint64 `json:"blocks"`
	RecordCount int      `json:"record_count"`
}

func assertContent(t *testing.T, reader *client.Client, stored inventory) {
	t.Helper()
	origin, err := configureSource(committedCount).Open(t.Context())
	testmesh.RequireNoError(t, err)
	defer origin.Close()
	for _, number := range stored.Blocks {
		block, err := origin.ReadBlock(t.Context(), number)
		testmesh.RequireNoError(t, err)
		for _, reference := range []content.Reference{content.ByNumber(number), content.ByHash(ledger.HashHeader(block.Header))} {
			if _, isByNumber := reference.Number(); isByNumber && number >= finalCount {
				continue // The nodes' clocks show that the stored checkpoint is stale.
			}
			piece, err := reader.Fetch(t.Context(), content.KindBlock, reference)
			testmesh.RequireNoError(t, err)
			if !reflect.DeepEqual(piece.Block, block) || piece.Finalized != (number < finalCount) {
				t.Errorf("block %v differs from the source, or has Finalized=%t", reference, piece.Finalized)
			}
		}
	}
	if _, err := reader.Fetch(t.Context(), content.KindBlock, content.ByNumber(finalCount)); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("a pending block by number under a stale checkpoint gives error %v, expected ErrUnavailable", err)
	}
	for index := range uint64(finalCount / commitment.TileSize) {
		_, hashes, err := origin.ReadHashes(t.Context(), index*commitment.TileSize, commitment.TileSize)
		testmesh.RequireNoError(t, err)
		piece, err := reader.Fetch(t.Context(), content.KindTile, content.ByNumber(index))
		testmesh.RequireNoError(t, err)
		if !slices.Equal(piece.TileHashes, hashes) {
			t.Errorf("tile %d differs from the source", index)
		}
	}
}

// No bootnode, bridge or signer answers. The nodes can meet only through the
// stored peers of node-0, and the client can find them only through its state file.
func TestNodeDirectoryKeepsKeyStatePeersAndRecords(t *testing.T) {
	files := extractFixture(t)
	var stored inventory
	files.readJSON(t, "inventory.json", &stored)
	var original struct{ Bootnodes []string }
	files.readJSON(t, "network.json", &original)
	config := files.loadNetwork(t)
	testmesh.RequireNoError(t, config.Save(files.joinPath("network.json")))

	// The second start reads what the first one migrated or rewrote.
	for _, start := range []string{"first-start", "second-start"} {
		t.Run(start, func(t *testing.T) {
			startNode := func(name, address string) *harness.Command {
				return harness.Start(t, files.formatArguments("node", name, "--cap", "100MB", "--nat", "none", "--listen", address, "--metrics-listen", address)...)
			}
			// A new copy each time, so that node-1 has no content or peers from the first start.
			testmesh.RequireNoError(t, exec.Command("cp", "-a", files.joinPath("node-1"), files.joinPath(start)).Run())
			emptyNode := startNode(start, emptyNodeAddress)
			waitForStatus(t, emptyNode, emptyNodeAddress, func(node.Status) bool { return true })
			holder := startNode("node-0", holderAddress)
			status := waitForStatus(t, holder, holderAddress, func(node.Status) bool { return true })
			if status.Identity != original.Bootnodes[0] || status.BlockCount != committedCount || status.RecordCount != stored.RecordCount || status.Radius != 1 {
				t.Errorf("got %+v, expected identity %s, %d blocks, %d records and radius 1", status, original.Bootnodes[0], committedCount, stored.RecordCount)
			}
			hasJoined := func(status node.Status) bool { return status.PeerCount == 1 && status.BlockCount == committedCount }
			waitForStatus(t, emptyNode, emptyNodeAddress, hasJoined)

			// Under a stale checkpoint, a pending block needs three witnesses.
			witnessConfig, witnessFile := *config, files.joinPath(start+".json")
			witnessConfig.Bootnodes = make([]network.Bootnode, 1)
			testmesh.RequireNoError(t, witnessConfig.Bootnodes[0].UnmarshalText([]byte(status.Identity)))
			testmesh.RequireNoError(t, witnessConfig.Save(witnessFile))
			witness := harness.Start(t, "node", "--network", witnessFile, "--data-dir", t.TempDir(), "--cap", "100MB", "--nat", "none", "--listen", witnessAddress, "--metrics-listen", witnessAddress)
			waitForStatus(t, witness, witnessAddress, func(status node.Status) bool { return status.PeerCount == 2 && status.BlockCount == committedCount })

			getTime := func() time.Time { return time.UnixMilli(checkpointTime) }
			reader, err := client.New(addLease(config), client.Options{StateFile: files.joinPath(clientStateName), Now: getTime})
			testmesh.RequireNoError(t, err)
			assertContent(t, reader, stored)
			testmesh.RequireNoError(t, reader.Close())
			waitForStatus(t, holder, holderAddress, func(status node.Status) bool { return status.UnmigratedRecordCount == 0 })
		})
	}
}

// addLease returns config with root keys and a first lease, as network init-root adds them.
func addLease(config *network.Config) *network.Config {
	roots := commitmenttest.NewSigners(1)
	leased := new(*config)
	leased.Roots = roots.Network.Roots
	leased.Lease = new(*roots.Network.Lease)
	leased.Lease.NetworkID = config.ID
	leased.Lease.Signers = config.SignerSets[0]
	roots.SignLease(leased.Lease)
	return leased
}

func TestSignerDirectoryKeepsKeyHashesAndSignedTree(t *testing.T) {
	files := extractFixture(t)
	arguments := files.formatArguments("signer", "signer-0")
	for range 2 {
		// The source is behind, so the counts can only come from the directory.
		process := harness.Start(t, slices.Concat(arguments, configureSource(initialBlockCount).FormatArguments())...)
		status := waitForStatus(t, process, signerAddress, func(signer.Status) bool { return true })
		if status.PublicKey != signerKey || status.SignedSize != finalCount || status.FinalCount != signerFinalCount {
			t.Errorf("got %+v, expected key %s, %d signed and %d final blocks", status, signerKey, finalCount, signerFinalCount)
		}
		process.Signal(syscall.SIGTERM)
		process.Wait(t)
	}
	assertOtherLedgerIsRefused(t, arguments)
	process := harness.Start(t, slices.Concat(arguments, configureSource(signerFinalCount+1).FormatArguments())...)
	waitForStatus(t, process, signerAddress, func(status signer.Status) bool { return status.Ready && status.FinalCount == signerFinalCount+1 })
}

func TestBridgeDirectoryKeepsCursorAndHashes(t *testing.T) {
	files := extractFixture(t)
	files.addRootKeys(t)
	arguments := files.formatArguments("bridge", "bridge-0", "--metrics-listen", bridgeAddress)
	assertOtherLedgerIsRefused(t, arguments)
	process := harness.Start(t, slices.Concat(arguments, configureSource(finalCount).FormatArguments())...)
	if status := waitForStatus(t, process, bridgeAddress, func(bridge.Status) bool { return true }); status.Cursor != finalCount {
		t.Errorf("got cursor %d, expected %d", status.Cursor, finalCount)
	}
}

// assertOtherLedgerIsRefused shows that the stored hashes are in effect.
func assertOtherLedgerIsRefused(t *testing.T, arguments []string) {
	t.Helper()
	other := configureSource(signerFinalCount + 1)
	other.Seed++
	if result := harness.Run(t, slices.Concat(arguments, other.FormatArguments())...); result.ExitCode != 1 || !strings.Contains(result.Stderr, "invalid chain") {
		t.Errorf("got exit code %d for another ledger, expected 1 and \"invalid chain\" in:\n%s", result.ExitCode, result.Stderr)
	}
}

func TestNetworkFileKeepsEveryField(t *testing.T) {
	files := extractFixture(t)
	config, err := network.Load(files.joinPath("network.json"))
	testmesh.RequireNoError(t, err)
	if firstKey := hex.EncodeToString(config.SignerSets[0].Keys[0][:]); config.ID.Hex() != networkID || firstKey != signerKey {
		t.Errorf("got network %v and signer %s, expected %s and %s", config.ID, firstKey, networkID, signerKey)
	}
	testmesh.RequireNoError(t, config.Save(files.joinPath("saved.json")))
	var original, saved map[string]any
	files.readJSON(t, "network.json", &original)
	files.readJSON(t, "saved.json", &saved)
	delete(original, "version")
	for name, expected := range original {
		if !reflect.DeepEqual(saved[name], expected) {
			t.Errorf("%s is %v after loading and saving, expected %v", name, saved[name], expected)
		}
	}
}

func TestClientStateFileKeepsEveryContact(t *testing.T) {
	files := extractFixture(t)
	var original struct{ Contacts []string }
	files.readJSON(t, clientStateName, &original)
	reader, err := client.New(addLease(files.loadNetwork(t)), client.Options{StateFile: files.joinPath(clientStateName)})
	testmesh.RequireNoError(t, err)
	testmesh.RequireNoError(t, os.Remove(files.joinPath(clientStateName)))
	testmesh.RequireNoError(t, reader.Close())
	saved, err := os.ReadFile(files.joinPath(clientStateName))
	testmesh.RequireNoError(t, err)
	if len(original.Contacts) == 0 {
		t.Fatal("the fixture has no contacts")
	}
	for _, contact := range original.Contacts {
		if !bytes.Contains(saved, []byte(contact)) {
			t.Errorf("contact %s is missing from %s", contact, saved)
		}
	}
}
