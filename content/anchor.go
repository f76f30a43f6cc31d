package content

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// Anchor is what a verifier trusts: a signer threshold, a pinned root or one
// block hash. Anchors are safe for concurrent use.
type Anchor interface {
	openCheckpoint(encoded []byte) (openedCheckpoint, error)
	checkInclusion(checkpoint openedCheckpoint, number uint64, hash ledger.Hash, proof []ledger.Hash) error
	// checkAbsence reports whether it has verified proof, which needs trust in the signers of evidence.
	checkAbsence(evidence *Evidence, hash ledger.Hash, proof []byte) (bool, error)
	// verifyRunRoot checks that the signers of evidence have signed root.
	verifyRunRoot(evidence *Evidence, root *commitment.RunRoot) error
}

// openedCheckpoint is a decoded checkpoint, and what the anchor trusted when it read it.
type openedCheckpoint struct {
	*commitment.Checkpoint
	// generation is Evidence.SignerGeneration. It is 0 unless the anchor vouches for the checkpoint.
	generation int
	// lease is the one whose tree the blocks must match, or nil.
	lease *commitment.Lease
	// leaseErr is why only the lease's tree counts, or nil.
	leaseErr error
}

// ErrOutsideAnchor means that a block cannot be checked against a pinned root or a lease's,
// because it is newer than the root or the peer's tree is older. The peer is
// not at fault.
var ErrOutsideAnchor = errors.New("block is outside the pinned tree")

// errUnconfirmedRoot marks a mismatch with a pinned root that no proof has matched yet.
var errUnconfirmedRoot = errors.New("the pinned root or size may be wrong")

// verifiedCheckpointCount covers the checkpoints that circulate at one time.
const verifiedCheckpointCount = 4

type verifiedCheckpoint struct {
	encoded    []byte
	checkpoint *commitment.Checkpoint
	generation int
}

type signerAnchor struct {
	signers *commitment.PolicyTracker

	mutex    sync.Mutex
	verified [verifiedCheckpointCount]verifiedCheckpoint // Newest insertion first.
}

// TrustSigners returns the anchor that accepts checkpoints signed under policy.
func TrustSigners(policy commitment.Policy) Anchor {
	return TrustRotatingSigners(commitment.NewPolicyTracker(policy, nil))
}

// TrustRotatingSigners is like TrustSigners, with the policy that signers has at the time of each check.
// Neither uses a clock, so both ignore the expiry of a lease. Wallets use TrustLeasedSigners.
func TrustRotatingSigners(signers *commitment.PolicyTracker) Anchor {
	return &signerAnchor{signers: signers}
}

func (a *signerAnchor) openCheckpoint(encoded []byte) (openedCheckpoint, error) {
	return a.verifyCheckpoint(a.signers.GetPolicy(), encoded)
}

func (a *signerAnchor) verifyCheckpoint(policy commitment.Policy, encoded []byte) (openedCheckpoint, error) {
	generation := policy.GetGeneration()
	a.mutex.Lock()
	verified := a.verified
	a.mutex.Unlock()
	for _, entry := range verified {
		if entry.generation == generation && bytes.Equal(entry.encoded, encoded) {
			return openedCheckpoint{Checkpoint: entry.checkpoint, generation: generation}, nil
		}
	}
	checkpoint, err := commitment.DecodeCheckpoint(encoded)
	if err != nil {
		return openedCheckpoint{}, err
	}
	if err := policy.Verify(checkpoint); err != nil {
		return openedCheckpoint{}, err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	copy(a.verified[1:], a.verified[:])
	a.verified[0] = verifiedCheckpoint{bytes.Clone(encoded), checkpoint, generation}
	return openedCheckpoint{Checkpoint: checkpoint, generation: generation}, nil
}

func (*signerAnchor) checkInclusion(checkpoint openedCheckpoint, number uint64, hash ledger.Hash, proof []ledger.Hash) error {
	return checkpoint.CheckInclusion(number, hash, proof)
}

func (a *signerAnchor) checkAbsence(evidence *Evidence, hash ledger.Hash, proof []byte) (bool, error) {
	policy := a.signers.GetPolicy()
	if evidence.SignerGeneration != policy.GetGeneration() {
		return false, commitment.ErrRetiredSigners // A concurrent fetch has seen other signers.
	}
	err := policy.CheckAbsence(evidence.Checkpoint, hash, proof)
	return err == nil, markForged(err, commitment.ErrMalformed)
}

// unsignedAnchor reads a checkpoint only for the shape of its tree.
type unsignedAnchor struct{}

func (unsignedAnchor) openCheckpoint(encoded []byte) (openedCheckpoint, error) {
	checkpoint, err := commitment.DecodeCheckpoint(encoded)
	return openedCheckpoint{Checkpoint: checkpoint}, err
}

func (unsignedAnchor) checkAbsence(*Evidence, ledger.Hash, []byte) (bool, error) { return false, nil }

type hashAnchor struct {
	unsignedAnchor
	hash ledger.Hash
}

// TrustHash returns the anchor that accepts only the block with the given hash.
func TrustHash(hash ledger.Hash) Anchor {
	return hashAnchor{hash: hash}
}

func (a hashAnchor) checkInclusion(_ openedCheckpoint, _ uint64, hash ledger.Hash, _ []ledger.Hash) error {
	if hash != a.hash {
		return fmt.Errorf("block hash %v is not the trusted hash %v", hash, a.hash)
	}
	return nil
}

type rootAnchor struct {
	unsignedAnchor
	size uint64
	root ledger.Hash
	tree atomic.Pointer[commitment.PinnedTree]
}

// TrustRoot returns the anchor that accepts the blocks of the tree with the
// given size and root. It must verify block size-1 before any other, because
// that block's proof reveals the subtree roots that the other proofs lead to.
func TrustRoot(size uint64, root ledger.Hash) Anchor {
	return &rootAnchor{size: size, root: root}
}

func (a *rootAnchor) checkInclusion(checkpoint openedCheckpoint, number uint64, hash ledger.Hash, proof []ledger.Hash) error {
	if number >= a.size || checkpoint.Size < a.size {
		return ErrOutsideAnchor
	}
	if tree := a.tree.Load(); tree != nil {
		return tree.CheckInclusion(number, hash, proof)
	}
	if number != a.size-1 {
		return fmt.Errorf("%w: verify block %d first", ErrOutsideAnchor, a.size-1)
	}
	tree, err := commitment.NewPinnedTree(a.size, a.root, hash, proof, checkpoint.Size)
	if err != nil {
		return fmt.Errorf("%w; %w", err, errUnconfirmedRoot)
	}
	a.tree.Store(tree)
	return nil
}
