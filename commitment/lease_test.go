package commitment_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
)

func TestLeaseTreeVerifiesProofsOfEveryOtherSize(t *testing.T) {
	const maxSize = 40
	hashes := commitmenttest.GenerateHashes(1, maxSize)
	for proofSize := 1; proofSize <= maxSize; proofSize++ {
		state := signers.BuildState(t, hashes[:proofSize], nil)
		for leaseSize := range maxSize + 1 {
			tree := new(commitment.Tree).Append(hashes[:leaseSize]).Pin()
			if tree.Root() != commitment.ComputeRoot(hashes[:leaseSize]) || state.FinalTree().Contradicts(&tree) {
				t.Fatalf("the peaks of size %d disagree with the tree of size %d", leaseSize, proofSize)
			}
			for number := range uint64(min(proofSize, leaseSize)) {
				proof, _ := state.ProveBlock(number, nil)
				isValid := tree.CheckInclusion(number, hashes[number], proof) == nil
				if isValid != tree.CanCheckProof(number, uint64(proofSize)) || !isValid && proofSize >= leaseSize {
					t.Fatalf(
						"block %d of size %d under a lease of size %d: is valid %v",
						number,
						proofSize,
						leaseSize,
						isValid,
					)
				}
				expectError(
					t,
					"other hash",
					tree.CheckInclusion(number, commitment.Hash{1}, proof),
					commitment.ErrMismatch,
				)
			}
		}
	}
}

func TestLeaseTreeRefusesEveryChangedHashOfATile(t *testing.T) {
	const leaseSize = 2*commitment.TileSize + 75
	hashes := commitmenttest.GenerateHashes(1, 4*commitment.TileSize)
	tree, state := new(commitment.Tree).Append(hashes[:leaseSize]).Pin(), signers.BuildState(t, hashes, nil)
	for number := range uint64(len(hashes)) {
		index := number / commitment.TileSize
		tile, _ := state.GetTile(index)
		proof, _ := state.ProveTile(index)
		expectError(t, "tile", tree.CheckTile(index, tile, proof), nil)
		tile[number%commitment.TileSize] = commitment.Hash{1}
		if err := tree.CheckTile(index, tile, proof); (err != nil) != (number < leaseSize) {
			t.Fatalf("changing block %d gives error %v, expected one only below %d", number, err, leaseSize)
		}
	}
}

func TestRotationTakesEffectOnlyWithItsLease(t *testing.T) {
	a := commitmenttest.NewSigners(1)
	b, rival := a.Rotate(2), a.Rotate(9)
	tracker := commitment.NewPolicyTracker(a.Network.Policy(), nil)
	for _, successor := range []*commitmenttest.Signers{rival, b} {
		expectError(t, "rotation", tracker.Extend(successor.Network.SignerRotations), nil)
		expectError(
			t,
			"successor",
			tracker.GetPolicy().Verify(successor.BuildCheckpoint(nil, nil)),
			commitment.ErrSignature,
		)
	}
	expectError(t, "lease", tracker.AdoptLease(b.Network.Lease.Encode()), nil)
	for _, successor := range []*commitmenttest.Signers{rival, b.Rotate(3), rival} {
		expectError(t, "rotation", tracker.Extend(successor.Network.SignerRotations), nil)
	}
	policy := tracker.GetPolicy()
	expectError(t, "conflict", tracker.CheckConflict(), nil)
	expectError(t, "leased set", policy.Verify(b.BuildCheckpoint(nil, nil)), nil)
	expectError(t, "revoked set", policy.Verify(a.BuildCheckpoint(nil, nil)), commitment.ErrRetiredSigners)
	if !bytes.Equal(commitment.EncodeRotations(policy.Rotations...), encodeChain(b)) || policy.GetGeneration() != 2 {
		t.Errorf(
			"policy has %d rotations at generation %d, expected only the leased one",
			len(policy.Rotations),
			policy.GetGeneration(),
		)
	}
}

func TestStateThatContradictsTheLeaseIsReplaced(t *testing.T) {
	hashes := commitmenttest.GenerateHashes(1, 600)
	forged := slices.Concat(hashes[:299], commitmenttest.GenerateHashes(2, 700))
	forgedState := signers.BuildState(t, forged, nil)
	renewed := signers.Renew(hashes[:300], commitmenttest.DefaultExpiry).Network.Policy()
	_, err := new(commitment.State).Apply(renewed, forgedState.BuildDelta(0))
	expectError(t, "forged delta", err, commitment.ErrConflictingHistories)
	state, err := forgedState.Apply(renewed, signers.BuildDelta(hashes, nil))
	expectError(t, "smaller delta", err, nil)
	if !state.Supersedes(forgedState) || forgedState.Supersedes(state) {
		t.Error("the forged state takes precedence over the lease's")
	}
}

func FuzzDecodeLease(f *testing.F) {
	renewed := signers.Renew(commitmenttest.GenerateHashes(1, 11), commitmenttest.DefaultExpiry)
	valid := [][]byte{renewed.Network.Lease.Encode(), signers.Rotate(2).RotateRoots(3).Network.Lease.Encode()}
	for _, encoded := range valid {
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		lease, err := commitment.DecodeLease(encoded)
		if err != nil {
			expectError(t, "decoding", err, commitment.ErrMalformed)
			return
		}
		if !bytes.Equal(lease.Encode(), encoded) {
			t.Fatalf("%x encodes as %x", encoded, lease.Encode())
		}
		// Only the order of the final signatures is outside of what they cover.
		unsigned := *lease
		unsigned.Signatures = nil
		body := unsigned.Encode()
		isKnown := slices.ContainsFunc(
			valid,
			func(known []byte) bool { return bytes.HasPrefix(known, body[:len(body)-1]) },
		)
		if _, err := signers.Network.Policy().AdoptLease(lease); err == nil && !isKnown {
			t.Fatalf("lease %x verifies, although the root keys did not sign it", encoded)
		}
	})
}
