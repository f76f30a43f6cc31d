//go:build unix

package test

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testgeth"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

func TestGethChainThroughMesh(t *testing.T) {
	t.Parallel()
	const secret = "SECRET"
	geth, mesh := testgeth.StartNode(t), harness.CreateDevnet(t)
	sourceURL := strings.Replace(geth.URL, "//", "//user:"+secret+"@", 1) + "/?key=" + secret
	started := harness.MustRun(t, mesh.FormatUpArguments("--detach", "--nodes", "20", "--source", "rpc:"+sourceURL,
		"--confirmations", "0", "--chain-config", testgeth.GetGenesisPath(t), "--index-from", "0")...)
	manifest := mesh.LoadManifest(t)

	t.Run("execution-apis cases", func(t *testing.T) { rpctest.RunCases(t, manifest.RPCURL) })
	t.Run("replies equal geth", func(t *testing.T) { rpctest.CompareWithGeth(t, manifest.RPCURL, geth.URL) })
	t.Run("index equals geth", func(t *testing.T) {
		checkIndexAgainstGeth(t, mesh, rpctest.ReadTestChain(t, geth), geth.URL)
	})
	t.Run("restore a new geth", func(t *testing.T) {
		directory, restored := t.TempDir(), testgeth.InitNode(t)
		harness.MustRun(t, append(formatExportArguments(mesh, "0-60", "ere", directory), "--name", "mainnet")...)
		restored.RunCommand(t, "import-history", "--era.format", "ere", directory)
		restored.Start(t)
		if !reflect.DeepEqual(rpctest.ReadTestChain(t, restored), rpctest.ReadTestChain(t, geth)) {
			t.Error("the restored node has other blocks")
		}
	})
	t.Run("timeout is an error", func(t *testing.T) {
		geth.Stop() // The signers now log errors about the source.
		harness.Kill(t, manifest.SelectRole(devnet.RoleNode)...)
		reply := rpctest.PostRequest(t, manifest.RPCURL, "["+strings.Join([]string{
			rpctest.FormatCall("eth_getBlockByNumber", `"0x5",false`),
			rpctest.FormatCall("eth_getBlockByNumber", `"0x3e8",false`),
			rpctest.FormatCall("eth_getBlockByHash", `"0x%064x",false`, 1),
		}, ",")+"]")
		if strings.Count(reply, `"code":-32603`) != 3 {
			t.Errorf("got %s, expected 3 errors", reply)
		}
	})
	t.Run("logs omit credentials", func(t *testing.T) {
		if output := started.Stdout + started.Stderr; strings.Contains(output, secret) {
			t.Errorf("devnet up printed the credentials:\n%s", output)
		}
		assertLogsOmit(t, mesh.Directory, secret)
	})
}

func assertLogsOmit(t *testing.T, directory, text string) {
	t.Helper()
	logCount := 0
	requireNoError(t, filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error {
		if filepath.Ext(path) != ".log" {
			return nil
		}
		logCount++
		data, err := os.ReadFile(path)
		if bytes.Contains(data, []byte(text)) {
			t.Errorf("%s contains %q", path, text)
		}
		return err
	}))
	if logCount == 0 {
		t.Errorf("%s has no log files", directory)
	}
}
