package replication

import (
	"slices"
	"sync"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// maxLoggedChanges take 128 kB. Half of them exceed the 4% of 150,000 records that a full node deletes at once.
const maxLoggedChanges = 16_384

// changeLog lists the latest positions for which the node's answer to an inventory may have changed,
// so that a partner asks again for those alone. Log a change after it has taken effect.
type changeLog struct {
	mutex sync.Mutex
	// droppedCount changes precede positions.
	droppedCount uint64
	positions    []uint64
}

func (l *changeLog) addChanges(ids ...content.ID) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, id := range ids {
		if len(l.positions) == maxLoggedChanges {
			l.positions, l.droppedCount = slices.Delete(l.positions, 0, maxLoggedChanges/2), l.droppedCount+maxLoggedChanges/2
		}
		l.positions = append(l.positions, id.Position())
	}
}

// listChanges returns the changes that follow since, in the log with the given ID.
func (l *changeLog) listChanges(logID uint32, since wire.ChangeCursor) *wire.Changes {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	end := l.droppedCount + uint64(len(l.positions))
	if since.LogID != logID || since.Count < l.droppedCount || since.Count > end {
		return &wire.Changes{Next: wire.ChangeCursor{LogID: logID, Count: end}, HasGap: true}
	}
	next := wire.ChangeCursor{LogID: logID, Count: min(end, since.Count+wire.MaxInventoryCount)}
	return &wire.Changes{Next: next, HasMore: next.Count < end, Positions: slices.Clone(l.positions[since.Count-l.droppedCount : next.Count-l.droppedCount])}
}

// SetRadius is that of the store, and logs the stored records that enter or leave the radius.
func (a *Archive) SetRadius(radius uint64) error {
	previous := a.Radius()
	err := a.Store.SetRadius(radius)
	for entry := range a.All() {
		if distance := a.GetDistance(entry.ID.Position()); (distance <= previous) != (distance <= radius) {
			a.changes.addChanges(entry.ID)
		}
	}
	return err
}
