package commitment

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
)

// MaxSignerCount limits a signer set to the largest one in which
// MaxSignatureCount is a majority.
const MaxSignerCount = 2*MaxSignatureCount - 1

// SignerSet is a group of signers and the checkpoints that it may sign.
type SignerSet struct {
	// FromSize is the lowest Checkpoint.BlockCount that this set signs.
	// Non-final blocks count, so that the preceding set cannot commit to any block
	// at or above FromSize.
	FromSize uint64
	// Threshold is the number of signatures that a checkpoint needs.
	Threshold int
	// Keys are the signers' public keys.
	Keys []ed25519.PublicKey
}

// FindKey returns the signer index of key.
func (s SignerSet) FindKey(key ed25519.PublicKey) (uint8, bool) {
	index := slices.IndexFunc(s.Keys, func(candidate ed25519.PublicKey) bool { return candidate.Equal(key) })
	return uint8(index), index >= 0
}

// Validate checks the keys and the threshold.
func (s SignerSet) Validate() error {
	if len(s.Keys) == 0 || len(s.Keys) > MaxSignerCount {
		return fmt.Errorf("has %d keys, expected 1 to %d", len(s.Keys), MaxSignerCount)
	}
	if limit := min(len(s.Keys), MaxSignatureCount); s.Threshold < 1 || s.Threshold > limit {
		return fmt.Errorf("threshold is %d, expected 1 to %d", s.Threshold, limit)
	}
	for index, key := range s.Keys {
		if len(key) != ed25519.PublicKeySize {
			return fmt.Errorf("key %d has %d bytes, expected %d", index, len(key), ed25519.PublicKeySize)
		}
		if firstIndex, _ := s.FindKey(key); int(firstIndex) != index {
			return fmt.Errorf("key %d duplicates key %d (%x)", index, firstIndex, key)
		}
	}
	return nil
}

// Policy states which signatures make a checkpoint valid.
type Policy struct {
	// NetworkID is part of every signed message.
	NetworkID Hash
	// SignerSets is in ascending order of FromSize.
	SignerSets []SignerSet
	// Rotations is the verified chain that Extend builds. The first one retires all of SignerSets.
	// With a lease, they have no authority, and are only passed on to parties without root keys.
	Rotations []*Rotation
	// Roots are the keys that have signed Lease, and that may sign the next one. They may be empty.
	Roots SignerSet
	// Lease is the highest verified one, or nil without Roots. Its signers override SignerSets and Rotations.
	Lease *Lease

	// revokedLease is the latest one with other signers, and revocationCount counts such changes.
	revokedLease    *Lease
	revocationCount int
}

// Validate checks the signer sets and their order.
func (p Policy) Validate() error {
	if len(p.SignerSets) == 0 {
		return errors.New("at least one signer set is required")
	}
	for index, set := range p.SignerSets {
		if err := set.Validate(); err != nil {
			return fmt.Errorf("signer set %d: %w", index, err)
		}
		if index > 0 && set.FromSize <= p.SignerSets[index-1].FromSize {
			return fmt.Errorf("signer set %d: starts at size %d, expected more than the preceding set's %d",
				index, set.FromSize, p.SignerSets[index-1].FromSize)
		}
	}
	return nil
}

// SelectSignerSet returns the only set that may sign checkpoint.
func (p Policy) SelectSignerSet(checkpoint *Checkpoint) (SignerSet, error) {
	if err := p.Validate(); err != nil {
		return SignerSet{}, err
	}
	if p.Lease != nil || len(p.Rotations) > 0 {
		return p.GetCurrentSet(), nil
	}
	for _, set := range slices.Backward(p.SignerSets) {
		if set.FromSize <= checkpoint.BlockCount() {
			return set, nil
		}
	}
	return SignerSet{}, fmt.Errorf("%w: checkpoint commits to %d blocks, but the first signer set starts at %d",
		ErrSignature, checkpoint.BlockCount(), p.SignerSets[0].FromSize)
}

// Verify checks that checkpoint has at least the threshold of signatures, and that
// all are valid and from distinct members of the responsible signer set. It uses no clock, so
// it ignores the lease's expiry.
func (p Policy) Verify(checkpoint *Checkpoint) error {
	if checkpoint == nil {
		return fmt.Errorf("%w: checkpoint is missing", ErrMalformed)
	}
	if err := checkpoint.checkLimits(); err != nil {
		return err
	}
	err := p.verifyThreshold(checkpoint)
	if err == nil {
		return nil
	}
	if previous, exists := p.getPrevious(); exists && previous.verifyThreshold(checkpoint) == nil {
		return ErrRetiredSigners
	}
	return err
}

// getPrevious returns a policy whose signers are those that the current ones replaced.
func (p Policy) getPrevious() (previous Policy, exists bool) {
	previous = p.WithoutLease()
	switch {
	case p.revokedLease != nil:
		previous.Lease = p.revokedLease
	case p.LacksRotations():
	case len(p.Rotations) > 0:
		previous.Rotations = p.Rotations[:len(p.Rotations)-1]
	default:
		return previous, false
	}
	return previous, true
}

func (p Policy) verifyThreshold(checkpoint *Checkpoint) error {
	set, err := p.SelectSignerSet(checkpoint)
	if err != nil {
		return err
	}
	if err = set.checkThreshold(checkpoint.Signatures); err == nil {
		err = set.verifySignatures(checkpoint.buildSignedMessage(p.ComputeSigningID()), checkpoint.Signatures...)
	}
	return p.wrapSignatureError(err)
}

// VerifySignature checks one signature of checkpoint.
func (p Policy) VerifySignature(checkpoint *Checkpoint, signature Signature) error {
	set, err := p.SelectSignerSet(checkpoint)
	if err != nil {
		return err
	}
	return p.wrapSignatureError(set.verifySignatures(checkpoint.buildSignedMessage(p.ComputeSigningID()), signature))
}

func (p Policy) wrapSignatureError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w for network %s", ErrSignature, err, p.NetworkID)
}

func (s SignerSet) checkThreshold(signatures []Signature) error {
	if len(signatures) < s.Threshold {
		return fmt.Errorf("%d signatures, threshold is %d", len(signatures), s.Threshold)
	}
	return nil
}

// verifySignatures checks that all signatures are of message, and from distinct members.
func (s SignerSet) verifySignatures(message []byte, signatures ...Signature) error {
	var hasSigned [1 << 8]bool
	for _, signature := range signatures {
		switch index := signature.SignerIndex; {
		case hasSigned[index]:
			return fmt.Errorf("duplicate signer index %d", index)
		case int(index) >= len(s.Keys):
			return fmt.Errorf("signer index %d in a set of %d keys", index, len(s.Keys))
		case !ed25519.Verify(s.Keys[index], message, signature.Bytes[:]):
			return fmt.Errorf("signature of signer %d does not verify", index)
		}
		hasSigned[signature.SignerIndex] = true
	}
	return nil
}
