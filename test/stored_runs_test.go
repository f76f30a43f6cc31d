//go:build unix

package test

import (
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/index/indextest"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

func TestStoredRunEqualsAScanAndIsRebuiltAfterItsLoss(t *testing.T) {
	t.Parallel()
	mesh := harness.StartDevnet(t, strings.Fields(
		"--nodes 8 --blocks 530 --block-size 1500 --block-interval 0 --transfers --index-from 300 --monitor=false",
	)...)
	config, err := network.Load(mesh.NetworkFile)
	requireNoError(t, err)
	endpoint, err := transport.OpenEndpoint(netip.AddrPort{}, nil, config.ID, new(transport.Counters))
	requireNoError(t, err)
	defer endpoint.Close()
	node := wire.NewContact(config.Bootnodes[0].PublicKey, config.Bootnodes[0].Address)
	var runs wire.Runs
	list := &wire.ListRuns{EndNumber: commitment.MaxSize, MaxLevel: index.MaxStoredLevel}
	harness.WaitUntil(t, "the node lists one run", func() bool {
		return endpoint.Exchange(t.Context(), node, list, &runs) == nil && len(runs.Encoded) == 1
	})
	root, err := index.DecodeStoredRoot(config.Policy(), runs.Encoded[0])
	requireNoError(t, err)
	fetchProof := func(request index.BucketRequest) []byte {
		var reply wire.BucketReply
		get := &wire.GetBucket{PageID: content.PageID(root, request.Page), Prefix: request.Prefix.Encode()}
		_ = endpoint.Exchange(t.Context(), node, get, &reply) // An empty proof fails its check.
		return reply.Proof
	}

	// Every copy of the run's page is lost, and so are the bridge's entries.
	manifest := mesh.LoadManifest(t)
	harness.Kill(t, slices.Concat(manifest.SelectRole(devnet.RoleNode), manifest.SelectRole(devnet.RoleBridge))...)
	first := index.NewBucketRequest(root, index.Fingerprint{})
	copies, _ := filepath.Glob(filepath.Join(mesh.Directory, "data/*/*", content.PageID(root, first.Page).String()))
	entries, _ := filepath.Glob(filepath.Join(mesh.Directory, "data/bridge-0/index-runs/*.entries"))
	if len(copies) != 8 || len(entries) != 1 {
		t.Fatalf("the page's files are %v, and the bridge's are %v", copies, entries)
	}
	for _, path := range slices.Concat(copies, entries) {
		requireNoError(t, os.Remove(path))
	}
	harness.MustRun(t, mesh.FormatUpArguments("--detach", "--index-from", "300")...)
	harness.WaitUntil(t, "the page is rebuilt", func() bool { return len(fetchProof(first)) > 0 })

	sourceConfig, err := devnet.LoadSourceConfig(mesh.Directory)
	requireNoError(t, err)
	origin, err := sourceConfig.Open(t.Context())
	requireNoError(t, err)
	defer origin.Close()
	scan := indextest.ScanBlocks(t, readBlocks(t, origin, 256, 511)...)
	expected := map[index.Fingerprint][]index.Position{}
	for address, positions := range scan.Addresses {
		expected[index.ComputeFingerprint(address[:])] = positions
	}
	for hash, position := range scan.Hashes {
		expected[index.ComputeFingerprint(hash[:])] = []index.Position{position}
	}
	entryCount := len(slices.Concat(slices.Collect(maps.Values(expected))...))
	if root.EntryCount != uint64(entryCount) {
		t.Errorf("the run has %d entries, expected %d", root.EntryCount, entryCount)
	}
	for fingerprint, positions := range expected {
		if actual := indextest.ReadPositions(t, root, fingerprint, fetchProof); !slices.Equal(actual, positions) {
			t.Fatalf("positions of %x are %v, expected %v", fingerprint, actual, positions)
		}
	}
}
