package monitor

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/audit"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// A bridge may still be placing the newest unplacedBlockCount pending blocks: 2 minutes of Ethereum.
	unplacedBlockCount = 10
	// newestBlockCount blocks are in every sample, because a fault of publishing is in no one region.
	newestBlockCount = 16
	// maxInspectedCount bounds the records of the suspect regions, and those of the short ones: 256 regions of 64.
	maxInspectedCount = 16384
)

// round is one inspection in progress. It changes its Monitor only in commitResults.
type round struct {
	*Monitor
	// These hide the Monitor's fields, which are those of the previous round.
	liveNodes []crawl.Node
	state     *commitment.State
	grid      grid
	growth    growth

	checkedBlocks extent
	targetCopies  int
	counter       copyCounter
	candidates    *candidates
	step          scanStep
	// observations are in the order of their first challenge.
	observations   []*observation
	isObserved     map[recordKey]bool
	inspectedCount int
}

// loadState continues with the previous state if no newer one verifies, as after the expiry of the lease.
func (r *round) loadState(ctx context.Context, report *Report) (err error) {
	previous := r.Monitor.state
	if r.state, err = r.mesh.FetchState(ctx, r.liveNodes); err != nil && previous == nil {
		return err
	}
	if err != nil {
		report.Error = "no current checkpoint: " + err.Error()
		r.state = previous
	}
	checkpoint := r.state.Checkpoint()
	committedCount := checkpoint.CommittedCount()
	end := max(checkpoint.Size, committedCount-min(committedCount, unplacedBlockCount))
	if previous != nil {
		end = min(max(end, previous.Checkpoint().CommittedCount()), committedCount)
	}
	if r.blocks.Last != units.NoLastBlock {
		end = min(end, r.blocks.Last+1)
	}
	r.checkedBlocks = extent{r.blocks.First, end}
	r.targetCopies = r.network.ComputeTargetCopies(checkpoint.Size)
	report.setCheckpoint(checkpoint, time.Now())
	return nil
}

// countSample fills observations.
func (r *round) countSample(ctx context.Context) error {
	r.grid = fitGrid(r.Monitor.grid, len(r.liveNodes))
	r.isObserved = map[recordKey]bool{}
	tiles, err := r.readTiles(ctx)
	if err != nil {
		return err
	}
	r.candidates = collectCandidates(r.state, r.checkedBlocks, tiles, r.grid, r.random)
	r.counter = r.mesh.openSurvey(ctx, r.liveNodes, r.targetCopies)
	growthSample := r.selectGrowthSample()
	sample := slices.Concat(r.candidates.selectSample(), r.listNewestBlocks(), growthSample, r.listRechecked())
	if r.grid == r.Monitor.grid {
		sample = append(sample, r.inspectRegions(r.scan.listRegions())...)
	}
	sample = append(sample, r.inspectRegions(r.grid.listSuspectRegions(r.Monitor.liveNodes, r.liveNodes))...)
	if err := r.observeRecords(ctx, sample); err != nil {
		return err
	}
	r.inspectedCount = 0
	if err := r.observeRecords(ctx, r.inspectRegions(r.listShortRegions())); err != nil {
		return err
	}
	if err := r.confirmShortfalls(ctx); err != nil {
		return err
	}
	if err := r.checkProofs(ctx, growthSample); err != nil {
		return err
	}
	// Wrong proofs can reveal further shortfalls.
	return r.observeRecords(ctx, r.inspectRegions(r.listShortRegions()))
}

// readTiles returns the hashes of the scan's next tiles, by tile index.
func (r *round) readTiles(ctx context.Context) (map[uint64][]ledger.Hash, error) {
	oldTiles := getTileExtent(r.checkedBlocks, r.state.FirstRecentNumber())
	r.step = scanStep{totalCount: oldTiles.getSize(), isInspected: map[int]bool{}}
	r.step.tileCount = r.scan.countNextTiles(oldTiles, r.grid)
	r.step.attempted = r.scan.selectTiles(oldTiles, r.step.tileCount)
	records := make([]audit.Record, len(r.step.attempted))
	for offset, index := range r.step.attempted {
		records[offset] = audit.Record{IsTile: true, Number: index}
	}
	pieces, err := downloadRecords(ctx, r.mesh, records)
	tiles := make(map[uint64][]ledger.Hash, len(records))
	for offset, index := range r.step.attempted {
		if offset < len(pieces) && pieces[offset] != nil {
			tiles[index] = pieces[offset].TileHashes
		} else {
			r.step.failed = append(r.step.failed, index)
		}
	}
	return tiles, err
}

// getRecentBlocks returns the checked blocks whose hashes are in the state.
func (r *round) getRecentBlocks() extent {
	return extent{max(r.checkedBlocks.first, r.state.FirstRecentNumber()), r.checkedBlocks.end}
}

func (r *round) listNewestBlocks() (records []audit.Record) {
	recent := r.getRecentBlocks()
	for age := range min(recent.getSize(), newestBlockCount) {
		records = append(records, r.candidates.getRecord(recordKey{number: recent.end - 1 - age}))
	}
	return records
}

// selectGrowthSample returns evenly spaced recent blocks, unless the growth is known.
func (r *round) selectGrowthSample() (records []audit.Record) {
	recent := r.getRecentBlocks()
	if time.Since(r.Monitor.growth.time) < growthLifetime {
		return nil
	}
	sampleSize := min(recent.getSize(), growthSampleSize)
	for index := range sampleSize {
		number := recent.end - 1 - index*recent.getSize()/sampleSize
		records = append(records, r.candidates.getRecord(recordKey{number: number}))
	}
	return records
}

// listRechecked returns earlier findings, and the tiles that the round could not read.
func (r *round) listRechecked() []audit.Record {
	records := slices.DeleteFunc(r.findings.selectRechecked(), r.isObsolete)
	for _, index := range r.step.failed {
		records = append(records, audit.Record{IsTile: true, Number: index})
	}
	return records
}

// isObsolete reports whether a reorganization has removed found, or a restart has excluded it from Options.Blocks.
func (r *round) isObsolete(found audit.Record) bool {
	if found.IsTile {
		return found.Number < r.blocks.First/commitment.TileSize || found.Number > r.blocks.Last/commitment.TileSize
	}
	hash, _ := r.state.GetHash(found.Number)
	return found.Number < r.blocks.First || found.Number > r.blocks.Last ||
		found.Number >= r.state.FirstRecentNumber() && hash != found.Hash
}

// inspectRegions returns all candidates of regions, as far as the round's budget allows.
func (r *round) inspectRegions(regions []int) (records []audit.Record) {
	for _, region := range regions {
		if r.step.isInspected[region] || r.inspectedCount >= maxInspectedCount {
			continue
		}
		members := r.candidates.listRegion(region)
		r.step.isInspected[region] = true
		r.inspectedCount += len(members)
		records = append(records, members...)
	}
	return records
}

// listNewShortfalls returns the observations with too few copies that are not yet findings, fewest copies first.
func (r *round) listNewShortfalls() []*observation {
	shortfalls := slices.DeleteFunc(slices.Clone(r.observations), func(seen *observation) bool {
		return seen.CopyCount >= network.SavedCopies || r.findings[getKey(seen.Record)] != nil
	})
	slices.SortStableFunc(shortfalls, func(a, b *observation) int { return a.CopyCount - b.CopyCount })
	return shortfalls
}

// listShortRegions returns the regions with a new shortfall, and their siblings, which share many holders.
func (r *round) listShortRegions() (regions []int) {
	for _, seen := range r.listNewShortfalls() {
		region := r.grid.getRegion(seen.position)
		regions = append(regions, region, min(region^1, r.grid.countRegions()-1))
	}
	return regions
}

// observeRecords counts the claims to those of records that have no observation yet.
func (r *round) observeRecords(ctx context.Context, records []audit.Record) error {
	firstIndex := len(r.observations)
	for _, next := range records {
		if key := getKey(next); !r.isObserved[key] {
			r.isObserved[key] = true
			r.observations = append(r.observations, &observation{Record: next, position: next.GetID().Position()})
		}
	}
	return r.countCopies(ctx, r.observations[firstIndex:])
}

// countCopies challenges the holders of observed, and then releases the records' bytes.
func (r *round) countCopies(ctx context.Context, observed []*observation) error {
	records := make([]audit.Record, len(observed))
	for index, seen := range observed {
		records[index] = seen.Record
	}
	counts, err := r.counter.CountCopies(ctx, records)
	if err != nil {
		return err
	}
	for index, seen := range observed {
		seen.Count = counts[index]
		seen.time = time.Now()
		if seen.Canonical == nil {
			seen.claimCount = max(seen.claimCount, seen.CopyCount)
		}
		seen.Canonical = nil
	}
	return nil
}

// confirmShortfalls looks for holders that the crawl or a ping has missed, and counts again if it finds any node.
func (r *round) confirmShortfalls(ctx context.Context) error {
	shortfalls := r.listNewShortfalls()
	if len(shortfalls) == 0 {
		return nil
	}
	listed, err := r.mesh.Crawl(ctx)
	if err != nil {
		return err
	}
	missed := slices.DeleteFunc(slices.Clone(listed), func(node crawl.Node) bool {
		_, isLive := slices.BinarySearchFunc(r.liveNodes, node, comparePositions)
		return isLive
	})
	found := requestReports(ctx, r.mesh, missed, r.random).selectLiveNodes(missed)
	if len(found) == 0 {
		return nil
	}
	r.liveNodes = append(r.liveNodes, found...)
	slices.SortFunc(r.liveNodes, comparePositions)
	r.counter = r.mesh.openSurvey(ctx, r.liveNodes, r.targetCopies)
	return r.countCopies(ctx, shortfalls)
}

func comparePositions(a, b crawl.Node) int { return cmp.Compare(a.Position, b.Position) }

// commitResults makes the round's results the Monitor's.
func (r *round) commitResults() {
	maps.DeleteFunc(r.findings, func(_ recordKey, found *observation) bool { return r.isObsolete(found.Record) })
	r.step.hasLoss = map[int]bool{}
	r.step.hasNewLoss = map[int]bool{}
	for _, seen := range r.observations {
		previous := r.findings[getKey(seen.Record)]
		r.findings.applyObservation(seen)
		if r.findings[getKey(seen.Record)] == seen && seen.isLost() && (previous == nil || !previous.isLost()) {
			r.step.hasNewLoss[r.grid.getRegion(seen.position)] = true
		}
	}
	for _, found := range r.findings {
		if found.isLost() {
			r.step.hasLoss[r.grid.getRegion(found.position)] = true
		}
	}
	if r.grid != r.Monitor.grid {
		clear(r.scan.remainingCounts)
	}
	r.scan.applyStep(r.step)
	r.Monitor.state = r.state
	r.Monitor.liveNodes = r.liveNodes
	r.Monitor.grid = r.grid
	if r.growth.bytesPerDay > 0 {
		r.Monitor.growth = r.growth
	}
}
