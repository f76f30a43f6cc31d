package scenario

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/lab/disks"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// recordFileHeaderSize is the length of the store's header, which precedes the encoded record.
const recordFileHeaderSize = 56

// RecordComparison is the result of CompareRecords.
type RecordComparison struct {
	RecordCount int
	// Mismatches has one error for each record that differs from the source.
	Mismatches []error
}

// CompareRecords compares the decompressed content and the in-tile proof of
// every record in the data directories with source. The nodes may be running.
func CompareRecords(ctx context.Context, source *oracle.Oracle, directories []string) (RecordComparison, error) {
	var comparison RecordComparison
	var mutex sync.Mutex
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	compareStored := func(stored disks.Record, data []byte) {
		mismatch := compareRecord(ctx, source, stored.ID, data[min(recordFileHeaderSize, len(data)):])
		mutex.Lock()
		defer mutex.Unlock()
		comparison.RecordCount++
		if mismatch != nil {
			comparison.Mismatches = append(comparison.Mismatches, fmt.Errorf("%s at offset %d: %w", stored.Path, stored.Offset, mismatch))
		}
	}
	for _, directory := range directories {
		listing, err := disks.ListDirectory(directory, false)
		err = errors.Join(err, ctx.Err())
		if err != nil {
			return RecordComparison{}, errors.Join(err, group.Wait())
		}
		for _, listed := range listing.Records {
			if listed.Offset > 0 {
				continue // ReadRecords visits the whole pack.
			}
			group.Go(func() error { return disks.IgnoreNotExist(disks.ReadRecords(listed.Path, compareStored)) })
		}
	}
	err := group.Wait()
	return comparison, err
}

func compareRecord(ctx context.Context, source *oracle.Oracle, id content.ID, encoded []byte) error {
	stored, err := record.DecodeStored(encoded)
	switch {
	case err != nil:
		return err
	case stored.ID() != id:
		return fmt.Errorf("the file holds record %v", stored.ID())
	case stored.IsTile:
		return compareWithTile(ctx, source, stored.Number, func(hashes []ledger.Hash) bool {
			return bytes.Equal(stored.Payload, commitment.AppendHashes(nil, hashes))
		})
	}
	if err := compareBlock(ctx, source, stored); err != nil || len(stored.TileProof) == 0 {
		return err
	}
	return compareWithTile(ctx, source, stored.Number/commitment.TileSize, func(hashes []ledger.Hash) bool {
		return slices.Equal(stored.TileProof, commitment.ProveInTile(hashes, int(stored.Number%commitment.TileSize)))
	})
}

func compareBlock(ctx context.Context, source *oracle.Oracle, stored *record.Record) error {
	block, err := content.DecodePayload(content.KindBlock, stored.Payload)
	if err != nil {
		return err
	}
	block.Header = stored.Header
	digest := oracle.ComputeDigest(&content.Piece{Number: stored.Number, Hash: ledger.HashHeader(block.Header), Block: block})
	// A block is stored as soon as it is signed, so a reorganization may have replaced it since.
	for _, at := range []time.Time{time.Now(), source.GetPublishTime(stored.Number)} {
		if expected, _, err := source.ReadDigest(ctx, content.KindBlock, stored.Number, at); err != nil || digest == expected {
			return err
		}
	}
	return fmt.Errorf("block %d differs from the source", stored.Number)
}

func compareWithTile(ctx context.Context, source *oracle.Oracle, tileIndex uint64, matches func([]ledger.Hash) bool) error {
	_, hashes, err := source.ReadHashes(ctx, tileIndex*commitment.TileSize, commitment.TileSize)
	if err == nil && (len(hashes) != commitment.TileSize || !matches(hashes)) {
		return fmt.Errorf("the record does not match tile %d of the source", tileIndex)
	}
	return err
}
