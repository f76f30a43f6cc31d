//go:build unix

package test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/publish/lease"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
	"github.com/nuvola-mesh/nuvola/mobile"
	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

const rotationBlockCount = 40

// listRootFlags returns the flags for the given root keys beside networkFile.
func listRootFlags(networkFile string, indexes ...int) (flags []string) {
	for _, index := range indexes {
		flags = append(flags, "--root-dir", lease.ListRootDirectories(filepath.Dir(networkFile))[index])
	}
	return flags
}

// startWalletLoad fetches open loop, with one lasting wallet and new ones in turn, until the returned function is called.
func startWalletLoad(t *testing.T, networkJSON string) (stop func()) {
	lasting, err := mobile.NewClient(networkJSON, nil)
	requireNoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var fetches sync.WaitGroup
	var fetchCount atomic.Int64
	fetchBlock := func() {
		wallet, index := lasting, fetchCount.Add(1)
		if index%2 == 0 {
			wallet, _ = mobile.NewClient(networkJSON, nil)
			defer wallet.Close()
		}
		if _, err := wallet.Fetch("block", fmt.Sprint(index%rotationBlockCount)); err != nil || wallet.GetStats().RejectedCount > 0 {
			t.Errorf("fetch %d has error %v and %d rejected replies", index, err, wallet.GetStats().RejectedCount)
			cancel()
		}
	}
	fetches.Go(func() { timing.Repeat(ctx, 20*time.Millisecond, func() { fetches.Go(fetchBlock) }) })
	return sync.OnceFunc(func() {
		cancel()
		fetches.Wait()
		t.Logf("%d fetches", fetchCount.Load())
		requireNoError(t, lasting.Close())
	})
}

// TestRotationReachesRunningMeshAndShippedWallets follows docs/signers.md. No process gets a new network file.
func TestRotationReachesRunningMeshAndShippedWallets(t *testing.T) {
	t.Parallel()
	mesh := harness.StartDevnet(t, strings.Fields(fmt.Sprintf("--nodes 12 --blocks %d --block-size 3kB --live-block-size 3kB --block-interval 1s", rotationBlockCount))...)
	shipped, err := os.ReadFile(mesh.NetworkFile)
	requireNoError(t, err)
	config, err := network.Parse(shipped)
	requireNoError(t, err)
	directory, processes := t.TempDir(), mesh.LoadManifest(t).Processes
	maintainedFile := filepath.Join(directory, "network.json")
	requireNoError(t, config.Save(maintainedFile))
	stopLoad := startWalletLoad(t, string(shipped))
	defer stopLoad()

	// Signers 0 to 3 are the devnet's, and 4 to 6 are new.
	var keys, urls, directories []string
	for index := range 7 {
		if index < 4 {
			directories, urls = append(directories, processes[index].DataDirectory), append(urls, config.SignerURLs[index])
		} else {
			listener := listenOnStaticPort(t)
			directories, urls = append(directories, filepath.Join(directory, fmt.Sprint(index))), append(urls, "http://"+listener.Addr().String())
			requireNoError(t, listener.Close())
		}
		keys = append(keys, strings.TrimSpace(harness.MustRun(t, "signer", "init", "--data-dir", directories[index]).Stdout))
	}
	startStandby := func(index int) *harness.Command {
		command := harness.StartArgv(t, append(slices.Clone(processes[0].Argv), "--standby", "--data-dir", directories[index], "--listen", strings.TrimPrefix(urls[index], "http://"))...)
		harness.WaitUntil(t, "the new signer is ready", func() bool {
			var status signer.Status
			return devnet.FetchStatus(t.Context(), urls[index]+"/status", &status) == nil && status.Ready
		})
		return command
	}
	rotateSigners := func(networkFile, fileName string, signerIndex int, flags ...string) harness.Result {
		return harness.Run(t, append([]string{"network", "rotate-signers", "--network", networkFile, "--rotation", filepath.Join(directory, fileName), "--data-dir", directories[signerIndex]}, flags...)...)
	}

	harness.Kill(t, processes[0])
	requireNoError(t, os.RemoveAll(directories[0]))
	assertFailure(t, rotateSigners(maintainedFile, "first", 1, "--remove-key", keys[0], "--add-key", keys[4], "--signer-url", strings.Join(urls[1:5], ",")), 0, "missing signatures: 2")
	assertFailure(t, rotateSigners(maintainedFile, "conflict", 1, "--threshold", "4"), 1, "has signed another successor")
	assertFailure(t, rotateSigners(maintainedFile, "first", 2, "--threshold", "4"), 2, "holds another change")
	assertFailure(t, rotateSigners(maintainedFile, "first", 4), 1, "is not in the signer set")
	assertFailure(t, rotateSigners(maintainedFile, "first", 2), 0, "missing signatures: 1")
	assertFailure(t, rotateSigners(maintainedFile, "first", 3, listRootFlags(mesh.NetworkFile, 0)...), 0, "missing signatures: 0; too few root keys")
	assertFailure(t, rotateSigners(maintainedFile, "first", 3, listRootFlags(mesh.NetworkFile, 2)...), 0, "published: the mesh")
	firstStandby := startStandby(4)

	// The second rotation replaces every signer. Two of them have only the shipped file.
	assertFailure(t, rotateSigners(mesh.NetworkFile, "second", 4, "--remove-key", strings.Join(keys[1:5], ","), "--add-key", keys[5]+","+keys[6], "--threshold", "2", "--signer-url", urls[5]+","+urls[6]), 0, "missing signatures: 2")
	assertFailure(t, rotateSigners(mesh.NetworkFile, "second", 1, listRootFlags(mesh.NetworkFile, 0, 1)...), 0, "missing signatures: 1")
	assertFailure(t, rotateSigners(maintainedFile, "second", 2), 1, "0 signers of the new set are ready")
	startStandby(5)
	startStandby(6)
	assertFailure(t, rotateSigners(maintainedFile, "second", 2), 0, "published: the mesh")
	firstStandby.Signal(os.Kill)
	harness.Kill(t, processes[1:5]...) // The retired signers and the bridge.
	restartTime := time.Now()
	harness.StartArgv(t, processes[4].Argv...)

	maintained, err := network.Load(maintainedFile)
	requireNoError(t, err)
	reader, err := client.New(config, client.Options{})
	requireNoError(t, err)
	defer reader.Close()
	harness.WaitUntil(t, "the restarted bridge publishes", func() bool {
		checkpoint, err := reader.FetchCheckpoint(t.Context())
		return err == nil && checkpoint.Time > restartTime.UnixMilli()
	})
	if stopLoad(); len(maintained.SignerRotations) != 2 || reader.GetPolicy().ComputeCurrentID() != maintained.Policy().ComputeCurrentID() {
		t.Errorf("the file has %d rotations and the client lease %d, expected 2 and the same signers", len(maintained.SignerRotations), reader.GetPolicy().GetLeaseVersion())
	}
	assertAllSaved(t, mesh.NetworkFile, rotationBlockCount)
	t.Run("SDK", func(t *testing.T) {
		prepareSDK(t)
		runSDKTests(t, "rotation.test.ts", mesh)
	})
}
