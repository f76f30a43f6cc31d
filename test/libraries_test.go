//go:build unix

package test

import (
	"cmp"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/nuvola-mesh/nuvola/test/harness"
)

func TestFirefoxClient(t *testing.T) {
	t.Parallel()
	prepareSDK(t, cmp.Or(os.Getenv("FIREFOX"), "firefox-esr"))
	runSDKTests(t, "firefox.test.ts", harness.StartDevnet(t, formatStaticFlags(10, 10)...))
}

func TestWalletLibraries(t *testing.T) {
	t.Parallel()
	prepareSDK(t)
	configPath := filepath.Join(t.TempDir(), "config.json")
	requireNoError(t, os.WriteFile(configPath, []byte(`{"chainId": 7}`), 0o644))
	mesh := harness.StartDevnet(t, "--nodes", "10", "--blocks", "10", "--block-size", "1kB", "--live-block-size", "10kB", "--block-interval", "1s", "--chain-config", configPath)

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	address := listener.Addr().String()
	requireNoError(t, listener.Close())
	harness.Start(t, "rpc", "--network", mesh.NetworkFile, "--listen", address, "--timeout", "1us")
	harness.WaitUntil(t, "the endpoint listens", func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	})
	runSDKTests(t, "libraries.test.ts", mesh, "NUVOLA_UNAVAILABLE_RPC_URL=http://"+address)
}
