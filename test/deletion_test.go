//go:build unix

package test

import (
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

func TestDeletionAuditNeedsSameChainAndIndependentCopies(t *testing.T) {
	t.Parallel()
	mesh := harness.StartDevnet(t, formatStaticFlags(16, 20)...)
	runAudit := func(flags ...string) harness.Result {
		return harness.Run(t, slices.Concat([]string{"audit", "--for-deletion", "--json", "--network", mesh.NetworkFile}, flags)...)
	}
	assertFailure(t, runAudit(), 2, "requires --source")
	assertFailure(t, runAudit("--source", "", "--rehearsal"), 2, "requires --source")
	assertFailure(t, runAudit("--source", "synthetic", "--seed", "2", "--rehearsal"), 1, "another chain")
	assertFailure(t, runAudit("--source", "synthetic", "--range", "0-20", "--rehearsal"), 1, "block 20")
	assertFailure(t, runAudit("--source", "synthetic"), 1, "20 blocks have copies that are not independent")

	config, err := network.Load(mesh.NetworkFile)
	requireNoError(t, err)
	_, hashes, err := openDevnetSource(t, mesh).ReadHashes(t.Context(), 19, 1)
	requireNoError(t, err)
	var report map[string]any
	runAudit("--source", "synthetic", "--rehearsal").DecodeJSON(t, &report)
	for name, expected := range map[string]any{"passed": true, "rehearsal": true, "range": "0-19", "network_id": config.ID.Hex(), "last_hash": hashes[0].Hex()} {
		if report[name] != expected {
			t.Errorf("%s is %v, expected %v", name, report[name], expected)
		}
	}
}
