package replication

import (
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// ReserveDecodeBudget takes all of the budget except freeSize bytes.
func (r *Receiver) ReserveDecodeBudget(freeSize int64) (release func()) {
	r.decodeBudget.total.TryAcquire(maxDecodedBytes - freeSize)
	return func() { r.decodeBudget.total.Release(maxDecodedBytes - freeSize) }
}

func TestDecodeBacklogOfOneSubnetDelaysOthersByOneRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const backlogCount = 32
		budget, start := newDecodeBudget(), time.Now()
		getAddress := func(subnet, host byte) netip.AddrPort {
			return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 19, subnet, host}), 1)
		}
		var runningCount atomic.Int32
		for host := range byte(backlogCount) {
			go func() {
				defer budget.acquireBytes(getAddress(0, host), 2*maxDecodedBytes)()
				if count := runningCount.Add(1); count > 1 {
					t.Errorf("%d records above the budget are decoded at once", count)
				}
				time.Sleep(time.Second)
				runningCount.Add(-1)
			}()
		}
		synctest.Wait()
		subnet := byte(1)
		for budget.getGroupQueue(getAddress(subnet, 1)) == budget.getGroupQueue(getAddress(0, 1)) {
			subnet++
		}
		budget.acquireBytes(getAddress(subnet, 1), 1)()
		if elapsed := time.Since(start); elapsed != time.Second {
			t.Errorf("another subnet waited for %v, expected 1s", elapsed)
		}
		time.Sleep(backlogCount * time.Second)
	})
}
