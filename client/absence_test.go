package client_test

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestOnlyTheHashOfNoCommittedBlockIsNotFound(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		const size = testmesh.LongLedgerSize
		nodes, history := mesh.StartNodes(10, nil), testmesh.NewLedger(t, mesh.Signers, size+1, 1, 100)
		time.Sleep(time.Minute) // The nodes then believe that they hold all of their records.
		for _, finalCount := range []int{size / 2, size} {
			nodes[0].StoreRecords(mesh.Signers.BuildState(t, history.Hashes[:finalCount], nil))
			time.Sleep(time.Second)
		}
		for _, test := range []struct {
			block       string
			number      int
			isCommitted bool
		}{{"old and unpublished", 5, true}, {"recent and unpublished", size - 1, true}, {"newer than the checkpoint", size, false}} {
			start := time.Now()
			_, err := newClient(t, mesh, client.Options{}).Fetch(t.Context(), content.KindHeader, content.ByHash(history.Hashes[test.number]))
			if errors.Is(err, client.ErrUnavailable) != test.isCommitted ||
				errors.Is(err, client.ErrNotFound) == test.isCommitted || errors.Is(err, client.ErrNotYetAvailable) == test.isCommitted {
				t.Errorf("a block that is %s gives the error %v", test.block, err)
			}
			if elapsed := time.Since(start); !test.isCommitted && elapsed >= 3*testmesh.RoundTrip {
				t.Errorf("the proof took %v, expected one round trip of %v, and one for the witnesses", elapsed, testmesh.RoundTrip)
			}
		}
	})
}

// denyingEntries answers 404 at once for the hosts that start with "denier", and passes on other requests after a delay.
type denyingEntries struct{ honest *entryNodes }

func (d denyingEntries) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.HasPrefix(request.URL.Path, "/v1/header/") {
		return d.honest.RoundTrip(request)
	}
	if !strings.HasPrefix(request.URL.Host, "denier") {
		time.Sleep(600 * time.Millisecond)
		return d.honest.RoundTrip(request)
	}
	time.Sleep(testmesh.RoundTrip / 2)
	recorder := httptest.NewRecorder()
	recorder.Header().Set("Content-Type", "application/vnd.nuvola.reply")
	recorder.WriteHeader(http.StatusNotFound)
	_, err := recorder.Write((&content.Reply{Envelope: content.Envelope{Checkpoint: d.honest.history.State.Checkpoint().Encode()}}).Encode())
	return recorder.Result(), err
}

func TestEntryNodesCannotDenyASavedBlock(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		entries := startEntryNodes(t, mesh)
		entries.isUDPBlocked.Store(true)
		entries.options.HTTPClient, mesh.Config.EntryURLs = &http.Client{Transport: denyingEntries{entries}}, nil
		for index, role := range strings.Fields("denier denier denier honest honest honest honest honest") {
			mesh.Config.EntryURLs = append(mesh.Config.EntryURLs, fmt.Sprintf("http://%s-%d.test", role, index))
		}
		results := make(chan error)
		const clientCount = 24
		for range clientCount {
			reader := entries.newClient(t, mesh)
			go func() {
				_, err := reader.Fetch(t.Context(), content.KindHeader, content.ByHash(entries.history.Hashes[1]))
				results <- err
			}()
			time.Sleep(time.Second)
		}
		for range clientCount {
			if err := <-results; err != nil {
				t.Error(err)
			}
		}
	})
}
