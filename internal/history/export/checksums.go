package export

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
)

const (
	// checksumsFileName is required by `geth import-history`: the SHA-256 of
	// each archive in name order, one per line, with no newline at the end.
	checksumsFileName = "checksums.txt"
	// cacheFileName maps an archive's name, size and modification time to its
	// checksum, so that adding an epoch does not read the whole directory.
	// Version 1 also listed archives that were not verified.
	cacheFileName = ".export.checksums-v2.json"
)

// writeChecksums does not use the cache for the archives of the range, whose paths are the keys of checksums:
// damage can change an archive's bytes but not its decoded blocks.
// It verifies each other archive that is new or has changed, because a checksum vouches for its file.
func (d *outputDirectory) writeChecksums(ctx context.Context, checksums map[string]string) error {
	paths, err := era.ListFiles(d.path)
	if err != nil {
		return err
	}
	cachePath := filepath.Join(d.path, cacheFileName)
	oldCache, newCache := loadChecksumCache(cachePath), map[string]string{}
	lines := make([]string, len(paths))
	var verificationErr error
	for i, path := range paths {
		info, err := os.Stat(path)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		key := fmt.Sprintf("%s %d %d", info.Name(), info.Size(), info.ModTime().UnixNano())
		if lines[i] = cmp.Or(checksums[path], oldCache[key]); lines[i] == "" {
			epoch, _ := era.ParseEpoch(path) // An invalid name fails verification.
			if _, err := verifyArchive(ctx, path, epoch); err != nil {
				verificationErr = errors.Join(verificationErr, fmt.Errorf("%s is not written: %w; export the blocks of that archive again, or move it away", checksumsFileName, err))
				continue
			}
			if lines[i], err = computeChecksum(path); err != nil {
				return err
			}
		}
		newCache[key] = lines[i]
	}
	encodedCache, err := json.Marshal(newCache)
	if err != nil {
		return err
	}
	if err := errors.Join(verificationErr, atomicfile.Write(cachePath, encodedCache, 0o644)); err != nil {
		return err
	}
	return atomicfile.Write(filepath.Join(d.path, checksumsFileName), []byte(strings.Join(lines, "\n")), 0o644)
}

// loadChecksumCache treats a missing or invalid cache as empty.
func loadChecksumCache(path string) (cache map[string]string) {
	if data, err := os.ReadFile(path); err != nil || json.Unmarshal(data, &cache) != nil {
		return nil
	}
	return cache
}

func computeChecksum(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	digest := sha256.New()
	_, err = io.Copy(digest, file)
	return formatChecksum(digest), err
}

func formatChecksum(digest hash.Hash) string { return fmt.Sprintf("%#x", digest.Sum(nil)) }
