package routing

import "time"

// EstimateStoringNodeCount extrapolates the number of live nodes with a radius above 0 from the neighborhood.
func (t *Table) EstimateStoringNodeCount(now time.Time) int {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	count := 1
	for _, peer := range t.getPrefixPeers(t.self, t.depth) {
		if peer.IsUsable(now) && peer.Status.Radius > 0 {
			count++
		}
	}
	return count << min(t.depth, 32)
}
