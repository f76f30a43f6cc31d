//go:build unix

package test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/internal/node/gateway/gatewaytest"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testgeth"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/mobile"
	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

const sdkDirectory = "../sdk/js"

func runInSDK(environment []string, argv ...string) (string, error) {
	command := exec.Command(argv[0], argv[1:]...)
	command.Dir, command.Env = sdkDirectory, append(os.Environ(), environment...)
	output, err := command.CombinedOutput()
	return string(output), err
}

var installSDKDependencies = sync.OnceValues(func() (string, error) { return runInSDK(nil, "npm", "install", "--no-save", "--no-audit") })

// prepareSDK skips the test if npm or one of programs is missing, unless CI is "true".
func prepareSDK(t *testing.T, programs ...string) {
	for _, program := range append(programs, "npm") {
		if _, err := exec.LookPath(program); err != nil && os.Getenv("CI") != "true" {
			t.Skip(err)
		}
	}
	if output, err := installSDKDependencies(); err != nil {
		t.Fatalf("npm install: %v\n%s", err, output)
	}
	// Reading these directories makes "go test" discard cached results when their files change.
	for _, name := range []string{"src", "test", "explorer"} {
		requireNoError(t, filepath.WalkDir(filepath.Join(sdkDirectory, name), func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
}

func runSDKTests(t *testing.T, name string, mesh *harness.Devnet, environment ...string) {
	output, err := runInSDK(append(environment, "NUVOLA_DEVNET="+mesh.Directory), "npx", "tsx", "--test", "--test-reporter=spec", "test/e2e/"+name)
	t.Log(output)
	requireNoError(t, err)
}

// startForger runs a gateway that relays the replies of entryURL after forge has changed them.
func startForger(t *testing.T, entryURL string, forge func(*content.Reply)) string {
	return (&gatewaytest.Server{Fetch: func(_ context.Context, key content.Key, _ func(fetch.Segment)) (*content.Reply, error) {
		response, err := http.Get(fmt.Sprintf("%s/v1/%v/%v", entryURL, key.Kind, key.Reference))
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		encoded, readError := io.ReadAll(response.Body)
		reply, err := content.DecodeReply(encoded)
		if err == nil && reply.Envelope.IsProven {
			forge(reply)
		}
		return reply, errors.Join(readError, err)
	}}).Start(t).URL
}

func TestBrowserClient(t *testing.T) {
	t.Parallel()
	prepareSDK(t, cmp.Or(os.Getenv("CHROMIUM"), "chromium"))
	mesh := harness.StartDevnet(t, formatStaticFlags(20, 300)...)
	config, err := network.Load(mesh.NetworkFile)
	requireNoError(t, err)
	var forgerURLs []string
	for _, forge := range []func(*content.Reply){
		func(r *content.Reply) { r.Envelope.Checkpoint[len(r.Envelope.Checkpoint)-10] ^= 1 },
		func(r *content.Reply) { r.Envelope.Proof[0] ^= 1 },
		func(r *content.Reply) { r.Envelope.Header[10] ^= 1 },
		func(r *content.Reply) { clear(r.Payload[len(r.Payload)/2:]) },
	} {
		forgerURLs = append(forgerURLs, startForger(t, config.EntryURLs[0], forge))
	}
	runSDKTests(t, "browser.test.ts", mesh, "NUVOLA_FORGER_URLS="+strings.Join(forgerURLs, ","))
	runSDKTests(t, "policy.test.ts", mesh)
	runSDKTests(t, "referral.test.ts", mesh, startReferrer(t)...)
}

func TestProviderEqualsRPCEndpoint(t *testing.T) {
	t.Parallel()
	prepareSDK(t)
	mesh := harness.StartDevnet(t, "--nodes", "20", "--source", "rpc:"+testgeth.StartNode(t).URL, "--confirmations", "0",
		"--chain-config", testgeth.GetGenesisPath(t))
	runSDKTests(t, "provider.test.ts", mesh)
}

func TestMobileClient(t *testing.T) {
	t.Parallel()
	mesh := harness.StartDevnet(t, formatStaticFlags(12, 20)...)
	networkJSON, err := os.ReadFile(mesh.NetworkFile)
	requireNoError(t, err)
	wallet, err := mobile.NewClient(string(networkJSON), nil)
	requireNoError(t, err)
	defer wallet.Close()
	piece, err := wallet.Fetch("block", "latest")
	requireNoError(t, err)
	expected, err := openDevnetSource(t, mesh).ReadBlock(t.Context(), 19)
	requireNoError(t, err)
	if piece.GetNumber() != 19 || !piece.IsFinalized() || piece.GetHash() != ledger.HashHeader(expected.Header).Hex() ||
		!bytes.Equal(piece.GetHeader(), expected.Header) || !bytes.Equal(piece.GetBody(), expected.Body) || !bytes.Equal(piece.GetReceipts(), expected.Receipts) {
		t.Errorf("got block %d with hash %s, expected the source's block 19", piece.GetNumber(), piece.GetHash())
	}
	for call, formatJSON := range map[string]func() (string, error){
		rpctest.FormatCall("eth_getHeaderByNumber", `"latest"`):     piece.FormatHeader,
		rpctest.FormatCall("eth_getBlockReceipts", `"latest"`):      piece.FormatReceipts,
		rpctest.FormatCall("eth_getBlockByNumber", `"latest",true`): func() (string, error) { return piece.FormatBlock(true) },
	} {
		if actual, err := formatJSON(); err != nil || !strings.HasSuffix(rpctest.PostRequest(t, mesh.LoadManifest(t).RPCURL, call), `"result":`+actual+"}") {
			t.Errorf("%s: got %.200s, %v, expected the result of nuvola rpc", call, actual, err)
		}
	}
	for reference, cause := range map[string]string{"20": "commits to", ledger.Hash{1}.Hex(): "no block has this hash"} {
		if _, err := wallet.Fetch("header", reference); err == nil || mobile.GetErrorCode(err.Error()) != mobile.CodeNotYetAvailable || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s: got error %v, expected code %s with %q", reference, err, mobile.CodeNotYetAvailable, cause)
		}
	}
	if stats := wallet.GetStats(); stats.ReceivedBytes == 0 || stats.RejectedCount != 0 {
		t.Errorf("got stats %+v, expected traffic and no rejections", stats)
	}
}
