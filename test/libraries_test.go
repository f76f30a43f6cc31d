//go:build unix

package test

import (
	"cmp"
	"context"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/history/era/eratest"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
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
	requireNoError(t, os.WriteFile(configPath, fmt.Appendf(nil, `{"chainId": %d}`, synthetic.ChainID), 0o644))
	mesh := harness.StartDevnet(t, "--nodes", "10", "--blocks", "1010", "--block-size", "1kB", "--live-block-size", "10kB", "--block-interval", "1s", "--chain-config", configPath)

	headerFetcher := rpctest.NewFetcher(eratest.GenerateBlocks(t, eratest.Chain{BlockCount: 10_001}))
	headerFetcher.InterceptFetch = func(_ context.Context, kind content.Kind, _ content.Reference) error {
		if kind != content.KindHeader {
			return client.ErrUnavailable
		}
		return nil
	}
	handler, err := rpc.NewHandler(headerFetcher, rpc.Options{})
	requireNoError(t, err)
	server := httptest.NewServer(handler)
	defer server.Close()
	runSDKTests(t, "libraries.test.ts", mesh, "NUVOLA_HEADER_ONLY_RPC_URL="+server.URL)
	prepareSDK(t, cmp.Or(os.Getenv("CHROMIUM"), "chromium"))
	runSDKTests(t, "transactions.test.ts", mesh)
}

func TestBrowsersFollowTheHeadAndUseCaches(t *testing.T) {
	t.Parallel()
	prepareSDK(t, cmp.Or(os.Getenv("CHROMIUM"), "chromium"), "nginx")
	mesh := harness.StartDevnet(t, "--nodes", "12", "--blocks", "30", "--live-block-size", "50kB", "--block-interval", "2s")
	runSDKTests(t, "heads.test.ts", mesh)
	runSDKTests(t, "nginx.test.ts", mesh)
}
