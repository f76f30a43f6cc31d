package client_test

import (
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/testmesh"
)

func TestIdleClientRetainsNoPiece(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		startHolders(t, mesh)
		reader := newClient(t, mesh, client.Options{})
		for number := range uint64(blockCount) {
			piece, err := reader.Fetch(t.Context(), content.KindBlock, content.ByNumber(number))
			if err != nil {
				t.Fatal(err)
			}
			pointer := weak.Make(piece)
			time.Sleep(time.Second)
			if runtime.GC(); pointer.Value() != nil {
				t.Errorf("block %d is still reachable 1 s after its fetch", number)
			}
		}
	})
}
