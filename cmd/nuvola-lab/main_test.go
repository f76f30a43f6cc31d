//go:build unix

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/check"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/scenario"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

const smallMeshFlags = "--nodes 20 --blocks 260 --block-size 3kB --live-block-size 3kB --link rtt=20ms,uplink=20Mbit"

func TestMain(m *testing.M) { harness.RunTests(m, 1) }

// startLab splits words at spaces, and passes each of arguments unchanged.
func startLab(t *testing.T, words string, arguments ...string) *harness.Command {
	return harness.StartArgv(t, slices.Concat([]string{harness.BuildExecutable(t, "nuvola-lab")}, strings.Fields(words), arguments)...)
}

func runLab(t *testing.T, expectedCode int, words string, arguments ...string) harness.Result {
	t.Helper()
	result := startLab(t, words, arguments...).Wait(t)
	if result.ExitCode != expectedCode {
		t.Fatalf("%s exited with %d, expected %d:\n%s%s", words, result.ExitCode, expectedCode, result.Stdout, result.Stderr)
	}
	return result
}

func assertPromisesHold(t *testing.T, verdicts check.Verdicts) {
	t.Helper()
	isUnproven := func(v check.Verdict) bool { return v.EvidenceCount == 0 || v.ViolationCount > 0 }
	if len(verdicts) != 5 || slices.ContainsFunc(verdicts, isUnproven) {
		t.Errorf("expected all 5 promises to be tested and to hold:\n%s", verdicts.FormatTable())
	}
}

func assertEmpty(t *testing.T, directory string) {
	t.Helper()
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("the scenario left %v, error %v", entries, err)
	}
}

func TestShardedReplayOfDevnetPassesCheck(t *testing.T) {
	mesh, directory := harness.CreateDevnet(t), t.TempDir()
	runLab(t, 0, "devnet up --detach "+smallMeshFlags, "--dir", mesh.Directory)
	trace, traceFile := runLab(t, 0, "trace --rate 50 --duration 2s --blocks 260").Stdout, filepath.Join(directory, "trace")
	if err := os.WriteFile(traceFile, []byte(trace), 0o600); err != nil {
		t.Fatal(err)
	}
	checkArguments := []string{"--network", mesh.NetworkFile}
	for index := range 2 {
		historyFile := filepath.Join(directory, fmt.Sprint(index))
		runLab(t, 0, fmt.Sprintf("replay --link rtt=20ms --shard %d/2", index), "--network", mesh.NetworkFile, "--trace", traceFile, "--history", historyFile)
		checkArguments = append(checkArguments, historyFile)
	}
	var report check.Report
	runLab(t, 0, "check --json", checkArguments...).DecodeJSON(t, &report)
	assertPromisesHold(t, report.Verdicts)
	if expected := strings.Count(trace, "\n"); report.Summary.RequestCount != expected {
		t.Errorf("the histories have %d requests, expected %d", report.Summary.RequestCount, expected)
	}
	if p50 := report.Summary.GetStatistics(history.PhaseAll, history.ClassOverall).LatencyMs.P50; p50 < 20 {
		t.Errorf("p50 is %g ms, which is below the link's round trip", p50)
	}
	if output := runLab(t, 1, "check --seed 2", checkArguments...).Stdout; !strings.Contains(output, "P1 VIOLATED") {
		t.Errorf("the answers match another ledger:\n%s", output)
	}
}

// The exit code is not asserted, because it also depends on the machine's speed.
func TestPeakScenarioKeepsPromises(t *testing.T) {
	directory := t.TempDir()
	var result scenario.Result
	startLab(t, "scenario peak --json --duration 4s --warm-up 0s "+smallMeshFlags, "--dir", directory).Wait(t).DecodeJSON(t, &result)
	assertPromisesHold(t, result.Verdicts)
	if result.Load.GetStatistics(history.PhaseAfterFault, history.ClassOverall).RequestCount == 0 || result.NodeCPUMs <= 0 || result.UploadKbit.P50 <= 0 {
		t.Errorf("figures are missing:\n%s", result.FormatReport())
	}
	assertEmpty(t, directory)
}

func TestInterruptedScenarioLeavesNothing(t *testing.T) {
	directory := t.TempDir()
	command := startLab(t, "scenario peak "+smallMeshFlags, "--dir", directory)
	var paths []string
	harness.WaitUntil(t, "the manifest exists", func() bool {
		paths, _ = filepath.Glob(filepath.Join(directory, "*", devnet.ManifestFileName))
		return len(paths) > 0
	})
	manifest, err := devnet.LoadManifest(filepath.Dir(paths[0]))
	if err != nil {
		t.Fatal(err)
	}
	command.Signal(os.Interrupt)
	if result := command.Wait(t); result.ExitCode != 1 {
		t.Errorf("exit code is %d, expected 1", result.ExitCode)
	}
	for _, process := range manifest.Processes {
		if harness.IsAlive(process.PID) {
			t.Errorf("%s is still running", process.Name())
		}
	}
	assertEmpty(t, directory)
}

func TestInvalidArgumentIsNamed(t *testing.T) {
	for _, words := range []string{
		"scenario nothing", "scenario peak --nodes 3", "scenario peak --churn high", "scenario peak --link rtt=80",
		"trace --rate NaN", "trace --hash-share 33", "replay --shard 2/2", "scenario recovery --trigger sleep", "scenario recovery --down 30",
	} {
		value := words[strings.LastIndex(words, " ")+1:]
		if message := runLab(t, 2, words).Stderr; !strings.Contains(message, value) {
			t.Errorf("%s: message %q does not name %s", words, message, value)
		}
	}
}
