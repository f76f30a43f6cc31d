package commitment

import "sync"

// PolicyTracker holds a policy that follows rotations, and never goes back. It is safe for concurrent use.
type PolicyTracker struct {
	onRotation func(Policy)
	// extendMutex orders the calls of onRotation.
	extendMutex sync.Mutex

	mutex  sync.Mutex
	policy Policy
}

// NewPolicyTracker returns a tracker that starts from policy. onRotation, unless
// it is nil, gets each new policy to store before Extend returns.
func NewPolicyTracker(policy Policy, onRotation func(Policy)) *PolicyTracker {
	return &PolicyTracker{policy: policy, onRotation: onRotation}
}

// GetPolicy returns the current policy.
func (t *PolicyTracker) GetPolicy() Policy {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.policy
}

// Extend adopts the result of Policy.Extend.
func (t *PolicyTracker) Extend(rotations []*Rotation) error {
	t.extendMutex.Lock()
	defer t.extendMutex.Unlock()
	previous := t.GetPolicy()
	policy, err := previous.Extend(rotations)
	t.mutex.Lock()
	t.policy = policy
	t.mutex.Unlock()
	if len(policy.Rotations) > len(previous.Rotations) && t.onRotation != nil {
		t.onRotation(policy)
	}
	return err
}

// ExtendEncoded is like Extend, for the result of EncodeRotations.
func (t *PolicyTracker) ExtendEncoded(encoded []byte) error {
	rotations, err := DecodeRotations(encoded)
	if err != nil {
		return err
	}
	return t.Extend(rotations)
}
