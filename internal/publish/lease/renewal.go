package lease

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/audit/crawl"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
	"github.com/nuvola-mesh/nuvola/network"
)

// ErrNoAnswer means that the mesh's lease is unknown. A new one could then repeat its version, or name retired signers.
var ErrNoAnswer = errors.New("no seed, bootnode or entry node of the network file answered")

// QueryAll is like Query, but also asks the signers and every other source of the network file. The only
// bootnode that answers may hold retired keys, for which the root keys would then sign.
func (m *Mesh) QueryAll(ctx context.Context) Sample {
	sample := m.runQuery(ctx, true)
	_ = m.ExchangeWithSigners(ctx, m.config.SignerURLs) // The mesh suffices.
	if sample.Checkpoint != nil && m.Signers.GetPolicy().Verify(sample.Checkpoint) != nil {
		sample.Checkpoint = nil
	}
	return sample
}

// ExchangeWithSigners exchanges the lease and the rotations of Signers with
// the signers at urls and those of the latest rotation.
func (m *Mesh) ExchangeWithSigners(ctx context.Context, urls []string) error {
	collector := signer.NewCollector(m.Signers, nil, nil)
	return signer.AskAll(signer.ListURLs(m.Signers.GetPolicy(), urls), func(url string) error {
		return collector.ExchangePolicy(ctx, url)
	})
}

// FetchTree returns the final tree of the sampled nodes, which is empty if they have no valid checkpoint.
// It writes a line to warnings if it has no tree, or none that a signer has confirmed.
func (m *Mesh) FetchTree(ctx context.Context, sample Sample, warnings io.Writer) (commitment.PinnedTree, error) {
	if sample.Checkpoint == nil {
		fmt.Fprintln(warnings, "the mesh shows no checkpoint of the current signers, so the lease gains no blocks")
		return commitment.PinnedTree{}, nil
	}
	state, err := crawl.FetchState(ctx, m.streams, m.Signers.GetPolicy(), sample.Nodes)
	if err != nil {
		return commitment.PinnedTree{}, fmt.Errorf("read the mesh's final tree: %w", err)
	}
	tree := state.FinalTree().Pin()
	confirmedCount, contradictedCount := m.compareWithSigners(ctx, &tree)
	switch {
	// Leaked keys can sign blocks that no ledger has, and the root keys would make those permanent.
	case contradictedCount > 0 && contradictedCount >= confirmedCount:
		return commitment.PinnedTree{}, fmt.Errorf(
			"%d signers lack the mesh's %d final blocks, and %d have them: their sources are behind, "+
				"or leaked keys have signed the mesh's checkpoint", contradictedCount, tree.Size(), confirmedCount)
	case confirmedCount == 0:
		fmt.Fprintln(warnings, "no signer answered, so the lease's root rests on the mesh's checkpoint alone")
	}
	return tree, nil
}

// compareWithSigners counts the signers that have tree, and those that have other blocks or too few.
func (m *Mesh) compareWithSigners(ctx context.Context, tree *commitment.PinnedTree) (confirmed, contradicted int64) {
	var confirmations, contradictions atomic.Int64
	_ = signer.AskAll(signer.ListURLs(m.Signers.GetPolicy(), m.config.SignerURLs), func(url string) error {
		roots, err := signer.FetchRoots(ctx, url, chain.Extent{FinalCount: tree.Size(), CommittedCount: tree.Size()})
		if err == nil && roots.Root == tree.Root() {
			confirmations.Add(1)
		} else if err == nil || errors.Is(err, chain.ErrUnknownBlock) {
			contradictions.Add(1)
		}
		return err
	})
	return confirmations.Load(), contradictions.Load()
}

// ProposeRenewal returns the lease that follows the highest one of sample, for the same signers and the mesh's tree.
func (m *Mesh) ProposeRenewal(
	ctx context.Context, sample Sample, duration time.Duration, warnings io.Writer,
) (*Proposal, error) {
	if len(sample.Nodes) == 0 {
		return nil, ErrNoAnswer
	}
	tree, err := m.FetchTree(ctx, sample, warnings)
	if err != nil {
		return nil, err
	}
	return Propose(m.Signers.GetPolicy(), tree, time.Now().Add(duration)), nil
}

// PublishRenewal writes a fully signed proposal to the network file at path, and then gives it to the signers and
// the sampled nodes. It returns the number of nodes that have it, which is 0 if none has root keys yet.
func (m *Mesh) PublishRenewal(
	ctx context.Context,
	sample Sample,
	proposal *Proposal,
	path string,
) (nodeCount int, err error) {
	if len(sample.Nodes) == 0 {
		return 0, ErrNoAnswer
	}
	current := m.Signers.GetPolicy()
	renewed, err := proposal.Apply(current, time.Now())
	if err != nil {
		return 0, err
	}
	if !renewed.HasSameSigners(current) {
		return 0, fmt.Errorf(
			"lease %d names other signers than the current ones: only 'nuvola network rotate-signers' changes them",
			proposal.Version,
		)
	}
	// The file comes first, so that a later run cannot give another lease the same version.
	updated := *m.config
	RecordPolicy(&updated, renewed)
	if err := updated.Save(path); err != nil {
		return 0, err
	}
	if err := m.Signers.AdoptLease(proposal.Encode()); err != nil {
		return 0, err
	}
	offeredCount, nodeCount := m.OfferLease(ctx, sample)
	_ = m.ExchangeWithSigners(ctx, updated.SignerURLs) // They also take it from bridges and from the mesh.
	if offeredCount > 0 && nodeCount == 0 {
		return 0, fmt.Errorf(
			"lease %d is in %s, but none of %d nodes took it: repeat the command",
			proposal.Version,
			path,
			offeredCount,
		)
	}
	return nodeCount, nil
}

// RecordPolicy spares the programs that start from config the search for the lease and the signers of policy.
func RecordPolicy(config *network.Config, policy commitment.Policy) {
	if len(policy.Rotations) > len(config.SignerRotations) {
		config.SignerURLs = signer.ListURLs(policy, nil)
	}
	config.SetPolicy(policy)
}
