package devnet

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
)

// maxReportedFailures keeps the error readable if a common cause stops thousands of nodes.
const maxReportedFailures = 5

// nodeFailures collects the errors of a fleet's nodes, which do not depend on each
// other. With a nil receiver every failure is fatal. It is safe for concurrent use.
type nodeFailures struct {
	mutex  sync.Mutex
	byName map[string]error
}

// isolateError records err, if any, for the named process. It returns err if that is fatal.
func (f *nodeFailures) isolateError(name string, err error) error {
	if f == nil || err == nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.byName[name] = err
	return nil
}

func (f *nodeFailures) hasFailed(process Process) bool {
	if f == nil {
		return false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.byName[process.Name()] != nil
}

// joinErrors returns nil if none of nodeCount nodes has failed.
func (f *nodeFailures) joinErrors(nodeCount int) error {
	if f == nil {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var reported []error
	for _, name := range slices.Sorted(maps.Keys(f.byName))[:min(len(f.byName), maxReportedFailures)] {
		reported = append(reported, f.byName[name])
	}
	if len(reported) == 0 {
		return nil
	}
	return fmt.Errorf("%d of %d nodes failed to start, and %d are running:\n%w", len(f.byName), nodeCount, nodeCount-len(f.byName), errors.Join(reported...))
}
