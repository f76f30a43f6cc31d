package multihost

import (
	"regexp"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/jsonlines"
)

// lagRowName is the row of the load generator's own delay.
const lagRowName = "scheduling lag"

// numberPattern matches the numbers, hashes and addresses by which errors of one kind differ.
var numberPattern = regexp.MustCompile(`[0-9a-f]*[0-9][0-9a-fx.:]*`)

// Latencies is a reduced history.
type Latencies struct {
	// Rows and Floors are keyed by formatRowName.
	Rows   Histograms[string] `json:"rows"`
	Floors Histograms[string] `json:"floors"`
	// Intervals holds history.ClassOverall by the Unix time of each interval, and Traffic holds all classes.
	Intervals Histograms[int64] `json:"intervals"`
	Traffic   map[int64]Traffic `json:"traffic"`
	// Waits holds some of the Rows, without the clients that have no trace events.
	Waits map[string]WaitHistogram `json:"waits"`
	// Windows holds the span of each phase's requests.
	Windows map[string]Window `json:"windows"`
	// Errors counts the failures by their message, without its numbers.
	Errors map[string]int `json:"errors"`
}

// Traffic counts fetches, the request datagrams that their clients sent, and the bytes that they verified.
type Traffic struct {
	FetchCount    uint64 `json:"fetch_count"`
	RequestCount  uint64 `json:"request_count"`
	VerifiedBytes uint64 `json:"verified_bytes"`
}

func (t *Traffic) addTraffic(other Traffic) {
	t.FetchCount += other.FetchCount
	t.RequestCount += other.RequestCount
	t.VerifiedBytes += other.VerifiedBytes
}

func formatRowName(phase, class string) string { return phase + ": " + class }

func newLatencies() Latencies {
	return Latencies{
		Rows: Histograms[string]{}, Floors: Histograms[string]{}, Intervals: Histograms[int64]{}, Traffic: map[int64]Traffic{},
		Waits: map[string]WaitHistogram{}, Windows: map[string]Window{}, Errors: map[string]int{},
	}
}

func (l Latencies) addTraffic(interval int64, traffic Traffic) {
	traffic.addTraffic(l.Traffic[interval])
	l.Traffic[interval] = traffic
}

// extendWindow makes the window of the same name cover window.
func (l Latencies) extendWindow(window Window) {
	if previous, exists := l.Windows[window.Name]; exists {
		window.Start = min(window.Start, previous.Start)
		window.End = max(window.End, previous.End)
	}
	l.Windows[window.Name] = window
}

// getWaits creates the WaitHistogram of a row if there is none.
func (l Latencies) getWaits(rowName string) WaitHistogram {
	if l.Waits[rowName] == nil {
		l.Waits[rowName] = WaitHistogram{}
	}
	return l.Waits[rowName]
}

func (l Latencies) addLatencies(other Latencies) {
	l.Rows.AddHistograms(other.Rows)
	l.Floors.AddHistograms(other.Floors)
	l.Intervals.AddHistograms(other.Intervals)
	for interval, traffic := range other.Traffic {
		l.addTraffic(interval, traffic)
	}
	for _, window := range other.Windows {
		l.extendWindow(window)
	}
	for name, waits := range other.Waits {
		l.getWaits(name).addHistogram(waits)
	}
	addValues(l.Errors, other.Errors)
}

// addToRow adds entry, which was scheduled at sendTime, to the row of phase and class.
func (l Latencies) addToRow(entry history.Entry, sendTime time.Time, phase, class string) {
	name := formatRowName(phase, class)
	l.Rows.GetHistogram(name).AddLatency(entry.LatencyMs, entry.IsFailure())
	if entry.FloorMs > 0 {
		l.Floors.GetHistogram(name).AddLatency(entry.FloorMs, false)
	}
	if hasWaits(class) && !entry.IsBrowser() {
		l.getWaits(name).addEntry(entry)
	}
	if class != history.ClassOverall {
		return
	}
	if phase == history.PhaseAll {
		l.Intervals.GetHistogram(sendTime.Truncate(Interval).Unix()).AddLatency(entry.LatencyMs, entry.IsFailure())
	}
	l.extendWindow(Window{phase, sendTime.Unix(), sendTime.Unix() + 1})
}

// ReduceHistory reads the history of a replay that started at startAt, with a
// fault at trace time faultAt unless that is 0.
func ReduceHistory(path string, startAt time.Time, faultAt time.Duration) (Latencies, error) {
	latencies := newLatencies()
	phases := history.ListPhases(faultAt)
	classes := listClasses()
	return latencies, jsonlines.ReadFile(path, func(entry history.Entry) error {
		sendTime := startAt.Add(entry.GetOffset())
		latencies.Rows.GetHistogram(lagRowName).AddLatency(entry.LagMs, false)
		latencies.addTraffic(sendTime.Truncate(Interval).Unix(), Traffic{1, entry.SentRequestCount, entry.VerifiedBytes})
		if entry.IsFailure() {
			latencies.Errors[string(entry.Outcome)+": "+numberPattern.ReplaceAllString(entry.Error, "N")]++
		}
		for _, class := range classes {
			if !class.Contains(entry) {
				continue
			}
			for _, phase := range phases {
				if phase.Contains(entry) {
					latencies.addToRow(entry, sendTime, phase.Name, class.Name)
				}
			}
		}
		return nil
	})
}
