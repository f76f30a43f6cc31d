package transport

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestUplinkSharesByPriority(t *testing.T) {
	const bytesPerSecond, batchSize, seconds = 1_000_000, 10_000, 20
	type flow struct {
		wait                   func(*Uplink, context.Context, int) error
		minPercent, maxPercent int
	}
	waitInteractive := func(uplink *Uplink, ctx context.Context, byteCount int) error {
		return uplink.Wait(ctx, PriorityInteractive, byteCount)
	}
	waitBulk := func(uplink *Uplink, ctx context.Context, byteCount int) error {
		return uplink.Wait(ctx, PriorityBulk, byteCount)
	}
	for name, flows := range map[string][]flow{
		"bulk alone":        {{waitBulk, 99, 100}},
		"background alone":  {{(*Uplink).WaitBackground, BackgroundPercent * 9 / 10, BackgroundPercent}},
		"bulk yields":       {{waitInteractive, 90, 98}, {waitBulk, 2, 10}},
		"background yields": {{waitInteractive, 90, 98}, {(*Uplink).WaitBackground, 2, 10}},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
			defer cancel()
			uplink := NewUplink(bytesPerSecond)
			if hasInteractiveFlow := len(flows) > 1; hasInteractiveFlow {
				uplink.Enqueue(PriorityInteractive, batchSize)
			}
			var senders sync.WaitGroup
			for index, sender := range flows {
				senders.Go(func() {
					sentBytes := 0
					for sender.wait(uplink, ctx, batchSize) == nil {
						sentBytes += batchSize
					}
					if percent := sentBytes / (bytesPerSecond * seconds / 100); percent < sender.minPercent || percent > sender.maxPercent {
						t.Errorf("%s: flow %d used %d%%, expected %d%% to %d%%", name, index, percent, sender.minPercent, sender.maxPercent)
					}
				})
			}
			senders.Wait()
		})
	}
}

func TestBacklogExcludesLowerPriorities(t *testing.T) {
	uplink := NewUplink(1000)
	uplink.Enqueue(PriorityInteractive, 1000)
	uplink.Enqueue(PriorityBulk, 2000)
	if interactive, bulk := uplink.GetBacklog(PriorityInteractive), uplink.GetBacklog(PriorityBulk); interactive != time.Second || bulk != 3*time.Second {
		t.Fatalf("backlogs are %v and %v, expected 1s and 3s", interactive, bulk)
	}
}
