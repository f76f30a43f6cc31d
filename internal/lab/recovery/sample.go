package recovery

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/scrape"
)

// sampleLead lets a reading end before a fault stops the nodes.
const sampleLead = 300 * time.Millisecond

// sampleUntil adds each increase of the nodes' counters to the first second of its
// interval. The increase of a node that misses a reading counts at its next one.
func (h *host) sampleUntil(endSecond int, timeline Timeline) {
	previous := map[int32]map[string]float64{}
	for second := 0; second <= endSecond && timing.Sleep(h.ctx, time.Until(h.startAt)+convertSeconds(second)-sampleLead); second += sampleSeconds {
		sums := Counters{}
		h.sampleCores(sums)
		nodes := h.listLiveNodes()
		readings := make([]map[string]float64, len(nodes))
		var scrapes sync.WaitGroup
		for index, node := range nodes {
			node.PID = int(node.Handle.Pid)
			scrapes.Go(func() { readings[index] = h.readNode(node.Process) })
		}
		scrapes.Wait()
		for index, values := range readings {
			if pid := nodes[index].Handle.Pid; values != nil {
				sums.addReading(values, previous[pid])
				previous[pid] = values
			}
		}
		if second > 0 {
			timeline.Counters[second-sampleSeconds] = sums
		}
	}
}

// readNode returns nil unless the node answers before the next sample is due.
func (h *host) readNode(node devnet.Process) map[string]float64 {
	ctx, cancel := context.WithTimeout(h.ctx, convertSeconds(sampleSeconds-1))
	defer cancel()
	values, err := scrape.ReadNode(ctx, node)
	if err != nil {
		return nil
	}
	return values
}

func (h *host) sampleCores(sums Counters) {
	percents, err := cpu.Percent(0, true)
	h.checkError("read the CPU times", err)
	for core, percent := range percents {
		if slices.Contains(*h.pinnedCores.Load(), core) {
			sums.addCounters(Counters{keyNodeCores: 1, keyNodeCorePercent: percent})
		} else if slices.Contains(h.cores.Clients, core) {
			sums.addCounters(Counters{keyClientCores: 1, keyClientCorePercent: percent})
		}
	}
}

func (c Counters) addReading(current, previous map[string]float64) {
	c[keyNodes]++
	for key, value := range current {
		isCounter := key == scrape.CPUSeconds || strings.Contains(key, "_total")
		if isCounter {
			value -= previous[key]
		}
		if value != 0 && (isCounter || slices.Contains(gaugeKeys, key)) {
			c[key] += value
		}
	}
}
