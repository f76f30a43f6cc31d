package replication

import (
	"encoding/binary"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

func TestReaderOfChangeLogGetsEveryChangeOrAGap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var log changeLog
		var cursor wire.ChangeCursor
		var unread []uint64
		var position uint64
		for range 8 {
			for range rapid.SampledFrom([]int{0, 1, wire.MaxInventoryCount + 1, maxLoggedChanges / 3}).Draw(t, "change count") {
				var id content.ID
				position++
				binary.BigEndian.PutUint64(id[:], position)
				log.addChanges(id)
				unread = append(unread, position)
			}
			logID := cursor.LogID + rapid.SampledFrom([]uint32{0, 0, 0, 1}).Draw(t, "loss count")
			changes := log.listChanges(logID, cursor)
			readCount := min(len(unread), wire.MaxInventoryCount)
			if changes.HasGap && (logID != cursor.LogID || len(unread) > maxLoggedChanges/2) {
				readCount = len(unread)
			} else if changes.HasGap || logID != cursor.LogID || !slices.Equal(changes.Positions, unread[:readCount]) || changes.HasMore != (readCount < len(unread)) {
				t.Fatalf("changes are %+v after %+v, with %d unread", changes, cursor, len(unread))
			}
			cursor, unread = changes.Next, unread[readCount:]
		}
	})
}
