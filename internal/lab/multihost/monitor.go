package multihost

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"time"

	"github.com/shirou/gopsutil/v4/cpu"
	"github.com/shirou/gopsutil/v4/mem"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/disks"
	"github.com/nuvola-mesh/nuvola/internal/lab/replay"
	"github.com/nuvola-mesh/nuvola/internal/node"
)

const (
	// diskStride samples each disk in every third interval. One pass over a
	// host's 200,000 files costs over a second of CPU.
	diskStride = 3
	// statusConcurrency hides the scheduling delay of nodes on a busy host.
	statusConcurrency = 16
)

// Sample describes one Interval on one host, or the sum of several.
type Sample struct {
	// UnixTime is the start of the interval.
	UnixTime int64 `json:"unix_time"`
	// These fields are sums over hosts.
	HostCount      float64 `json:"host_count"`
	HostCPUPercent float64 `json:"host_cpu_percent"`
	// These are sums over the nodes that answered at both ends of the interval.
	NodeCount     float64 `json:"node_count"`
	ReadyCount    float64 `json:"ready_count"`
	NodeSeconds   float64 `json:"node_seconds"`
	CPUSeconds    float64 `json:"cpu_seconds"`
	ResidentBytes float64 `json:"resident_bytes"`
	SentBytes     float64 `json:"sent_bytes"`
	ReceivedBytes float64 `json:"received_bytes"`
	UsedBytes     float64 `json:"used_bytes"`
	PeerCount     float64 `json:"peer_count"`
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

func sumSamples(a, b Sample) Sample {
	return Sample{
		UnixTime: max(a.UnixTime, b.UnixTime), HostCount: a.HostCount + b.HostCount, HostCPUPercent: a.HostCPUPercent + b.HostCPUPercent,
		NodeCount: a.NodeCount + b.NodeCount, ReadyCount: a.ReadyCount + b.ReadyCount, NodeSeconds: a.NodeSeconds + b.NodeSeconds,
		CPUSeconds: a.CPUSeconds + b.CPUSeconds, ResidentBytes: a.ResidentBytes + b.ResidentBytes,
		SentBytes: a.SentBytes + b.SentBytes, ReceivedBytes: a.ReceivedBytes + b.ReceivedBytes,
		UsedBytes: a.UsedBytes + b.UsedBytes, PeerCount: a.PeerCount + b.PeerCount,
		Maxima: Maxima{
			max(a.MaxHostCPUPercent, b.MaxHostCPUPercent), max(a.MaxHostMemoryPercent, b.MaxHostMemoryPercent),
			max(a.MaxResidentBytes, b.MaxResidentBytes), max(a.MaxSentBytesPerS, b.MaxSentBytesPerS), max(a.MaxCapRatio, b.MaxCapRatio),
		},
	}
}

// reading holds the counters of one node. Its time is zero if there are none.
type reading struct {
	node.Status
	time          time.Time
	cpu           time.Duration
	residentBytes uint64
}

func readNode(ctx context.Context, target Node) (current reading) {
	if target.Handle == nil || devnet.FetchStatus(ctx, target.StatusURL(), &current.Status) != nil {
		return reading{}
	}
	cpuTime, cpuErr := replay.ReadProcessCPU(int(target.Handle.Pid))
	memory, memoryErr := target.Handle.MemoryInfo()
	if cpuErr != nil || memoryErr != nil {
		return reading{}
	}
	return reading{current.Status, time.Now(), cpuTime, memory.RSS}
}

func subtractReadings(current, previous reading) Sample {
	if current.time.IsZero() || previous.time.IsZero() {
		return Sample{}
	}
	sample := Sample{
		NodeCount: 1, NodeSeconds: current.time.Sub(previous.time).Seconds(), CPUSeconds: (current.cpu - previous.cpu).Seconds(),
		SentBytes: float64(current.SentBytes - previous.SentBytes), ReceivedBytes: float64(current.ReceivedBytes - previous.ReceivedBytes),
		ResidentBytes: float64(current.residentBytes), UsedBytes: float64(current.UsedBytes), PeerCount: float64(current.PeerCount),
	}
	if current.Ready {
		sample.ReadyCount = 1
	}
	sample.MaxResidentBytes, sample.MaxSentBytesPerS = sample.ResidentBytes, sample.SentBytes/sample.NodeSeconds
	return sample
}

// MonitorFleet writes one Sample per Interval as JSON Lines, until ctx ends.
func MonitorFleet(ctx context.Context, directory string, output io.Writer) error {
	readings := map[string]reading{}
	for round := 0; ; round++ {
		start := time.Now().Truncate(Interval)
		if !timing.Sleep(ctx, time.Until(start.Add(Interval))) {
			return nil
		}
		sample, err := takeSample(context.WithoutCancel(ctx), directory, readings, round)
		sample.UnixTime = start.Unix()
		if err == nil && round > 0 {
			err = json.NewEncoder(output).Encode(sample)
		}
		if err != nil {
			return err
		}
	}
}

// takeSample describes the time since readings, and updates them.
func takeSample(ctx context.Context, directory string, readings map[string]reading, round int) (Sample, error) {
	nodes, listErr := listNodes(directory)
	cpuPercents, cpuErr := cpu.Percent(0, false)
	memory, memoryErr := mem.VirtualMemory()
	if err := errors.Join(listErr, cpuErr, memoryErr); err != nil {
		return Sample{}, err
	}
	current := make([]reading, len(nodes))
	var group errgroup.Group
	group.SetLimit(statusConcurrency)
	for index, target := range nodes {
		group.Go(func() error { current[index] = readNode(ctx, target); return nil })
	}
	err := group.Wait()
	sample := Sample{HostCount: 1, HostCPUPercent: cpuPercents[0], Maxima: Maxima{MaxHostCPUPercent: cpuPercents[0], MaxHostMemoryPercent: memory.UsedPercent}}
	for index, target := range nodes {
		sample = sumSamples(sample, subtractReadings(current[index], readings[target.Name()]))
		readings[target.Name()] = current[index]
		if target.Handle != nil && (index+round)%diskStride == 0 {
			listing, diskErr := disks.ListDirectory(target.DataDirectory, false)
			sample.MaxCapRatio, err = max(sample.MaxCapRatio, float64(listing.AllocatedBytes)/float64(target.CapBytes)), errors.Join(err, diskErr)
		}
	}
	return sample, err
}
