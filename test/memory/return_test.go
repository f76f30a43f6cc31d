//go:build linux

package memory

import (
	"cmp"
	"flag"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/scrape"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

const (
	samplingInterval = 500 * time.Millisecond
	// A node is reconciled once it has had no inquiry for quietTime, which exceeds the delay of its first plans.
	quietTime = 20 * time.Second
)

var (
	absence        = flag.Duration("absence", 10*time.Minute, "time for which the returning node is stopped")
	link           = flag.String("link", "reference", "emulated link of each node")
	executable     = flag.String("executable", "", "nuvola-lab of the measured node (default: this commit's)")
	peerExecutable = flag.String("peer-executable", "", "nuvola-lab of the other nodes (default: -executable)")
)

func (m *member) readMetrics(b *testing.B) map[string]float64 {
	process := devnet.Process{PID: m.process.PID(), MetricsURL: "http://" + m.Address.String() + "/metrics"}
	values, err := scrape.ReadNode(b.Context(), process)
	testmesh.RequireNoError(b, err)
	return values
}

func countInquiries(metrics map[string]float64) float64 {
	return metrics[`nuvola_requests_total{type="Inventory"}`] + metrics[`nuvola_requests_total{type="CompareRanges"}`]
}

// waitUntilReconciled returns the time of the node's last inquiry in either direction, and its metrics then.
func (m *member) waitUntilReconciled(b *testing.B) (endTime time.Time, metrics map[string]float64) {
	for endTime = time.Now(); time.Since(endTime) < quietTime; time.Sleep(samplingInterval) {
		if latest := m.readMetrics(b); countInquiries(latest) > countInquiries(metrics) {
			endTime = time.Now()
			metrics = latest
		}
	}
	return endTime, metrics
}

// startHolders starts count nodes with every record. It also returns a member that has not started.
func startHolders(b *testing.B, count int) (networkFile string, holders []*member, newcomer *member, recordCount int) {
	signers := commitmenttest.NewSigners(1)
	networkFile = filepath.Join(b.TempDir(), devnet.NetworkFileName)
	members := createMembers(b, signers.Network)[:count+1]
	if *executable == "" {
		*executable = harness.BuildExecutable(b, "nuvola-lab")
	}
	for _, m := range members {
		m.command = []string{cmp.Or(*peerExecutable, *executable), "node", "--link", *link}
	}
	holders = members[:count]
	newcomer = members[count]
	holders[count-1].command[0] = *executable
	newcomer.command[0] = *executable
	for _, m := range holders[:survivorCount] {
		signers.Network.Bootnodes = append(signers.Network.Bootnodes, m.Bootnode)
	}
	testmesh.RequireNoError(b, signers.Network.Save(networkFile))
	recordCount = fillDirectories(b, signers, holders)
	startMembers(b, networkFile, holders, recordCount)
	for _, m := range holders[:2] {
		m.waitUntilReconciled(b)
	}
	return networkFile, holders, newcomer, recordCount
}

// BenchmarkReturningNode measures all traffic of a node from its start until its last inquiry in either direction.
func BenchmarkReturningNode(b *testing.B) {
	networkFile, holders, _, recordCount := startHolders(b, holderCount)
	returning := holders[holderCount-1]
	returning.process.Signal(syscall.SIGKILL)
	time.Sleep(*absence)
	startTime := time.Now()
	startMembers(b, networkFile, []*member{returning}, recordCount)
	b.ReportMetric(time.Since(startTime).Seconds(), "ready-s")
	endTime, metrics := returning.waitUntilReconciled(b)
	b.ReportMetric(endTime.Sub(startTime).Seconds(), "reconciled-s")
	b.ReportMetric(countInquiries(metrics), "inquiries")
	b.ReportMetric(metrics["nuvola_sent_bytes_total"]/1e6, "sent-MB")
	b.ReportMetric(metrics["nuvola_received_bytes_total"]/1e6, "received-MB")
	b.ReportMetric(metrics[scrape.CPUSeconds], "CPU-s")
	b.ReportMetric(readMaxMegabytes(b, []*member{returning}, "VmHWM"), "peak-MB")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkJoiningNode measures how fast an empty node receives every record.
func BenchmarkJoiningNode(b *testing.B) {
	networkFile, _, newcomer, recordCount := startHolders(b, holderCount-1) // Then each node owns every record.
	startTime := time.Now()
	startMembers(b, networkFile, []*member{newcomer}, 0)
	copyCount := observeRepair(b, []*member{newcomer}, recordCount)
	seconds := time.Since(startTime).Seconds()
	b.ReportMetric(float64(copyCount)/float64(recordCount), "copies/record")
	b.ReportMetric(seconds, "fill-s")
	b.ReportMetric(newcomer.readMetrics(b)["nuvola_record_stored_bytes_total"]/1e6/seconds, "MB/s")
	b.ReportMetric(0, "ns/op")
}
