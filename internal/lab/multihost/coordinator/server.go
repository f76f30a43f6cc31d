// Package coordinator is the state that the hosts of a scale test share: barriers and result files.
// It stores data and runs nothing. It has no authentication.
package coordinator

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// maxBodySize is 8 times the census of a host with 1 million records.
const maxBodySize = 32 << 20

// Config describes a test.
type Config struct {
	HostCount int
	// Results receives the files STEP/HOST/NAME.
	Results *os.Root
}

type server struct {
	Config
	mutex    sync.Mutex
	barriers map[string]*barrier
	// lastBarrier's hosts are those for which the next barrier waits.
	lastBarrier *barrier
}

// NewHandler returns the handler of these requests. A barrier's request is repeated until its body is not empty.
//
//	PUT  /barriers/NAME/HOST       arrive with a text, and get the texts of all hosts
//	PUT  /results/STEP/HOST/NAME   store a file
func NewHandler(config Config) http.Handler {
	s := &server{Config: config, barriers: map[string]*barrier{}}
	mux := http.NewServeMux()
	mux.Handle("PUT /barriers/{name}/{host}", s.bindOperation(s.joinBarrier))
	mux.Handle("PUT /results/{step}/{host}/{name}", s.bindOperation(s.storeResult))
	return mux
}

// bindOperation runs operation under the mutex, after the request's body has arrived.
func (s *server) bindOperation(operation func(request *http.Request, body []byte) ([]byte, error)) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxBodySize))
		if err == nil {
			s.mutex.Lock()
			body, err = operation(request, body)
			s.mutex.Unlock()
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		writer.Header().Set("Content-Type", "text/plain")
		_, _ = writer.Write(body) // The host repeats a request whose reply it lacks.
	}
}

func (s *server) joinBarrier(request *http.Request, text []byte) ([]byte, error) {
	name := request.PathValue("name")
	if s.barriers[name] == nil {
		s.barriers[name] = &barrier{expectedCount: s.HostCount, texts: map[string][]byte{}}
		if s.lastBarrier != nil {
			s.barriers[name].expectedCount = len(s.lastBarrier.texts)
		}
		s.lastBarrier = s.barriers[name]
	}
	return s.barriers[name].addHost(time.Now(), request.PathValue("host"), text), nil
}

func (s *server) storeResult(request *http.Request, content []byte) ([]byte, error) {
	directory := filepath.Join(request.PathValue("step"), request.PathValue("host"))
	if err := s.Results.MkdirAll(directory, 0o750); err != nil {
		return nil, err
	}
	return nil, s.Results.WriteFile(filepath.Join(directory, request.PathValue("name")), content, 0o600)
}
