//go:build unix

package test

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/devnet"
	"github.com/nuvola-mesh/nuvola/internal/signer"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

func TestRotationReachesMeshWithoutRetiredSigners(t *testing.T) {
	t.Parallel()
	mesh := harness.StartDevnet(t, strings.Fields("--nodes 8 --blocks 10 --block-size 3kB --live-block-size 3kB")...)
	retired, directory, listener := mesh.LoadManifest(t).Processes[:4], filepath.Join(t.TempDir(), "signer"), listenOnStaticPort(t)
	address := listener.Addr().String()
	requireNoError(t, listener.Close())
	readKey := func(directory string) string {
		return strings.TrimSpace(harness.MustRun(t, "signer", "init", "--data-dir", directory).Stdout)
	}
	arguments := []string{
		"network", "rotate-signers", "--network", mesh.NetworkFile, "--rotation", filepath.Join(t.TempDir(), "rotation.json"),
		"--add-key", readKey(directory), "--threshold", "1", "--signer-url", "http://" + address,
	}
	for _, process := range retired {
		arguments = append(arguments, "--remove-key", readKey(process.DataDirectory))
	}
	for _, process := range retired[:3] {
		arguments = append(arguments, "--data-dir", process.DataDirectory)
	}
	harness.StartArgv(t, append(slices.Clone(retired[0].Argv), "--standby", "--data-dir", directory, "--listen", address)...)
	harness.WaitUntil(t, "the new signer is ready", func() bool {
		var status signer.Status
		return devnet.FetchStatus(t.Context(), "http://"+address+"/status", &status) == nil && status.Ready
	})
	harness.Kill(t, retired...)
	harness.MustRun(t, arguments...)
}
