package replication

import (
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

func (a *Archive) hasOnlyRepairReserve(fill placement.Fill, incomingBytes int64) bool {
	fill.Used += incomingBytes
	return fill.HasOnlyRepairReserve(a.TrimmableBytes.Load(), a.IsReserveDepleted.Load())
}

// WriteOutsideReserve is like WriteRecords, but gives store.ErrFull for each tile that would take the repair reserve. A tile
// needs this check because it can arrive without admission. It does not apply if isRestoring has its ID.
func (a *Archive) WriteOutsideReserve(records []*record.Record, isRestoring map[content.ID]bool) []error {
	fill, results := a.GetFill(), make([]error, len(records))
	var admitted []*record.Record
	var admittedIndexes []int
	for index, written := range records {
		if written.IsTile && !isRestoring[written.ID()] && a.hasOnlyRepairReserve(fill, 0) {
			results[index] = store.ErrFull
			a.Keeper.RetainTile(written.Number, commitment.SplitHashes(written.Payload))
			continue
		}
		fill.Used += int64(written.GetSize())
		admitted, admittedIndexes = append(admitted, written), append(admittedIndexes, index)
	}
	for index, err := range a.WriteRecords(admitted) {
		results[admittedIndexes[index]] = err
	}
	return results
}
