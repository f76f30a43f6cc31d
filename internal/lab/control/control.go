// Package control changes the faults of a running lab process, and profiles it.
//
// The process listens on a free loopback port and writes its URL to a file
// beside its data directory, where it does not count toward the cap:
//
//	PUT /faults        replaces the current Faults with the JSON body
//	GET /debug/pprof/  Go's profiles
package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/pprof"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/httpio"
	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// maxRequestSize holds two lists of 20,000 addresses.
	maxRequestSize = 4 << 20
	// requestTimeout allows for a process that waits for a busy machine's CPU.
	requestTimeout = 10 * time.Second
)

// Faults is the state that a scenario imposes on one process. The zero value is
// no fault.
type Faults struct {
	link.Partition
	link.Impairment
	// ClockOffset is added to the process's wall clock.
	ClockOffset time.Duration `json:"clock_offset_ns,omitempty"`
	// Accomplices, if there are any, make a node withhold content and refer only to them.
	Accomplices []wire.Contact `json:"accomplices,omitempty"`
}

// Injector holds the current faults of this process. The zero value has none.
// It is safe for concurrent use.
type Injector struct {
	link.Filter
	link.Impairer
	clockOffset atomic.Int64
	accomplices atomic.Pointer[[]wire.Contact]
}

// Now returns the skewed time.
func (i *Injector) Now() time.Time { return time.Now().Add(time.Duration(i.clockOffset.Load())) }

// GetAccomplices returns a copy of Faults.Accomplices.
func (i *Injector) GetAccomplices() []wire.Contact {
	if contacts := i.accomplices.Load(); contacts != nil {
		return slices.Clone(*contacts)
	}
	return nil
}

// URLFileSuffix follows the name of the data directory in the name of the URL's file.
const URLFileSuffix = ".control"

func getURLFile(dataDirectory string) string { return filepath.Clean(dataDirectory) + URLFileSuffix }

// StartServer starts the listener of the process that uses dataDirectory.
func (i *Injector) StartServer(dataDirectory string) (*httpio.Server, error) {
	mux := http.NewServeMux()
	mux.HandleFunc("PUT /faults", i.handleFaults)
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	server, err := httpio.StartServer("127.0.0.1:0", mux)
	if err != nil {
		return nil, err
	}
	path := getURLFile(dataDirectory)
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(server.URL()+"\n"), 0o644)); err != nil {
		return nil, errors.Join(err, server.Close())
	}
	return server, nil
}

func (i *Injector) handleFaults(writer http.ResponseWriter, request *http.Request) {
	decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxRequestSize))
	decoder.DisallowUnknownFields()
	var faults Faults
	if err := decoder.Decode(&faults); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	i.SetPartition(faults.Partition)
	i.SetImpairment(faults.Impairment)
	i.accomplices.Store(&faults.Accomplices)
	i.clockOffset.Store(int64(faults.ClockOffset))
}

// SetFaults replaces the faults of the running process that uses dataDirectory.
func SetFaults(ctx context.Context, dataDirectory string, faults Faults) error {
	url, err := os.ReadFile(getURLFile(dataDirectory))
	if err != nil {
		return err
	}
	body, err := json.Marshal(faults)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPut, strings.TrimSpace(string(url))+"/faults", bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Close = true
	response, err := (&http.Client{Timeout: requestTimeout}).Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s", request.URL, response.Status)
	}
	return nil
}

// HasRun reports whether a process with dataDirectory has started a control listener before.
func HasRun(dataDirectory string) bool {
	_, err := os.Stat(getURLFile(dataDirectory))
	return err == nil
}
