//go:build unix

package test

import (
	"bytes"
	"encoding/binary"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/history/era"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/test/harness"
)

func TestUsageErrors(t *testing.T) {
	t.Parallel()
	for arguments, expectedText := range map[string]string{
		"":                  "missing command",
		"fetch":             `unknown command "fetch"`,
		"devnet start":      `unknown command "start"`,
		"get header":        "needs a block",
		"get uncle 1":       "uncle",
		"get header 1,000":  "1,000",
		"get header abc123": "abc123",
		"get header 0xd4e56740f876aef8c010b86a40d5f567":     "0xd4e56740f876aef8c010b86a40d5f567",
		"get block 1 --raw":                                 "--raw",
		"get header 1 --timeout 10":                         "unit",
		"get header 1 --fast":                               "--fast",
		"locate newest":                                     "newest",
		"audit --for-deletion --sample 5":                   "--sample",
		"audit --sample 0":                                  "--sample",
		"audit --range 9-1":                                 "9-1",
		"export --range 0-1 --format zip --output-dir x":    "zip",
		"node --cap 1GB":                                    "data-dir",
		"node --data-dir x --cap 1,5GB":                     "comma",
		"node --data-dir x --cap 1GB --listen 9000":         "IP:PORT",
		"node --data-dir x --cap 1GB --upload-limit 20mb":   "bits or bytes",
		"node --data-dir x --cap 1GB --monthly-upload 300":  "add a unit",
		"node init --data-dir x --advertise 0.0.0.0:9000":   "0.0.0.0:9000",
		"devnet up --nodes 7":                               "at least 8 nodes",
		"devnet up --nodes 0":                               "at least 8 nodes",
		"devnet up --nodes 8 --bootnodes 9":                 "--bootnodes is 9",
		"devnet up --cap 100-500MB":                         "unit",
		"devnet up --cap 1kB":                               "too small",
		"devnet up --cap 0":                                 "too small",
		"devnet up --source ftp:x":                          "era:DIRECTORY",
		"devnet up --confirmations 3":                       "only to an rpc: source",
		"devnet down --dir=":                                "empty",
		"fleet up":                                          "--listen-ip",
		"fleet up --listen-ip 127.0.0.1 --first-port 65530": "--first-port is 65530",
		"network init --threshold 5":                        "--threshold is 5",
	} {
		t.Run(arguments, func(t *testing.T) {
			result := harness.Run(t, strings.Fields(arguments)...)
			assertFailure(t, result, 2, expectedText)
			if result.Stdout != "" {
				t.Errorf("got standard output %q", result.Stdout)
			}
		})
	}
}

func TestMissingFiles(t *testing.T) {
	t.Parallel()
	assertFailure(t, harness.Run(t, "get", "header", "1"), 1, "NUVOLA_NETWORK")
	assertFailure(t, harness.Run(t, "get", "header", "1", "--network", "absent.json"), 1, "absent.json")
	assertFailure(t, harness.Run(t, "devnet", "down", "--dir", t.TempDir()), 1, "no devnet")
	assertFailure(t, harness.Run(t, "devnet", "status", "--dir", "absent"), 1, "no devnet")
}

func TestBadNodeInputLosesNothing(t *testing.T) {
	t.Parallel()
	mesh := harness.StartDevnet(t, formatStaticFlags(8, 10)...)
	nodes := mesh.LoadManifest(t).SelectRole(devnet.RoleNode)
	runNode := func(overrides ...string) harness.Result {
		return harness.Run(t, slices.Concat(nodes[0].Argv[1:], overrides)...)
	}
	assertFailure(t, runNode("--listen", "127.0.0.1:0", "--metrics-listen", "127.0.0.1:0"), 1, "locked")
	assertFailure(t, runNode("--data-dir", t.TempDir()), 1, "in use")
	harness.MustRun(t, "devnet", "down", "--dir", mesh.Directory)

	otherDirectory := t.TempDir()
	otherNetworkFile := strings.TrimSpace(harness.MustRun(t, "network", "init", "--dir", otherDirectory).Stdout)
	assertFailure(t, runNode("--network", otherNetworkFile), 1, "belongs to network")
	assertFailure(t, runNode("--network", filepath.Join(mesh.Directory, "devnet.json")), 1, "devnet.json")
	assertFailure(t, runNode("--cap", "1kB"), 1, "cap")
	assertFailure(t, harness.Run(t, "drain", "--network", mesh.NetworkFile, "--data-dir", t.TempDir()), 1, "not initialized")
	assertFailure(t, harness.Run(t, "network", "init", "--dir", mesh.Directory), 1, "already exists")
	assertFailure(t, harness.Run(t, "devnet", "up", "--dir", otherDirectory), 1, "another network")
	assertFailure(t, harness.Run(t, "signer", "--network", mesh.NetworkFile, "--data-dir", filepath.Join(otherDirectory, "signer-0")), 1, "not a signer")

	socket, err := net.ListenPacket("udp", nodes[5].Address)
	requireNoError(t, err)
	assertFailure(t, harness.Run(t, mesh.FormatUpArguments("--detach")...), 1, "in use")
	assertNoProcessesIn(t, mesh.Directory)
	socket.Close()

	harness.MustRun(t, mesh.FormatUpArguments("--detach")...)
	assertAllSaved(t, mesh.NetworkFile, 10)
}

// writeArchive writes count blocks of a synthetic ledger, from the start of epoch.
func writeArchive(t *testing.T, directory string, seed, epoch, count uint64) (path string) {
	t.Helper()
	origin, err := synthetic.Open(synthetic.Config{Seed: seed, BlockCount: 2*era.EpochSize + 1, BlockSize: synthetic.MinBlockSize})
	requireNoError(t, err)
	defer origin.Close()
	var archive bytes.Buffer
	writer, err := era.NewWriter(&archive, era.WriterOptions{Format: era.FormatEre, Epoch: epoch})
	requireNoError(t, err)
	defer writer.Close()
	for offset := range count {
		block, err := origin.ReadBlock(t.Context(), epoch*era.EpochSize+offset)
		requireNoError(t, err)
		requireNoError(t, writer.AddBlock(block))
	}
	summary, err := writer.Finish()
	requireNoError(t, err)
	path = filepath.Join(directory, era.FormatFileName(era.FormatEre, "test", summary))
	requireNoError(t, os.WriteFile(path, archive.Bytes(), 0o644))
	return path
}

func editFile(t *testing.T, path string, edit func([]byte) []byte) {
	t.Helper()
	data, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, edit(data), 0o644))
}

// corruptEntry flips a bit in the last e2store entry of the given type.
func corruptEntry(archive []byte, entryType byte) []byte {
	const entryHeaderSize = 8
	var target int
	for offset := 0; offset < len(archive); {
		end := offset + entryHeaderSize + int(binary.LittleEndian.Uint32(archive[offset+2:]))
		if archive[offset] == entryType {
			target = end - 1
		}
		offset = end
	}
	archive[target] ^= 1
	return archive
}

func TestBadArchiveFailsStart(t *testing.T) {
	t.Parallel()
	const headerEntryType, bodyEntryType = 3, 4
	writeEdited := func(edit func([]byte) []byte) func(*testing.T, string) {
		return func(t *testing.T, directory string) { editFile(t, writeArchive(t, directory, 1, 0, 50), edit) }
	}
	writePair := func(secondSeed, secondEpoch uint64) func(*testing.T, string) {
		return func(t *testing.T, directory string) {
			writeArchive(t, directory, 1, 0, era.EpochSize)
			writeArchive(t, directory, secondSeed, secondEpoch, 1)
		}
	}
	for _, test := range []struct {
		name, expectedText string
		writeArchives      func(t *testing.T, directory string)
	}{
		{"empty directory", "era1", func(*testing.T, string) {}},
		{"truncated", "truncated", writeEdited(func(data []byte) []byte { return data[:len(data)/2] })},
		{"corrupt header", "block 49", writeEdited(func(data []byte) []byte { return corruptEntry(data, headerEntryType) })},
		{"corrupt body", "block 49", writeEdited(func(data []byte) []byte { return corruptEntry(data, bodyEntryType) })},
		{"missing start", "block 0", func(t *testing.T, directory string) { writeArchive(t, directory, 1, 1, 1) }},
		{"gap", "8192", writePair(1, 2)},
		{"broken link", "parent", writePair(2, 1)},
	} {
		// The subtest's directories would have its name, and so expectedText, in their paths.
		archiveDirectory, mesh := t.TempDir(), harness.CreateDevnet(t)
		t.Run(test.name, func(t *testing.T) {
			test.writeArchives(t, archiveDirectory)
			assertFailure(t, harness.Run(t, mesh.FormatUpArguments("--nodes", "8", "--source", "era:"+archiveDirectory, "--detach")...), 1, test.expectedText)
			assertNoProcessesIn(t, mesh.Directory)
		})
	}
}
