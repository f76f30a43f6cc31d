// Package rotation takes a change of the signer set through its three steps: a
// proposal, the signatures of a threshold of the current set and of the root keys, and publication.
package rotation

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
	"github.com/nuvola-mesh/nuvola/internal/publish/lease"
	"github.com/nuvola-mesh/nuvola/internal/publish/signer"
	"github.com/nuvola-mesh/nuvola/network"
)

// keyProofTimeout bounds the wait for a new signer that is down.
const keyProofTimeout = 3 * time.Second

// ErrSignedAnother means that a key has signed a different successor of the same set.
var ErrSignedAnother = errors.New("the key has signed another successor of this signer set")

// ErrUnprovenKeys means that the last signature is withheld. Whoever holds a complete rotation can make wallets follow it.
var ErrUnprovenKeys = errors.New("the last signature needs a run of this command that reaches the new signers")

// Change is the difference between a signer set and its successor.
type Change struct {
	AddedKeys, RemovedKeys []ed25519.PublicKey
	// Threshold and SignerURLs stay as they are if they are zero.
	Threshold  int
	SignerURLs []string
}

// Proposal is a rotation file that is valid, except that it may lack signatures.
type Proposal struct {
	*network.RotationFile
	// Before is the policy whose current set the rotation retires. It has no lease.
	Before commitment.Policy
	// LeaseProposal is the file's lease, once OpenLease has verified or created it.
	LeaseProposal *lease.Proposal
}

// Propose applies change to the current set of policy, whose signers are at signerURLs unless a rotation lists them.
func Propose(policy commitment.Policy, signerURLs []string, change Change) (*Proposal, error) {
	if policy.LacksRotations() {
		return nil, fmt.Errorf(
			"the rotations that lead to the signers of lease %d are unknown: run 'nuvola network refresh'",
			policy.GetLeaseVersion(),
		)
	}
	set := commitment.SignerSet{Threshold: policy.GetCurrentSet().Threshold, Keys: slices.Clone(policy.GetCurrentSet().Keys)}
	for _, key := range change.RemovedKeys {
		index, isMember := set.FindKey(key)
		if !isMember {
			return nil, fmt.Errorf("the removed key %x is not in the current signer set", key)
		}
		set.Keys = slices.Delete(set.Keys, int(index), int(index)+1)
	}
	set.Keys = append(set.Keys, change.AddedKeys...)
	if change.Threshold != 0 {
		set.Threshold = change.Threshold
	} else if 2*set.Threshold <= len(set.Keys) {
		return nil, fmt.Errorf("the current threshold %d is no majority of %d keys, so the new threshold must be given", set.Threshold, len(set.Keys))
	}
	if len(change.SignerURLs) > 0 {
		signerURLs = change.SignerURLs
	} else if len(policy.Rotations) > 0 {
		signerURLs = signer.ListURLs(policy, nil)
	}
	if len(signerURLs) < set.Threshold {
		return nil, fmt.Errorf("the new signer set has %d URLs, expected at least its threshold of %d", len(signerURLs), set.Threshold)
	}
	rotation := &commitment.Rotation{RetiredID: policy.ComputeCurrentID(), Successor: set, SignerURLs: signerURLs}
	return Open(policy, &network.RotationFile{NetworkID: policy.NetworkID, Earlier: policy.Rotations, Rotation: rotation})
}

// Open verifies file against policy, which may lack earlier rotations or have this one already.
func Open(policy commitment.Policy, file *network.RotationFile) (*Proposal, error) {
	if file.NetworkID != policy.NetworkID {
		return nil, fmt.Errorf("the rotation is for network %v, expected %v", file.NetworkID, policy.NetworkID)
	}
	policy, err := policy.WithoutLease().Extend(file.Earlier)
	p := &Proposal{RotationFile: file, Before: policy}
	if index := slices.IndexFunc(policy.Rotations, func(known *commitment.Rotation) bool { return known.RetiredID == file.Rotation.RetiredID }); index >= 0 {
		p.Before.Rotations = policy.Rotations[:index]
	}
	if err := errors.Join(err, p.checkConflict(policy), p.Before.CheckProposal(file.Rotation)); err != nil {
		return nil, fmt.Errorf("invalid rotation: %w", err)
	}
	return p, nil
}

// OpenLease verifies the file's lease against policy. If the file has none, it adds the one that follows policy's,
// valid for duration from now. That keeps the tree, because the retiring keys may have forged the mesh's.
func (p *Proposal) OpenLease(policy commitment.Policy, duration time.Duration) (err error) {
	switch {
	case p.isAppliedIn(policy):
		p.LeaseProposal, err = lease.Open(policy, policy.Lease)
		return err
	case p.Lease == nil:
		p.LeaseProposal = lease.Propose(policy, policy.Lease.Tree, time.Now().Add(duration))
		p.Lease = p.LeaseProposal.Lease
		p.Lease.Signers = p.Rotation.Successor
		p.Lease.IsRotated = true
		return nil
	}
	if p.LeaseProposal, err = lease.Open(policy, p.Lease); err != nil {
		return explainUnusableLease(err)
	}
	if !p.Lease.IsRotated || p.Lease.Signers.ComputeID(p.NetworkID) != p.ComputeSuccessorID() {
		return explainUnusableLease(errors.New("it names other signers than the rotation"))
	}
	return nil
}

func explainUnusableLease(err error) error {
	return fmt.Errorf(`the rotation file's lease is unusable; delete its field "lease" to start another: %w`, err)
}

// isAppliedIn reports whether the lease of policy names the proposed set, or a later one.
func (p *Proposal) isAppliedIn(policy commitment.Policy) bool {
	return policy.ComputeCurrentID() == p.ComputeSuccessorID() ||
		len(policy.ListRotationsFrom(p.ComputeSuccessorID())) > 0
}

// ComputeSuccessorID returns the ID of the proposed set.
func (p *Proposal) ComputeSuccessorID() commitment.Hash {
	return p.Rotation.Successor.ComputeID(p.NetworkID)
}

// checkConflict fails if policy has another successor of the retired set.
func (p *Proposal) checkConflict(policy commitment.Policy) error {
	if known := policy.ListRotationsFrom(p.Rotation.RetiredID); len(known) > 0 && known[0].Successor.ComputeID(p.NetworkID) != p.ComputeSuccessorID() {
		return fmt.Errorf("signer set %v has already been replaced by set %v", p.Rotation.RetiredID, known[0].Successor.ComputeID(p.NetworkID))
	}
	return nil
}

func (p *Proposal) checkKeyProofs() error {
	return p.Rotation.Successor.CheckKeyProofs(p.NetworkID, p.KeyProofs)
}

// CollectKeyProofs asks the new signers to prove their keys, unless the file has enough proofs.
func (p *Proposal) CollectKeyProofs(ctx context.Context) (err error) {
	if p.checkKeyProofs() == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, keyProofTimeout)
	defer cancel()
	proposed := p.Before
	proposed.Rotations = append(slices.Clip(proposed.Rotations), p.Rotation)
	p.KeyProofs, err = signer.NewCollector(nil, nil, nil).CollectKeyProofs(ctx, proposed)
	return err
}

// CountMissingSignatures returns how many more members must sign.
func (p *Proposal) CountMissingSignatures() int {
	return max(p.Before.GetCurrentSet().Threshold-len(p.Rotation.Signatures), 0)
}

// Sign adds the signature of key, if that is needed. It first records the successor
// in the signer's dataDirectory: a majority that signs only one successor each cannot
// split the network. shouldReplace overrides the record of an abandoned proposal.
func (p *Proposal) Sign(key ed25519.PrivateKey, dataDirectory string, shouldReplace bool) error {
	index, isMember := p.Before.GetCurrentSet().FindKey(key.Public().(ed25519.PublicKey))
	if !isMember {
		return fmt.Errorf("key %x is not in the signer set that the rotation retires", key.Public())
	}
	if p.CountMissingSignatures() == 0 || slices.ContainsFunc(p.Rotation.Signatures, func(s commitment.Signature) bool { return s.SignerIndex == index }) {
		return nil
	}
	seen, err := signer.LoadPolicy(p.Before, dataDirectory)
	if err := errors.Join(err, p.checkConflict(seen)); err != nil {
		return err
	}
	if err := p.checkKeyProofs(); err != nil && p.CountMissingSignatures() == 1 {
		return fmt.Errorf("%w: %w", ErrUnprovenKeys, err)
	}
	if err := p.recordSuccessor(dataDirectory, shouldReplace); err != nil {
		return err
	}
	p.Rotation.Signatures = append(p.Rotation.Signatures, p.Rotation.Sign(p.NetworkID, index, key))
	return nil
}

func (p *Proposal) recordSuccessor(dataDirectory string, shouldReplace bool) error {
	path, record := filepath.Join(dataDirectory, fmt.Sprintf("successor-of-%x", p.Rotation.RetiredID[:8])), fmt.Appendln(nil, p.ComputeSuccessorID())
	if shouldReplace {
		return atomicfile.Write(path, record, 0o644)
	}
	if err := atomicfile.Create(path, record, 0o644); !errors.Is(err, fs.ErrExist) {
		return err
	}
	stored, err := os.ReadFile(path)
	if err == nil && !bytes.Equal(stored, record) {
		return fmt.Errorf("%w, according to %s", ErrSignedAnother, path)
	}
	return err
}
