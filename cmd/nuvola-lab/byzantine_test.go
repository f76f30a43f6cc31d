//go:build unix

package main

import (
	"maps"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/byzantine"
	"github.com/nuvola-mesh/nuvola/internal/lab/scenario"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

func TestDevnetKeepsBehaviorsAcrossRestart(t *testing.T) {
	mesh := harness.CreateDevnet(t)
	runLab(t, 0, "devnet up --detach --byzantine forge-proof=0.1,withhold=0.1 "+smallMeshFlags, "--dir", mesh.Directory)
	runLab(t, 0, "devnet down", "--dir", mesh.Directory)
	runLab(t, 0, "devnet up --detach", "--dir", mesh.Directory)
	counts := map[byzantine.Behavior]int{}
	for _, process := range mesh.LoadManifest(t).SelectRole(devnet.RoleNode) {
		counts[byzantine.FindBehavior(process.Argv)]++
	}
	expected := map[byzantine.Behavior]int{byzantine.Honest: 16, byzantine.ForgeProof: 2, byzantine.WithholdPayload: 1, byzantine.ClaimAbsence: 1}
	if !maps.Equal(counts, expected) {
		t.Errorf("behaviors are %v, expected %v", counts, expected)
	}
}

// The latency requirement is not asserted, because it depends on the machine's speed.
func TestByzantineScenarioKeepsPromises(t *testing.T) {
	var result scenario.Result
	startLab(t, "scenario byzantine --byzantine forge=0.3 --json --duration 4s --warm-up 0s "+smallMeshFlags, "--dir", t.TempDir()).Wait(t).DecodeJSON(t, &result)
	assertPromisesHold(t, result.Verdicts)
	for _, miss := range result.Misses {
		if !strings.HasPrefix(miss, "p99") {
			t.Errorf("the scenario missed %q:\n%s", miss, result.FormatReport())
		}
	}
	if result.Load.RejectedCount == 0 {
		t.Error("no client rejected a reply, so no forgery was tested")
	}
}
