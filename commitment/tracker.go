package commitment

import (
	"errors"
	"fmt"
	"slices"
	"sync"
)

// ErrConflictingHistories reports two validly signed statements that cannot both be true. A threshold of keys has leaked or is dishonest.
var ErrConflictingHistories = errors.New("two signed histories conflict")

// PolicyTracker holds a policy that follows leases, or without root keys rotations, and never goes back. It is safe
// for concurrent use.
type PolicyTracker struct {
	onChange func(Policy)
	// updateMutex orders the calls of onChange.
	updateMutex sync.Mutex

	// initial is the trusted policy that the tracker started from.
	initial Policy

	mutex  sync.Mutex
	policy Policy
	// conflict is a valid second successor of a set that initial does not retire, or nil.
	conflict *Rotation
}

// NewPolicyTracker returns a tracker that starts from policy. onChange, unless
// it is nil, is called before AdoptLease or Extend returns, if that has adopted something or found a conflict.
func NewPolicyTracker(policy Policy, onChange func(Policy)) *PolicyTracker {
	return &PolicyTracker{initial: policy, policy: policy, onChange: onChange}
}

// GetPolicy returns the current policy.
func (t *PolicyTracker) GetPolicy() Policy {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.policy
}

// ComputeInitialID returns the ID of the set that the tracker started from. Any later set may have a second successor.
func (t *PolicyTracker) ComputeInitialID() Hash { return t.initial.ComputeCurrentID() }

// CheckConflict returns ErrConflictingHistories once Extend has seen two successors of one set.
// Only a policy that lists the real one can resolve that.
func (t *PolicyTracker) CheckConflict() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.conflict == nil {
		return nil
	}
	return fmt.Errorf("%w: signer set %v has signed two successors; get a network file that lists the real one", ErrConflictingHistories, t.conflict.RetiredID)
}

// EncodeRotations returns what ExtendEncoded needs to bring another tracker to this one's policy and conflict.
func (t *PolicyTracker) EncodeRotations() []byte {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	encoded := EncodeRotations(t.policy.Rotations...)
	if t.conflict != nil {
		encoded = append(encoded, EncodeRotations(t.conflict)...)
	}
	return encoded
}

// EncodeLease returns what AdoptLease needs to bring another tracker to this one's lease, or nil without one.
func (t *PolicyTracker) EncodeLease() []byte { return t.GetPolicy().Lease.Encode() }

// AdoptLease adopts an encoded lease and, in the same step, those of rotations that lead to its signers. It returns
// nil and keeps its lease if encoded is empty or not higher. A tracker without root keys ignores both arguments.
func (t *PolicyTracker) AdoptLease(encoded []byte, rotations ...*Rotation) (err error) {
	if t.initial.Lease == nil {
		return nil
	}
	t.updateMutex.Lock()
	defer t.updateMutex.Unlock()
	policy := t.policy
	if len(encoded) > 0 {
		lease, err := DecodeLease(encoded)
		if err == nil {
			policy, err = policy.AdoptLease(lease)
		}
		if err != nil && !errors.Is(err, ErrStaleLease) {
			return err
		}
	}
	policy, err = policy.Extend(rotations)
	t.replacePolicy(policy, t.conflict)
	return err
}

// Merge adopts the lease and the rotations of other, which derives from any file of the same network.
func (t *PolicyTracker) Merge(other Policy) error {
	return errors.Join(t.AdoptLease(other.Lease.Encode(), other.Rotations...), t.Extend(other.Rotations))
}

// replacePolicy requires updateMutex.
func (t *PolicyTracker) replacePolicy(policy Policy, conflict *Rotation) {
	hasChanged := policy.Lease != t.policy.Lease || len(policy.Rotations) > len(t.policy.Rotations) ||
		conflict != t.conflict
	t.mutex.Lock()
	t.policy = policy
	t.conflict = conflict
	t.mutex.Unlock()
	if hasChanged && t.onChange != nil {
		t.onChange(policy)
	}
}

// Extend adopts the result of Policy.Extend, and records the first conflict with it.
func (t *PolicyTracker) Extend(rotations []*Rotation) error {
	t.updateMutex.Lock()
	defer t.updateMutex.Unlock()
	policy, err := t.policy.Extend(rotations)
	conflict := t.conflict
	if conflict == nil && err == nil && policy.Lease == nil {
		conflict, err = findConflict(policy, len(t.initial.Rotations), rotations)
	}
	t.replacePolicy(policy, conflict)
	return err
}

// findConflict returns the first of candidates that names another successor than
// a rotation of policy from firstIndex on. It fails if that candidate is invalid.
func findConflict(policy Policy, firstIndex int, candidates []*Rotation) (*Rotation, error) {
	for _, candidate := range candidates {
		index := slices.IndexFunc(policy.Rotations, func(known *Rotation) bool { return known.RetiredID == candidate.RetiredID })
		if index < firstIndex || policy.Rotations[index].Successor.ComputeID(policy.NetworkID) == candidate.Successor.ComputeID(policy.NetworkID) {
			continue
		}
		policy.Rotations = policy.Rotations[:index]
		if _, err := policy.Extend([]*Rotation{candidate}); err != nil {
			return nil, err
		}
		return candidate, nil
	}
	return nil, nil
}

// ExtendEncoded is like Extend, for the result of EncodeRotations.
func (t *PolicyTracker) ExtendEncoded(encoded []byte) error {
	rotations, err := DecodeRotations(encoded)
	if err != nil {
		return err
	}
	return t.Extend(rotations)
}
