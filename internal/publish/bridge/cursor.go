package bridge

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
)

// cursorInterval bounds the progress that a crash loses.
const cursorInterval = time.Second

type cursorDocument struct {
	Version   int    `json:"version"`
	NextBlock uint64 `json:"next_block"`
}

// cursorFile stores the first block of a range that is not known to be saved.
// Each range and selection has its own file, so republishing one range neither skips blocks
// nor moves the cursor of another.
type cursorFile struct {
	path      string
	nextBlock uint64
}

// loadCursor returns a cursor at the start of blocks if the file is missing, and also with an error.
func loadCursor(directory string, blocks units.BlockRange, selection Selection) (*cursorFile, error) {
	path := filepath.Join(directory, fmt.Sprintf("cursor-%v%s.json", blocks, selection.formatName()))
	var document cursorDocument
	exists, err := readDocument(path, &document, &document.Version)
	if !exists {
		return &cursorFile{path, blocks.First}, nil
	}
	if next := document.NextBlock; err == nil && (next < blocks.First || max(next, 1)-1 > blocks.Last) {
		err = fmt.Errorf("next_block %d is outside the range %v", next, blocks)
	}
	if err != nil {
		return &cursorFile{path, blocks.First}, fmt.Errorf("read cursor %s (delete it to publish the range again): %w", path, err)
	}
	return &cursorFile{path, document.NextBlock}, nil
}

func (c *cursorFile) saveNextBlock(nextBlock uint64) error {
	if nextBlock == c.nextBlock {
		return nil
	}
	if err := writeDocument(c.path, cursorDocument{documentVersion, nextBlock}); err != nil {
		return fmt.Errorf("save cursor: %w", err)
	}
	c.nextBlock = nextBlock
	return nil
}

// removeFile makes the next run publish the whole range again.
func (c *cursorFile) removeFile() error {
	return os.RemoveAll(c.path)
}

func (b *bridge) persistCursor(ctx context.Context) error {
	warnings := newWarningLimiter()
	for timing.Sleep(ctx, cursorInterval) {
		if err := b.cursor.saveNextBlock(b.tracker.getCursor()); err != nil {
			warnings.Do(func() { b.Logger.Warn("writing to the data directory failed, retrying", "error", err) })
		}
	}
	return nil
}
