//go:build linux

// Package memory measures real node processes that hold many small records:
//
//	go test ./test/memory -bench NodeMemory -timeout 1h -records 150000
//
// Each of 16 nodes starts with every record, as hard links to one set of files.
// Once they have settled, 9 are replaced by empty nodes, so that every record
// has 7 copies and needs 9 more.
package memory

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/lab/replay"
	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/internal/storage/store/vfs"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

const (
	holderCount   = 2 * network.SavedCopies
	survivorCount = network.SavedCopies - 1
	newcomerCount = holderCount - survivorCount
	capBytes      = 10_000_000_000
)

var (
	blockCount = flag.Int("records", 150_000, "blocks on each node; their tiles come on top")
	// The default makes a record as large as mainnet's first ones: under 1 kB.
	dataSize   = flag.Int("data-size", 50, "bytes of transaction data in each block")
	settleTime = flag.Duration("settle", 2*time.Minute, "time before the failure; its last quarter counts as settled")
	repairTime = flag.Duration("repair", 5*time.Minute, "longest time for which repair is observed")
)

func TestMain(m *testing.M) { harness.RunTests(m, 1) }

type member struct {
	network.Bootnode
	directory string
	// command precedes the node's flags. It defaults to "nuvola node".
	command []string
	process *harness.Command
}

func createMembers(b *testing.B, config *network.Config) (members []*member) {
	prefix, port := 1+rand.IntN(254), 10000+rand.IntN(22000)
	for index := range holderCount + newcomerCount {
		created := &member{directory: b.TempDir()}
		key, err := node.InitDataDirectory(created.directory, config.ID, capBytes)
		testmesh.RequireNoError(b, err)
		created.PublicKey, created.Address = [32]byte(key), netip.MustParseAddrPort(fmt.Sprintf("127.%d.%d.1:%d", prefix, index, port))
		members = append(members, created)
	}
	return members
}

// fillDirectories gives each holder the state and all records of a new ledger.
func fillDirectories(b *testing.B, signers *commitmenttest.Signers, holders []*member) (recordCount int) {
	history := testmesh.NewLedger(b, signers, *blockCount, *blockCount, *dataSize)
	records, source := history.Records, holders[0].directory
	for index := range *blockCount / commitment.TileSize {
		records = append(records, history.GetTile(uint64(index)))
	}
	opened, err := store.Open(store.Options{Directory: source, NetworkID: signers.Network.ID, Cap: capBytes})
	testmesh.RequireNoError(b, err)
	defer opened.Close()
	archive := &replication.Archive{Store: opened, Keeper: statesync.NewKeeper(signers.Network.Policy(), opened, func(*commitment.State) {})}
	testmesh.RequireNoError(b, archive.Keeper.Apply(statesync.NewStateMessage(history.State, history.State.BuildDelta(0), archive.GetState().BaseRoot())))
	testmesh.RequireNoError(b, errors.Join(archive.WriteRecords(records)...))
	var group errgroup.Group
	for _, holder := range holders[1:] {
		linkFile := func(name string) error {
			return os.Link(filepath.Join(source, name), filepath.Join(holder.directory, name))
		}
		group.Go(func() error {
			return errors.Join(linkFile("state.metadata"), vfs.OS{}.ListDirectory(filepath.Join(source, "records"), func(name string) error {
				return linkFile(filepath.Join("records", name))
			}))
		})
	}
	testmesh.RequireNoError(b, group.Wait())
	return len(records)
}

func (m *member) fetchStatus(b *testing.B) (status node.Status, err error) {
	if m.process.HasExited() {
		b.Fatalf("node %v has exited:\n%s", m.Address, m.process.Wait(b).Stderr)
	}
	err = devnet.FetchStatus(b.Context(), "http://"+m.Address.String()+"/status", &status)
	return status, err
}

// startMembers waits until each member is ready and has at least recordCount records.
func startMembers(b *testing.B, networkFile string, members []*member, recordCount int) {
	for _, m := range members {
		if m.command == nil {
			m.command = []string{harness.BuildExecutable(b, "nuvola"), "node"}
		}
		flags := []string{"--network", networkFile, "--data-dir", m.directory,
			"--cap", units.FormatSize(capBytes), "--listen", m.Address.String(), "--nat", "none"}
		m.process = harness.StartArgv(b, slices.Concat(m.command, flags)...)
	}
	for _, m := range members {
		harness.WaitUntil(b, fmt.Sprintf("node %v is ready with %d records", m.Address, recordCount), func() bool {
			status, err := m.fetchStatus(b)
			return err == nil && status.Ready && status.RecordCount >= recordCount
		})
	}
}

// readMaxMegabytes returns the largest value among members of a field of /proc/PID/status.
func readMaxMegabytes(b *testing.B, members []*member, field string) (maximum float64) {
	for _, m := range members {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", m.process.PID()))
		testmesh.RequireNoError(b, err)
		_, value, _ := strings.Cut(string(status), field+":")
		var kibibytes float64
		_, err = fmt.Sscan(value, &kibibytes)
		testmesh.RequireNoError(b, err)
		maximum = max(maximum, kibibytes*1024/1e6)
	}
	return maximum
}

// measureCPUPercent returns the mean use of a core by members while phase runs.
func measureCPUPercent(b *testing.B, members []*member, phase func()) float64 {
	sumCPUTime := func() (total time.Duration) {
		for _, m := range members {
			used, err := replay.ReadProcessCPU(m.process.PID())
			testmesh.RequireNoError(b, err)
			total += used
		}
		return total
	}
	startTime, usedBefore := time.Now(), sumCPUTime()
	phase()
	return 100 * (sumCPUTime() - usedBefore).Seconds() / time.Since(startTime).Seconds() / float64(len(members))
}

// observeRepair returns the number of records on newcomers once it reaches expectedCount, or after -repair.
func observeRepair(b *testing.B, newcomers []*member, expectedCount int) (copyCount int) {
	recordCounts := make([]int, len(newcomers))
	for deadline := time.Now().Add(*repairTime); copyCount < expectedCount && time.Now().Before(deadline); time.Sleep(time.Second) {
		for index, m := range newcomers {
			if status, err := m.fetchStatus(b); err == nil {
				copyCount += status.RecordCount - recordCounts[index]
				recordCounts[index] = status.RecordCount
			}
		}
	}
	return copyCount
}

func BenchmarkNodeMemory(b *testing.B) {
	signers, networkFile := commitmenttest.NewSigners(1), filepath.Join(b.TempDir(), devnet.NetworkFileName)
	members := createMembers(b, signers.Network)
	survivors, holders, newcomers := members[:survivorCount], members[:holderCount], members[holderCount:]
	for _, m := range survivors {
		signers.Network.Bootnodes = append(signers.Network.Bootnodes, m.Bootnode)
	}
	testmesh.RequireNoError(b, signers.Network.Save(networkFile))
	recordCount := fillDirectories(b, signers, holders)

	harness.BuildExecutable(b, "nuvola")
	startTime := time.Now()
	startMembers(b, networkFile, holders, recordCount)
	b.ReportMetric(time.Since(startTime).Seconds(), "start-s")
	time.Sleep(*settleTime * 3 / 4)
	var samples []float64
	b.ReportMetric(measureCPUPercent(b, holders, func() {
		for deadline := time.Now().Add(*settleTime / 4); len(samples) == 0 || time.Now().Before(deadline); time.Sleep(time.Second) {
			samples = append(samples, readMaxMegabytes(b, holders, "VmRSS"))
		}
	}), "settled-CPU-%")
	b.ReportMetric(slices.Max(samples), "settled-MB")
	b.ReportMetric(readMaxMegabytes(b, holders, "VmHWM"), "start-peak-MB")

	for _, m := range holders[survivorCount:] {
		m.process.Signal(syscall.SIGKILL)
	}
	failureTime := time.Now()
	b.ReportMetric(measureCPUPercent(b, survivors, func() {
		startMembers(b, networkFile, newcomers, 0)
		copyCount := observeRepair(b, newcomers, newcomerCount*recordCount)
		b.ReportMetric(float64(copyCount)/float64(recordCount), "new-copies/record")
	}), "repair-CPU-%")
	b.ReportMetric(time.Since(failureTime).Seconds(), "repair-s")
	b.ReportMetric(readMaxMegabytes(b, survivors, "VmHWM"), "holder-peak-MB")
	b.ReportMetric(readMaxMegabytes(b, newcomers, "VmHWM"), "newcomer-peak-MB")
	b.ReportMetric(0, "ns/op")
}
