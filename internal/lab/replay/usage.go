package replay

import (
	"context"
	"os"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

// Usage is what a replay's process has consumed since its start.
type Usage struct {
	// CPUMs excludes the comparison with the source.
	CPUMs float64 `json:"cpu_ms"`
	// ProxySentBytes is what entry nodes have sent over HTTPS, which their own metrics omit.
	ProxySentBytes uint64 `json:"proxy_sent_bytes"`
}

// startUsageSampler appends to r.usage at each whole second of trace time, and once more in stop.
func (r *replayer) startUsageSampler() (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for isRunning := true; isRunning; {
			isRunning = timing.Sleep(ctx, time.Duration(len(r.usage))*time.Second-time.Since(r.StartAt))
			r.usage = append(r.usage, r.readUsage())
		}
	})
	return func() {
		cancel()
		sampler.Wait()
	}
}

func (r *replayer) readUsage() Usage {
	cpu, _ := ReadProcessCPU(os.Getpid()) // Run returns the error of the same call.
	usage := Usage{CPUMs: workload.ToMilliseconds(cpu - time.Duration(r.comparisons.total.Load()))}
	if r.CountProxyBytes != nil {
		usage.ProxySentBytes = r.CountProxyBytes()
	}
	return usage
}
