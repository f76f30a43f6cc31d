package bridge

import (
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/history/source/synthetic"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/network"
)

// checkSaved requires network.SavedCopies of each of blocks, and of each of their tiles that is full.
func (f *fixture) checkSaved(blocks units.BlockRange) {
	f.t.Helper()
	state, _ := f.FetchState(f.t.Context(), nil)
	for number := blocks.First; number <= blocks.Last; number++ {
		if ranks := f.listHolderRanks(f.getBlockID(number)); len(ranks) < network.SavedCopies {
			f.t.Fatalf("block %d has the holders %v, expected %d", number, ranks, network.SavedCopies)
		}
		index := number / commitment.TileSize
		ranks := f.listHolderRanks(content.TileID(index))
		if isTileFull(state, number) && len(ranks) < network.SavedCopies {
			f.t.Fatalf("tile %d has the holders %v, expected %d", index, ranks, network.SavedCopies)
		}
	}
}

func TestSharedRangeSavesATileThatFillsAfterItsUnit(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		ledgerConfig := synthetic.Config{BlockCount: 2*commitment.TileSize - 10, BlockInterval: 100 * time.Millisecond}
		g := &bridgeGroup{fixture: newFixture(t, 20, ledgerConfig), size: 1}
		g.config.Last = 400
		// The first run ends when the unit of tile 1 is saved. The tile then fills, and the range is still incomplete.
		g.config.DataDirectory = t.TempDir()
		tileUnit := int(content.TileID(1).Position() / (1 << 64 / sliceCount))
		g.size = sliceCount
		if g.startMember(tileUnit, 0, 2*time.Second)() == nil {
			t.Fatal("the range was complete before the tile was full")
		}
		var stored sharedDocument
		_, err := readDocument(filepath.Join(g.config.DataDirectory, "shared-0-400.json"), &stored, &stored.Version)
		if err != nil || stored.States[tileUnit] != unitSaved {
			t.Fatalf("got states %v and error %v, expected unit %d to be saved", stored.States, err, tileUnit)
		}
		time.Sleep(20 * time.Second)
		if !isTileFull(g.commitSource(), g.config.Last) {
			t.Fatal("the last tile is not full")
		}
		g.size = 1
		if err := g.startMember(0, 0, time.Minute)(); err != nil {
			t.Fatal(err)
		}
		g.checkSaved(units.BlockRange{Last: g.config.Last})
	})
}

// Bridges with different N are killed and restarted at random times, while the mesh is partitioned or full.
func TestSharedRangeIsSavedWheneverABridgeSucceeds(t *testing.T) {
	runCases(t, map[string]func(index int, node *fakeNode, isFaulty bool){
		"partition": func(index int, node *fakeNode, isFaulty bool) { node.isUnreachable = isFaulty && index%3 != 0 },
		"full mesh": func(_ int, node *fakeNode, isFaulty bool) {
			node.outcome = replication.OutcomeConfirmed
			if isFaulty {
				node.outcome = replication.OutcomeDeclined
			}
		},
	}, func(t *testing.T, setFault func(int, *fakeNode, bool)) {
		g := &bridgeGroup{fixture: newFixture(t, 30, synthetic.Config{BlockCount: 800})}
		blocks := units.BlockRange{First: 250, Last: 520}
		g.config.SetRanges(units.RangeList{blocks})
		g.config.Forwards = true
		directories := []string{t.TempDir(), t.TempDir(), t.TempDir()}
		random := rand.New(rand.NewPCG(1, 2))
		for round := 0; ; round++ {
			var results []func() error
			for index, directory := range directories {
				g.config.DataDirectory = directory
				g.size = len(directories) + random.IntN(3)
				lifetime := time.Duration(random.Int64N(int64(round+1) * int64(3*time.Second)))
				results = append(results, g.startMember(index, 100*time.Millisecond, lifetime))
			}
			time.Sleep(time.Duration(random.Int64N(int64(2 * time.Second))))
			g.updateNodes(func(index int, node *fakeNode) { setFault(index, node, round < 4) })
			hasSucceeded := false
			for _, waitForResult := range results {
				if waitForResult() == nil {
					g.checkSaved(blocks)
					hasSucceeded = true
				}
			}
			g.updateNodes(func(index int, node *fakeNode) { setFault(index, node, false) })
			if hasSucceeded {
				return
			}
			if round == 20 {
				t.Fatal("no bridge has saved the range in 20 rounds")
			}
		}
	})
}

func TestForeignOrMalformedProgressSavesNothing(t *testing.T) {
	runCases(t, map[string]func(*sharedDocument){
		"other network": func(document *sharedDocument) { document.Job = "ff" + document.Job },
		"other version": func(document *sharedDocument) { document.Version++ },
		"short states":  func(document *sharedDocument) { document.States = document.States[1:] },
		"long states":   func(document *sharedDocument) { document.States = append(document.States, unitSaved) },
		"empty":         func(document *sharedDocument) { *document = sharedDocument{} },
		"most claims": func(document *sharedDocument) {
			document.States = slices.Repeat([]unitState{unitSaved - 1}, len(document.States))
		},
	}, func(t *testing.T, modifyDocument func(*sharedDocument)) {
		f := newFixture(t, 20, synthetic.Config{BlockCount: 40})
		f.config.DataDirectory = t.TempDir()
		f.config.PeerURLs = []string{"http://peer"}
		f.config.Part = units.Part{Count: 1}
		var document sharedDocument
		f.config.fetchJSON = func(_ context.Context, _ string, value any) error {
			encoded, _ := json.Marshal(document)
			return json.Unmarshal(encoded, value)
		}
		opened, err := openBridge(f.config, f, new(transport.Counters))
		if err != nil {
			t.Fatal(err)
		}
		opened.closeFiles()
		document = opened.shared.getDocument()
		document.States = slices.Repeat([]unitState{unitSaved}, len(document.States))
		modifyDocument(&document)
		if err := writeDocument(opened.shared.path, document); err != nil {
			t.Fatal(err)
		}
		// The cursor of a part has passed the blocks of the other parts.
		partCursor := []byte(`{"version":1,"next_block":40}`)
		cursorPath := filepath.Join(f.config.DataDirectory, "cursor-0-39-part-0-0-of-1.json")
		if err := os.WriteFile(cursorPath, partCursor, 0o600); err != nil {
			t.Fatal(err)
		}
		f.publishRange(time.Minute)
		f.checkSaved(units.BlockRange{Last: 39})
	})
}

func TestProgressFromBeforeAFinishedRunSkipsNoBlock(t *testing.T) {
	runCases(t, map[string]bool{"killed early": false, "killed at the end": true}, func(t *testing.T, isComplete bool) {
		const blockCount = 200
		g := &bridgeGroup{fixture: newFixture(t, 20, synthetic.Config{BlockCount: blockCount}), size: 2}
		directories := []string{t.TempDir(), t.TempDir()}
		startMember := func(index int, lifetime time.Duration) func() error {
			g.config.DataDirectory = directories[index]
			return g.startMember(index, 50*time.Millisecond, lifetime)
		}
		waitForKilled, waitForSurvivor := startMember(0, 3*time.Second), startMember(1, time.Minute)
		if killedErr, err := waitForKilled(), waitForSurvivor(); killedErr == nil || err != nil {
			t.Fatalf("got errors %v and %v, expected only the second bridge to succeed", killedErr, err)
		}
		if isComplete {
			var stored sharedDocument
			path := filepath.Join(directories[0], "shared-0-199.json")
			_, err := readDocument(path, &stored, &stored.Version)
			stored.States = slices.Repeat([]unitState{unitSaved}, len(stored.States))
			if err := errors.Join(err, writeDocument(path, stored)); err != nil {
				t.Fatal(err)
			}
		}
		staleCursor := cursorDocument{documentVersion, blockCount / 2}
		if err := writeDocument(filepath.Join(directories[0], "cursor-0-199.json"), staleCursor); err != nil {
			t.Fatal(err)
		}
		g.updateNodes(func(_ int, node *fakeNode) { clear(node.held) })
		for _, waitForResult := range []func() error{startMember(0, time.Minute), startMember(1, time.Minute)} {
			if err := waitForResult(); err != nil {
				t.Fatal(err)
			}
			g.checkSaved(units.BlockRange{Last: blockCount - 1})
		}
	})
}

// A bridge reads that all units were saved in run 0, and only 2 s after its start that a peer has begun run 1.
func TestStartingBridgeReadsItsPeersBeforeItEndsTheRange(t *testing.T) {
	runCases(t, map[string]bool{"slow start": true, "empty disk": false}, func(t *testing.T, isResuming bool) {
		f := newFixture(t, 20, synthetic.Config{BlockCount: 40})
		f.config.DataDirectory = t.TempDir()
		f.config.PeerURLs = []string{"http://peer"}
		f.config.Part = units.Part{Count: 1}
		f.config.Source = &pacedSource{Source: f.source, delay: 200 * time.Millisecond, turn: make(chan struct{}, 1)}
		var stale sharedDocument
		var startTime time.Time
		f.config.fetchJSON = func(_ context.Context, _ string, value any) error {
			document := stale
			if time.Since(startTime) >= 2*time.Second {
				document.Run++
				document.States = make([]unitState, len(stale.States))
			}
			*value.(*sharedDocument) = document
			return nil
		}
		openMember := func() *bridge {
			b, err := openBridge(f.config, f, new(transport.Counters))
			if err != nil {
				t.Fatal(err)
			}
			return b
		}
		b := openMember()
		stale = b.shared.getDocument()
		stale.States = slices.Repeat([]unitState{unitSaved}, len(stale.States))
		if isResuming {
			b.closeFiles()
			if err := writeDocument(b.shared.path, stale); err != nil {
				t.Fatal(err)
			}
			b = openMember()
			time.Sleep(peerTimeout) // It opens a long chain from a slow disk.
		}
		defer b.closeFiles()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		startTime = time.Now()
		if err := b.runStages(ctx); err != nil {
			t.Fatal(err)
		}
		f.checkSaved(units.BlockRange{Last: 39})
	})
}
