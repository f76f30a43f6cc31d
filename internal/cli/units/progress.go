package units

import (
	"fmt"
	"io"
	"sync"
	"time"
)

// progressInterval keeps progress readable in a log file.
const progressInterval = 2 * time.Second

// ProgressMeter prints how many blocks a long command has finished, and its time to the end.
// It is safe for concurrent use.
type ProgressMeter struct {
	output     io.Writer
	verb       string
	totalCount uint64
	startTime  time.Time

	mutex     sync.Mutex
	printTime time.Time
}

// NewProgressMeter returns a meter whose lines start with verb. It prints nothing if output is nil.
func NewProgressMeter(output io.Writer, verb string, totalCount uint64) *ProgressMeter {
	now := time.Now()
	return &ProgressMeter{output: output, verb: verb, totalCount: totalCount, startTime: now, printTime: now}
}

// SetCount prints a line, unless it has just printed one.
func (m *ProgressMeter) SetCount(finishedCount uint64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.output == nil || finishedCount == 0 || time.Since(m.printTime) < progressInterval {
		return
	}
	m.printTime = time.Now()
	blocksPerSecond := float64(finishedCount) / time.Since(m.startTime).Seconds()
	remaining := time.Duration(float64(m.totalCount-min(finishedCount, m.totalCount))/blocksPerSecond) * time.Second
	fmt.Fprintf(m.output, "%s %d of %d blocks, %.0f blocks/s, ETA %v\n",
		m.verb, finishedCount, m.totalCount, blocksPerSecond, remaining)
}
