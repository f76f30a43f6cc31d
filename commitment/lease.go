package commitment

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"
)

const (
	// DefaultLeaseDuration bounds how long leaked signer keys can deceive a client, and
	// requires the root keys only every 40 days.
	DefaultLeaseDuration = 60 * 24 * time.Hour
	// RenewalWarningPeriod before the expiry, signers and bridges start to warn.
	RenewalWarningPeriod = 20 * 24 * time.Hour
	// VersionsPerRootSet is the length of each root set's range of lease versions. Retired root
	// keys therefore cannot sign a version that their successors could not exceed.
	VersionsPerRootSet = 1_000_000
	// maxLeaseExpiry is the last second of the year 9999, which every date format can show.
	maxLeaseExpiry = 253_402_300_799

	leaseDomain      = "nuvola lease\n"
	successionDomain = "nuvola root succession\n"
)

var (
	// ErrLeaseExpired reports a statement that needs the signers after their lease has ended.
	ErrLeaseExpired = errors.New("the signer lease has expired")
	// ErrStaleLease reports a lease whose version is not higher than the current one's.
	ErrStaleLease = errors.New("the lease is not newer than the current one")
	// ErrForeignLease reports a lease of another network.
	ErrForeignLease = errors.New("the lease is for another network")
	// ErrLeaseSignature reports a lease or a root succession that a threshold of the root keys has not signed.
	ErrLeaseSignature = errors.New("the lease is not signed by the root keys")
	// ErrNoRootKeys reports a policy that cannot verify leases.
	ErrNoRootKeys = errors.New("the network file has no root keys")
)

// Lease is the root keys' statement of which signers are current, until when, and of the blocks that are final.
// It is immutable once shared.
type Lease struct {
	NetworkID Hash
	// Version orders the leases of a network. Version / VersionsPerRootSet equals len(Successions).
	Version uint32
	// Expiry is the first Unix second at which Signers have no authority.
	Expiry int64
	// Signers sign checkpoints of every size, so their FromSize is 0.
	Signers SignerSet
	// IsRotated is false for the network's original signers, whose signatures cover the network ID and not a set ID.
	IsRotated bool
	// Tree is the final tree at the time of signing. Its blocks verify without any signer, also after Expiry.
	Tree PinnedTree
	// Successions lead from the network's first root keys to those that sign this lease.
	Successions []Succession
	// Signatures cover all other fields.
	Signatures []Signature
}

// Succession is a root set's statement that another one replaces it. The successors consent by signing the lease.
type Succession struct {
	Successor SignerSet
	// Signatures cover the network ID, the index in Lease.Successions, and Successor.
	Signatures []Signature
}

// Size returns the number of blocks under the lease's root, or 0 if l is nil.
func (l *Lease) Size() uint64 {
	if l == nil {
		return 0
	}
	return l.Tree.size
}

// GetVersion returns Version, or 0 if l is nil.
func (l *Lease) GetVersion() uint32 {
	if l == nil {
		return 0
	}
	return l.Version
}

// GetExpiryTime returns Expiry in UTC.
func (l *Lease) GetExpiryTime() time.Time { return time.Unix(l.Expiry, 0).UTC() }

// IsExpired reports whether the signers have no authority at now.
func (l *Lease) IsExpired(now time.Time) bool { return now.Unix() >= l.Expiry }

// IsRenewalDue reports whether the lease expires within RenewalWarningPeriod of now, or has expired.
func (l *Lease) IsRenewalDue(now time.Time) bool { return l.IsExpired(now.Add(RenewalWarningPeriod)) }

// CheckExpiry returns an error that matches ErrLeaseExpired if the lease has expired at now.
func (l *Lease) CheckExpiry(now time.Time) error {
	if !l.IsExpired(now) {
		return nil
	}
	return fmt.Errorf("%w: version %d ended at %s by this device's clock, and covers only the first %d blocks",
		ErrLeaseExpired, l.Version, l.GetExpiryTime().Format(time.RFC3339), l.Size())
}

// Sign returns the signature of the root key with keyIndex. It does not add it to l.Signatures.
func (l *Lease) Sign(keyIndex uint8, key ed25519.PrivateKey) Signature {
	return signMessage(l.buildSignedMessage(), keyIndex, key)
}

// SignSuccession is like Sign, for Successions[index] and a member of the set that it replaces.
func (l *Lease) SignSuccession(index int, keyIndex uint8, key ed25519.PrivateKey) Signature {
	return signMessage(l.buildSuccessionMessage(index), keyIndex, key)
}

func (l *Lease) buildSignedMessage() []byte { return l.appendBody([]byte(leaseDomain)) }

func (l *Lease) buildSuccessionMessage(index int) []byte {
	message := append([]byte(successionDomain), l.NetworkID[:]...)
	return l.Successions[index].Successor.appendFields(append(message, byte(index)))
}

// hasSameSigners reports whether the same checkpoints are valid under l and other.
func (l *Lease) hasSameSigners(other *Lease) bool {
	return l.IsRotated == other.IsRotated && l.Signers.ComputeID(l.NetworkID) == other.Signers.ComputeID(l.NetworkID)
}

func (l *Lease) checkLimits() error {
	switch {
	case l.Version%VersionsPerRootSet == 0 || int(l.Version/VersionsPerRootSet) != len(l.Successions):
		first := len(l.Successions) * VersionsPerRootSet
		return fmt.Errorf("%w: lease version is %d, expected %d to %d after %d root successions",
			ErrMalformed, l.Version, first+1, first+VersionsPerRootSet-1, len(l.Successions))
	case l.Expiry < 0 || l.Expiry > maxLeaseExpiry:
		return fmt.Errorf("%w: lease expiry is %d, expected 0 to %d", ErrMalformed, l.Expiry, int64(maxLeaseExpiry))
	case len(l.Signatures) > MaxSignatureCount:
		return fmt.Errorf("%w: signature count %d exceeds %d", ErrMalformed, len(l.Signatures), MaxSignatureCount)
	}
	if err := l.Signers.Validate(); err != nil {
		return fmt.Errorf("%w: the lease's signer set: %w", ErrMalformed, err)
	}
	for index, succession := range l.Successions {
		if err := succession.Successor.Validate(); err != nil {
			return fmt.Errorf("%w: root succession %d: %w", ErrMalformed, index, err)
		}
		if count := len(succession.Signatures); count > MaxSignatureCount {
			return fmt.Errorf("%w: signature count %d exceeds %d", ErrMalformed, count, MaxSignatureCount)
		}
	}
	return checkLeaseSize(len(l.Encode()))
}

// AdoptLease returns the policy under an untrusted lease, or p and an error. It uses no clock: an expired lease
// still revokes the earlier ones. Errors match ErrNoRootKeys, ErrForeignLease, ErrStaleLease,
// ErrLeaseSignature or ErrMalformed.
func (p Policy) AdoptLease(lease *Lease) (Policy, error) {
	roots, err := p.CheckLeaseProposal(lease)
	if err != nil {
		return p, err
	}
	if err := roots.checkThreshold(lease.Signatures); err != nil {
		return p, fmt.Errorf("%w: version %d has %w", ErrLeaseSignature, lease.Version, err)
	}
	if p.Lease != nil && !p.Lease.hasSameSigners(lease) {
		p.revokedLease = p.Lease
		p.revocationCount++
	}
	p.Roots = roots
	p.Lease = lease
	return p, nil
}

// CheckLeaseProposal checks that AdoptLease accepts lease once it has a threshold of
// signatures, and returns the root keys that must give them. While it has none, its last succession may lack some too.
func (p Policy) CheckLeaseProposal(lease *Lease) (SignerSet, error) {
	switch {
	case len(p.Roots.Keys) == 0:
		return SignerSet{}, ErrNoRootKeys
	case lease.NetworkID != p.NetworkID:
		return SignerSet{}, fmt.Errorf("%w: %v, expected %v", ErrForeignLease, lease.NetworkID, p.NetworkID)
	case lease.Version <= p.GetLeaseVersion():
		return SignerSet{}, fmt.Errorf("%w: version is %d, expected more than %d",
			ErrStaleLease, lease.Version, p.GetLeaseVersion())
	}
	if err := lease.checkLimits(); err != nil {
		return SignerSet{}, err
	}
	roots, err := p.followSuccessions(lease)
	if err != nil {
		return SignerSet{}, err
	}
	if err := roots.verifySignatures(lease.buildSignedMessage(), lease.Signatures...); err != nil {
		return SignerSet{}, fmt.Errorf("%w: version %d: %w", ErrLeaseSignature, lease.Version, err)
	}
	return roots, nil
}

// followSuccessions verifies the successions that lease adds to p.Lease. The earlier ones are covered by its
// signatures. Without p.Lease, Roots are the keys that sign lease, as in a network file.
func (p Policy) followSuccessions(lease *Lease) (SignerSet, error) {
	roots := p.Roots
	if p.Lease == nil {
		return roots, nil
	}
	for index := len(p.Lease.Successions); index < len(lease.Successions); index++ {
		succession := lease.Successions[index]
		err := roots.verifySignatures(lease.buildSuccessionMessage(index), succession.Signatures...)
		if isProposal := index == len(lease.Successions)-1 && len(lease.Signatures) == 0; err == nil && !isProposal {
			err = roots.checkThreshold(succession.Signatures)
		}
		if err != nil {
			return SignerSet{}, fmt.Errorf("%w: root succession %d: %w", ErrLeaseSignature, index, err)
		}
		roots = succession.Successor
	}
	return roots, nil
}

// GetLeaseVersion returns the version of the lease, or 0 without one.
func (p Policy) GetLeaseVersion() uint32 { return p.Lease.GetVersion() }

// WithoutLease returns the policy of a party that has no root keys, and so follows rotations.
func (p Policy) WithoutLease() Policy {
	return Policy{NetworkID: p.NetworkID, SignerSets: p.SignerSets, Rotations: p.Rotations}
}

// GetGeneration returns 1 plus the number of times that the signers have changed: with a lease since
// the policy was read from its network file, and otherwise in the network's history.
func (p Policy) GetGeneration() int {
	if p.Lease != nil {
		return 1 + p.revocationCount
	}
	return 1 + len(p.Rotations)
}

// HasSameSigners reports whether p and other have the same current set, and the same signing ID.
func (p Policy) HasSameSigners(other Policy) bool {
	return p.ComputeCurrentID() == other.ComputeCurrentID() && p.ComputeSigningID() == other.ComputeSigningID()
}

// LacksRotations reports whether the lease names signers to which Rotations do not lead.
func (p Policy) LacksRotations() bool { return !p.HasSameSigners(p.WithoutLease()) }
