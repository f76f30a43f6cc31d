package audit

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// The request of a publicMesh covers the last tile of epoch 0 and the first of epoch 1.
const firstAudited, lastAudited = era.EpochSize - commitment.TileSize, era.EpochSize + commitment.TileSize - 1

// publicMesh is a fakeMesh with a subnet for each node, and a request for a real deletion.
type publicMesh struct {
	*fakeMesh
	request Request
	// onCrawl, if set, runs at each crawl, when no challenge is in flight.
	onCrawl         func()
	forgers         []wire.Contact
	blockFetchCount atomic.Int64
	isLeaseExpired  bool
}

func runOnPublicMesh(t *testing.T, test func(*testing.T, *publicMesh)) {
	synctest.Test(t, func(t *testing.T) {
		m := &publicMesh{fakeMesh: newFakeMesh(t)}
		m.mesh = m
		for index := range m.contacts {
			m.contacts[index].Address = netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(index), 1}), 9000)
		}
		m.request = Request{
			First: firstAudited, Last: lastAudited, ForDeletion: true, VerdictDirectory: t.TempDir(),
			SourceName: "era:/a",
			Source:     fakeSource{hashes: m.hashes, finalCount: finalCount, prunedCount: firstAudited},
		}
		test(t, m)
	})
}

func (m *publicMesh) ListNodes(ctx context.Context) ([]crawl.Node, error) {
	if m.onCrawl != nil {
		m.onCrawl()
	}
	return m.fakeMesh.ListNodes(ctx)
}

func (m *publicMesh) FetchCheckpoint(ctx context.Context) (*commitment.Checkpoint, error) {
	if m.isLeaseExpired {
		return nil, commitment.ErrLeaseExpired
	}
	return m.fakeMesh.FetchCheckpoint(ctx)
}

func (m *publicMesh) Fetch(
	ctx context.Context, kind content.Kind, reference content.Reference,
) (*content.Piece, error) {
	if kind == content.KindBlock {
		m.blockFetchCount.Add(1)
	}
	return m.fakeMesh.Fetch(ctx, kind, reference)
}

func (m *publicMesh) ChallengeNode(
	ctx context.Context, peer wire.Contact, challenge *wire.Challenge,
) (*wire.Confirmation, error) {
	confirmation, err := m.fakeMesh.ChallengeNode(ctx, peer, challenge)
	if slices.Contains(m.forgers, peer) {
		for index := range confirmation.Proofs {
			confirmation.Proofs[index] = make([]byte, 32)
		}
	}
	return confirmation, err
}

func (m *publicMesh) runRequest(t *testing.T) Report {
	t.Helper()
	report, err := m.Audit(t.Context(), m.request)
	if err != nil {
		t.Fatal(err)
	}
	synctest.Wait() // The pings of the last poll may still read the mesh.
	return report
}

func (m *publicMesh) formatBlock(number int) string {
	return fmt.Sprintf("%d:%s", number, m.hashes[number].Hex())
}

func TestDeletionAuditReadsBlocksFromItsSource(t *testing.T) {
	runOnPublicMesh(t, func(t *testing.T, m *publicMesh) {
		report := m.runRequest(t)
		if fetchCount := m.blockFetchCount.Swap(0); !report.Passed || fetchCount > 32 {
			t.Errorf("fetched %d of 512 blocks from the mesh, expected about 8; report:\n%v", fetchCount, report)
		}
		m.request.Source = fakeSource{hashes: m.hashes, prunedCount: era.EpochSize}
		m.request.VerdictDirectory = ""
		if report := m.runRequest(t); !report.Passed || m.blockFetchCount.Load() < commitment.TileSize {
			t.Errorf("expected the pruned blocks to come from the mesh; report:\n%v", report)
		}
	})
}

func TestDeletionAuditFailsIfHoldersProveButDoNotServe(t *testing.T) {
	runOnPublicMesh(t, func(t *testing.T, m *publicMesh) {
		m.refusesReads = true
		m.request.First = 1024 // From here on, the state has the tiles.
		m.request.Source = fakeSource{hashes: m.hashes}
		m.request.Last = 3071
		m.request.RepairTimeout = DefaultRepairTimeout
		if report := m.runRequest(t); report.Passed || report.UncheckedCount == 0 || report.PassedRange != "" {
			t.Errorf("expected unchecked blocks; report:\n%v", report)
		}
	})
}

func TestWrongProofsDoNotCountAndFartherHoldersReplaceThem(t *testing.T) {
	for holderCount, expectedCopies := range map[int]int{16: 11, 21: 16} {
		runOnPublicMesh(t, func(t *testing.T, m *publicMesh) {
			m.forgers = m.placeRecord(m.getBlockID(firstAudited), 0, holderCount)[:5]
			m.placeRecord(content.TileID(firstAudited/commitment.TileSize), 0, 32)
			m.request.Last = firstAudited
			if report := m.runRequest(t); report.MinCopies != expectedCopies ||
				report.Passed != (expectedCopies == 16) {
				t.Errorf("expected %d copies; report:\n%v", expectedCopies, report)
			}
		})
	}
}

func TestSafeToPruneEndsBeforeFirstFailingEpoch(t *testing.T) {
	cases := map[int]int{0: lastAudited, era.EpochSize: era.EpochSize - 1, firstAudited: 0}
	for shortNumber, expectedLast := range cases {
		runOnPublicMesh(t, func(t *testing.T, m *publicMesh) {
			m.placeRecord(m.getBlockID(shortNumber), 0, DeletionCopies-1)
			expected := ""
			if expectedLast > 0 {
				expected = m.formatBlock(expectedLast)
			}
			if report := m.runRequest(t); report.SafeToPruneThrough != expected || report.Passed != (shortNumber == 0) {
				t.Errorf("block %d is short: expected safe to prune through %q; report:\n%v",
					shortNumber, expected, report)
			}
		})
	}
}

func TestPruningIsNotSafeAfterRehearsalOrAboveUnauditedBlocks(t *testing.T) {
	for name, change := range map[string]func(*publicMesh){
		"rehearsal":      func(m *publicMesh) { m.request.IsRehearsal = true },
		"earlier blocks": func(m *publicMesh) { m.request.Source = fakeSource{hashes: m.hashes} },
	} {
		runOnPublicMesh(t, func(t *testing.T, m *publicMesh) {
			change(m)
			if report := m.runRequest(t); !report.Passed || report.PassedRange != report.Range ||
				report.SafeToPruneThrough != "" {
				t.Errorf("%s: expected a pass without a block to prune through; report:\n%v", name, report)
			}
		})
	}
}

func TestDeletionAuditWaitsForRepair(t *testing.T) {
	for repairDelay, isPassed := range map[time.Duration]bool{6 * time.Minute: true, 8 * time.Minute: false} {
		runOnPublicMesh(t, func(t *testing.T, m *publicMesh) {
			startTime := time.Now()
			m.onCrawl = func() {
				holderCount := DeletionCopies - 1
				if time.Since(startTime) >= repairDelay {
					holderCount = DeletionCopies
				}
				m.placeRecord(m.getBlockID(lastAudited), 0, holderCount)
			}
			m.request.RepairTimeout = DefaultRepairTimeout
			report := m.runRequest(t)
			if report.Passed != isPassed || report.BlocksChecked != 512 || time.Since(startTime) > 8*time.Minute {
				t.Errorf("expected passed=%t, and took %v; report:\n%v", isPassed, time.Since(startTime), report)
			}
		})
	}
}

func TestDeletionAuditRepublishesLostRecordsAndChecksThemAgain(t *testing.T) {
	for _, isEffective := range []bool{true, false} {
		runOnPublicMesh(t, func(t *testing.T, m *publicMesh) {
			lost := []content.ID{m.getBlockID(8000), content.TileID(era.EpochSize / commitment.TileSize)}
			for _, id := range lost {
				m.placeRecord(id, 0, 0)
			}
			var republished string
			m.request.RepairTimeout = DefaultRepairTimeout
			m.request.Republish = func(_ context.Context, ranges []units.BlockRange) error {
				if republished = fmt.Sprint(ranges); isEffective {
					clear(m.holders)
				}
				return nil
			}
			startTime := time.Now()
			report := m.runRequest(t)
			if report.Passed != isEffective || republished != "[8000-8000 8192-8192]" ||
				time.Since(startTime) > time.Minute {
				t.Errorf("republished %s, and took %v; report:\n%v", republished, time.Since(startTime), report)
			}
		})
	}
}

// failingSource fails to read hashes from block failingNumber on, except the range's last one.
type failingSource struct {
	fakeSource
	failingNumber uint64
}

func (s failingSource) ReadHashes(ctx context.Context, first uint64, count int) (ledger.Hash, []ledger.Hash, error) {
	if first >= s.failingNumber && count > 1 {
		time.Sleep(10 * time.Second)
		return ledger.Hash{}, nil, errNoBlock
	}
	return s.fakeSource.ReadHashes(ctx, first, count)
}

func TestInterruptedDeletionAuditResumes(t *testing.T) {
	runOnPublicMesh(t, func(t *testing.T, m *publicMesh) {
		m.request.First = 0
		m.request.Source = failingSource{fakeSource{hashes: m.hashes}, era.EpochSize}
		if _, err := m.Audit(t.Context(), m.request); !errors.Is(err, errNoBlock) {
			t.Fatalf("got error %v, expected %v", err, errNoBlock)
		}
		time.Sleep(time.Hour)
		m.request.Source = fakeSource{hashes: m.hashes, prunedCount: finalCount}
		m.blockFetchCount.Store(0)
		report := m.runRequest(t)
		if report.ResumedEpochCount != 1 || report.SafeToPruneThrough != m.formatBlock(lastAudited) ||
			report.BlocksChecked != lastAudited+1 || time.Until(report.ValidUntil) > DefaultVerdictLifetime-time.Hour {
			t.Errorf("expected a pass with the expiry of the stored verdict; report:\n%v", report)
		}
		sampleSize := sampleBlocksPerNode * len(m.contacts)
		if readCount := m.blockFetchCount.Load(); readCount > int64(commitment.TileSize+sampleSize+1) {
			t.Errorf("read %d blocks, expected only epoch 1 and a sample", readCount)
		}
	})
}

func TestStoredVerdictAppliesOnlyToItsScope(t *testing.T) {
	damageFiles := func(m *publicMesh) {
		paths, _ := filepath.Glob(filepath.Join(m.request.VerdictDirectory, "*"))
		for _, path := range paths {
			data, _ := os.ReadFile(path)
			data[len(data)/2] ^= 1
			_ = os.WriteFile(path, data, 0o600)
		}
	}
	for name, test := range map[string]struct {
		change               func(*publicMesh)
		expectedResumedCount int
	}{
		"nothing":       {func(*publicMesh) { time.Sleep(DefaultVerdictLifetime - time.Minute) }, 2},
		"network":       {func(m *publicMesh) { m.network.ID[31]++ }, 0},
		"source":        {func(m *publicMesh) { m.request.SourceName = "era:/b" }, 0},
		"rehearsal":     {func(m *publicMesh) { m.request.IsRehearsal = true }, 0},
		"expected size": {func(m *publicMesh) { m.expectedNodeCount = 210 }, 0},
		"earlier start": {func(m *publicMesh) { m.request.First-- }, 1},
		"later end":     {func(m *publicMesh) { m.request.Last++ }, 1},
		"damaged files": {damageFiles, 0},
		"expiry":        {func(*publicMesh) { time.Sleep(DefaultVerdictLifetime) }, 0},
		"longer lifetime": {func(m *publicMesh) {
			time.Sleep(DefaultVerdictLifetime)
			m.request.VerdictLifetime = MaxVerdictLifetime
		}, 0},
		"short lifetime": {func(m *publicMesh) { time.Sleep(time.Hour); m.request.VerdictLifetime = time.Hour }, 0},
	} {
		runOnPublicMesh(t, func(t *testing.T, m *publicMesh) {
			m.runRequest(t)
			test.change(m)
			if report := m.runRequest(t); !report.Passed || report.ResumedEpochCount != test.expectedResumedCount {
				t.Errorf("%s: resumed %d epochs, expected %d; report:\n%v",
					name, report.ResumedEpochCount, test.expectedResumedCount, report)
			}
		})
	}
}

func TestVerdictOfTheFutureIsInvalid(t *testing.T) {
	now := time.Now()
	if future := (verdict{StartTime: now.Add(time.Second), Lifetime: time.Hour}); future.isValidAt(now) {
		t.Error("a verdict is valid before its start")
	}
}

func TestStoredVerdictDoesNotCoverAnotherChainInTheSource(t *testing.T) {
	runOnPublicMesh(t, func(t *testing.T, m *publicMesh) {
		m.runRequest(t)
		m.request.Source = fakeSource{hashes: commitmenttest.GenerateHashes(2, finalCount)}
		if report, err := m.Audit(t.Context(), m.request); !errors.Is(err, ErrOtherChain) {
			t.Errorf("got error %v, expected %v; report:\n%v", err, ErrOtherChain, report)
		}
	})
}

func TestLossOfRegionDiscardsStoredVerdicts(t *testing.T) {
	runOnPublicMesh(t, func(t *testing.T, m *publicMesh) {
		m.request.First = 1024
		m.request.Source = fakeSource{hashes: m.hashes}
		m.runRequest(t)
		for _, holder := range m.getHolders(m.getBlockID(2000)) {
			m.failures[holder] = transport.ErrTimeout
		}
		resumed := m.runRequest(t)
		m.request.VerdictDirectory = ""
		fresh := m.runRequest(t)
		if resumed.Passed || resumed.PassedRange != "" || !slices.Equal(resumed.FailingRanges, fresh.FailingRanges) {
			t.Errorf("expected the result of a fresh audit; reports:\n%v\n%v", resumed, fresh)
		}
	})
}

func TestCutOffAuditStoresNoVerdict(t *testing.T) {
	runOnPublicMesh(t, func(t *testing.T, m *publicMesh) {
		m.flags = wire.FlagCutOff
		cutOff := m.runRequest(t)
		m.flags = 0
		if healed := m.runRequest(t); !cutOff.CutOff || cutOff.PassedRange != "" || healed.ResumedEpochCount > 0 {
			t.Errorf("expected no verdict from the first audit; reports:\n%v\n%v", cutOff, healed)
		}
	})
}

func TestVerdictThatExpiresDuringAuditDoesNotPass(t *testing.T) {
	runOnPublicMesh(t, func(t *testing.T, m *publicMesh) {
		m.placeRecord(m.getBlockID(lastAudited), 0, DeletionCopies-1)
		m.request.RepairTimeout = DefaultRepairTimeout
		m.request.VerdictLifetime = time.Minute
		if report := m.runRequest(t); report.ExpiredEpochCount != 2 || report.PassedRange != "" || report.Passed {
			t.Errorf("expected 2 expired verdicts; report:\n%v", report)
		}
	})
}

func TestAuditUnderExpiredLeaseChecksBlocksUnderItsRoot(t *testing.T) {
	runOnPublicMesh(t, func(t *testing.T, m *publicMesh) {
		signers := commitmenttest.NewSigners(1).Renew(m.hashes[:era.EpochSize+10], time.Now())
		m.state = signers.BuildState(t, m.hashes[:finalCount], m.hashes[finalCount:])
		m.isLeaseExpired = true
		report := m.runRequest(t)
		if report.Passed || !report.LeaseExpired || report.SafeToPruneThrough != m.formatBlock(era.EpochSize+9) ||
			len(report.FailingRanges) > 0 || !slices.Equal(report.UncheckedRanges, []string{"8202-8447"}) {
			t.Errorf("expected the blocks beyond the root to be unchecked; report:\n%v", report)
		}
		m.request = Request{First: 8100, Last: units.NoLastBlock}
		if report := m.runRequest(t); !report.Passed || report.Range != "8100-8201" {
			t.Errorf("expected an open range to end at the root; report:\n%v", report)
		}
	})
}
