package monitor

import (
	"context"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/publish/bridge"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func requestPath(report *Report, path string) *httptest.ResponseRecorder {
	recorder := httptest.NewRecorder()
	newHandler(func() *Report { return report }).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
	return recorder
}

func expectBody(t *testing.T, report *Report, path string, present, absent []string) {
	t.Helper()
	body := requestPath(report, path).Body.String()
	for _, text := range present {
		if !strings.Contains(body, text) {
			t.Errorf("%s lacks %q:\n%s", path, text, body)
		}
	}
	for _, text := range absent {
		if strings.Contains(body, text) {
			t.Errorf("%s has %q:\n%s", path, text, body)
		}
	}
}

func TestLossIsServed(t *testing.T) {
	runWithMesh(t, func(t *testing.T, m *fakeMesh) {
		m.markHolders(m.isDown, m.getBlock(5))
		report := expectStatus(t, m.startMonitor(1), StatusLost)
		first := report.LostRanges[0]
		testmesh.RequireEqual(t, "ranges", strings.Fields(requestPath(report, "/lost-ranges").Body.String()),
			report.LostRanges)
		expectBody(t, report, "/", []string{first, `<i class="lost" title="IDs `, "</html>"}, nil)
		expectBody(t, report, "/status", []string{`"min_copies":0`, first}, nil)
		expectBody(t, report, "/metrics",
			[]string{"min_copies 0", `status{status="lost"} 1`, `{range="` + first + `"} 1`}, nil)

		rules, err := os.ReadFile("../../../packaging/alerts.yml")
		testmesh.RequireNoError(t, err)
		names := regexp.MustCompile(metricPrefix+`[a-z_]+`).FindAllString(string(rules), -1)
		testmesh.RequireEqual(t, "the rules use metrics of the monitor", len(names) > 0, true)
		for _, name := range names {
			expectBody(t, report, "/metrics", []string{"# TYPE " + name + " gauge"}, nil)
		}
	})
}

func TestRoundWithoutCountsServesNone(t *testing.T) {
	cutOff := &Report{Status: StatusCutOff, Error: "<b>\x1b"}
	for _, report := range []*Report{nil, cutOff} {
		testmesh.RequireEqual(t, "status code", requestPath(report, "/lost-ranges").Code, http.StatusServiceUnavailable)
		expectBody(t, report, "/metrics", []string{"round_timestamp_seconds"},
			[]string{"min_copies", "monitor_records"})
		expectBody(t, report, "/", []string{"</html>"}, []string{"Fewest copies", "<b>"})
	}
	expectBody(t, cutOff, "/", []string{"Outdated: The monitor is cut off", "&lt;b&gt;"}, nil)
}

func TestMapShowsTheWorstOfMergedRegions(t *testing.T) {
	regions := make([]Region, 4*maxCellCount)
	regions[4].MinCopies = new(16)
	regions[6].MinCopies = new(0)
	cells := listCells(regions)
	testmesh.RequireEqual(t, "cell count", len(cells), maxCellCount)
	testmesh.RequireEqual(t, "cells", cells[:2],
		[]cell{{"unknown", "IDs 0000/10: 0 nodes"}, {"lost", "IDs 0040/10: 0 nodes, fewest copies 0"}})
}

func TestFirstRoundWaitsOnlyForTheInitialBlocks(t *testing.T) {
	for name, test := range map[string]struct {
		getStatus func(seconds uint64) bridge.Status
		expected  time.Duration
	}{
		"the bridge stays behind new blocks": {func(seconds uint64) bridge.Status {
			return bridge.Status{CheckpointTime: 1, CommittedCount: 300 + seconds, SavedCount: seconds}
		}, 300 * time.Second},
		"the bridge is blocked": {func(seconds uint64) bridge.Status {
			return bridge.Status{CheckpointTime: 1, CommittedCount: 300, SavedCount: min(seconds, 10)}
		}, 10*time.Second + importStallTimeout},
		"the bridge has no checkpoint": {func(uint64) bridge.Status { return bridge.Status{} }, importStallTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			waitForImport(t.Context(), func(context.Context) (bridge.Status, error) {
				return test.getStatus(uint64(time.Since(startTime).Seconds())), nil
			})
			testmesh.RequireEqual(t, name, time.Since(startTime), test.expected)
		})
	}
}
