package multihost

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/nuvola-mesh/nuvola/internal/lab/check"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/jsonlines"
)

// merger accumulates the files of all hosts.
type merger struct {
	fileCounts               map[string]int
	latencies                Latencies
	samples                  map[int64]*Sample
	verdicts                 map[string]check.Verdict
	liveCopies, storedCopies []int
	// host is the one whose files are being read. hosts has those with a timing.json.
	host  Host
	hosts []Host
}

// Merge combines the result directories of one step, one for each host. It reads
// the files latencies.json, samples.jsonl, census.json, check.json and timing.json.
func Merge(directories []string) (Report, error) {
	m := &merger{fileCounts: map[string]int{}, latencies: newLatencies(), samples: map[int64]*Sample{}, verdicts: map[string]check.Verdict{}}
	readers := map[string]func(path string) error{
		"latencies.json": func(path string) error { return VisitJSON(path, m.addLatencies) },
		"census.json":    func(path string) error { return VisitJSON(path, m.addCensus) },
		"check.json":     func(path string) error { return VisitJSON(path, m.addVerdicts) },
		"timing.json":    func(path string) error { return VisitJSON(path, m.setTiming) },
		"samples.jsonl":  func(path string) error { return jsonlines.ReadFile(path, m.addSample) },
	}
	for _, directory := range directories {
		m.host = Host{Row: Row{Name: filepath.Base(directory)}}
		entries, err := os.ReadDir(directory)
		if err != nil {
			return Report{}, err
		}
		for _, entry := range entries {
			if readFile, isKnown := readers[entry.Name()]; isKnown {
				if err := readFile(filepath.Join(directory, entry.Name())); err != nil {
					return Report{}, err
				}
				m.fileCounts[entry.Name()]++
			}
		}
		if m.host.End > 0 {
			m.host.BusyPercent = computeBusyPercent(m.host.coreSeconds)
			m.host.StolenPercent = computeCorePercent(m.host.coreSeconds, useStolen)
			m.hosts = append(m.hosts, m.host)
		}
	}
	return m.buildReport(), nil
}

// VisitJSON passes the decoded content of the file at path to visit.
func VisitJSON[T any](path string, visit func(T) error) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var value T
	if err = json.Unmarshal(data, &value); err == nil {
		err = visit(value)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (m *merger) setTiming(timing Timing) error {
	m.host.Timing = timing
	return nil
}

func (m *merger) addLatencies(latencies Latencies) error {
	m.latencies.addLatencies(latencies)
	if overall := latencies.Rows[formatRowName(history.PhaseAll, history.ClassOverall)]; overall != nil {
		m.host.Row = buildRow(m.host.Name, overall)
		m.host.LagP99Ms = latencies.Rows.GetHistogram(lagRowName).ComputePercentile(99)
	}
	return nil
}

func (m *merger) addSample(sample Sample) error {
	if m.samples[sample.UnixTime] == nil {
		m.samples[sample.UnixTime] = &Sample{}
	}
	m.samples[sample.UnixTime].addSample(sample)
	m.host.coreSeconds = addValues(m.host.coreSeconds, sample.CoreSeconds)
	return nil
}

func (m *merger) addCensus(census Census) error {
	if m.liveCopies == nil && census.PieceCount > 0 {
		m.liveCopies, m.storedCopies = make([]int, census.PieceCount), make([]int, census.PieceCount)
	}
	if census.PieceCount != len(m.liveCopies) {
		return fmt.Errorf("piece_count is %d, but %d on another host", census.PieceCount, len(m.liveCopies))
	}
	return errors.Join(addCopies(m.liveCopies, census.LiveDeltas), addCopies(m.storedCopies, census.LiveDeltas), addCopies(m.storedCopies, census.LostDeltas))
}

// addVerdicts keeps the examples of the first host that has any.
func (m *merger) addVerdicts(report check.Report) error {
	for _, verdict := range report.Verdicts {
		previous := m.verdicts[verdict.Promise]
		verdict.EvidenceCount += previous.EvidenceCount
		verdict.ViolationCount += previous.ViolationCount
		if len(previous.Examples) > 0 {
			verdict.Examples = previous.Examples
		}
		if verdict.EvidenceCount > 0 {
			m.verdicts[verdict.Promise] = verdict
		}
	}
	return nil
}
