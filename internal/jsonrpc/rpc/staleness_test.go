package rpc

import (
	"fmt"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestStaleCheckpointServesOnlyCommittedBlocks(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		nodes := mesh.StartNodes(16, nil)
		history := testmesh.NewLedger(t, mesh.Signers, 4, 4, 100)
		for _, node := range nodes {
			node.StoreRecords(history.State, history.Records...)
		}
		reader, err := client.New(mesh.Config, client.Options{WrapSocket: mesh.NewSocketWrapper(mesh.AllocateHost())})
		testmesh.RequireNoError(t, err)
		defer reader.Close()
		assertReply(t, reader, "eth_blockNumber", "", `"result":"0x3"`)
		assertReply(t, reader, "eth_getLogs", `{"fromBlock":"0x3","toBlock":"0x4"}`, "beyond current head")

		time.Sleep(3 * time.Minute)
		const expected = "s old, above the limit of 46 s"
		assertReply(t, reader, "eth_blockNumber", "", expected)
		assertReply(t, reader, "eth_getHeaderByHash", fmt.Sprintf(`"0x%064x"`, 1), expected)
		for _, block := range []string{`"latest"`, `"safe"`, `"finalized"`, `"0x4"`} {
			assertReply(t, reader, "eth_getHeaderByNumber", block, expected)
			assertReply(t, reader, "eth_getLogs", `{"fromBlock":"0x3","toBlock":`+block+`}`, expected)
		}
		assertReply(t, reader, "eth_getHeaderByNumber", `"0x3"`, `"number":"0x3"`)
		assertReply(t, reader, "eth_getHeaderByHash", fmt.Sprintf("%q", history.Hashes[3]), `"number":"0x3"`)
		assertReply(t, reader, "eth_getLogs", `{"fromBlock":"0x3","toBlock":"0x3"}`, `"result":[]`)
	})
}
