//go:build !linux && !darwin

package replay

import "time"

// readThreadCPU has no precise thread clock on these systems, so the cost of
// comparisons counts as client CPU.
func readThreadCPU() time.Duration { return 0 }
