package node_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/node"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// breakRecordsDirectory makes every write of a record fail, also for root.
func breakRecordsDirectory(t *testing.T, broken *testmesh.Node) (restore func()) {
	path, backupPath := filepath.Join(broken.Config.DataDirectory, "records"), filepath.Join(t.TempDir(), "records")
	testmesh.RequireNoError(t, os.Rename(path, backupPath))
	testmesh.RequireNoError(t, os.WriteFile(path, nil, 0o600))
	return func() {
		testmesh.RequireNoError(t, os.Remove(path))
		testmesh.RequireNoError(t, os.Rename(backupPath, path))
	}
}

func TestNodeDeclinesOffersWhileWritesFailAndRecovers(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
		testmesh.RequireNoError(t, err)
		defer logFile.Close()
		nodes := mesh.StartNodes(2, func(config *node.Config) { config.Logger = slog.New(slog.NewTextHandler(logFile, nil)) })
		broken, history := nodes[0], testmesh.NewLedger(t, mesh.Signers, 4, 4, 200_000)
		restore := breakRecordsDirectory(t, broken)
		nodes[1].StoreRecords(history.State, history.Records...)
		testmesh.WaitUntil(t, time.Minute, "FlagFull is set", func() bool { return broken.FetchStatus().Flags.Has(wire.FlagFull) })

		datagrams := mesh.CaptureDatagrams(func() {
			for range 10 {
				result, err := mesh.Requester.Offer(t.Context(), broken.Contact, history.State, testmesh.NewItems(history.Records[0]), true)
				testmesh.RequireNoError(t, err)
				testmesh.RequireEqual(t, "outcome", result.Outcomes[0], replication.OutcomeDeclined)
				time.Sleep(time.Minute)
			}
		})
		if byteCount, recordSize := testmesh.CountBytesTo(datagrams, broken.Address), history.Records[0].GetSize(); byteCount >= recordSize {
			t.Errorf("the node received %d bytes during the fault, expected less than one record of %d", byteCount, recordSize)
		}

		restore()
		testmesh.WaitUntil(t, 3*time.Minute, "FlagFull is clear", func() bool { return broken.FetchStatus().Flags == 0 })
		time.Sleep(time.Minute)
		testmesh.RequireEqual(t, "copy counts", testmesh.CountCopies(nodes, history.Records...), []int{2, 2, 2, 2})
		log, err := os.ReadFile(logFile.Name())
		testmesh.RequireNoError(t, err)
		for _, message := range []string{"cannot write to the data directory", "writable again"} {
			testmesh.RequireEqual(t, "count of "+message, strings.Count(string(log), message), 1)
		}
	})
}

// A challenger bans a peer that declines a claimed record in an unchanged epoch.
func TestTransientReadErrorAsksChallengerToRetry(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		holder, history := mesh.StartNodes(2, nil)[0], testmesh.NewLedger(t, mesh.Signers, 1, 1, 100)
		holder.StoreRecords(history.State, history.Records...)
		// Reads of the pack now fail with EISDIR, also for root.
		path := filepath.Join(holder.Config.DataDirectory, "records", "pack-1")
		testmesh.RequireNoError(t, os.Remove(path))
		testmesh.RequireNoError(t, os.Mkdir(path, 0o700))
		result, err := replication.Challenge(t.Context(), mesh.Requester.Endpoint, holder.Contact, testmesh.NewItems(history.Records...))
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "outcome", result.Outcomes[0], replication.OutcomeRetry)
	})
}
