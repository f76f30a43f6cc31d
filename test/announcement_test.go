//go:build unix

package test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

// prepareLoneSuccessor starts a devnet and a standby signer with the result of listFlags, kills
// the other signers, and returns the arguments of a rotation to the standby one.
func prepareLoneSuccessor(t *testing.T, listFlags func(*harness.Devnet) []string) (mesh *harness.Devnet, arguments []string) {
	mesh = harness.StartDevnet(t, strings.Fields("--nodes 8 --blocks 10 --block-size 3kB --live-block-size 3kB")...)
	retired, directory, listener := mesh.LoadManifest(t).Processes[:4], filepath.Join(t.TempDir(), "signer"), listenOnStaticPort(t)
	address := listener.Addr().String()
	requireNoError(t, listener.Close())
	readKey := func(directory string) string {
		return strings.TrimSpace(harness.MustRun(t, "signer", "init", "--data-dir", directory).Stdout)
	}
	arguments = []string{
		"network", "rotate-signers", "--network", mesh.NetworkFile, "--rotation", filepath.Join(t.TempDir(), "rotation.json"),
		"--add-key", readKey(directory), "--threshold", "1", "--signer-url", "http://" + address,
	}
	arguments = append(arguments, listRootFlags(mesh.NetworkFile, 0, 1)...)
	for _, process := range retired {
		arguments = append(arguments, "--remove-key", readKey(process.DataDirectory))
	}
	for _, process := range retired[:3] {
		arguments = append(arguments, "--data-dir", process.DataDirectory)
	}
	harness.StartArgv(t, slices.Concat(retired[0].Argv, []string{"--standby", "--data-dir", directory, "--listen", address}, listFlags(mesh))...)
	harness.WaitUntil(t, "the new signer is ready", func() bool {
		var status signer.Status
		return devnet.FetchStatus(t.Context(), "http://"+address+"/status", &status) == nil && status.Ready
	})
	harness.Kill(t, retired...)
	return mesh, arguments
}

func TestRotationReachesMeshWithoutRetiredSigners(t *testing.T) {
	t.Parallel()
	_, arguments := prepareLoneSuccessor(t, func(*harness.Devnet) []string { return nil })
	harness.MustRun(t, arguments...)
}

func TestRotationRefusesSignerOnAnotherBranch(t *testing.T) {
	t.Parallel()
	mesh, arguments := prepareLoneSuccessor(t, func(mesh *harness.Devnet) []string {
		// With a wrong bootnode key, the signer's start-up check cannot see the contradiction.
		config, err := network.Load(mesh.NetworkFile)
		requireNoError(t, err)
		path := filepath.Join(t.TempDir(), "network.json")
		config.Bootnodes, config.Seeds, config.EntryURLs = config.Bootnodes[:1], nil, nil
		config.Bootnodes[0].PublicKey = [32]byte(config.SignerSets[0].Keys[0])
		requireNoError(t, config.Save(path))
		return []string{"--network", path, "--seed", "2", "--hash-cache", filepath.Join(t.TempDir(), "hashes")}
	})
	if result := harness.Run(t, arguments...); !strings.Contains(result.Stderr, "its source contradicts the mesh") {
		t.Errorf("the rotation was not refused for its branch: %s", result.Stderr)
	}
	harness.MustRun(t, "get", "header", "2", "--network", mesh.NetworkFile)
	// The flag overrides only a checkpoint. The lease has the first blocks, so nobody would accept this signer.
	if result := harness.Run(t, append(arguments, "--no-history-check", "--timeout", "5s")...); !strings.Contains(result.Stderr, "its source contradicts the lease") {
		t.Errorf("the rotation was not refused for the lease's root: %s", result.Stderr)
	}
}

func TestRotationWithoutMeshOrRetiredSignersNeedsNoHistoryCheckFlag(t *testing.T) {
	t.Parallel()
	mesh, arguments := prepareLoneSuccessor(t, func(*harness.Devnet) []string { return nil })
	harness.Kill(t, mesh.LoadManifest(t).Processes[4:]...)
	if result := harness.Run(t, arguments...); !strings.Contains(result.Stderr, "the mesh shows no checkpoint") {
		t.Errorf("the rotation was not refused for lack of a checkpoint: %s", result.Stderr)
	}
	requireRotationWithoutHistoryCheck(t, arguments)
}

// requireRotationWithoutHistoryCheck repeats the refused rotation of arguments with
// --no-history-check, and requires that the new signer changes its set only then.
func requireRotationWithoutHistoryCheck(t *testing.T, arguments []string) {
	statusURL := arguments[slices.Index(arguments, "--signer-url")+1] + "/status"
	var before, after signer.Status
	harness.WaitUntil(t, "the new signer reports its set", func() bool { return devnet.FetchStatus(t.Context(), statusURL, &before) == nil })
	harness.Start(t, append(arguments, "--no-history-check")...)
	harness.WaitUntil(t, "the new signer adopts the rotation", func() bool {
		return devnet.FetchStatus(t.Context(), statusURL, &after) == nil && after.SetID != before.SetID
	})
}
