//go:build linux

package main

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/lab/check"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/jsonlines"
	"github.com/nuvola-mesh/nuvola/internal/lab/kernelnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/scenario"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testfixture"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

func requireNamespaces(t *testing.T) {
	network, err := kernelnet.New(kernelnet.Config{})
	if err != nil {
		t.Skip(err) // The tests of kernelnet judge the error.
	}
	network.Close()
}

// runScenario asserts every promise but the latency of P3, which depends on the machine's speed.
func runScenario(t *testing.T, words string) (result scenario.Result) {
	requireNamespaces(t)
	startLab(t, "scenario "+words+" --json", "--dir", t.TempDir()).Wait(t).DecodeJSON(t, &result)
	isViolated := func(v check.Verdict) bool { return v.ViolationCount > 0 && v.Promise != "P3" }
	if len(result.Verdicts) != 5 || slices.ContainsFunc(result.Verdicts, isViolated) || result.Load.FailureCount > 0 {
		t.Errorf("expected no failed request and no violated promise:\n%s", result.FormatReport())
	}
	return result
}

func TestFieldScenarioReportsEveryClientType(t *testing.T) {
	result := runScenario(t, "field --duration 4s --warm-up 1s "+smallMeshFlags+" --link field")
	for _, class := range []string{"with UDP wifi", "with UDP cellular", "open page wifi", "new page wifi"} {
		if row := result.Load.GetStatistics(history.PhaseAll, class); row.FailureCount == row.RequestCount || row.FloorMs.P50 == 0 || result.Load.WrongCount > 0 {
			t.Fatalf("class %q has no result:\n%s", class, result.FormatReport())
		}
	}
}

func TestDownloadScenarioMeasuresEveryMethod(t *testing.T) {
	result := runScenario(t, "download --nodes 8 --blocks 16 --block-size 200kB --sizes 200kB --repeats 1 --tcp reno --client-link rtt=80ms,downlink=8Mbit")
	headings, row := result.Tables[0][0], result.Tables[0][1]
	getValue := func(heading string) float64 {
		value, _ := strconv.ParseFloat(row[slices.Index(headings, heading)], 64)
		return value
	}
	for heading, roundTripCount := range map[string]float64{"new ms": 1, "returning ms": 1, "TCP ms": 2, "HTTPS ms": 3} {
		if value := getValue(heading); math.IsInf(value, 0) || value < getValue("line ms")+80*roundTripCount {
			t.Errorf("%s is %g:\n%s", heading, value, result.FormatReport())
		}
	}
}

func TestEveryBrowserTypeFetchesAndOpensSessions(t *testing.T) {
	requireNamespaces(t)
	mesh, directory := harness.CreateDevnet(t), t.TempDir()
	bundle, traceFile, historyFile := filepath.Join(directory, "sdk.js"), filepath.Join(directory, "trace"), filepath.Join(directory, "history")
	testfixture.FindProgram(t, "chromium")
	testfixture.FindProgram(t, "firefox-esr")
	sdkDirectory, _ := filepath.Abs("../../sdk/js")
	esbuild := testfixture.FindProgram(t, sdkDirectory+"/node_modules/.bin/esbuild")
	harness.StartArgv(t, esbuild, sdkDirectory+"/src/index.ts", "--bundle", "--format=esm", "--outfile="+bundle).Wait(t)
	runLab(t, 0, "devnet up --detach "+smallMeshFlags, "--dir", mesh.Directory)
	var trace []byte
	for index, kind := range []string{"header", "body", "receipts", "block"} {
		trace = fmt.Appendf(trace, `{"at_ms":%d,"client":1,"kind":%q,"by":"number","number":100}`+"\n", 1000*index, kind)
	}
	if err := os.WriteFile(traceFile, trace, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, clientType := range []string{"browser", "chromium", "firefox"} {
		runLab(t, 0, "replay --link wifi --timeout 1m --browser-processes 1 --client-type "+clientType,
			"--network", mesh.NetworkFile, "--trace", traceFile, "--history", historyFile, "--sdk-bundle", bundle)
		var okCount, sessionCount uint64
		err := jsonlines.ReadFile(historyFile, func(entry history.Entry) error {
			if entry.Outcome == history.OK {
				okCount++
			}
			sessionCount = max(sessionCount, entry.SessionCount)
			return nil
		})
		if err != nil || okCount != 4 || sessionCount == 0 {
			t.Errorf("%s answered %d of 4 requests and opened %d sessions, error %v", clientType, okCount, sessionCount, err)
		}
	}
}
