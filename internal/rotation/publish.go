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
	"github.com/nuvola-mesh/nuvola/internal/devnet"
	"github.com/nuvola-mesh/nuvola/internal/signer"
	"github.com/nuvola-mesh/nuvola/network"
)

// queryTimeout bounds the wait for a mesh or a signer that is down.
const queryTimeout = 3 * time.Second

// Network is the mesh and the signers of a network file.
type Network struct {
	Config        *network.Config
	ClientOptions client.Options
}

// FetchPolicy returns the file's policy after the rotations that the mesh and the signers show, if they answer.
func (n Network) FetchPolicy(ctx context.Context) commitment.Policy {
	meshContext, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	policy, _ := n.fetchMeshPolicy(meshContext, n.Config.Policy())
	signers := commitment.NewPolicyTracker(policy, nil)
	_ = exchangeRotations(ctx, signer.ListURLs(policy, n.Config.SignerURLs), signers)
	return signers.GetPolicy()
}

// fetchMeshPolicy waits until several nodes show a checkpoint of policy's current set, or of a later one.
func (n Network) fetchMeshPolicy(ctx context.Context, policy commitment.Policy) (commitment.Policy, error) {
	config := *n.Config
	config.SignerRotations = policy.Rotations
	meshClient, err := client.New(&config, n.ClientOptions)
	if err != nil {
		return policy, err
	}
	defer meshClient.Close()
	_, err = meshClient.FetchCheckpoint(ctx)
	return meshClient.GetPolicy(), err
}

// Publish gives a fully signed proposal to the old and new signers, from whom the
// bridges take it. It returns the policy once the mesh has a checkpoint of the new set.
func (n Network) Publish(ctx context.Context, p *Proposal) (commitment.Policy, error) {
	// The signers are asked first, so that a rotation that they already follow takes precedence.
	policy, err := n.FetchPolicy(ctx).Extend(append(slices.Clip(p.Before.Rotations), p.Rotation))
	if err := errors.Join(err, p.checkConflict(policy)); err != nil {
		return policy, err
	}
	if err := checkSigners(ctx, policy); err != nil {
		return policy, err
	}
	signers, urls := commitment.NewPolicyTracker(policy, nil), signer.ListURLs(policy, signer.ListURLs(p.Before, n.Config.SignerURLs))
	// Bridges pass the rotation on to the signers that miss it now.
	signerErr := exchangeRotations(ctx, urls, signers)
	if policy, err = n.fetchMeshPolicy(ctx, policy); err != nil {
		return policy, fmt.Errorf("the rotation was sent to the signers, but the mesh has no checkpoint of the new set yet; check that a bridge is running: %w", errors.Join(err, signerErr))
	}
	return policy, nil
}

// checkSigners requires a threshold of the current set to be ready, because a rotation cannot be undone.
func checkSigners(ctx context.Context, policy commitment.Policy) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var mutex sync.Mutex
	set, readyIndexes := policy.GetCurrentSet(), map[uint8]bool{}
	err := askSigners(signer.ListURLs(policy, nil), func(url string) error {
		var status signer.Status
		if err := devnet.FetchStatus(ctx, url+"/status", &status); err != nil {
			return err
		}
		key, _ := network.ParseHex32(status.PublicKey) // An invalid key is no member.
		index, isMember := set.FindKey(key[:])
		switch {
		case !isMember:
			return fmt.Errorf("its key %.64q is not in the new set", status.PublicKey)
		case status.NetworkID != policy.NetworkID:
			return fmt.Errorf("it belongs to network %v", status.NetworkID)
		case !status.Ready:
			return errors.New("it has not caught up with its source")
		}
		mutex.Lock()
		defer mutex.Unlock()
		readyIndexes[index] = true
		return nil
	})
	if len(readyIndexes) < set.Threshold {
		return errors.Join(fmt.Errorf("the rotation is not published: %d signers of the new set are ready, below its threshold of %d", len(readyIndexes), set.Threshold), err)
	}
	return nil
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
