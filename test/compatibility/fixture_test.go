//go:build linux

// Package compatibility runs today's executable on the files that a release
// stored. It asserts what users observe, and nothing about the layout after
// opening, so a format may change as long as its migration loses nothing.
//
// The stored peers have loopback addresses that only Linux configures.
package compatibility

import (
	"archive/tar"
	"encoding/json"
	"errors"
	"io"
	"net/netip"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/gofrs/flock"
	"github.com/klauspost/compress/zstd"

	// This import makes "go test" discard cached results when the executable's sources change.
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	_ "github.com/nuvola-mesh/nuvola/internal/cli"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/history/source/sourceconfig"
	"github.com/nuvola-mesh/nuvola/internal/publish/lease"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/network"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

// These values describe testdata/version1.tar.zst, which testdata/generate.sh wrote.
const (
	networkID = "0xe9105acc7c7f2aff6cefc606e72c57f03eb36c040d1f5498ad3f77ee9a9daf80"
	signerKey = "bd96e993b938b8c94378c25eb893073049488300a0e5354193152afd1db00a45"

	initialBlockCount = 8704
	finalityDepth     = 8
	// finalCount and committedCount are those of the last checkpoint.
	finalCount, committedCount = 8710, 8713
	// checkpointTime is in Unix milliseconds. A client accepts pending blocks only soon after it.
	checkpointTime = 1799403932829
	// signerFinalCount is higher because the signer outlived the bridge.
	signerFinalCount = 8712

	signerAddress    = "127.168.0.1:27761"
	bridgeAddress    = "127.168.0.5:27761"
	unusedAddress    = "127.168.0.19:27761"
	witnessAddress   = "127.168.0.30:27761"
	holderAddress    = "127.168.0.20:27761"
	emptyNodeAddress = "127.168.0.21:27761"
)

func TestMain(m *testing.M) { harness.RunTests(m, 1) }

// fixture is the directory of an extracted archive.
type fixture string

// extractFixture also reserves the fixture's addresses against concurrent test processes.
func extractFixture(t *testing.T) fixture {
	addressLock := flock.New(filepath.Join(os.TempDir(), "nuvola-compatibility.lock"), flock.SetPermissions(0o644))
	testmesh.RequireNoError(t, addressLock.Lock())
	t.Cleanup(func() { addressLock.Close() })

	file, err := os.Open("testdata/version1.tar.zst")
	testmesh.RequireNoError(t, err)
	defer file.Close()
	decompressor, err := zstd.NewReader(file)
	testmesh.RequireNoError(t, err)
	defer decompressor.Close()
	extracted := fixture(t.TempDir())
	for archive := tar.NewReader(decompressor); ; {
		header, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return extracted
		}
		testmesh.RequireNoError(t, err)
		path, mode := extracted.joinPath(header.Name), header.FileInfo().Mode()
		if mode.IsDir() {
			testmesh.RequireNoError(t, os.Mkdir(path, mode))
			continue
		}
		data, err := io.ReadAll(archive)
		testmesh.RequireNoError(t, errors.Join(err, os.WriteFile(path, data, mode)))
	}
}

func (f fixture) joinPath(name string) string { return filepath.Join(string(f), name) }

func (f fixture) readJSON(t *testing.T, name string, value any) {
	t.Helper()
	data, err := os.ReadFile(f.joinPath(name))
	testmesh.RequireNoError(t, errors.Join(err, json.Unmarshal(data, value)))
}

// addRootKeys takes the upgrade step that the changelog requires of a network file.
func (f fixture) addRootKeys(t *testing.T) {
	t.Helper()
	config, err := network.Load(f.joinPath("network.json"))
	testmesh.RequireNoError(t, err)
	testmesh.RequireNoError(t, lease.InitRoots(config, string(f), commitment.PinnedTree{}, time.Until(commitmenttest.DefaultExpiry)))
	testmesh.RequireNoError(t, config.Save(f.joinPath("network.json")))
}

// loadNetwork returns the fixture's network with root keys, and with one bootnode that never answers.
func (f fixture) loadNetwork(t *testing.T) *network.Config {
	t.Helper()
	f.addRootKeys(t)
	config, err := network.Load(f.joinPath("network.json"))
	testmesh.RequireNoError(t, err)
	config.Bootnodes = []network.Bootnode{{PublicKey: [32]byte(config.SignerSets[0].Keys[0]), Address: netip.MustParseAddrPort(unusedAddress)}}
	return config
}

// formatArguments returns a command line for the data directory of the given name.
func (f fixture) formatArguments(role, name string, flags ...string) []string {
	return append([]string{role, "--network", f.joinPath("network.json"), "--data-dir", f.joinPath(name)}, flags...)
}

// configureSource returns the fixture's ledger, paused at sourceFinalCount final blocks.
func configureSource(sourceFinalCount int) sourceconfig.Config {
	const interval = time.Hour
	return sourceconfig.Config{
		Seed: 1, BlockCount: initialBlockCount, BlockSize: 900, LiveBlockSize: 5000, BlockInterval: interval, FinalityDepth: finalityDepth,
		StartTime: time.Now().Add(-time.Duration(sourceFinalCount+finalityDepth-initialBlockCount) * interval),
	}
}

// waitForStatus returns the first document at address's /status that isDone accepts.
func waitForStatus[T any](t *testing.T, process *harness.Command, address string, isDone func(T) bool) (status T) {
	t.Helper()
	harness.WaitUntil(t, address+" reports the expected status", func() bool {
		if process.HasExited() {
			t.Fatalf("the process at %s exited:\n%s", address, process.Wait(t).Stderr)
		}
		return devnet.FetchStatus(t.Context(), "http://"+address+"/status", &status) == nil && isDone(status)
	})
	return status
}
