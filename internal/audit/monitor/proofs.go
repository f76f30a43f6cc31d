package monitor

import (
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/audit"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// Only a party with a record's bytes can check a storage proof. This file downloads a part of each round's records.

const (
	// A round downloads up to maxProvenCount random records, so each region of the production mesh has a turn every
	// 16 rounds on average, and before them maxDoubtfulCount each of the disputed and of the unsaved ones.
	maxProvenCount   = 256
	maxDoubtfulCount = 24
	// maxDownloadBytes applies to ledgers with large blocks. It exceeds maxTileCount tiles.
	maxDownloadBytes = 48 << 20
	// downloadConcurrency hides the round trips of small records, even while all doubtful ones time out.
	downloadConcurrency = 64
	// downloadTimeout lets downloadConcurrency blocks of 67 kB, and the growth sample, share 20 Mbit/s.
	downloadTimeout = 15 * time.Second
	// No download starts after downloadPeriod, which bounds a round in a mesh that is slow.
	downloadPeriod = 15 * time.Second
)

// downloadRecords returns the pieces of the leading records, with nil for a failed one.
// It starts no further download after maxDownloadBytes or downloadPeriod.
func downloadRecords(ctx context.Context, source mesh, records []audit.Record) ([]*content.Piece, error) {
	var downloads errgroup.Group
	var byteCount atomic.Int64
	downloads.SetLimit(downloadConcurrency)
	pieces := make([]*content.Piece, len(records))
	deadline := time.Now().Add(downloadPeriod)
	startedCount := 0
	for startedCount < len(records) && byteCount.Load() < maxDownloadBytes && time.Now().Before(deadline) {
		index := startedCount
		startedCount++
		downloads.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, downloadTimeout)
			defer cancel()
			if pieces[index], err = source.FetchRecord(ctx, records[index]); pieces[index] != nil {
				byteCount.Add(int64(pieces[index].Size() + len(pieces[index].TileHashes)*len(ledger.Hash{})))
			}
			return err
		})
	}
	err := cmp.Or(downloads.Wait(), ctx.Err())
	return pieces[:startedCount], err
}

// selectProven returns the observations to download: doubtful ones, those of growthSample, and random ones.
func (r *round) selectProven(growthSample []audit.Record) []*observation {
	var disputed, short, required, others []*observation
	for _, index := range r.random.Perm(len(r.observations)) {
		seen := r.observations[index]
		key := getKey(seen.Record)
		switch previous := r.findings[key]; {
		case seen.CopyCount == 0:
		case previous != nil && repeatsFalseClaims(previous, seen) && seen.CopyCount >= network.SavedCopies:
			disputed = append(disputed, seen)
		case seen.CopyCount < network.SavedCopies || seen.IsTile && slices.Contains(r.step.failed, seen.Number):
			short = append(short, seen)
		case containsKey(growthSample, key):
			required = append(required, seen)
		default:
			others = append(others, seen)
		}
	}
	slices.SortStableFunc(short, func(a, b *observation) int { return a.CopyCount - b.CopyCount })
	return slices.Concat(disputed[:min(len(disputed), maxDoubtfulCount)], short[:min(len(short), maxDoubtfulCount)],
		required, others[:min(len(others), maxProvenCount)])
}

func containsKey(records []audit.Record, key recordKey) bool {
	return slices.ContainsFunc(records, func(member audit.Record) bool { return getKey(member) == key })
}

// checkProofs downloads some records, and replaces their claims by checked proofs. It also measures the growth.
func (r *round) checkProofs(ctx context.Context, growthSample []audit.Record) error {
	selected := r.selectProven(growthSample)
	records := make([]audit.Record, len(selected))
	for index, seen := range selected {
		records[index] = seen.Record
	}
	pieces, err := downloadRecords(ctx, r.mesh, records)
	if err != nil {
		return err
	}
	failure := classifyFailures(pieces)
	var downloaded []*observation
	var growthPieces []*content.Piece
	claimants := map[*observation][]netip.Addr{}
	for index, piece := range pieces {
		seen := selected[index]
		if piece == nil {
			seen.proof = failure
			continue
		}
		seen.proof = proofChecked
		seen.Canonical = getCanonical(piece, seen.IsTile)
		claimants[seen] = seen.Holders
		downloaded = append(downloaded, seen)
		if containsKey(growthSample, getKey(seen.Record)) {
			growthPieces = append(growthPieces, piece)
		}
	}
	r.growth = measureGrowth(growthPieces, time.Now())
	if err := r.countCopies(ctx, downloaded); err != nil {
		return err
	}
	return r.countCopies(ctx, r.listDiscredited(claimants))
}

// classifyFailures says what the nil entries of pieces show.
func classifyFailures(pieces []*content.Piece) proof {
	failedCount := 0
	for _, piece := range pieces {
		if piece == nil {
			failedCount++
		}
	}
	if 2*failedCount > len(pieces) {
		return proofInconclusive
	}
	return proofUnreadable
}

func getCanonical(piece *content.Piece, isTile bool) record.Canonical {
	if isTile {
		return record.Canonical{commitment.AppendHashes(nil, piece.TileHashes)}
	}
	return record.GetCanonicalBlock(piece.Block)
}

// listDiscredited returns the unproven observations that count a holder which has failed to prove another claim.
// The survey excludes such a node from later counts.
func (r *round) listDiscredited(claimants map[*observation][]netip.Addr) []*observation {
	hasFailed := map[netip.Addr]bool{}
	for seen, addresses := range claimants {
		for _, address := range addresses {
			if seen.isDisputed() && !slices.Contains(seen.Holders, address) {
				hasFailed[address] = true
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(r.observations), func(seen *observation) bool {
		return seen.proof != proofNone ||
			!slices.ContainsFunc(seen.Holders, func(address netip.Addr) bool { return hasFailed[address] })
	})
}
