package export

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
)

// extendRange widens the range so that no partial archive precedes the archive of
// the next epoch. Readers that check only file names would not notice that gap.
func (e *exporter) extendRange() {
	for e.First > 0 && slices.ContainsFunc(e.directory.pathsByEpoch[e.First/era.EpochSize-1], isPartialArchive) {
		e.First -= era.EpochSize
		e.printProgress("starting at block %d: the existing archive of its epoch is partial", e.First)
	}
	lastEpoch := e.Last / era.EpochSize
	if end := min((lastEpoch+1)*era.EpochSize, e.finalCount) - 1; e.Last < end && len(e.directory.pathsByEpoch[lastEpoch+1]) > 0 {
		e.Last = end
		e.printProgress("ending at block %d: an archive of the next epoch exists", e.Last)
	}
}

func isPartialArchive(path string) bool {
	reader, err := era.Open(path)
	if err != nil {
		return false // Only the archives of the range are verified.
	}
	defer reader.Close()
	return (reader.LastNumber()+1)%era.EpochSize != 0
}

// reportMissingEpochs names the blocks between archives of ranges that are not adjacent.
func (e *exporter) reportMissingEpochs() {
	epochs := slices.Collect(maps.Keys(e.directory.pathsByEpoch))
	for epoch := e.First / era.EpochSize; epoch <= e.Last/era.EpochSize; epoch++ {
		epochs = append(epochs, epoch)
	}
	slices.Sort(epochs)
	for index, epoch := range epochs[1:] {
		if expected := epochs[index] + 1; epoch > expected {
			e.printProgress("%s lacks blocks %d-%d: export them before importing the directory", e.OutputDirectory, expected*era.EpochSize, epoch*era.EpochSize-1)
		}
	}
}

// addGaps extends the error of an unavailable block with all blocks from first on that the mesh lacks.
func (e *exporter) addGaps(ctx context.Context, failure error, first uint64) error {
	if e.FindGaps == nil || !errors.Is(failure, client.ErrUnavailable) || ctx.Err() != nil {
		return failure
	}
	remaining := units.BlockRange{First: first, Last: e.Last}
	e.printProgress("%v; searching blocks %v for gaps", failure, remaining)
	gaps, err := e.FindGaps(ctx, remaining)
	if err != nil {
		//nolint:errorlint // The exit code is that of failure.
		return fmt.Errorf("%w; the search for further gaps failed: %v", failure, err)
	}
	if len(gaps) == 0 {
		return fmt.Errorf("%w; nodes confirm every block of %v, so repeat the export", failure, remaining)
	}
	formatted := make([]string, len(gaps))
	for index, gap := range gaps {
		formatted[index] = gap.String()
	}
	return fmt.Errorf("%w\npublish each gap with 'nuvola bridge --range', and repeat the export\ngaps: %s",
		failure, strings.Join(formatted, " "))
}
