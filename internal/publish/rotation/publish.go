package rotation

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
	"github.com/nuvola-mesh/nuvola/network"
)

// queryTimeout bounds the wait for a mesh or a signer that is down.
const queryTimeout = 3 * time.Second

// Network is the mesh and the signers of a network file.
type Network struct {
	Config        *network.Config
	ClientOptions client.Options
	// SkipsHistoryCheck lets Publish install signers that contradict the mesh, as is needed if leaked keys have forged its checkpoint.
	SkipsHistoryCheck bool
}

// FetchPolicy returns the file's policy after the rotations that the mesh and the signers show, if they answer.
func (n Network) FetchPolicy(ctx context.Context) commitment.Policy {
	policy, _ := n.fetchPolicyAndCheckpoint(ctx)
	return policy
}

// fetchPolicyAndCheckpoint is FetchPolicy, and also returns the mesh's checkpoint, or nil.
func (n Network) fetchPolicyAndCheckpoint(ctx context.Context) (commitment.Policy, *commitment.Checkpoint) {
	meshContext, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	policy, checkpoint, _ := n.fetchMeshPolicy(meshContext, n.Config.Policy())
	signers := commitment.NewPolicyTracker(policy, nil)
	_ = exchangeRotations(ctx, signer.ListURLs(policy, n.Config.SignerURLs), signers)
	return signers.GetPolicy(), checkpoint
}

// fetchMeshPolicy waits until several nodes show a checkpoint of policy's current set, or of a later one.
func (n Network) fetchMeshPolicy(ctx context.Context, policy commitment.Policy) (commitment.Policy, *commitment.Checkpoint, error) {
	config := *n.Config
	config.SignerRotations = policy.Rotations
	meshClient, err := client.New(&config, n.ClientOptions)
	if err != nil {
		return policy, nil, err
	}
	defer meshClient.Close()
	checkpoint, err := meshClient.FetchCheckpoint(ctx)
	return meshClient.GetPolicy(), checkpoint, err
}

// Publish gives a fully signed proposal to the old and new signers, from whom the
// bridges take it. It returns the policy once the mesh has a checkpoint of the new set.
func (n Network) Publish(ctx context.Context, p *Proposal) (commitment.Policy, error) {
	// The signers are asked first, so that a rotation that they already follow takes precedence.
	known, checkpoint := n.fetchPolicyAndCheckpoint(ctx)
	policy, err := known.Extend(append(slices.Clip(p.Before.Rotations), p.Rotation))
	if err := errors.Join(err, p.checkConflict(policy)); err != nil {
		return policy, err
	}
	retiredURLs := signer.ListURLs(p.Before, n.Config.SignerURLs)
	if err := n.checkSuccessors(ctx, policy, checkpoint, retiredURLs, p.Before.GetCurrentSet().Threshold); err != nil {
		return policy, err
	}
	signers, urls := commitment.NewPolicyTracker(policy, nil), signer.ListURLs(policy, retiredURLs)
	// Bridges pass the rotation on to the signers that miss it now.
	signerErr := exchangeRotations(ctx, urls, signers)
	if policy, _, err = n.fetchMeshPolicy(ctx, policy); err != nil {
		return policy, fmt.Errorf("the rotation was sent to the signers, but the mesh has no checkpoint of the new set yet; check that a bridge is running: %w", errors.Join(err, signerErr))
	}
	return policy, nil
}

// checkSuccessors fails unless the current set of policy can continue what its predecessor has published.
func (n Network) checkSuccessors(ctx context.Context, policy commitment.Policy, checkpoint *commitment.Checkpoint, retiredURLs []string, retiredThreshold int) error {
	fetch := statusFetcher(fetchStatus)
	published := fetch.findPublishedExtent(ctx, checkpoint, retiredURLs)
	if n.SkipsHistoryCheck {
		return fetch.checkSigners(ctx, policy, published)
	}
	checkHistory, err := rootsFetcher(fetchRoots).buildHistoryCheck(ctx, checkpoint, published, retiredThreshold)
	if err != nil {
		return err
	}
	return fetch.checkSigners(ctx, policy, published, checkHistory)
}

func exchangeRotations(ctx context.Context, urls []string, signers *commitment.PolicyTracker) error {
	collector := signer.NewCollector(signers, urls, nil)
	return askSigners(urls, func(url string) error { return collector.ExchangeRotations(ctx, url) })
}

// askSigners calls ask for all URLs concurrently.
func askSigners(urls []string, ask func(url string) error) error {
	failures := make([]error, len(urls))
	var requests sync.WaitGroup
	for index, url := range urls {
		requests.Go(func() {
			if err := ask(url); err != nil {
				failures[index] = fmt.Errorf("%s: %w", url, err)
			}
		})
	}
	requests.Wait()
	return errors.Join(failures...)
}
