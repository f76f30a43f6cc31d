package routing

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

func buildReportingTable() (table *Table, neighbors []*Peer) {
	table = buildLargeTable(rand.New(rand.NewPCG(1, 1)))
	for _, peer := range table.peers {
		peer.Status.Reachability = wire.ReachabilityConfirmed
	}
	table.updateReportState()
	return table, table.getPrefixPeers(table.self, table.depth)
}

func buildReport(peers []*Peer) (report wire.FailureReport) {
	for _, peer := range peers {
		report = report.AppendPosition(peer.Position)
	}
	return report
}

func TestLyingReporterCausesFewProbesAndSilencesNoOther(t *testing.T) {
	const duration = time.Hour
	table, neighbors := buildReportingTable()
	liar, honest, probeCount := neighbors[0], neighbors[1], 0
	now := startTime.Add(time.Minute)
	for ; now.Sub(startTime) < duration; now = now.Add(time.Second) {
		for _, suspect := range table.applyFailureReport(liar.Contact, buildReport(neighbors), false, now) {
			table.RecordAnswer(suspect.Contact, liar.Status, now)
			probeCount++
		}
	}
	if maxCount := maxSuspectsPerReport + int(duration/falseReportPenalty); probeCount == 0 || probeCount > maxCount {
		t.Errorf("%d probes, expected 1 to %d", probeCount, maxCount)
	}
	suspects := table.applyFailureReport(honest.Contact, buildReport(neighbors[2:5]), false, now)
	if len(suspects) != 3 {
		t.Errorf("another reporter's 3 failures gave %d suspects", len(suspects))
	}
}

func TestReportCoversOnlyTheSendersBucket(t *testing.T) {
	table, neighbors := buildReportingTable()
	bucket, _ := table.getBucket(^table.self)
	now := startTime.Add(time.Minute)
	report := buildReport([]*Peer{bucket[1], neighbors[0]})
	suspects := table.applyFailureReport(bucket[0].Contact, report, true, now)
	if len(suspects) != 1 || suspects[0].Contact != bucket[1].Contact || !bucket[1].IsUsable(now) {
		t.Errorf("the suspects are %v, expected only %v, and still usable", suspects, bucket[1].Contact)
	}
	if !bucket[2].getEvidenceTime().Equal(now) || !neighbors[1].getEvidenceTime().Equal(startTime) {
		t.Error("expected new evidence only for the rest of the sender's bucket")
	}
}

func TestNodeProbesEveryPeerItselfWithoutMostReporters(t *testing.T) {
	table, neighbors := buildReportingTable()
	for index, lost := range neighbors {
		if isExpected := 2*index < len(neighbors); table.reports.isActive != isExpected {
			t.Fatalf("with %d of %d neighbors down, expected isActive=%t", index, len(neighbors), isExpected)
		}
		table.RecordFailure(lost.Contact, startTime.Add(3*time.Second))
	}
	if report := table.buildFailureReport(); len(report) != len(buildReport(neighbors[:wire.MaxFailureCount])) {
		t.Errorf("the report has %d bytes, expected %d entries", len(report), wire.MaxFailureCount)
	}
}

func TestFailuresDuringLossOfOwnLinkAreNotReported(t *testing.T) {
	table, neighbors := buildReportingTable()
	live, now := neighbors[0], startTime.Add(time.Minute)
	for _, silent := range neighbors[1:40] {
		table.RecordFailure(silent.Contact, now)
	}
	table.RecordAnswer(live.Contact, live.Status, now.Add(time.Second))
	table.RecordFailure(neighbors[40].Contact, now.Add(2*time.Second))
	table.RecordFailure(neighbors[41].Contact, now.Add(4*time.Second))
	report := table.buildFailureReport()
	for index, peer := range neighbors[:42] {
		if isNamed := report.MatchesPosition(peer.Position); isNamed != (index == 39 || index == 41) {
			t.Errorf("neighbor %d is named: %t, expected only the last before the answer and the one 3 s after it",
				index, isNamed)
		}
	}
}
