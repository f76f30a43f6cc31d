package audit

import (
	"context"
	"net/netip"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// Holder is a node that passed a storage challenge.
type Holder struct {
	NodeID  content.ID     `json:"node_id"`
	Address netip.AddrPort `json:"address"`
	// InCrowd means that the node is in a crowd of chosen IDs.
	InCrowd bool `json:"in_crowd"`
}

// Location lists the holders of one block.
type Location struct {
	ContentID content.ID  `json:"content_id"`
	Number    uint64      `json:"number"`
	Hash      ledger.Hash `json:"hash"`
	Finalized bool        `json:"finalized"`
	// Holders is in ascending order of distance to ContentID.
	Holders []Holder `json:"holders"`
	// CopyCount is the number of holders within the subnet limits.
	CopyCount int `json:"copy_count"`
}

// Locate challenges every node that can own a block. If the block cannot be
// fetched, the error is that of client.Client.Fetch.
func (a *Auditor) Locate(ctx context.Context, reference content.Reference) (Location, error) {
	piece, err := a.mesh.Fetch(ctx, content.KindBlock, reference)
	if err != nil {
		return Location{}, err
	}
	nodes, err := a.Crawl(ctx)
	if err != nil {
		return Location{}, err
	}
	block := newBlockSubject(piece.Number, piece.Hash)
	block.canonical = record.GetCanonicalBlock(piece.Block)
	// With this target and these limits, the search skips no node within reach.
	noLimits := network.SubnetLimits{PerAddress: len(nodes), PerSubnet: len(nodes)}
	holders := a.newCensus(ctx, nodes, len(nodes), independence{limits: noLimits})
	holders.requiredCopies = len(nodes)
	if err := holders.countCopies(ctx, countJob{subjects: []*subject{block}}); err != nil {
		return Location{}, err
	}
	location := Location{ContentID: block.id, Number: piece.Number, Hash: piece.Hash, Finalized: piece.Finalized, Holders: []Holder{}}
	for index := range holders.walkClosest(block) {
		if member := &holders.view.Members[index]; block.holdings[index] == holdingHeld &&
			holders.failures[index] != failureConclusive {
			location.Holders = append(location.Holders, Holder{member.ID(), member.Address, holders.isInCrowd[index]})
		}
	}
	holders.independence.limits = a.network.SubnetLimits
	holders.countHolders(block, placement.MaxOwnerRank)
	location.CopyCount = block.copyCount
	return location, nil
}
