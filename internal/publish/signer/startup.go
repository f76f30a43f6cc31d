package signer

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
)

const (
	// firstMeshTimeout is the longest that an empty or unreachable mesh delays
	// signing. It is the promised p99 latency of a fetch.
	firstMeshTimeout = 2 * time.Second
	// meshRetryInterval is the pause between later attempts, and their timeout.
	meshRetryInterval = 10 * time.Second
	// maxPendingWaitAge is the age from which a checkpoint's pending blocks need not match. Bridges renew one three times in that period.
	maxPendingWaitAge = 45 * time.Second
)

// runStartupChecks compares the chain with the last signed tree and the mesh's
// checkpoint, and then enables signing. A new mesh has no checkpoint until its
// signers sign, so without an answer it enables signing and keeps asking.
func (s *service) runStartupChecks(ctx context.Context) error {
	if err := s.checkPrefix(ctx, "the last signed tree", s.signedAtStart, 0); err != nil {
		return err
	}
	checkpoint, err := s.checkMesh(ctx, firstMeshTimeout)
	for err == nil && checkpoint != nil && s.contradictsFreshCheckpoint(checkpoint) {
		s.logger.Warn("not signing while the source contradicts the pending blocks of the mesh's fresh checkpoint")
		if !timing.Sleep(ctx, firstMeshTimeout) {
			return ctx.Err()
		}
		var next *commitment.Checkpoint
		next, err = s.checkMesh(ctx, firstMeshTimeout)
		checkpoint = cmp.Or(next, checkpoint)
	}
	if err != nil {
		return err
	}
	s.openCheckCount.Add(-1)
	isCheckPending := s.fetchMeshCheckpoint != nil && checkpoint == nil
	s.logger.Info("signing enabled", "mesh_check_pending", isCheckPending)
	for isCheckPending && checkpoint == nil && err == nil {
		if !timing.Sleep(ctx, meshRetryInterval) {
			return ctx.Err()
		}
		checkpoint, err = s.checkMesh(ctx, meshRetryInterval)
	}
	return err
}

// contradictsFreshCheckpoint ignores a stale checkpoint, because after a reorganization of its pending blocks nobody could replace it.
// It also ignores one that predates the source's head, because that source is not on a stale fork.
func (s *service) contradictsFreshCheckpoint(checkpoint *commitment.Checkpoint) bool {
	signedTime, headTime := time.UnixMilli(checkpoint.Time), s.follower.GetSnapshot().HeadTime()
	hasNewerHead := headTime.After(signedTime) && headTime.Sub(s.now()) <= maxClockSkew
	if hasNewerHead || s.now().Sub(signedTime).Abs() >= maxPendingWaitAge {
		return false
	}
	roots, err := s.follower.ComputeRoots(chain.GetCheckpointExtent(checkpoint))
	return err != nil || roots != chain.GetCheckpointRoots(checkpoint)
}

// checkMesh returns the checkpoint whose final blocks it has compared, or nil if the mesh shows no valid one within timeout.
func (s *service) checkMesh(ctx context.Context, timeout time.Duration) (*commitment.Checkpoint, error) {
	if s.fetchMeshCheckpoint == nil {
		return nil, nil
	}
	fetchContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	checkpoint, err := s.fetchMeshCheckpoint(fetchContext)
	if err == nil && s.getMeshPolicy != nil {
		// A checkpoint proves a threshold of its set's keys.
		if policy := s.getMeshPolicy(); policy.Verify(checkpoint) == nil {
			err = s.signers.Merge(policy)
		}
	}
	if err == nil {
		err = s.signers.GetPolicy().Verify(checkpoint)
	}
	if err != nil {
		s.logger.Debug("mesh has no valid checkpoint", "error", err)
		return nil, ctx.Err()
	}
	return checkpoint, s.checkPrefix(ctx, "the mesh's checkpoint", chain.Prefix{Size: checkpoint.Size, Root: checkpoint.Root}, checkpoint.CommittedCount())
}

// checkPrefix suspends signing until the source has blockCount blocks, and has reached prefix and matches it.
// After an error, signing stays suspended.
func (s *service) checkPrefix(ctx context.Context, origin string, prefix chain.Prefix, blockCount uint64) error {
	s.openCheckCount.Add(1)
	isReached := func(snapshot *chain.Snapshot) bool {
		return snapshot.Extent().FinalCount >= prefix.Size && snapshot.Extent().BlockCount >= blockCount
	}
	if snapshot := s.follower.GetSnapshot(); !isReached(snapshot) {
		s.logger.Info("catching up before signing", "target", origin, "target_size", prefix.Size, "target_block_count", blockCount, "final_count", snapshot.Extent().FinalCount)
	}
	_, err := s.follower.WaitUntil(ctx, isReached)
	if err != nil {
		return err
	}
	root, err := s.follower.ComputeRoot(prefix.Size)
	if err != nil {
		return err
	}
	if root != prefix.Root {
		return fmt.Errorf("%w: source contradicts %s: root of %d blocks is %s, expected %s", chain.ErrInvalidChain, origin, prefix.Size, root, prefix.Root)
	}
	s.openCheckCount.Add(-1)
	return nil
}
