package signer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
)

const (
	// maxClockSkew limits the distance of a timestamp from the signer's clock. It
	// also bounds how long a postdated checkpoint can supersede newer ones.
	maxClockSkew = 10 * time.Second
	// catchUpTimeout is how long a request waits for the signer's source to reach
	// the proposal. It covers several polls, and delays the bridge's fallback.
	catchUpTimeout = 500 * time.Millisecond
	// maxConflictCount snapshots are the current one, that of a running poll, and one that has seen any reorganization before the request.
	maxConflictCount = 3
)

var (
	errNotMember = errors.New("key is not in the responsible signer set")
	errStarting  = errors.New("start-up checks are in progress")
	errClockSkew = errors.New("timestamp is too far from the signer's clock")
	errBehind    = errors.New("proposal is ahead of the signer's source")
	errOutdated  = errors.New("proposal is not known to be current at its timestamp")
	errConflict  = errors.New("proposal differs from the signer's chain")
)

// checkExtent decides whether a signer with snapshot may sign the counts of
// proposal. Requiring a recent poll that found nothing beyond them stops a bridge
// from renewing an old prefix, which would make clients report old blocks as not
// yet available. It also stops a signer whose source is unreachable or syncing.
func checkExtent(snapshot *chain.Snapshot, proposal *commitment.Checkpoint) error {
	extent, timestamp := chain.GetCheckpointExtent(proposal), time.UnixMilli(proposal.Time)
	if !snapshot.Extent().Contains(extent) {
		return fmt.Errorf("%w: proposed %+v, signer has %+v", errBehind, extent, snapshot.Extent())
	}
	if !snapshot.WasCurrentSince(extent, timestamp.Add(-commitment.MaxSignerLag)) {
		if snapshot.IsSyncing() {
			return fmt.Errorf("%w: the signer's source is syncing, and has %d blocks", errOutdated, snapshot.Extent().BlockCount)
		}
		return fmt.Errorf("%w: proposed %+v, signer had %+v at %s", errOutdated, extent, snapshot.Extent(), snapshot.PollTime().Format(time.RFC3339))
	}
	return nil
}

// isClockSkewed compares two Unix millisecond times.
func isClockSkewed(timestamp, clock int64) bool {
	return time.UnixMilli(timestamp).Sub(time.UnixMilli(clock)).Abs() > maxClockSkew
}

// endorsement is one signer's signature of a checkpoint.
type endorsement struct {
	commitment.Signature
	// statement is its signature of the checkpoint's index statement, or nil.
	statement *commitment.Signature
	// blockCount is the length of its chain, as it has told the collector.
	blockCount uint64
}

// signProposal signs proposal only if it equals the checkpoint that the signer
// builds from its own chain for the same counts and timestamp.
func (s *service) signProposal(ctx context.Context, proposal *commitment.Checkpoint) (endorsement, error) {
	policy := s.signers.GetPolicy()
	set, err := policy.SelectSignerSet(proposal)
	signerIndex, isMember := set.FindKey(s.publicKey)
	if err != nil || !isMember {
		return endorsement{}, fmt.Errorf("%w for %d blocks", errNotMember, proposal.BlockCount())
	}
	if now := s.now().UnixMilli(); isClockSkewed(proposal.Time, now) {
		return endorsement{}, fmt.Errorf("%w: difference is %d ms, limit is %s", errClockSkew, proposal.Time-now, maxClockSkew)
	}
	snapshot, err := s.waitForMatch(ctx, proposal)
	if err != nil {
		return endorsement{}, err
	}
	if err := s.recordSignedPrefix(chain.Prefix{Size: proposal.Size, Root: proposal.Root}); err != nil {
		return endorsement{}, err
	}
	signed := endorsement{Signature: proposal.Sign(policy.ComputeSigningID(), signerIndex, s.key)}
	if statement, _, err := s.follower.BuildStatement(snapshot, proposal); err == nil {
		signed.statement = new(statement.Sign(policy.ComputeSigningID(), proposal, signerIndex, s.key))
	}
	return signed, nil
}

// waitForMatch returns a snapshot that passes checkProposal, or the reason for which
// none did within catchUpTimeout. A conflict ends the wait once a new poll has confirmed it.
func (s *service) waitForMatch(ctx context.Context, proposal *commitment.Checkpoint) (*chain.Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	var refusal error
	conflictCount := 0
	snapshot, err := s.follower.WaitUntil(ctx, func(snapshot *chain.Snapshot) bool {
		if refusal = s.checkProposal(snapshot, proposal); errors.Is(refusal, errConflict) {
			conflictCount++
		}
		if errors.Is(refusal, errBehind) || errors.Is(refusal, errConflict) {
			s.follower.RequestPoll()
		}
		return refusal == nil || conflictCount == maxConflictCount
	})
	return snapshot, cmp.Or(refusal, err)
}

func (s *service) checkProposal(snapshot *chain.Snapshot, proposal *commitment.Checkpoint) error {
	if s.openCheckCount.Load() != 0 {
		return errStarting
	}
	if err := checkExtent(snapshot, proposal); err != nil {
		return err
	}
	expected, err := s.follower.BuildCheckpoint(snapshot, chain.GetCheckpointExtent(proposal), proposal.Time)
	if err == nil && !bytes.Equal(proposal.Encode(), expected.Encode()) {
		return fmt.Errorf("%w: expected root %s, pending root %s, unconfirmed hashes %v and no signatures",
			errConflict, expected.Root, expected.PendingRoot, expected.Unconfirmed)
	}
	return err
}

// recordSignedPrefix returns once a prefix that contains prefix is durable.
func (s *service) recordSignedPrefix(prefix chain.Prefix) error {
	s.recordMutex.Lock()
	defer s.recordMutex.Unlock()
	if prefix.Size <= s.signedSize.Load() {
		return nil
	}
	if err := prefix.Save(s.signedPath); err != nil {
		return err
	}
	s.signedSize.Store(prefix.Size)
	return nil
}
