package rotation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/publish/lease"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
)

// bridgeTimeout exceeds the interval at which a bridge collects checkpoints. After it, the nodes get the lease without
// a checkpoint of its signers, so wallets accept no checkpoint until one arrives.
const bridgeTimeout = 20 * time.Second

// Network is the mesh and the signers of a network file.
type Network struct {
	Mesh *lease.Mesh
	// SignerURLs are those of the network file.
	SignerURLs []string
	// SkipsHistoryCheck lets Publish install signers that contradict the mesh, as is needed if leaked keys have forged its checkpoint.
	SkipsHistoryCheck bool
}

// Publish gives a fully signed proposal to the old and new signers, from whom the bridges take it, and
// its lease to the nodes. It returns the policy once the mesh has a checkpoint of the new set.
func (n Network) Publish(ctx context.Context, p *Proposal) (commitment.Policy, error) {
	// The signers are asked first, so that a rotation that they already follow takes precedence.
	sample := n.Mesh.QueryAll(ctx)
	policy, err := p.apply(n.Mesh.Signers.GetPolicy())
	if err != nil {
		return policy, err
	}
	retiredURLs := signer.ListURLs(p.Before, n.SignerURLs)
	if err := n.checkSuccessors(
		ctx,
		policy,
		sample.Checkpoint,
		retiredURLs,
		p.Before.GetCurrentSet().Threshold,
	); err != nil {
		return policy, err
	}
	if err := n.Mesh.Signers.Merge(policy); err != nil {
		return policy, err
	}
	// Bridges pass the rotation on to the signers that miss it now.
	signerErr := n.Mesh.ExchangeWithSigners(ctx, retiredURLs)
	bridgeContext, cancel := context.WithTimeout(ctx, bridgeTimeout)
	defer cancel()
	_, err = n.Mesh.FetchCheckpoint(bridgeContext)
	n.Mesh.OfferLease(ctx, sample) // A bridge of an earlier release delivers no lease.
	if err != nil {
		_, err = n.Mesh.FetchCheckpoint(ctx)
	}
	if err != nil {
		return policy, fmt.Errorf("the rotation was sent to the signers, but the mesh has no checkpoint of the new set yet; check that a bridge is running: %w", errors.Join(err, signerErr))
	}
	return n.Mesh.Signers.GetPolicy(), nil
}

// apply returns known after the rotation and its lease, unless known has them already.
func (p *Proposal) apply(known commitment.Policy) (policy commitment.Policy, err error) {
	if err := p.checkConflict(known); err != nil {
		return known, err
	}
	if policy = known; !p.isAppliedIn(known) {
		if policy, err = p.LeaseProposal.Apply(known, time.Now()); err != nil {
			return known, explainUnusableLease(err)
		}
	}
	return policy.Extend(append(slices.Clip(p.Before.Rotations), p.Rotation))
}

// checkSuccessors fails unless the current set of policy can continue what its predecessor has published.
func (n Network) checkSuccessors(
	ctx context.Context,
	policy commitment.Policy,
	checkpoint *commitment.Checkpoint,
	retiredURLs []string,
	retiredThreshold int,
) error {
	fetch := statusFetcher(signer.FetchStatus)
	published := fetch.findPublishedExtent(ctx, checkpoint, retiredURLs)
	var checks []signerCheck
	if policy.Lease.Size() > 0 {
		checks = append(checks, rootsFetcher(signer.FetchRoots).buildLeaseCheck(policy.Lease))
	}
	if !n.SkipsHistoryCheck {
		checkHistory, err := rootsFetcher(
			signer.FetchRoots,
		).buildHistoryCheck(
			ctx,
			checkpoint,
			published,
			retiredThreshold,
		)
		if err != nil {
			return err
		}
		checks = slices.Insert(checks, 0, checkHistory)
	}
	return fetch.checkSigners(ctx, policy, published, checks...)
}
