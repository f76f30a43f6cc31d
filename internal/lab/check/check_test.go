package check

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/devnet"
	"github.com/nuvola-mesh/nuvola/internal/history/source/sourceconfig"
	"github.com/nuvola-mesh/nuvola/internal/lab/disks"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/network"
)

const capBytes = 8_000_000

// evidence is a run that keeps every promise: 100 right answers, and 8 disks
// that each hold one tile and its blocks.
type evidence struct {
	*testing.T
	input   Input
	entries []history.Entry
	nodes   []devnet.Process
	blockID content.ID
}

func (e *evidence) requireSuccess(err error) {
	e.Helper()
	if err != nil {
		e.Fatal(err)
	}
}

func createEvidence(t *testing.T) *evidence {
	e := &evidence{T: t}
	source, err := oracle.Open(t.Context(), sourceconfig.Config{BlockCount: commitment.TileSize, BlockSize: 800})
	e.requireSuccess(err)
	t.Cleanup(func() { source.Close() })
	e.input = Input{Oracle: source, DevnetDirectory: t.TempDir(), SavedCount: commitment.TileSize}
	for number := range uint64(100) {
		piece, err := source.ReadPiece(t.Context(), content.KindBody, number, time.Now())
		e.requireSuccess(err)
		e.entries = append(e.entries, history.Entry{
			Request:    workload.Request{Kind: workload.KindBody, By: workload.ByNumber, Number: &number},
			BlockAgeMs: new(120000.0), LatencyMs: 1999, Outcome: history.OK, IsFinalized: true, Digest: oracle.ComputeDigest(piece),
		})
	}
	for index := range network.SavedCopies {
		e.nodes = append(e.nodes, devnet.Process{Role: devnet.RoleNode, CapBytes: capBytes, DataDirectory: filepath.Join(e.input.DevnetDirectory, fmt.Sprint(index))})
	}
	e.storeRecords()
	return e
}

// storeRecords writes each disk with the real store. It packs the blocks, but not the tile.
func (e *evidence) storeRecords() {
	_, hashes, err := e.input.Oracle.ReadHashes(e.Context(), 0, commitment.TileSize)
	e.requireSuccess(err)
	e.blockID = content.BlockID(hashes[7])
	records := []store.Record{{ID: content.TileID(0), Data: make([]byte, 40_000)}}
	for _, hash := range hashes {
		records = append(records, store.Record{ID: content.BlockID(hash), Data: []byte("block")})
	}
	for nodeIndex := range e.nodes {
		e.updateStore(nodeIndex, func(opened *store.Store) error { return errors.Join(opened.Put(records)...) })
	}
}

func (e *evidence) updateStore(nodeIndex int, update func(*store.Store) error) {
	opened, err := store.Open(store.Options{Directory: e.nodes[nodeIndex].DataDirectory, Cap: capBytes})
	e.requireSuccess(err)
	e.requireSuccess(errors.Join(update(opened), opened.Close()))
}

func writeLines[T any](e *evidence, name string, values ...T) string {
	file, err := os.Create(filepath.Join(e.input.DevnetDirectory, name))
	e.requireSuccess(err)
	defer file.Close()
	for _, value := range values {
		e.requireSuccess(json.NewEncoder(file).Encode(value))
	}
	return file.Name()
}

// recordSample replaces the sample of the present disks with one in which only
// liveCount nodes are live.
func (e *evidence) recordSample(liveCount int) {
	sampler := disks.Sampler{Source: e.input.Oracle, ListNodes: func() (nodes []disks.Node) {
		for index, node := range e.nodes {
			// A copy in a node's present and lost directories must count once.
			nodes = append(nodes, disks.Node{Directory: node.DataDirectory, CapBytes: capBytes, IsLive: index < liveCount, LostDirectories: []string{node.DataDirectory}})
		}
		return nodes
	}}
	e.requireSuccess(sampler.AddSavedBlocks(e.Context(), e.input.SavedCount))
	sample, err := sampler.TakeSample(false)
	e.requireSuccess(err)
	e.input.SampleFiles = []string{writeLines(e, "samples", sample)}
}

func (e *evidence) corruptRecord(id content.ID) {
	listing, err := disks.ListDirectory(e.nodes[3].DataDirectory, false)
	e.requireSuccess(err)
	stored := listing.Records[slices.IndexFunc(listing.Records, func(stored disks.Record) bool { return stored.ID == id })]
	data, err := os.ReadFile(stored.Path)
	e.requireSuccess(err)
	data[stored.Offset+stored.Size-1] ^= 1
	e.requireSuccess(os.WriteFile(stored.Path, data, 0o600))
}

func (e *evidence) removeRecord(id content.ID) {
	e.updateStore(3, func(opened *store.Store) error { return opened.Discard(id) })
}

func (e *evidence) replaceAnswer(isFinalized bool) {
	e.entries[0].Digest, e.entries[0].SourceDigests, e.entries[0].IsFinalized = "ab", []string{"ab"}, isFinalized
}

func TestPlantedViolationsAreCaught(t *testing.T) {
	tipAge := new(119999.0)
	for name, test := range map[string]struct {
		expected string
		plant    func(*evidence)
	}{
		"no violation":                  {"", func(*evidence) {}},
		"tip not yet available":         {"", func(e *evidence) { e.entries[0].Outcome, e.entries[0].BlockAgeMs = history.NotYetAvailable, tipAge }},
		"one slow request":              {"", func(e *evidence) { e.entries[0].LatencyMs = 9000 }},
		"reorganized pending block":     {"", func(e *evidence) { e.replaceAnswer(false) }},
		"seven holders down":            {"", func(e *evidence) { e.recordSample(1) }},
		"another block recorded as ok":  {"P1 P3", func(e *evidence) { e.entries[99].Digest = e.entries[1].Digest }},
		"another kind recorded as ok":   {"P1 P3", func(e *evidence) { e.entries[0].Kind = workload.KindReceipts }},
		"reorganized finalized block":   {"P1 P3", func(e *evidence) { e.replaceAnswer(true) }},
		"answer for nonexistent block":  {"P1 P4", func(e *evidence) { e.entries[0].Number, e.entries[0].BlockAgeMs = new(uint64(999)), nil }},
		"seven copies of a block":       {"P2", func(e *evidence) { e.removeRecord(e.blockID) }},
		"seven copies of a tile":        {"P2", func(e *evidence) { e.removeRecord(content.TileID(0)); e.recordSample(8) }},
		"corrupt eighth copy":           {"P2", func(e *evidence) { e.corruptRecord(e.blockID) }},
		"corrupt eighth copy of a tile": {"P2", func(e *evidence) { e.corruptRecord(content.TileID(0)) }},
		"no live copy":                  {"P2", func(e *evidence) { e.recordSample(0) }},
		"saved block unavailable":       {"P3", func(e *evidence) { e.entries[0].Outcome = history.Unavailable }},
		"slow p99":                      {"P3", func(e *evidence) { e.entries[0].LatencyMs, e.entries[99].LatencyMs = 2000, 2000 }},
		"saved block not yet available": {"P3 P4", func(e *evidence) { e.entries[0].Outcome = history.NotYetAvailable }},
		"wrong tip":                     {"P1 P4", func(e *evidence) { e.entries[0].Outcome, e.entries[0].BlockAgeMs = history.Wrong, tipAge }},
		"temporary file over the cap": {"P5", func(e *evidence) {
			data := make([]byte, capBytes)
			rand.Read(data)
			e.requireSuccess(os.WriteFile(filepath.Join(e.nodes[5].DataDirectory, ".nuvola-tmp-1"), data, 0o600))
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := createEvidence(t)
			test.plant(e)
			writeLines(e, devnet.ManifestFileName, devnet.Manifest{Processes: e.nodes})
			e.input.HistoryFiles = []string{writeLines(e, "shard-0", e.entries[:50]...), writeLines(e, "shard-1", e.entries[50:]...)}
			report, err := Run(t.Context(), e.input)
			e.requireSuccess(err)
			if !slices.Equal(report.Verdicts.ListViolated(), strings.Fields(test.expected)) {
				t.Errorf("expected violations of %q, got:\n%s", test.expected, report.Verdicts.FormatTable())
			}
		})
	}
}
