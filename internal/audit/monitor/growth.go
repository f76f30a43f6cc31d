package monitor

import (
	"cmp"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// growthSampleSize blocks give the mean size within about 10%. On Ethereum they are 18 MB.
	growthSampleSize = 16
	// growthLifetime limits that download, which measures the mean of a whole day.
	growthLifetime = time.Hour
	day            = 24 * time.Hour
)

// growth is the ledger's rate. It comes from verified blocks, so no node can change it.
type growth struct {
	// bytesPerDay is the stored size of one copy, or 0 if unknown.
	bytesPerDay float64
	time        time.Time
}

// measureGrowth returns the zero value unless the blocks have different timestamps.
func measureGrowth(blocks []*content.Piece, now time.Time) growth {
	var links []ledger.HeaderLink
	storedBytes := 0
	for _, piece := range blocks {
		if link, err := ledger.DecodeHeaderLink(piece.Header); err == nil {
			links = append(links, link)
			storedBytes += record.FromBlock(piece.Number, piece.Block, nil).GetSize()
		}
	}
	slices.SortFunc(links, func(a, b ledger.HeaderLink) int { return cmp.Compare(a.Number, b.Number) })
	if len(links) == 0 || links[len(links)-1].Time <= links[0].Time {
		return growth{}
	}
	first, last := links[0], links[len(links)-1]
	blocksPerDay := day.Seconds() * float64(last.Number-first.Number) / float64(last.Time-first.Time)
	return growth{bytesPerDay: blocksPerDay * float64(storedBytes) / float64(len(links)), time: now}
}
