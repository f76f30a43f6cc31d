package bridge

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/cli/units"
)

func TestFlippedBitNeverMovesTheCursor(t *testing.T) {
	const nextBlock = 220
	directory, blocks := t.TempDir(), units.BlockRange{Last: units.NoLastBlock}
	cursor, _ := loadCursor(directory, blocks, Selection{})
	saveErr := cursor.saveNextBlock(nextBlock)
	stored, err := os.ReadFile(cursor.path)
	if err := errors.Join(saveErr, err); err != nil {
		t.Fatal(err)
	}
	loadContent := func(data []byte) (*cursorFile, error) {
		if err := os.WriteFile(cursor.path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return loadCursor(directory, blocks, Selection{})
	}
	for _, valid := range []string{string(stored), `{"version":1,"next_block":220}`} {
		if loaded, err := loadContent([]byte(valid)); err != nil || loaded.nextBlock != nextBlock {
			t.Errorf("%q gives cursor %v and error %v", valid, loaded, err)
		}
	}
	for bit := range 8 * len(stored) {
		damaged := slices.Clone(stored)
		damaged[bit/8] ^= 1 << (bit % 8)
		if loaded, err := loadContent(damaged); err == nil && loaded.nextBlock != nextBlock {
			t.Errorf("%q gives cursor %d, expected %d or an error", damaged, loaded.nextBlock, nextBlock)
		}
	}
}
