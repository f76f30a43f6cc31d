//go:build linux

package fault

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/lab/disks"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

// No client reads the records, so only the scrub can find the damage.
func TestCorruptRecordsAreScrubbedAndFetchedAgain(t *testing.T) {
	t.Parallel()
	m := createMesh(t, 2)
	m.source.BlockSize = 40_000 // Some records are packed, and the others have their own files.
	m.start(m.nodes)
	damaged, sender, state := m.nodes[0], m.openPeer(), m.signState(m.readHashes(m.source.BlockCount))
	for number := range m.source.BlockCount {
		sender.storeItem(m.nodes, state, m.buildItem(number))
	}
	time.Sleep(quietPeriod) // The peer now believes that the node holds every record.
	corruptions := []func([]byte) []byte{
		func(data []byte) []byte { data[len(data)/2] ^= 1; return data },
		func(data []byte) []byte { return data[:len(data)/2] },
		func([]byte) []byte { return nil },
	}
	damaged.process.Signal(syscall.SIGSTOP)
	paths, packed := []string(nil), disks.Record{}
	for _, stored := range damaged.listDisk().Records {
		if filepath.Base(stored.Path) == stored.ID.String() {
			paths = append(paths, stored.Path)
		} else if stored.Offset > 0 {
			packed = stored
		}
	}
	paths = append(paths[:len(corruptions)], packed.Path)
	corruptions = append(corruptions, func(data []byte) []byte { data[packed.Offset+packed.Size/2] ^= 1; return data })
	for index, corrupt := range corruptions {
		data, err := os.ReadFile(paths[index])
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(paths[index], corrupt(data), 0o600))
	}
	if mismatches := m.compareDisks(m.nodes).Mismatches; len(mismatches) != len(corruptions) {
		t.Errorf("the comparison with the source found %v, expected %d mismatches", mismatches, len(corruptions))
	}
	damaged.process.Signal(syscall.SIGCONT)

	harness.WaitUntil(t, "every record is intact again", func() bool { return len(damaged.listDisk().Records) == int(m.source.BlockCount) })
	if count := damaged.readMetric("nuvola_corrupt_records_total"); int(count) != len(corruptions) {
		t.Errorf("the node counted %g corrupt records, expected %d", count, len(corruptions))
	}
	m.assertDisksEqualSource(m.nodes)
}

// One node sees the tile fill. The other is stopped until the tile is no longer recent.
func TestBlockStoredBeforeItsTileFilledStaysProvable(t *testing.T) {
	t.Parallel()
	const number = 5
	m := createMesh(t, 2)
	m.source.BlockCount, m.source.BlockSize = (commitment.RecentTileCount+2)*commitment.TileSize, 2000
	m.start(m.nodes)
	online, offline := m.nodes[:1], m.nodes[1]
	sender, hashes := m.openPeer(), m.readHashes(m.source.BlockCount)
	sender.storeItem(m.nodes, m.signState(hashes[:100]), m.buildItem(number))
	offline.stop()

	tile := record.FromTile(0, hashes[:commitment.TileSize])
	for _, size := range []int{commitment.TileSize, len(hashes)} {
		sender.storeItem(online, m.signState(hashes[:size]), replication.NewMemoryItem(tile, record.Canonical{tile.Payload}))
	}
	offline.start()
	offline.waitForStatus("has the newest checkpoint", func(s node.Status) bool { return s.BlockCount == m.source.BlockCount })

	key := content.Key{Kind: content.KindHeader, Reference: content.ByHash(hashes[number])}
	for _, n := range m.nodes {
		var reply content.Reply
		harness.WaitUntil(t, fmt.Sprintf("node %v proves the block", n.Contact), func() bool {
			reply.Envelope = sendRequest[wire.GetReply](sender, n, wire.NewGet(key)).Envelope
			return reply.Envelope.IsProven
		})
		piece, err := content.VerifyReply(content.TrustSigners(m.config.Policy()), key, &reply)
		requireNoError(t, err)
		m.assertEqualsSource(piece, key.Kind, number)
		m.assertRetrievable(t.Context(), m.openClient(client.Options{}, n), content.KindBlock, number)
	}
	m.assertDisksEqualSource(m.nodes)
}
