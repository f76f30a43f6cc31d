package recovery

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"text/tabwriter"
)

// shownCauseCount kinds of request fit in a row of the timeline.
const shownCauseCount = 3

func alignColumns(rows []string) string {
	var text strings.Builder
	writer := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintln(writer, strings.Join(rows, "\n"))
	_ = writer.Flush() // A strings.Builder accepts every write.
	return text.String()
}

// FormatReport returns the timeline and the verdicts as text.
func (r Report) FormatReport() string {
	rows := []string{"trigger\tp99 ms before\tduring\tafter\tfailed during\tafter\trecovery s\tlag p99 ms\trequests/fetch\tworst\tverdict"}
	var notes strings.Builder
	for _, v := range r.Verdicts {
		result := "ok"
		if len(v.Misses) > 0 {
			result = "MISSED " + strings.Join(v.Misses, ", ")
		}
		rows = append(rows, fmt.Sprintf("%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.1f\t%.2fx\t%s", v.Trigger, v.P99BeforeMs, v.P99DuringMs, v.P99AfterMs,
			v.FailedDuringCount, v.FailedAfterCount, v.RecoverySeconds, v.LagP99Ms, v.UsualRequests, v.MaxRequests/v.UsualRequests, result))
		if v.Overload != nil {
			notes.WriteString(v.Overload.formatBands(v.Trigger))
		}
		if !math.IsNaN(float64(v.UnknownP99Ms)) {
			fmt.Fprintf(&notes, "%s: p99 of an unknown hash is %.0f ms\n", v.Trigger, v.UnknownP99Ms)
		}
	}
	return r.timelineText + "\n" + alignColumns(rows) + notes.String()
}

func (o *Overload) formatBands(trigger string) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s: saturated at %.0f answers/s; peaks of %.0f verified fetches/s and %.0f MB/s\n", trigger, o.SaturationRate, o.PeakRate, 1e-6*o.PeakByteRate)
	for _, band := range o.Bands {
		fmt.Fprintf(&text, "%s: %d levels from %g times: %.0f%% of the fetches, %.0f%% of the bytes; lag p99 %.0f ms, node CPU %.0f%%\n",
			trigger, band.LevelCount, band.Multiple, 100*band.FetchShare, 100*band.ByteShare, band.LagP99Ms, band.NodeCorePercent)
	}
	return text.String()
}

func (t Timeline) formatTable(steps []step, endSecond int) string {
	rows := []string{"s\ttrigger\toffered/s\tverified/s\tMB/s\tfailed\tp50\tp99\tlag p99\tclient req\tnode req\tdropped\tnode CPU\tclient CPU\tnodes\tpeers\tunreachable\tMbit/s\tlearned\treceived per fetch"}
	for second := 0; second < endSecond; second += sampleSeconds {
		w, name := window{second, second + sampleSeconds}, "-"
		if index := slices.IndexFunc(steps, func(s step) bool { return second >= s.active.from && second < s.active.to }); index >= 0 {
			name = steps[index].Name
		}
		c := t.sumCounters(w)
		offeredCount, nodeCount := c[keyOffered], c[keyNodes]
		rows = append(rows, fmt.Sprintf("%d\t%s\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.0f\t%.1f\t%.1f\t%.1f\t%.0f%%\t%.0f%%\t%.0f\t%.0f\t%.0f\t%.2f\t%.1f\t%s",
			second, name, offeredCount/w.countSeconds(), c[keyVerified]/w.countSeconds(), 1e-6*c[keyVerifiedBytes]/w.countSeconds(), c[keyFailed],
			computePercentile(t.Latencies, w, 50), computePercentile(t.Latencies, w, 99), computePercentile(t.Lags, w, 99),
			c[keyClientRequests]/offeredCount, c[keyNodeRequests]/offeredCount, c[keyDroppedRequests]/offeredCount,
			c[keyNodeCorePercent]/c[keyNodeCores], c[keyClientCorePercent]/c[keyClientCores], nodeCount, c[keyPeers]/nodeCount, c[keyUnreachable],
			8e-6*c[keySentBytes]/nodeCount/w.countSeconds(), 8e-6*c[keyUplink]/nodeCount, c.formatCauses()))
	}
	return alignColumns(rows)
}

// formatCauses names the most frequent causes and types of the requests that nodes received.
func (c Counters) formatCauses() string {
	var causes []string
	for _, key := range slices.SortedFunc(maps.Keys(c), func(a, b string) int { return cmp.Or(cmp.Compare(c[b], c[a]), cmp.Compare(a, b)) }) {
		if labels, isRequest := strings.CutPrefix(key, keyLabeledRequests+"/"); isRequest && strings.Contains(labels, "/received/") && len(causes) < shownCauseCount {
			causes = append(causes, fmt.Sprintf("%s %.1f", strings.Replace(labels, "/received", "", 1), c[key]/c[keyOffered]))
		}
	}
	return strings.Join(causes, ", ")
}
