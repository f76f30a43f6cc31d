//go:build linux

package fault

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/scenario"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

// waitForNewBlocks waits until blocks that do not exist yet are saved and retrievable.
func (m *mesh) waitForNewBlocks() (blockCount uint64) {
	m.t.Helper()
	extent, err := m.oracle.GetExtent(m.t.Context())
	requireNoError(m.t, err)
	blockCount = extent.BlockCount + 1
	m.nodes[0].waitForStatus(fmt.Sprintf("has a checkpoint of %d blocks", blockCount), func(s node.Status) bool { return s.BlockCount >= blockCount })
	m.waitForCopies(m.nodes, blockCount, network.SavedCopies)
	m.assertRetrievable(m.t.Context(), m.openClient(client.Options{}, m.nodes...), content.KindBlock, blockCount-1)
	return blockCount
}

func (m *mesh) killProcess(process *harness.Command) {
	process.Signal(syscall.SIGKILL)
	process.Wait(m.t)
}

func TestPublishingSurvivesSignerRestart(t *testing.T) {
	t.Parallel()
	m := createMesh(t, network.SavedCopies)
	m.startLiveLedger(300 * time.Millisecond)
	m.waitForNewBlocks()

	t.Log("restart with an intact disk")
	m.killProcess(m.signer)
	m.signer = m.startSigner(0)
	m.waitForNewBlocks()

	t.Log("restart with nothing but the key")
	m.killProcess(m.signer)
	directory := m.getSignerDirectory(0)
	keyFile, backupFile := filepath.Join(directory, devnet.SignerKeyFileName), filepath.Join(m.directory, "backup.key")
	requireNoError(t, errors.Join(os.Rename(keyFile, backupFile), os.RemoveAll(directory), os.Mkdir(directory, 0o700), os.Rename(backupFile, keyFile)))
	m.signer = m.startSigner(0)
	m.waitForNewBlocks()
	m.assertLedgerRetrievable(m.nodes...)
}

func TestSignerRotationRetiresOldKey(t *testing.T) {
	t.Parallel()
	m := createMesh(t, network.SavedCopies)
	bridge := m.startLiveLedger(300 * time.Millisecond)
	m.waitForNewBlocks()
	m.killProcess(bridge)
	m.killProcess(m.signer)
	for _, n := range m.nodes {
		n.stop()
	}
	extent, err := m.oracle.GetExtent(t.Context())
	requireNoError(t, err)
	fromSize := extent.BlockCount + 10
	m.addSignerSet(fromSize)
	m.startNodes(m.nodes)
	retired := m.startSigner(0)
	m.startSigner(1)
	m.startCommand("bridge", m.source.FormatArguments()...)
	m.nodes[0].waitForStatus("has a checkpoint of the new set", func(s node.Status) bool { return s.BlockCount > fromSize+m.source.FinalityDepth })
	m.killProcess(retired)
	blockCount := m.waitForNewBlocks()
	m.assertLedgerRetrievable(m.nodes...)

	const forgedCount = 5000
	forged := m.signState(append(m.readHashes(blockCount), commitmenttest.GenerateHashes(1, forgedCount)...))
	if _, err := m.openPeer().Offer(t.Context(), m.nodes[0].Contact, forged, nil, true); err == nil || m.nodes[0].readStatus().BlockCount > forgedCount {
		t.Error("the node adopted a checkpoint of the retired key")
	}
	if count := m.nodes[0].readMetric(scenario.MetricRejected + `{reason="offer"}`); count != 1 {
		t.Errorf("the node counted %g forged offers, expected 1", count)
	}
}

func TestCommandIgnoresBootnodeOfRetiredKey(t *testing.T) {
	t.Parallel()
	const number, runCount = 3, 20
	m, forged := createMesh(t, 2*network.SavedCopies), createMesh(t, 0)
	m.nodes, forged.config.ID = m.nodes[:network.SavedCopies], m.config.ID
	for index := range m.nodes {
		forged.nodes = append(forged.nodes, forged.createMember(index))
	}
	retiredKey, err := signer.LoadKeyFile(filepath.Join(forged.getSignerDirectory(0), devnet.SignerKeyFileName))
	requireNoError(t, err)
	rotation := &commitment.Rotation{RetiredID: forged.config.Policy().ComputeCurrentID(), Successor: m.config.SignerSets[0]}
	rotation.Signatures = append(rotation.Signatures, rotation.Sign(forged.config.ID, 0, retiredKey))
	m.config.SignerSets, m.config.SignerRotations = forged.config.SignerSets, []*commitment.Rotation{rotation}
	forged.issueLease()
	m.config.Lease = forged.config.Lease
	m.issueLease()
	forged.source.Seed++
	m.startAndPublish(m.nodes)
	forged.startAndPublish(forged.nodes)
	fetchHeader := func(timeout string, bootnodes ...*member) harness.Result {
		shipped, path := *forged.config, filepath.Join(m.directory, "shipped.json")
		shipped.Bootnodes = listBootnodes(bootnodes)
		requireNoError(t, shipped.Save(path))
		return harness.Run(t, "get", "header", fmt.Sprint(number), "--raw", "--network", path, "--timeout", timeout)
	}

	forgedCount := 0
	for range runCount {
		piece, err := forged.openClient(client.Options{}, append(m.nodes[:4:4], forged.nodes[0])...).Fetch(t.Context(), content.KindHeader, content.ByNumber(number))
		if requireNoError(t, err); !bytes.Equal(piece.Header, m.readBlock(number).Header) {
			forgedCount++
		}
	}
	if result := fetchHeader("1m", append(m.nodes[:4:4], forged.nodes[0])...); forgedCount > 0 || result.Stdout != string(m.readBlock(number).Header) {
		t.Errorf("%d of %d new clients returned the forged header, and the command printed %x: %s", forgedCount, runCount, result.Stdout, result.Stderr)
	}
	if result := fetchHeader("1s", forged.nodes...); result.ExitCode != 4 {
		t.Errorf("a later run that reaches only forgers has exit code %d, expected 4", result.ExitCode)
	}
}

func TestPinnedRootAndTrustedHeaderNeedNoSigner(t *testing.T) {
	t.Parallel()
	const pinnedSize = 270
	m := createMesh(t, network.SavedCopies)
	m.source.BlockCount, m.source.BlockSize = 300, 2000
	m.startAndPublish(m.nodes)
	// These clients trust other keys than the one that signed the mesh's checkpoint.
	m.config.SignerSets = commitmenttest.NewSigners(1).Network.SignerSets
	m.config.Lease = nil
	m.issueLease()
	pin := client.PinnedRoot{Size: pinnedSize, Root: commitment.ComputeRoot(m.readHashes(pinnedSize))}
	pinned, unpinned := m.openClient(client.Options{PinnedRoot: &pin}, m.nodes...), m.openClient(client.Options{}, m.nodes...)
	for _, number := range []uint64{0, commitment.TileSize - 1, commitment.TileSize, pinnedSize - 1} {
		m.assertRetrievable(t.Context(), pinned, content.KindBlock, number)
		piece, err := unpinned.FetchForHeader(t.Context(), content.KindBlock, m.readBlock(number).Header)
		requireNoError(t, err)
		m.assertEqualsSource(piece, content.KindBlock, number)
	}

	wrongRoot := m.openClient(client.Options{PinnedRoot: &client.PinnedRoot{Size: pinnedSize + 1, Root: pin.Root}}, m.nodes...)
	for name, fetcher := range map[string]*client.Client{"a root that ends below it": pinned, "a wrong root": wrongRoot, "other signers": unpinned} {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		_, err := fetcher.Fetch(ctx, content.KindBlock, content.ByNumber(pinnedSize))
		cancel()
		if !errors.Is(err, client.ErrUnavailable) && !errors.Is(err, content.ErrOutsideAnchor) {
			t.Errorf("block %d with %s gives error %v, expected ErrUnavailable or ErrOutsideAnchor", pinnedSize, name, err)
		}
	}
	if count := pinned.GetStats().RejectedCount; count > 0 {
		t.Errorf("the pinned client rejected %d honest replies", count)
	}
}
