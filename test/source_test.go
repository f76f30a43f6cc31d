//go:build linux

package test

import (
	"cmp"
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/rpc/rpctest"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testgeth"
	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

func TestExtremeTransactionsArePublished(t *testing.T) {
	t.Parallel()
	geth, blockCount := testgeth.StartExtremeNode(t)
	rpcURL := harness.StartDevnet(t, "--nodes", "10", "--source", "rpc:"+geth.URL, "--confirmations", "0").LoadManifest(t).RPCURL
	for number := range blockCount {
		for _, call := range []string{rpctest.FormatCall("eth_getBlockByNumber", `"%#x",true`, number), rpctest.FormatCall("eth_getBlockReceipts", `"%#x"`, number)} {
			if actual, expected := rpctest.PostRequest(t, rpcURL, call), rpctest.PostRequest(t, geth.URL, call); actual != expected {
				t.Errorf("%s: got %s, expected %s", call, actual, expected)
			}
		}
	}
}

func TestChainOfAnotherClientIsPublished(t *testing.T) {
	t.Parallel()
	geth := testgeth.StartNode(t)
	refuseJSONReceipts := testgeth.RefuseMethods(-32604, "eth_getBlockReceipts", "eth_getTransactionReceipt")
	limitRate, timeOut := testgeth.RefusePeriodically(-32007, 41), testgeth.RefusePeriodically(-32016, 53)
	sourceURL := geth.StartProxy(t, testgeth.Dialect{
		RewriteRawReceipt: testgeth.WrapTypedReceipt,
		RefuseCall:        func(method string) int { return cmp.Or(refuseJSONReceipts(method), limitRate(method), timeOut(method)) },
	})
	mesh := harness.StartDevnet(t, "--nodes", "10", "--source", "rpc:"+sourceURL, "--confirmations", "0")
	assertAllSaved(t, mesh.NetworkFile, testgeth.BlockCount)
	assertFailure(t, harness.Run(t, "bridge", "--network", mesh.NetworkFile, "--range", "0-8",
		"--source", "rpc:"+geth.StartProxy(t, testgeth.DialectWithoutStateRoots), "--confirmations", "0"), 1, "era1 files")
}

// signerHosts is a network file with 4 signers, each on its own loopback address.
type signerHosts struct {
	directory, networkFile string
	// urls has one more element, for a fifth signer.
	urls []string
}

func initSignerHosts(t *testing.T) signerHosts {
	hosts := signerHosts{directory: t.TempDir()}
	subnet, port := 1+rand.IntN(254), 10000+rand.IntN(20000)
	for index := range 5 {
		hosts.urls = append(hosts.urls, fmt.Sprintf("http://127.0.%d.%d:%d", subnet, 100+index, port))
	}
	arguments := []string{"network", "init", "--dir", hosts.directory}
	for _, url := range hosts.urls[:4] {
		arguments = append(arguments, "--signer-url", url)
	}
	hosts.networkFile = strings.TrimSpace(harness.MustRun(t, arguments...).Stdout)
	silentNode, err := net.ListenPacket("udp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { silentNode.Close() })
	identity := harness.MustRun(t, "node", "init", "--network", hosts.networkFile, "--data-dir", t.TempDir(), "--advertise", silentNode.LocalAddr().String()).Stdout
	harness.MustRun(t, "network", "add-bootnodes", "--network", hosts.networkFile, strings.TrimSpace(identity))
	return hosts
}

func (h signerHosts) getDataDirectory(index int) string {
	return filepath.Join(h.directory, fmt.Sprint("signer-", index))
}

// startSigner waits until the signer is ready at its own URL.
func (h signerHosts) startSigner(t *testing.T, index int, sourceFlags ...string) *harness.Command {
	command := harness.Start(t, append([]string{"signer", "--network", h.networkFile, "--data-dir", h.getDataDirectory(index)}, sourceFlags...)...)
	harness.WaitUntil(t, "the signer is ready", func() bool {
		if command.HasExited() {
			t.Fatalf("signer %d exited: %s", index, command.Wait(t).Stderr)
		}
		var status signer.Status
		return devnet.FetchStatus(t.Context(), h.urls[index]+"/status", &status) == nil && status.Ready
	})
	return command
}

func TestSignerWaitsForSourceThatIsDownAtStart(t *testing.T) {
	t.Parallel()
	const failureCount = 6
	var callCount atomic.Int64
	sourceURL := testgeth.StartNode(t).StartProxy(t, testgeth.Dialect{RefuseCall: func(string) int {
		if callCount.Add(1) <= failureCount {
			panic(http.ErrAbortHandler)
		}
		return 0
	}})
	initSignerHosts(t).startSigner(t, 0, "--source", "rpc:"+sourceURL, "--confirmations", "0")
}

// TestSignersStartDuringRotation follows docs/signers.md, and replaces signer 0 by signer 4.
func TestSignersStartDuringRotation(t *testing.T) {
	t.Parallel()
	hosts := initSignerHosts(t)
	config, err := network.Load(hosts.networkFile)
	requireNoError(t, err)
	newKey, err := hex.DecodeString(strings.TrimSpace(harness.MustRun(t, "signer", "init", "--data-dir", hosts.getDataDirectory(4)).Stdout))
	requireNoError(t, err)
	config.SetPolicy(config.Policy().WithoutLease()) // Only a file without root keys can schedule a set.
	oldKeys := config.SignerSets[0].Keys
	sets := append(config.SignerSets, commitment.SignerSet{FromSize: 5, Threshold: 3, Keys: []ed25519.PublicKey{oldKeys[1], oldKeys[2], oldKeys[3], newKey}})
	for removedCount := range 2 {
		config.SignerSets, config.SignerURLs = sets[removedCount:], hosts.urls[removedCount:]
		requireNoError(t, config.Save(hosts.networkFile))
		for index := removedCount; index < len(hosts.urls); index++ {
			command := hosts.startSigner(t, index, "--blocks", "10", "--block-size", "3kB", "--block-interval", "0")
			command.Signal(syscall.SIGTERM)
			command.Wait(t)
		}
	}
}
