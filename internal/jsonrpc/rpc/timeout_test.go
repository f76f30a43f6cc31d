package rpc

import (
	"strings"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestOnlyAnExplicitTimeoutEndsAFetchInProgress(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		mesh.StartHolders(8, 2, 1_000_000)
		host := mesh.AllocateHost()
		mesh.SetLink(host, netsim.MustParse("reference,downlink=0.3Mbit"))
		reader, err := client.New(mesh.Config, client.Options{WrapSocket: mesh.NewSocketWrapper(host)})
		testmesh.RequireNoError(t, err)
		defer reader.Close()
		for timeout, expected := range map[time.Duration]string{0: `"result":"0x`, client.DefaultTimeout: "deadline exceeded"} {
			start := time.Now()
			reply := serveRequest(createHandler(t, reader, Options{Timeout: timeout}), createRequest(rpctest.FormatCall("debug_getRawBlock", "%q", "0x1"))).Body.String()
			if elapsed := time.Since(start); !strings.Contains(reply, expected) || elapsed < client.DefaultTimeout {
				t.Errorf("with timeout %v, the reply after %v is %.200s, expected %s after at least %v", timeout, elapsed, reply, expected, client.DefaultTimeout)
			}
		}
	})
}
