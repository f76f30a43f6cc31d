package content

import (
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/ledger"
)

type leaseAnchor struct {
	signerAnchor
	now func() time.Time
}

// TrustLeasedSigners returns the anchor of the lease that signers has at the time of each check. A block under
// the lease's root must match that root, and verifies for ever. Anything else needs a checkpoint of the
// lease's signers that is at least as large, and gives commitment.ErrLeaseExpired once now has reached the expiry.
// Evidence has no checkpoint if it rests on the root alone.
func TrustLeasedSigners(signers *commitment.PolicyTracker, now func() time.Time) Anchor {
	return &leaseAnchor{signerAnchor: signerAnchor{signers: signers}, now: now}
}

func (a *leaseAnchor) openCheckpoint(encoded []byte) (opened openedCheckpoint, err error) {
	policy := a.signers.GetPolicy()
	lease := policy.Lease
	if lease == nil {
		return opened, commitment.ErrNoRootKeys
	}
	if expiryErr := lease.CheckExpiry(a.now()); expiryErr != nil {
		checkpoint, err := commitment.DecodeCheckpoint(encoded)
		return openedCheckpoint{Checkpoint: checkpoint, lease: lease, leaseErr: expiryErr}, err
	}
	if opened, err = a.verifyCheckpoint(policy, encoded); err != nil {
		return opened, err
	}
	opened.lease = lease
	// Leaked keys could otherwise deny a block under the root, or replace it with a pending one.
	if opened.Size < lease.Size() {
		opened.generation = 0
		opened.leaseErr = fmt.Errorf("%w: the checkpoint has %d final blocks, and lease %d has %d",
			ErrOutsideAnchor, opened.Size, lease.Version, lease.Size())
	}
	return opened, nil
}

func (*leaseAnchor) checkInclusion(
	checkpoint openedCheckpoint,
	number uint64,
	hash ledger.Hash,
	proof []ledger.Hash,
) error {
	if tree := &checkpoint.lease.Tree; tree.CanCheckProof(number, checkpoint.Size) {
		if err := tree.CheckInclusion(number, hash, proof); err != nil || checkpoint.leaseErr != nil {
			return err
		}
	}
	if checkpoint.leaseErr != nil {
		return checkpoint.leaseErr
	}
	return checkpoint.CheckInclusion(number, hash, proof)
}

// checkLeaseCoverage returns leaseErr unless the lease's tree alone can answer key, or envelope only refers.
func (c openedCheckpoint) checkLeaseCoverage(key Key, envelope *Envelope) error {
	number, isByNumber := key.Reference.Number()
	needsSigners := key.Kind == KindTile || key.Kind == KindBucket || len(envelope.AbsenceProof) > 0
	if needsSigners || isByNumber && number >= c.lease.Size() {
		return c.leaseErr
	}
	return nil
}

// checkTile verifies the hashes of the proven tile.
func (e *Evidence) checkTile(hashes []ledger.Hash) error {
	if err := e.Checkpoint.CheckTile(e.Number, hashes, e.proof); err != nil || e.lease == nil {
		return err
	}
	return e.lease.Tree.CheckTile(e.Number, hashes, e.proof)
}
