package gateway_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// meshBackend fetches from the nodes of a test mesh.
type meshBackend struct {
	gateway.Survey
	fetcher *fetch.Fetcher
	state   *commitment.State
}

func (b *meshBackend) GetState() *commitment.State { return b.state }

func (b *meshBackend) FetchReply(ctx context.Context, key content.Key, _ func(fetch.Segment)) (*content.Reply, error) {
	result, err := b.fetcher.Fetch(ctx, b.Endpoint, fetch.Request{Key: key, ProgressTimeout: 3 * time.Second})
	if err != nil {
		return nil, err
	}
	return result.BuildReply(key.Kind), nil
}

func TestManyHostsThatAskForMissingBlocksDoNotRefuseAnother(t *testing.T) {
	const storedCount, hostCount = 20, 16
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := testmesh.NewLedger(t, mesh.Signers, 11*storedCount, storedCount, 100)
		for _, holder := range mesh.StartNodes(3, nil) {
			holder.StoreRecordsBesideRepair(history.State, history.Records...)
		}
		backend := &meshBackend{state: history.State, fetcher: &fetch.Fetcher{
			Directory: routing.NewContactCache(mesh.ListContacts()),
			Anchor:    content.TrustSigners(mesh.Config.Policy()), Now: time.Now,
		}}
		backend.Endpoint = mesh.Requester.Endpoint
		server := gateway.New(gateway.Config{Backend: backend, PrivateKey: mesh.Requester.PrivateKey})
		getStatus := func(host, number int) int {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, fmt.Sprint("/v1/body/", number), nil)
			request.RemoteAddr = fmt.Sprintf("5.%d.7.8:1", host)
			recorder := httptest.NewRecorder()
			server.ServeHTTP(recorder, request)
			return recorder.Code
		}
		var requests sync.WaitGroup
		var failedCount atomic.Int64
		for index := range 10 * storedCount {
			requests.Go(func() { getStatus(index%hostCount, storedCount+index) })
			if index%10 == 0 {
				requests.Go(func() {
					if getStatus(hostCount, index/10) != http.StatusOK {
						failedCount.Add(1)
					}
				})
			}
			time.Sleep(50 * time.Millisecond)
		}
		requests.Wait()
		testmesh.RequireEqual(t, "failed requests for stored blocks", failedCount.Load(), 0)
	})
}

func TestSheddingListenerClosesRejectedConnections(t *testing.T) {
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	testmesh.RequireNoError(t, err)
	askedCount := 0
	listener := gateway.NewSheddingListener(inner, func() bool { askedCount++; return askedCount == 2 })
	defer listener.Close()
	var clients [2]net.Conn
	for index := range clients {
		clients[index], err = net.Dial("tcp", inner.Addr().String())
		testmesh.RequireNoError(t, err)
		defer clients[index].Close()
	}
	accepted, err := listener.Accept()
	testmesh.RequireNoError(t, err)
	defer accepted.Close()
	testmesh.RequireEqual(t, "accepted peer", accepted.RemoteAddr().String(), clients[1].LocalAddr().String())
	_, err = clients[0].Read(make([]byte, 1))
	testmesh.RequireEqual(t, "error of the rejected peer", err, io.EOF)
}
