package client_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// The honest nodes answer the first wave and claim a higher lease, but the requests for it are lost.
func TestEntryNodesSupplyTheLeaseThatAQuorumClaimsOnceUDPIsBlocked(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		m := startSplitMesh(t, mesh, mesh.Signers.Rotate(2), mesh.Signers, 6, nil)
		for index := range m.Nodes {
			mesh.Config.EntryURLs = append(mesh.Config.EntryURLs, fmt.Sprint("http://10.9.0.", 1+index))
		}
		var isBlocked atomic.Bool
		wrapSocket := mesh.NewSocketWrapper(mesh.AllocateHost())
		reader, err := client.New(mesh.Config, client.Options{
			WrapSocket: func(socket client.Socket) client.Socket {
				return blockableSocket{wrapSocket(socket), &isBlocked}
			},
			HTTPClient: &http.Client{Transport: m},
		})
		testmesh.RequireNoError(t, err)
		defer reader.Close()
		time.AfterFunc(farRoundTrip/2, func() { isBlocked.Store(true) })
		defer time.Sleep(5 * time.Second)
		m.requireRealHeader(t, reader)
	})
}
