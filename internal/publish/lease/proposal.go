package lease

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
)

// ErrTooFewRootKeys means that a lease lacks signatures.
var ErrTooFewRootKeys = errors.New("too few root keys have signed the lease")

// Proposal is a lease that may lack signatures. Nothing else may share it until it has them all.
type Proposal struct {
	*commitment.Lease
	// before is the policy whose lease it succeeds.
	before commitment.Policy
}

// Propose returns the next lease for the current signers of policy. It takes tree only if that is larger than the
// lease's.
func Propose(policy commitment.Policy, tree commitment.PinnedTree, expiry time.Time) *Proposal {
	next := &commitment.Lease{
		NetworkID: policy.NetworkID, Version: policy.GetLeaseVersion() + 1, Expiry: expiry.Unix(), Tree: tree,
		Signers: policy.GetCurrentSet(), IsRotated: policy.ComputeSigningID() != policy.NetworkID,
	}
	next.Signers.FromSize = 0
	if current := policy.Lease; current != nil {
		next.Successions = slices.Clip(current.Successions)
		if current.Size() >= tree.Size() {
			next.Tree = current.Tree
		}
	}
	return &Proposal{next, policy}
}

// Open verifies a lease from a file against policy, which may already have it.
func Open(policy commitment.Policy, lease *commitment.Lease) (*Proposal, error) {
	if bytes.Equal(policy.Lease.Encode(), lease.Encode()) {
		policy.Lease = nil // The root keys then verify lease directly.
	}
	if _, err := policy.CheckLeaseProposal(lease); err != nil {
		return nil, err
	}
	return &Proposal{lease, policy}, nil
}

// ReplaceRoots makes successor the root keys from this lease on. It must precede Sign.
func (p *Proposal) ReplaceRoots(successor commitment.SignerSet) error {
	if successor.ComputeID(p.NetworkID) == p.before.Roots.ComputeID(p.NetworkID) {
		return errors.New("the new root keys equal the current ones")
	}
	p.Successions = append(p.Successions, commitment.Succession{Successor: successor})
	p.Version = uint32(len(p.Successions))*commitment.VersionsPerRootSet + 1
	_, err := p.before.CheckLeaseProposal(p.Lease)
	return err
}

// signingStep is a list of signatures that a root set must fill.
type signingStep struct {
	roots      commitment.SignerSet
	signatures *[]commitment.Signature
	sign       func(keyIndex uint8, key ed25519.PrivateKey) commitment.Signature
}

// listSteps returns the successions that the lease adds, and then the lease itself, whose signatures cover them.
func (p *Proposal) listSteps() (steps []signingStep) {
	roots := p.before.Roots
	if p.before.Lease != nil {
		for index := len(p.before.Lease.Successions); index < len(p.Successions); index++ {
			sign := func(keyIndex uint8, key ed25519.PrivateKey) commitment.Signature {
				return p.SignSuccession(index, keyIndex, key)
			}
			steps = append(steps, signingStep{roots, &p.Successions[index].Signatures, sign})
			roots = p.Successions[index].Successor
		}
	}
	return append(steps, signingStep{roots, &p.Signatures, p.Lease.Sign})
}

func (s signingStep) countMissing() int { return max(s.roots.Threshold-len(*s.signatures), 0) }

func (s signingStep) hasKey(key RootKey) bool {
	_, isMember := s.roots.FindKey(key.GetPublicKey())
	return isMember
}

// Sign adds those signatures of keys that are needed. It adds none if a key is not a root key.
func (p *Proposal) Sign(keys []RootKey) error {
	if _, err := p.before.CheckLeaseProposal(p.Lease); err != nil {
		return err
	}
	steps := p.listSteps()
	for _, key := range keys {
		if !slices.ContainsFunc(steps, func(step signingStep) bool { return step.hasKey(key) }) {
			return fmt.Errorf("key %x of %s is not a root key of network %v", key.GetPublicKey(), key.Path, p.NetworkID)
		}
	}
	for _, step := range steps {
		for _, key := range keys {
			index, isMember := step.roots.FindKey(key.GetPublicKey())
			hasSigned := slices.ContainsFunc(
				*step.signatures,
				func(s commitment.Signature) bool { return s.SignerIndex == index },
			)
			if isMember && !hasSigned && step.countMissing() > 0 {
				*step.signatures = append(*step.signatures, step.sign(index, key.PrivateKey))
			}
		}
		if step.countMissing() > 0 {
			break
		}
	}
	return nil
}

// CheckSignatures returns an error that matches ErrTooFewRootKeys, and names the keys that must sign next, or nil.
func (p *Proposal) CheckSignatures() error {
	steps := p.listSteps()
	for index, step := range steps {
		subject := "root keys"
		if index < len(steps)-1 {
			subject = "retiring root keys, which sign first"
		} else if index > 0 {
			subject = "new root keys"
		}
		if step.countMissing() > 0 {
			return fmt.Errorf("%w: it has %d of %d signatures of the %s",
				ErrTooFewRootKeys, len(*step.signatures), step.roots.Threshold, subject)
		}
	}
	return nil
}

// Apply returns policy under the fully signed lease. It fails if policy has another lease that is as high,
// if the lease has expired, or if it omits blocks of policy's lease.
func (p *Proposal) Apply(policy commitment.Policy, now time.Time) (commitment.Policy, error) {
	if err := errors.Join(p.CheckSignatures(), p.CheckExpiry(now)); err != nil {
		return policy, err
	}
	if bytes.Equal(policy.Lease.Encode(), p.Encode()) {
		return policy, nil
	}
	next, err := policy.AdoptLease(p.Lease)
	if err == nil && p.Size() < policy.Lease.Size() {
		return policy, fmt.Errorf("lease %d covers %d blocks, fewer than the %d of lease %d",
			p.Version, p.Size(), policy.Lease.Size(), policy.Lease.Version)
	}
	return next, err
}
