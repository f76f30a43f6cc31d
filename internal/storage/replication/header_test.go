package replication_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

func TestReadHeaderDetectsDamageWithoutTheChecksum(t *testing.T) {
	testmesh.Run(t, func(t *testing.T, mesh *testmesh.Mesh) {
		history, directory := testmesh.NewLedger(t, mesh.Signers, testmesh.LongLedgerSize, 3, 40_000), t.TempDir()
		opened, err := store.Open(store.Options{Directory: directory, NetworkID: mesh.Config.ID, Cap: testmesh.DefaultCap})
		testmesh.RequireNoError(t, err)
		defer opened.Close()
		archive := mesh.OpenArchive(testmesh.DefaultCap, history.State)
		archive.Store = opened
		testmesh.RequireEqual(t, "write errors", archive.WriteRecords(history.Records), make([]error, 3))
		// The offsets are from the header's start: in the number, the tile proof and the header.
		for index, offset := range []int{-262, -1, 100} {
			expected := *history.Records[index]
			expected.Payload = nil
			actual, err := archive.ReadHeader(expected.ID())
			testmesh.RequireNoError(t, err)
			testmesh.RequireEqual(t, "record", *actual, expected)

			path := filepath.Join(directory, "records", expected.ID().String())
			data, err := os.ReadFile(path)
			testmesh.RequireNoError(t, err)
			data[bytes.Index(data, expected.Header)+offset] ^= 1
			testmesh.RequireNoError(t, os.WriteFile(path, data, 0o600))
			_, err = archive.ReadHeader(expected.ID())
			testmesh.RequireError(t, err, store.ErrCorrupt)
		}
	})
}
