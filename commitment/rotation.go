package commitment

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
)

const (
	// MaxRotationCount admits a rotation every month for 21 years.
	MaxRotationCount = 256
	// maxURLSize is what a length byte can hold.
	maxURLSize = 255

	rotationDomain = "nuvola rotation\n"
	keyProofDomain = "nuvola key proof\n"
	setIDDomain    = "nuvola signer set\n"
)

// Rotation is a signer set's statement that another set replaces it.
type Rotation struct {
	// RetiredID is the ID of the set that signs.
	RetiredID Hash
	// Successor signs checkpoints of every size, so its FromSize is 0.
	Successor SignerSet
	// SignerURLs tell bridges where to ask the successor for signatures.
	SignerURLs []string
	// Signatures cover the network ID and all other fields.
	Signatures []Signature
}

// ComputeID returns the hash of the network ID, the threshold and the keys.
func (s SignerSet) ComputeID(networkID Hash) Hash {
	return sha256.Sum256(s.appendFields(append([]byte(setIDDomain), networkID[:]...)))
}

// ProveKey returns the signature with which key shows that it is in use, for the set with setID.
func ProveKey(setID Hash, key ed25519.PrivateKey) []byte {
	return ed25519.Sign(key, append([]byte(keyProofDomain), setID[:]...))
}

// VerifyKeyProofs checks that proofs are results of ProveKey by distinct members.
func (s SignerSet) VerifyKeyProofs(networkID Hash, proofs ...Signature) error {
	return s.verifySignatures(append([]byte(keyProofDomain), s.ComputeID(networkID).Bytes()...), proofs...)
}

// CheckKeyProofs requires valid proofs of a threshold of the keys. A set without them might never sign, not even its own successor.
func (s SignerSet) CheckKeyProofs(networkID Hash, proofs []Signature) error {
	if len(proofs) < s.Threshold {
		return fmt.Errorf("%d signers of the new set are ready and have proven their keys, below its threshold of %d", len(proofs), s.Threshold)
	}
	return s.VerifyKeyProofs(networkID, proofs...)
}

// Sign returns the signature of the retired set's member with signerIndex and
// key. It does not add it to r.Signatures.
func (r *Rotation) Sign(networkID Hash, signerIndex uint8, key ed25519.PrivateKey) Signature {
	return signMessage(r.buildSignedMessage(networkID), signerIndex, key)
}

func (r *Rotation) buildSignedMessage(networkID Hash) []byte {
	return r.appendBody(append([]byte(rotationDomain), networkID[:]...))
}

func (r *Rotation) checkLimits() error {
	switch err := r.Successor.Validate(); {
	case err != nil:
		return fmt.Errorf("%w: the new signer set: %w", ErrMalformed, err)
	case len(r.SignerURLs) > MaxSignerCount:
		return fmt.Errorf("%w: signer URL count %d exceeds %d", ErrMalformed, len(r.SignerURLs), MaxSignerCount)
	case slices.ContainsFunc(r.SignerURLs, func(url string) bool { return len(url) > maxURLSize }):
		return fmt.Errorf("%w: a signer URL exceeds %d bytes", ErrMalformed, maxURLSize)
	case len(r.Signatures) > MaxSignatureCount:
		return fmt.Errorf("%w: signature count %d exceeds %d", ErrMalformed, len(r.Signatures), MaxSignatureCount)
	}
	return nil
}

// GetCurrentSet returns the only set that may sign the next rotation.
func (p Policy) GetCurrentSet() SignerSet {
	switch {
	case p.Lease != nil:
		return p.Lease.Signers
	case len(p.Rotations) > 0:
		return p.Rotations[len(p.Rotations)-1].Successor
	case len(p.SignerSets) > 0:
		return p.SignerSets[len(p.SignerSets)-1]
	default:
		return SignerSet{}
	}
}

// ComputeCurrentID returns the ID of the current set.
func (p Policy) ComputeCurrentID() Hash {
	return p.GetCurrentSet().ComputeID(p.NetworkID)
}

// ComputeSigningID returns what checkpoint signatures cover: the network ID, or
// after a rotation the current set's ID. So no checkpoint is valid for two sets,
// and a verifier notices a rotation even if the sets share a threshold of keys.
func (p Policy) ComputeSigningID() Hash {
	isRotated := len(p.Rotations) > 0
	if p.Lease != nil {
		isRotated = p.Lease.IsRotated
	}
	if !isRotated {
		return p.NetworkID
	}
	return p.ComputeCurrentID()
}

// Extend returns the policy after untrusted rotations, or after those before the
// first error. It skips any rotation that does not retire the then current set:
// a known one, or the second successor of a retired set, which has no authority.
// A policy with a lease keeps its signers, and takes only rotations that lead to them.
func (p Policy) Extend(rotations []*Rotation) (Policy, error) {
	if p.Lease != nil {
		return p.extendToLease(rotations)
	}
	currentID := p.ComputeCurrentID()
	for _, rotation := range rotations {
		if rotation.RetiredID != currentID {
			continue
		}
		if err := errors.Join(p.CheckProposal(rotation), p.GetCurrentSet().checkThreshold(rotation.Signatures)); err != nil {
			return p, fmt.Errorf("rotation of signer set %v: %w", currentID, err)
		}
		p.Rotations = append(slices.Clip(p.Rotations), rotation)
		currentID = p.ComputeCurrentID()
	}
	return p, nil
}

func (p Policy) extendToLease(rotations []*Rotation) (Policy, error) {
	if len(rotations) == 0 || !p.LacksRotations() {
		return p, nil
	}
	extended, err := p.WithoutLease().Extend(rotations)
	for count := len(extended.Rotations); count > len(p.Rotations); count-- {
		extended.Rotations = extended.Rotations[:count]
		if extended.HasSameSigners(p) {
			p.Rotations = extended.Rotations
			return p, nil
		}
	}
	return p, err
}

// CheckProposal checks that rotation extends the policy once it has a threshold of signatures.
func (p Policy) CheckProposal(rotation *Rotation) error {
	if err := errors.Join(p.Validate(), rotation.checkLimits()); err != nil {
		return err
	}
	successorID := rotation.Successor.ComputeID(p.NetworkID)
	isSuccessor := func(set SignerSet) bool { return set.ComputeID(p.NetworkID) == successorID }
	switch {
	case rotation.RetiredID != p.ComputeCurrentID():
		return fmt.Errorf("it retires signer set %v, but the current set is %v", rotation.RetiredID, p.ComputeCurrentID())
	case len(p.Rotations) == MaxRotationCount:
		return fmt.Errorf("the network has reached the limit of %d rotations", MaxRotationCount)
	// A set that returned would make its old rotation and checkpoints valid again.
	case successorID == rotation.RetiredID || slices.ContainsFunc(p.SignerSets, isSuccessor) || len(p.ListRotationsFrom(successorID)) > 0:
		return errors.New("the new signer set equals the current or an earlier one")
	}
	return p.GetCurrentSet().verifySignatures(rotation.buildSignedMessage(p.NetworkID), rotation.Signatures...)
}

// ListRotationsFrom returns the rotation that retires the set with setID, and as
// many later ones as fit in MaxRotationPageSize. It returns nil for any other set.
func (p Policy) ListRotationsFrom(setID Hash) (page []*Rotation) {
	size := 0
	for _, rotation := range p.Rotations {
		if page == nil && rotation.RetiredID != setID {
			continue
		}
		if size += len(EncodeRotations(rotation)); size > MaxRotationPageSize {
			break
		}
		page = append(page, rotation)
	}
	return page
}
