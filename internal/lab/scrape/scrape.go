// Package scrape reads the metrics of a node process.
package scrape

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/shirou/gopsutil/v4/process"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/lab/replay"
)

// The keys whose values come from the operating system.
const (
	CPUSeconds    = "cpu_seconds"
	ResidentBytes = "resident_bytes"
)

// scrapeTimeout allows for a node that waits for a busy machine's CPU.
const scrapeTimeout = 10 * time.Second

// ReadNode returns the metrics of node. The key NAME is the sum over all labels,
// NAME{LABEL="VALUE"} is the sum for one label value, and NAME/VALUE/VALUE is one
// series, with its labels in alphabetical order.
func ReadNode(ctx context.Context, node devnet.Process) (map[string]float64, error) {
	cpu, err := replay.ReadProcessCPU(node.PID)
	if err != nil {
		return nil, err
	}
	memory, err := (&process.Process{Pid: int32(node.PID)}).MemoryInfo()
	if err != nil {
		return nil, err
	}
	values := map[string]float64{CPUSeconds: cpu.Seconds(), ResidentBytes: float64(memory.RSS)}
	return values, scrapeMetrics(ctx, node.MetricsURL, values)
}

func scrapeMetrics(ctx context.Context, url string, values map[string]float64) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	// Compression would add to the node's measured CPU time and memory.
	transport := &http.Transport{DisableKeepAlives: true, DisableCompression: true}
	response, err := (&http.Client{Timeout: scrapeTimeout, Transport: transport}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	for name, family := range families {
		for _, metric := range family.GetMetric() {
			value := metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			values[name] += value
			series := name
			for _, label := range metric.GetLabel() {
				values[fmt.Sprintf("%s{%s=%q}", name, label.GetName(), label.GetValue())] += value
				series += "/" + label.GetValue()
			}
			values[series] = value
		}
	}
	return err
}
