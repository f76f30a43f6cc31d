package multihost

import "errors"

// Sample describes one Interval on one host, or the sum of several. The first and last of a host are shorter.
type Sample struct {
	// UnixTime is the start of the interval.
	UnixTime    int64   `json:"unix_time"`
	HostCount   float64 `json:"host_count"`
	HostSeconds float64 `json:"host_seconds"`
	// CoreSeconds is keyed by coreUses.
	CoreSeconds map[string]float64 `json:"core_seconds"`
	// These cover the nodes that answered at both ends of the interval. Metrics has the keys of scrape.ReadNode
	// that isSampled accepts: the increase of each counter, and the last value of each gauge.
	NodeCount   float64            `json:"node_count"`
	NodeSeconds float64            `json:"node_seconds"`
	Metrics     map[string]float64 `json:"metrics"`
	Maxima
}

// Maxima holds the largest values of any host or node in any interval.
type Maxima struct {
	MaxHostCPUPercent    float64 `json:"max_host_cpu_percent"`
	MaxHostMemoryPercent float64 `json:"max_host_memory_percent"`
	MaxResidentBytes     float64 `json:"max_resident_bytes"`
	MaxSentBytesPerS     float64 `json:"max_sent_bytes_per_s"`
	// MaxCapRatio comes from the file system, not from the nodes.
	MaxCapRatio float64 `json:"max_cap_ratio"`
}

// Validate reports a decoded line that is not a sample.
func (s Sample) Validate() error {
	if s.UnixTime == 0 {
		return errors.New("unix_time is missing")
	}
	return nil
}

func (s *Sample) addSample(other Sample) {
	s.UnixTime = max(s.UnixTime, other.UnixTime)
	s.HostCount += other.HostCount
	s.HostSeconds += other.HostSeconds
	s.CoreSeconds = addValues(s.CoreSeconds, other.CoreSeconds)
	s.NodeCount += other.NodeCount
	s.NodeSeconds += other.NodeSeconds
	s.Metrics = addValues(s.Metrics, other.Metrics)
	s.MaxHostCPUPercent = max(s.MaxHostCPUPercent, other.MaxHostCPUPercent)
	s.MaxHostMemoryPercent = max(s.MaxHostMemoryPercent, other.MaxHostMemoryPercent)
	s.MaxResidentBytes = max(s.MaxResidentBytes, other.MaxResidentBytes)
	s.MaxSentBytesPerS = max(s.MaxSentBytesPerS, other.MaxSentBytesPerS)
	s.MaxCapRatio = max(s.MaxCapRatio, other.MaxCapRatio)
}

// addValues adds values to sums, which it creates if it is nil.
func addValues[Value int | float64](sums, values map[string]Value) map[string]Value {
	if sums == nil {
		sums = map[string]Value{}
	}
	for key, value := range values {
		sums[key] += value
	}
	return sums
}
