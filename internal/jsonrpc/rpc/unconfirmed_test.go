package rpc_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestRequireCanonicalAcceptsOnlyBlocksThatAreServedByNumber(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history := testmesh.NewLedger(t, mesh.Signers, 3, 3, 100)
		state := mesh.Signers.BuildState(t, history.Hashes[:1], nil, history.Hashes[1:]...)
		for _, node := range mesh.StartNodes(3, nil) {
			node.StoreRecords(state, history.Records...)
		}
		for confirmations, expected := range map[uint64]string{1: fmt.Sprintf(`"result":"%#x"`, history.Blocks[1].Header), 2: "not currently canonical", 5: "not currently canonical"} {
			reader, err := client.New(mesh.Config, client.Options{Confirmations: &confirmations, WrapSocket: mesh.NewSocketWrapper(mesh.AllocateHost())})
			testmesh.RequireNoError(t, err)
			handler, err := rpc.NewHandler(reader, rpc.Options{})
			testmesh.RequireNoError(t, err)
			body := fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"debug_getRawHeader","params":[{"blockHash":"%v","requireCanonical":true}]}`, history.Hashes[1])
			request, response := httptest.NewRequest(http.MethodPost, "http://localhost", strings.NewReader(body)), httptest.NewRecorder()
			request.Header.Set("Content-Type", "application/json")
			if handler.ServeHTTP(response, request); !strings.Contains(response.Body.String(), expected) {
				t.Errorf("%d confirmations: reply is %s, expected %s", confirmations, response.Body, expected)
			}
			testmesh.RequireNoError(t, reader.Close())
		}
	})
}
