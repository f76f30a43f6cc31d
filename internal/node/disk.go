package node

import (
	"errors"
	"io/fs"
	"strings"
	"syscall"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

// WriteFault says why a node cannot write to its data directory.
type WriteFault struct {
	// Reason is the label of the metric nuvola_write_fault.
	Reason string    `json:"reason"`
	Error  string    `json:"error"`
	Advice string    `json:"advice"`
	Since  time.Time `json:"since"`
}

// writeFaultKinds classifies write errors. The last entry is the default.
var writeFaultKinds = []struct {
	reason, advice string
	causes         []error
}{
	{"no_space", "free space on the file system, or drain to a --cap that fits it", []error{syscall.ENOSPC, syscall.EDQUOT}},
	{"descriptors", "raise the limit on open files", []error{syscall.EMFILE, syscall.ENFILE}},
	{"read_only", "make the data directory writable", []error{syscall.EROFS, fs.ErrPermission}},
	{"cap", "raise --cap, which must hold the commitment state twice", []error{store.ErrFull}},
	{"io", "check the disk and the data directory", nil},
}

// getWriteFault returns nil while writes succeed.
func (n *node) getWriteFault() *WriteFault {
	fault := n.archive.GetUsage().WriteFault
	if fault == nil {
		return nil
	}
	described := &WriteFault{Error: strings.ReplaceAll(fault.Cause.Error(), "\n", "; "), Since: fault.Since}
	for _, kind := range writeFaultKinds {
		described.Reason, described.Advice = kind.reason, kind.advice
		for _, cause := range kind.causes {
			if errors.Is(fault.Cause, cause) {
				return described
			}
		}
	}
	return described
}

// monitorWrites logs the start and the end of each write fault, and probes the
// disk in between, until the node stops.
func (n *node) monitorWrites() {
	var loggedReason string
	timing.RepeatAligned(n.ctx, tickInterval, func() {
		fault := n.getWriteFault()
		if fault == nil {
			return
		}
		if fault.Reason != loggedReason {
			loggedReason = fault.Reason
			n.logger.Error("cannot write to the data directory; declining offers until a test write succeeds",
				"reason", fault.Reason, "error", fault.Error, "advice", fault.Advice)
		}
		if n.archive.ProbeWrites(); n.getWriteFault() == nil {
			loggedReason = ""
			n.logger.Info("the data directory is writable again; accepting offers", "duration", time.Since(fault.Since).Round(time.Second))
		}
	})
}
