package archive

import (
	"os"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
)

func TestLastEpochIsReadOrNamed(t *testing.T) {
	t.Parallel()
	blocks, directory := eratest.GenerateBlocks(t, eratest.Chain{BlockCount: era.EpochSize + 1}), t.TempDir()
	firstPath := eratest.WriteArchive(t, directory, era.FormatEre, blocks[:era.EpochSize])
	if err := os.WriteFile(firstPath+".sha256", nil, 0o644); err != nil {
		t.Fatal(err)
	}
	path := eratest.WriteArchive(t, directory, era.FormatEre, blocks[era.EpochSize:])
	stem := strings.TrimSuffix(path, ".ere")
	for extension, isReadable := range map[string]bool{".erae": true, ".EraE": true, ".ERE": true, ".ere.part": false, ".ere.gz": false, ".era": false, "": false} {
		if err := os.Rename(path, stem+extension); err != nil {
			t.Fatal(err)
		}
		path = stem + extension
		if !isReadable {
			_, err := Open(directory)
			assertErrorContains(t, err, path)
		} else if _, err := openSource(t, directory).ReadBlock(t.Context(), era.EpochSize); err != nil {
			t.Errorf("%s: %v", extension, err)
		}
	}
}
