package multihost

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/shirou/gopsutil/v4/mem"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/lab/disks"
	"github.com/nuvola-mesh/nuvola/internal/lab/scrape"
)

const (
	// diskStride samples each disk in every third interval. One pass over a
	// host's 200,000 files costs over a second of CPU.
	diskStride = 3
	// scrapeConcurrency hides the scheduling delay of nodes on a busy host.
	scrapeConcurrency = 16
)

// Keys of Sample.Metrics.
const (
	metricSentBytes     = "nuvola_sent_bytes_total"
	metricReceivedBytes = "nuvola_received_bytes_total"
	metricUsedBytes     = "nuvola_disk_used_bytes"
	metricPeers         = "nuvola_peers"
	metricReady         = "nuvola_ready"
	metricCutOff        = "nuvola_cut_off"
	metricSlotBlocks    = "nuvola_slot_blocks"
	metricBelowSaved    = "nuvola_records_below_saved"
)

var sampledGauges = []string{
	scrape.ResidentBytes, metricUsedBytes, metricPeers, metricReady, metricCutOff, metricBelowSaved, metricSlotBlocks,
}

// isSampledCounter accepts CPU time, the byte counters, and each series of received and dropped requests.
func isSampledCounter(key string) bool {
	name, isOwn := strings.CutPrefix(key, "nuvola_")
	isRequest := strings.HasPrefix(name, "request_drops_total/") || strings.HasPrefix(name, "requests_total/") && strings.Contains(name, "/received/")
	return key == scrape.CPUSeconds || isOwn && (isRequest || strings.HasSuffix(name, "_bytes_total"))
}

// reading holds the metrics of one node. Its time is zero if there are none.
type reading struct {
	time   time.Time
	values map[string]float64
}

func readNode(ctx context.Context, target Node) reading {
	if target.Handle == nil {
		return reading{}
	}
	target.PID = int(target.Handle.Pid)
	values, err := scrape.ReadNode(ctx, target.Process)
	if err != nil {
		return reading{}
	}
	return reading{time.Now(), values}
}

func subtractReadings(current, previous reading) Sample {
	if current.time.IsZero() || previous.time.IsZero() {
		return Sample{}
	}
	sample := Sample{NodeCount: 1, NodeSeconds: current.time.Sub(previous.time).Seconds(), Metrics: map[string]float64{}}
	for key, value := range current.values {
		if slices.Contains(sampledGauges, key) {
			sample.Metrics[key] = value
		} else if (isSampledCounter(key) || isReadSeries(key)) && value > previous.values[key] {
			sample.Metrics[key] = value - previous.values[key]
		}
	}
	addLoadSeries(sample.Metrics)
	sample.MaxResidentBytes = sample.Metrics[scrape.ResidentBytes]
	sample.MaxSentBytesPerS = sample.Metrics[metricSentBytes] / sample.NodeSeconds
	return sample
}

// sampler holds the readings from which the next Sample counts.
type sampler struct {
	directory   string
	meter       *coreMeter
	readings    map[string]reading
	lastTime    time.Time
	sampleCount int
}

// MonitorFleet writes one Sample per Interval as JSON Lines, and a last one when ctx ends.
// The fleet's parent directory must be in the arguments of the host's signers, bridges and replays.
func MonitorFleet(ctx context.Context, directory string, output io.Writer) error {
	s := &sampler{directory: directory, meter: newCoreMeter(directory), readings: map[string]reading{}}
	_, err := s.takeSample(context.WithoutCancel(ctx))
	for isRunning := true; isRunning && err == nil; {
		isRunning = timing.Sleep(ctx, time.Until(s.lastTime.Truncate(Interval).Add(Interval)))
		var sample Sample
		if sample, err = s.takeSample(context.WithoutCancel(ctx)); err == nil {
			err = json.NewEncoder(output).Encode(sample)
		}
	}
	return err
}

// takeSample describes the time since the last call.
func (s *sampler) takeSample(ctx context.Context) (Sample, error) {
	now := time.Now()
	coreSeconds, coreErr := s.meter.readCoreSeconds()
	nodes, listErr := listNodes(s.directory)
	if errors.Is(listErr, fs.ErrNotExist) { // The fleet has not started yet.
		listErr = nil
	}
	memory, memoryErr := mem.VirtualMemory()
	if err := errors.Join(coreErr, listErr, memoryErr); err != nil {
		return Sample{}, err
	}
	sample := Sample{
		UnixTime: s.lastTime.Truncate(Interval).Unix(), HostCount: 1, HostSeconds: now.Sub(s.lastTime).Seconds(), CoreSeconds: coreSeconds,
		Maxima: Maxima{MaxHostCPUPercent: computeBusyPercent(coreSeconds), MaxHostMemoryPercent: memory.UsedPercent},
	}
	s.lastTime = now
	s.sampleCount++
	current := make([]reading, len(nodes))
	var group errgroup.Group
	group.SetLimit(scrapeConcurrency)
	for index, target := range nodes {
		group.Go(func() error { current[index] = readNode(ctx, target); return nil })
	}
	err := group.Wait()
	for index, target := range nodes {
		sample.addSample(subtractReadings(current[index], s.readings[target.Name()]))
		s.readings[target.Name()] = current[index]
		if target.Handle != nil && (index+s.sampleCount)%diskStride == 0 {
			listing, diskErr := disks.ListDirectory(target.DataDirectory, false)
			sample.MaxCapRatio = max(sample.MaxCapRatio, float64(listing.AllocatedBytes)/float64(target.CapBytes))
			err = errors.Join(err, diskErr)
		}
	}
	return sample, err
}
