package multihost

import (
	"fmt"
	"io"
	"maps"
	"math/bits"
	"slices"
	"strings"
)

// Names of the counters that attribute refusals and fills.
const (
	metricPayloadReads = "nuvola_payload_reads_total"
	metricCacheFills   = "nuvola_cache_fills_total"
	// metricLoad is no metric of a node. Its series count the nodes, and their reads and refusals, by the least number
	// of payload reads that a node had in an Interval.
	metricLoad = "nodes_by_reads"
)

func isReadSeries(key string) bool {
	name, _, isSeries := strings.Cut(key, "/")
	return isSeries && (name == metricPayloadReads || name == metricCacheFills || name == metricLoad)
}

// addLoadSeries adds the series of metricLoad to the increases of one node.
func addLoadSeries(increases map[string]float64) {
	var readCount, refusalCount float64
	for key, increase := range increases {
		if strings.HasPrefix(key, metricPayloadReads+"/") {
			readCount += increase
			if !strings.HasSuffix(key, "/admitted") {
				refusalCount += increase
			}
		}
	}
	prefix := fmt.Sprintf("%s/%04d+/", metricLoad, 1<<bits.Len(uint(readCount))>>1)
	increases[prefix+"nodes"] = 1
	increases[prefix+"reads"] = readCount
	increases[prefix+"refusals"] = refusalCount
}

// writeReads writes a table with a column for each of costs.
func writeReads(table io.Writer, costs []Cost) {
	fmt.Fprintf(table, "\nper 1,000 live nodes and %s\n", Interval)
	var totalCounts map[string]float64
	for _, cost := range costs {
		totalCounts = addValues(totalCounts, cost.ReadCounts)
	}
	for _, key := range slices.Sorted(maps.Keys(totalCounts)) {
		fmt.Fprint(table, key)
		for _, cost := range costs {
			fmt.Fprintf(table, "\t%.1f", cost.ReadCounts[key])
		}
		fmt.Fprintln(table)
	}
}
