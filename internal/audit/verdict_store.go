package audit

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// verdictFormat must change with the file's layout, and with any condition of a deletion audit.
	verdictFormat    = 3
	verdictExtension = ".verdict"
)

// verdictStore keeps one file for each verdict: a line of JSON, and a line with the SHA-256 of the scope and that line.
// A file of another scope or with any damage is therefore ignored. A nil store keeps nothing.
type verdictStore struct {
	directory string
	// scope is a digest of everything besides the blocks and the time that a verdict depends on.
	scope ledger.Hash
	// storableCount blocks cannot change their outcome by becoming final or by filling a tile.
	storableCount uint64
}

func (s *scan) openVerdictStore() *verdictStore {
	if s.request.VerdictDirectory == "" {
		return nil
	}
	scope := fmt.Appendf(nil, "%d %x %q %t %d %d %+v %+v", verdictFormat, s.network.ID[:], s.request.SourceName,
		s.request.IsRehearsal, s.tally.RequiredCopies, s.tally.TargetCopies, s.network.SubnetLimits,
		s.getExpectedSize())
	store := &verdictStore{s.request.VerdictDirectory, sha256.Sum256(scope), s.tally.finalCount}
	if !s.request.IsRehearsal {
		store.storableCount = roundDownToTile(store.storableCount)
	}
	store.removeOldFiles()
	return store
}

// removeOldFiles deletes the verdicts of any scope that no lifetime covers. One that remains is only ignored.
func (s *verdictStore) removeOldFiles() {
	entries, _ := os.ReadDir(s.directory)
	for _, entry := range entries {
		info, err := entry.Info()
		if err == nil && filepath.Ext(entry.Name()) == verdictExtension &&
			time.Since(info.ModTime()) > MaxVerdictLifetime {
			_ = os.Remove(filepath.Join(s.directory, entry.Name()))
		}
	}
}

func (s *verdictStore) getPath(stored *verdict) string {
	return filepath.Join(s.directory, fmt.Sprintf("%x-%d-%d%s",
		s.scope[:8], stored.First, stored.Last, verdictExtension))
}

func (s *verdictStore) appendChecksum(line []byte) []byte {
	return fmt.Appendf(bytes.Clone(line), "\n%x\n", sha256.Sum256(append(s.scope[:], line...)))
}

func (s *verdictStore) saveVerdict(saved *verdict) error {
	if s == nil || saved.Last >= s.storableCount {
		return nil
	}
	line, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(s.directory, 0o700); err != nil {
		return err
	}
	return atomicfile.Write(s.getPath(saved), s.appendChecksum(line), 0o600)
}

func (s *verdictStore) removeVerdict(removed *verdict) error {
	if s == nil {
		return nil
	}
	if err := os.Remove(s.getPath(removed)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("remove a verdict that no longer holds: %w", err)
	}
	return nil
}

// readVerdict returns the stored verdict for the records of empty if it is valid now, and otherwise nil.
func (s *verdictStore) readVerdict(empty *verdict) *verdict {
	if s == nil || empty.Last >= s.storableCount {
		return nil
	}
	data, _ := os.ReadFile(s.getPath(empty))
	line, _, _ := bytes.Cut(data, []byte("\n"))
	stored := &verdict{isResumed: true}
	if !bytes.Equal(data, s.appendChecksum(line)) || json.Unmarshal(line, stored) != nil {
		return nil
	}
	stored.Lifetime = min(stored.Lifetime, empty.Lifetime)
	hasSameRecords := stored.First == empty.First && stored.Last == empty.Last &&
		len(stored.Blocks) == len(empty.Blocks) && len(stored.ProofDelays) == len(empty.Blocks) &&
		len(stored.Tiles) == len(empty.Tiles)
	if !hasSameRecords || !stored.isValidAt(time.Now()) {
		return nil
	}
	return stored
}

// loadVerdicts divides the range into epochs, and adopts each stored verdict whose last hash the source still has.
func (d *deletionScan) loadVerdicts(ctx context.Context) error {
	for first := d.request.First; first < d.end; {
		end := min(first-first%era.EpochSize+era.EpochSize, d.end)
		fullTileCount := d.tally.finalCount / commitment.TileSize
		d.verdicts = append(d.verdicts, newVerdict(first, end-1, fullTileCount, d.request.getVerdictLifetime()))
		first = end
	}
	err := runConcurrently(ctx, len(d.verdicts), sourceConcurrency, func(ctx context.Context, index int) error {
		stored := d.store.readVerdict(d.verdicts[index])
		if stored == nil || len(stored.listNumbers(d.isOpen)) == len(stored.Blocks) {
			return nil
		}
		hash, err := d.request.readHash(ctx, stored.Last)
		if err == nil && hash == stored.LastHash {
			d.verdicts[index] = stored
		}
		return err
	})
	for _, loaded := range d.verdicts {
		if loaded.isResumed {
			d.tally.ResumedEpochCount++
		}
	}
	if d.tally.ResumedEpochCount > 0 {
		d.printProgress("resuming with the verdicts of %d of %d epochs", d.tally.ResumedEpochCount, len(d.verdicts))
	}
	return err
}
