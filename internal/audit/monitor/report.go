package monitor

import (
	"maps"
	"math"
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/audit"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// Status is the verdict of a round.
type Status string

// Only StatusSaved, StatusBelowSaved, StatusLost and StatusIncomplete come with counts of copies.
const (
	// StatusSaved means that every checked record has at least network.SavedCopies copies.
	StatusSaved      Status = "saved"
	StatusBelowSaved Status = "below_saved"
	// StatusLost means that some record has no copy.
	StatusLost Status = "lost"
	// StatusIncomplete means that no shortfall was found, but some records could not be counted or downloaded.
	StatusIncomplete Status = "incomplete"
	StatusCutOff     Status = "cut_off"
	StatusFailed     Status = "failed"
)

// Report is the result of one round. A pointer is nil if the round could not measure the value.
// docs/monitor.md describes each field.
type Report struct {
	Status          Status      `json:"status"`
	Error           string      `json:"error,omitempty"`
	NetworkID       ledger.Hash `json:"network_id"`
	StartTime       time.Time   `json:"start_time"`
	DurationSeconds float64     `json:"duration_seconds"`

	MinCopies              *int `json:"min_copies"`
	MinCopiesWithoutSubnet *int `json:"min_copies_without_largest_subnet"`
	TargetCopies           int  `json:"target_copies"`
	BlocksChecked          int  `json:"blocks_checked"`
	TilesChecked           int  `json:"tiles_checked"`
	ProvenCount            int  `json:"proven_count"`
	UncheckedCount         int  `json:"unchecked_count"`
	// BelowSavedCount includes LostCount, but BelowSavedRanges does not include LostRanges.
	LostCount        int      `json:"lost_count"`
	BelowSavedCount  int      `json:"below_saved_count"`
	UnreadableCount  int      `json:"unreadable_count"`
	LostRanges       []string `json:"lost_ranges"`
	BelowSavedRanges []string `json:"below_saved_ranges"`
	UnreadableRanges []string `json:"unreadable_ranges"`
	// IsSample means that the regions with a loss may have further lost blocks.
	IsSample        bool        `json:"lost_ranges_are_sample"`
	CopiesHistogram map[int]int `json:"copies_histogram"`
	RegionCount     int         `json:"region_count"`
	// Regions is in ascending order of ID.
	Regions []Region `json:"-"`

	Reachability
	LargestSubnet          netip.Prefix `json:"largest_subnet,omitzero"`
	LargestSubnetNodeCount int          `json:"largest_subnet_node_count"`
	CapacityBytes          *int64       `json:"capacity_bytes"`
	UsedBytes              *int64       `json:"used_bytes"`
	GrowthBytesPerDay      *int64       `json:"growth_bytes_per_day"`
	DaysUntilFull          *float64     `json:"days_until_full"`
	Releases               []Release    `json:"releases"`

	BlockCount           uint64     `json:"block_count"`
	CheckpointTime       *time.Time `json:"checkpoint_time"`
	CheckpointAgeSeconds *float64   `json:"checkpoint_age_seconds"`
	LeaseVersion         uint32     `json:"lease_version"`
	LeaseExpiry          *time.Time `json:"lease_expiry"`
	IsLeaseRenewalDue    bool       `json:"lease_renewal_due"`
}

// Region describes the IDs with one prefix.
type Region struct {
	NodeCount int
	// MinCopies is nil if no record of the region was counted.
	MinCopies *int
}

func newReport(networkID ledger.Hash, startTime time.Time) *Report {
	return &Report{
		NetworkID: networkID, StartTime: startTime.UTC().Truncate(time.Second), CopiesHistogram: map[int]int{},
		LostRanges: []string{}, BelowSavedRanges: []string{}, UnreadableRanges: []string{}, Releases: []Release{},
	}
}

// HasCounts reports whether the round has counted copies.
func (r *Report) HasCounts() bool { return r.Status != StatusCutOff && r.Status != StatusFailed }

func (r *Report) setCheckpoint(checkpoint *commitment.Checkpoint, now time.Time) {
	signingTime := time.UnixMilli(checkpoint.Time).UTC()
	r.BlockCount = checkpoint.CommittedCount()
	r.CheckpointTime = &signingTime
	r.CheckpointAgeSeconds = new(max(now.Sub(signingTime), 0).Round(time.Second).Seconds())
}

func (r *Report) setLease(lease *commitment.Lease, now time.Time) {
	if lease != nil {
		r.LeaseVersion = lease.Version
		r.LeaseExpiry = new(time.Unix(lease.Expiry, 0).UTC())
		r.IsLeaseRenewalDue = lease.IsRenewalDue(now)
	}
}

func (r *Report) setHints(summary hints, ledgerGrowth growth) {
	r.Releases = summary.releases
	r.LargestSubnet = summary.largestSubnet
	r.LargestSubnetNodeCount = summary.largestSubnetSize
	if summary.reportingCount > 0 {
		r.CapacityBytes = &summary.capacityBytes
		r.UsedBytes = &summary.usedBytes
	}
	bytesPerDay := ledgerGrowth.bytesPerDay * float64(r.TargetCopies)
	if bytesPerDay > 0 {
		r.GrowthBytesPerDay = new(int64(bytesPerDay))
	}
	if bytesPerDay > 0 && summary.reportingCount > 0 {
		const stepsPerDay = 100
		days := float64(summary.capacityBytes-summary.usedBytes) / bytesPerDay
		r.DaysUntilFull = new(math.Round(days*stepsPerDay) / stepsPerDay)
	}
}

func lowerMinimum(minimum **int, value int) {
	if *minimum == nil || value < **minimum {
		*minimum = &value
	}
}

// setCopies describes the observations of a committed round, and the findings that remain from earlier ones.
func (r *Report) setCopies(finished *round) {
	r.TargetCopies = finished.targetCopies
	r.RegionCount = finished.grid.countRegions()
	for _, nodeCount := range finished.grid.countNodes(finished.liveNodes) {
		r.Regions = append(r.Regions, Region{NodeCount: nodeCount})
	}
	latest := maps.Clone(finished.findings)
	for _, seen := range finished.observations {
		r.countObservation(seen)
		if key := getKey(seen.Record); latest[key] == nil && !seen.isUnchecked() {
			latest[key] = seen
		}
	}
	var lost, belowSaved, unreadable []units.BlockRange
	for _, seen := range latest {
		blocks := getRepublishedRange(seen.Record, finished.checkedBlocks.first)
		switch {
		case seen.isUnreadable():
			unreadable = append(unreadable, blocks)
			continue
		case seen.isLost():
			lost = append(lost, blocks)
		case seen.countCopies() < network.SavedCopies:
			belowSaved = append(belowSaved, blocks)
		}
		r.addCopies(seen, &r.Regions[finished.grid.getRegion(seen.position)])
	}
	r.LostCount = len(lost)
	r.BelowSavedCount = len(lost) + len(belowSaved)
	r.UnreadableCount = len(unreadable)
	r.LostRanges = audit.FormatRanges(lost)
	r.BelowSavedRanges = audit.FormatRanges(belowSaved)
	r.UnreadableRanges = audit.FormatRanges(unreadable)
	r.IsSample = len(finished.scan.listRegions()) > 0 || len(finished.findings) == maxFindingCount
	r.Status = r.classifyCopies()
}

func (r *Report) countObservation(seen *observation) {
	switch {
	case seen.isUnchecked():
		r.UncheckedCount++
	case seen.IsTile:
		r.TilesChecked++
	default:
		r.BlocksChecked++
	}
	if seen.proof == proofChecked {
		r.ProvenCount++
	}
}

func (r *Report) addCopies(seen *observation, region *Region) {
	copyCount := seen.countCopies()
	r.CopiesHistogram[copyCount]++
	lowerMinimum(&r.MinCopies, copyCount)
	lowerMinimum(&region.MinCopies, copyCount)
	_, subnetSize := findLargestSubnet(seen.Holders)
	lowerMinimum(&r.MinCopiesWithoutSubnet, min(copyCount, len(seen.Holders)-subnetSize))
}

// getRepublishedRange represents a tile by its first block from firstNumber on, with which a bridge republishes it.
func getRepublishedRange(failing audit.Record, firstNumber uint64) units.BlockRange {
	number := failing.Number
	if failing.IsTile {
		number = max(number*commitment.TileSize, firstNumber)
	}
	return units.BlockRange{First: number, Last: number}
}

func (r *Report) classifyCopies() Status {
	switch {
	case r.LostCount > 0:
		return StatusLost
	case r.BelowSavedCount > 0:
		return StatusBelowSaved
	case r.UnreadableCount+r.UncheckedCount > 0 || r.MinCopies == nil:
		return StatusIncomplete
	default:
		return StatusSaved
	}
}
