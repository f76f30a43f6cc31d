package audit

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// maxPrintedRanges keeps the text form of a report on one screen.
const maxPrintedRanges = 20

// Report is the result of an audit. Copies are counted up to TargetCopies.
type Report struct {
	// Passed is true if every checked block and tile has RequiredCopies, none is unchecked, and CutOff is false.
	// A deletion audit also needs an UnleasedCount of 0 and, unless it is a rehearsal, a PartialTileCount of 0.
	Passed      bool   `json:"passed"`
	Range       string `json:"range"`
	ForDeletion bool   `json:"for_deletion"`
	// Rehearsal means that the copies of a deletion audit need not be independent.
	Rehearsal bool        `json:"rehearsal"`
	NetworkID ledger.Hash `json:"network_id"`
	// LastHash is the source's hash of the range's last block, in a deletion audit.
	LastHash ledger.Hash `json:"last_hash,omitzero"`
	// StartTime precedes every storage proof that the audit counted.
	StartTime time.Time `json:"start_time"`
	// PassedRange is the leading epochs of a deletion audit that meet every condition, until ValidUntil.
	PassedRange string    `json:"passed_range,omitempty"`
	ValidUntil  time.Time `json:"valid_until,omitzero"`
	// SafeToPruneThrough is NUMBER:HASH of the last block of PassedRange. It is
	// empty in a rehearsal, and if the source may have blocks below the range.
	SafeToPruneThrough string `json:"safe_to_prune_through,omitempty"`
	// ResumedEpochCount verdicts came from an earlier run. ExpiredEpochCount
	// verdicts expired before the audit ended, and their records count as unchecked.
	ResumedEpochCount int `json:"resumed_epoch_count"`
	ExpiredEpochCount int `json:"expired_epoch_count"`
	// RequiredCopies is DeletionCopies for a deletion audit, and otherwise the saved count.
	RequiredCopies int    `json:"required_copies"`
	TargetCopies   int    `json:"target_copies"`
	BlocksChecked  uint64 `json:"blocks_checked"`
	// MinCopies is the fewest copies of any checked block.
	MinCopies int `json:"min_copies"`
	// MissingCount is the blocks without a confirmed copy. BelowSavedCount includes
	// them, and BelowTargetCount includes BelowSavedCount.
	MissingCount     uint64 `json:"missing_count"`
	BelowSavedCount  uint64 `json:"below_saved_count"`
	BelowTargetCount uint64 `json:"below_target_count"`
	// UncheckedCount is the blocks and tiles that the auditor could not fetch, although nodes claim them, and those
	// whose possible holders did not answer. No other count includes them. UncheckedRanges lists them like FailingRanges.
	UncheckedCount  uint64   `json:"unchecked_count"`
	UncheckedRanges []string `json:"unchecked_ranges"`
	// ReducedTargetCount is the saved blocks that are below the target because no
	// further node within reach has room.
	ReducedTargetCount uint64 `json:"reduced_target_count"`
	// DependentCount is the blocks below the target that have further copies,
	// which do not count because they share a host or subnet with others.
	DependentCount uint64 `json:"dependent_count"`
	// CrowdedCount is the blocks and tiles that more nodes surround than random IDs
	// explain. A deletion audit counts no copy in such a crowd.
	CrowdedCount uint64 `json:"crowded_count"`
	// IncompleteCoreCount is the blocks and tiles that fail a deletion audit because
	// many of the nodes that must keep them lack them.
	IncompleteCoreCount uint64 `json:"incomplete_core_count"`
	// CutOff means that the auditor may have been on the smaller side of a partition.
	CutOff bool `json:"cut_off"`
	// UncommittedCount is the blocks beyond the checkpoint. They count as missing.
	UncommittedCount uint64 `json:"uncommitted_count"`
	// NotFinalCount is the pending blocks. They fail a deletion audit.
	NotFinalCount uint64 `json:"not_final_count"`
	// PartialTileCount is the final blocks of a deletion audit whose tile is not yet full and final.
	// Their lasting proofs need that tile, which only a bridge with a source can publish.
	PartialTileCount uint64 `json:"partial_tile_count"`
	// LeasedCount blocks are under the root of the highest lease, which has LeaseVersion.
	LeaseVersion uint32 `json:"lease_version"`
	LeasedCount  uint64 `json:"leased_count"`
	// LeaseExpired means that the blocks beyond that root are unchecked.
	LeaseExpired bool `json:"lease_expired"`
	// UnleasedCount is the final blocks of a deletion audit beyond that root. They verify only while some lease is valid.
	UnleasedCount uint64 `json:"unleased_count"`
	// CopiesHistogram maps a number of copies to the number of blocks that have it.
	CopiesHistogram  map[int]uint64 `json:"copies_histogram"`
	TilesChecked     uint64         `json:"tiles_checked"`
	FailingTileCount uint64         `json:"failing_tile_count"`
	// FailingRanges are arguments for "bridge --range". A failing tile is
	// represented by one of its blocks, with which a bridge republishes it.
	FailingRanges []string `json:"failing_ranges"`
	NodeCount     int      `json:"node_count"`
	// FailedNodeCount is the challenged nodes that timed out or sent a wrong proof.
	FailedNodeCount int `json:"failed_node_count"`
}

// String returns a summary of several lines.
func (r Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "network %v at %s\n", r.NetworkID, r.StartTime.Format(time.RFC3339))
	if r.ForDeletion {
		fmt.Fprintf(&text, "last hash of the range in the source: %v\n", r.LastHash)
	}
	fmt.Fprintf(&text, "range %s: checked %d blocks and %d tiles on %d nodes, of which %d failed\n",
		r.Range, r.BlocksChecked, r.TilesChecked, r.NodeCount, r.FailedNodeCount)
	for _, copyCount := range slices.Sorted(maps.Keys(r.CopiesHistogram)) {
		fmt.Fprintf(&text, "%4d copies: %d blocks\n", copyCount, r.CopiesHistogram[copyCount])
	}
	for _, line := range []struct {
		count uint64
		label string
	}{
		{r.MissingCount, "missing blocks"}, {r.BelowSavedCount, "blocks that are not saved"},
		{r.UncheckedCount, "blocks and tiles that could not be fetched or counted, and so not checked"},
		{r.ReducedTargetCount, "blocks whose target is reduced for lack of capacity"},
		{r.DependentCount, "blocks with further copies that share a host, a subnet or private addresses"},
		{r.CrowdedCount, "blocks and tiles in a crowd of chosen IDs, whose copies do not count for deletion"},
		{r.IncompleteCoreCount, "blocks and tiles that many nodes of their core lack"},
		{r.UncommittedCount, "blocks beyond the checkpoint"}, {r.NotFinalCount, "blocks that are not final"},
		{r.PartialTileCount, "blocks that must be kept until their tile is full and final"},
		{r.UnleasedCount, "blocks that must be kept until a lease covers them"},
		{r.FailingTileCount, "tiles with too few copies"},
	} {
		if line.count > 0 {
			fmt.Fprintf(&text, "%s: %d\n", line.label, line.count)
		}
	}
	if r.Rehearsal {
		text.WriteString("rehearsal: the copies may all be on one host, so this does not make deletion safe\n")
	}
	if r.LeaseExpired {
		fmt.Fprintf(&text, "lease %d has expired, so only its %d blocks are verifiable\n",
			r.LeaseVersion, r.LeasedCount)
	}
	text.WriteString(r.formatPassedRange())
	if r.CutOff {
		return text.String() + "FAILED: cut off from most of the mesh, by a partition or a recent loss of nodes"
	}
	if r.Passed {
		return fmt.Sprintf("%spassed: every checked block and tile has at least %d copies", &text, r.RequiredCopies)
	}
	return fmt.Sprintf("%sFAILED at %d required copies%s%s", &text, r.RequiredCopies, formatRanges("failing", r.FailingRanges), formatRanges("unchecked", r.UncheckedRanges))
}

func (r Report) formatPassedRange() string {
	validUntil := r.ValidUntil.Format(time.RFC3339)
	switch {
	case r.PassedRange == "":
		return ""
	case r.SafeToPruneThrough != "":
		return fmt.Sprintf("safe to prune through %s\nthis verdict expires at %s\n", r.SafeToPruneThrough, validUntil)
	case r.Rehearsal:
		return fmt.Sprintf("blocks %s passed the rehearsal\n", r.PassedRange)
	}
	return fmt.Sprintf("safe to delete blocks %s, but no earlier ones\nthis verdict expires at %s\n",
		r.PassedRange, validUntil)
}

func formatRanges(label string, ranges []string) string {
	if len(ranges) == 0 {
		return ""
	}
	printed := ranges[:min(len(ranges), maxPrintedRanges)]
	return fmt.Sprintf("; %s ranges (%d of %d): %s", label, len(printed), len(ranges), strings.Join(printed, " "))
}
