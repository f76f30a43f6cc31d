package audit

import (
	"context"
	"net/netip"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/cli/units"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// This file offers the steps of an audit to a caller that selects the records itself.

// Record is a block or a full tile.
type Record struct {
	IsTile bool
	// Number is the block number or the tile index.
	Number uint64
	// Hash is zero for a tile.
	Hash ledger.Hash
	// Canonical may be nil. Holders then sign proofs that nobody checks, which needs no download.
	Canonical record.Canonical
}

// GetID returns the record's content ID.
func (r Record) GetID() content.ID {
	if r.IsTile {
		return content.TileID(r.Number)
	}
	return content.BlockID(r.Hash)
}

// Count is what the challenges showed about one Record.
type Count struct {
	// CopyCount is the holders within the network's subnet limits, up to the target.
	CopyCount int
	// UnansweredCount is the possible holders that have not answered, but are not known to be down.
	UnansweredCount int
	// Holders are all nodes that confirmed the record, closest first.
	Holders []netip.Addr
}

// Survey counts copies on a fixed list of nodes. It remembers which of them have failed.
type Survey struct {
	census *census
}

// NewSurvey returns a survey of nodes, which are in ascending order of position.
func (a *Auditor) NewSurvey(ctx context.Context, nodes []crawl.Node, targetCopies int) *Survey {
	return &Survey{a.newCensus(ctx, nodes, targetCopies, independence{limits: a.network.SubnetLimits})}
}

// CountCopies returns one Count for each of records. It fails only if ctx ends.
func (s *Survey) CountCopies(ctx context.Context, records []Record) ([]Count, error) {
	subjects := make([]*subject, len(records))
	byteCount := 0
	for index, next := range records {
		byteCount += measureCanonical(next.Canonical)
		subjects[index] = &subject{
			isTile: next.IsTile, number: next.Number, hash: next.Hash, id: next.GetID(), canonical: next.Canonical,
		}
	}
	job := countJob{subjects: subjects, recordSize: byteCount / max(len(records), 1)}
	if err := s.census.countCopies(ctx, job); err != nil {
		return nil, err
	}
	counts := make([]Count, len(records))
	for index, counted := range subjects {
		counts[index] = Count{counted.copyCount, counted.unansweredCount, s.listHolders(counted)}
	}
	return counts, nil
}

func (s *Survey) listHolders(counted *subject) (holders []netip.Addr) {
	remainingCount := len(counted.holdings)
	for index := range s.census.walkClosest(counted) {
		if remainingCount == 0 {
			break
		}
		holding, isAsked := counted.holdings[index]
		if isAsked {
			remainingCount--
		}
		if holding == holdingHeld && s.census.failures[index] == failureNone {
			holders = append(holders, s.census.view.Members[index].Address.Addr())
		}
	}
	return holders
}

// FetchState returns the state of the newest checkpoint that several of nodes show.
func (a *Auditor) FetchState(ctx context.Context, nodes []crawl.Node) (*commitment.State, error) {
	witnessed, err := a.mesh.FetchCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	return a.fetchWitnessedState(ctx, nodes, witnessed)
}

// FetchRecord returns the verified piece of a record, or nil if it is not retrievable.
// It may be called concurrently. Its only error is client.ErrUpgradeRequired.
func (a *Auditor) FetchRecord(ctx context.Context, fetched Record) (*content.Piece, error) {
	if fetched.IsTile {
		return a.fetchPiece(ctx, content.KindTile, content.ByNumber(fetched.Number))
	}
	return a.fetchPiece(ctx, content.KindBlock, content.ByHash(fetched.Hash))
}

// RequestReport pings peer, and asks for its wire.NodeReport. It may be called concurrently.
func (a *Auditor) RequestReport(ctx context.Context, peer wire.Contact) (pong wire.Pong, err error) {
	err = a.endpoint.Exchange(ctx, peer, &wire.Ping{WantsReport: true}, &pong)
	return pong, err
}

// FormatRanges merges ranges, and returns them as arguments of "bridge --range". The result is not nil.
func FormatRanges(ranges []units.BlockRange) []string {
	var merged units.RangeSet
	for _, blocks := range ranges {
		merged.AddRange(blocks)
	}
	return merged.FormatRanges()
}
