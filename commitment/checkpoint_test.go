package commitment_test

import (
	"bytes"
	"crypto/ed25519"
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
)

func TestCheckpointLayout(t *testing.T) {
	checkpoint := &commitment.Checkpoint{
		Size: 0x0102, Root: commitment.Hash{0xaa}, Time: 0x0304,
		PendingCount: 5, PendingRoot: commitment.Hash{0xbb}, Unconfirmed: []commitment.Hash{{0xcc}},
	}
	zeros := strings.Repeat("00", 31)
	body, _ := hex.DecodeString("02" + "0000000000000102" + "aa" + zeros + "0000000000000304" + "0005" + "bb" + zeros + "01" + "cc" + zeros)
	signature := ed25519.Sign(signers.Keys[2], slices.Concat([]byte("nuvola checkpoint\n"), policy.NetworkID[:], body))
	checkpoint.Signatures = append(checkpoint.Signatures, checkpoint.Sign(policy.NetworkID, 2, signers.Keys[2]))
	if actual, expected := checkpoint.Encode(), slices.Concat(body, []byte{1, 2}, signature); !bytes.Equal(actual, expected) {
		t.Errorf("encoding is %x, expected %x", actual, expected)
	}
	if !checkpoint.IsUnconfirmed(commitment.Hash{0xcc}) || checkpoint.IsUnconfirmed(commitment.Hash{0xcc, 31: 1}) {
		t.Error("IsUnconfirmed does not compare the whole hash")
	}
}

func TestVersion1CheckpointVerifiesAndProvesNoUnconfirmedBlock(t *testing.T) {
	data := signers.BuildCheckpoint(hashes[:10], nil, hashes[10]).Encode()[:84+8]
	data[0] = 1
	message := slices.Concat([]byte("nuvola checkpoint\n"), policy.NetworkID[:], data)
	data = append(data, 3)
	for index, key := range signers.Keys[:3] {
		data = append(append(data, byte(index)), ed25519.Sign(key, message)...)
	}
	checkpoint, err := commitment.DecodeCheckpoint(data)
	expectError(t, "DecodeCheckpoint", err, nil)
	state, err := new(commitment.State).Apply(policy, &commitment.Delta{Checkpoint: checkpoint, Hashes: hashes[:10]})
	expectError(t, "Apply", err, nil)
	expectError(t, "CheckBlock", state.CheckBlock(10, hashes[10], nil), commitment.ErrNotCommitted)
	if actual := state.Checkpoint().Encode(); !bytes.Equal(actual, data) {
		t.Errorf("encoding is %x, expected %x", actual, data)
	}
}

func TestUnconfirmedBlocksAreProvenAtTheirOwnNumbers(t *testing.T) {
	state := signers.BuildState(t, hashes[:10], hashes[10:12], hashes[12:17]...)
	for number := uint64(12); number < 17; number++ {
		proof, err := state.ProveBlock(number, nil)
		expectError(t, "ProveBlock", err, nil)
		expectError(t, "CheckBlock", state.CheckBlock(number, hashes[number], nil), nil)
		expectError(t, "own number", state.Checkpoint().CheckInclusion(number, hashes[number], proof), nil)
		expectError(t, "lower number", state.Checkpoint().CheckInclusion(number-1, hashes[number], proof), commitment.ErrMismatch)
		expectError(t, "padded proof", state.Checkpoint().CheckInclusion(number, hashes[number], hashes[:1]), commitment.ErrMismatch)
		if actual, _ := state.FindNumber(hashes[number]); actual != number {
			t.Errorf("FindNumber returned %d, expected %d", actual, number)
		}
	}
}

func TestEveryCheckpointByteIsAuthenticated(t *testing.T) {
	data := signers.BuildCheckpoint(hashes[:10], hashes[10:12], hashes[12:17]...).Encode()
	for index := range data {
		_, err := commitment.DecodeCheckpoint(data[:index])
		expectError(t, "truncated checkpoint", err, commitment.ErrMalformed)
		for _, mask := range []byte{0x01, 0x80} {
			corrupt := slices.Clone(data)
			corrupt[index] ^= mask
			if checkpoint, err := commitment.DecodeCheckpoint(corrupt); err == nil && policy.Verify(checkpoint) == nil {
				t.Errorf("checkpoint verifies with mask %#x applied to byte %d", mask, index)
			}
		}
	}
	_, err := commitment.DecodeCheckpoint(append(data, 0))
	expectError(t, "trailing byte", err, commitment.ErrMalformed)
}

func TestPolicyRejectsInvalidSignatures(t *testing.T) {
	checkpoint := signers.BuildCheckpoint(hashes[:10], nil)
	expectError(t, "valid signatures", policy.Verify(checkpoint), nil)
	valid, foreign := checkpoint.Signatures, commitmenttest.NewSigners(2)
	otherNetwork := commitment.Policy{NetworkID: foreign.Network.ID, SignerSets: policy.SignerSets}
	expectError(t, "other network", otherNetwork.Verify(checkpoint), commitment.ErrSignature)
	for name, signatures := range map[string][]commitment.Signature{
		"too few":            valid[:2],
		"duplicate":          {valid[0], valid[1], valid[0]},
		"relabelled":         {valid[0], valid[1], {SignerIndex: 2, Bytes: valid[0].Bytes}},
		"foreign":            {valid[0], valid[1], checkpoint.Sign(policy.NetworkID, 2, foreign.Keys[2])},
		"index out of range": {valid[0], valid[1], checkpoint.Sign(policy.NetworkID, 4, signers.Keys[3])},
	} {
		checkpoint.Signatures = signatures
		expectError(t, name, policy.Verify(checkpoint), commitment.ErrSignature)
	}
	checkpoint.Signatures = nil
	if (commitment.Policy{SignerSets: []commitment.SignerSet{{Keys: policy.SignerSets[0].Keys}}}).Verify(checkpoint) == nil {
		t.Error("a policy with threshold 0 accepted an unsigned checkpoint")
	}
}

func TestSignerRotation(t *testing.T) {
	successors := commitmenttest.NewSigners(2)
	successors.Network.ID = policy.NetworkID
	successors.Network.SignerSets[0].FromSize = 100
	rotated := commitment.Policy{NetworkID: policy.NetworkID, SignerSets: slices.Concat(policy.SignerSets, successors.Network.SignerSets)}
	for _, test := range []struct{ size, committedCount int }{{50, 50}, {90, 99}, {90, 100}, {90, 101}, {101, 101}} {
		responsible, other := signers, successors
		if test.committedCount >= 100 {
			responsible, other = successors, signers
		}
		final, pending := hashes[:test.size], hashes[test.size:test.committedCount]
		expectError(t, "responsible set", rotated.Verify(responsible.BuildCheckpoint(final, pending)), nil)
		expectError(t, "other set", rotated.Verify(other.BuildCheckpoint(final, pending)), commitment.ErrSignature)
	}
	expectError(t, "unconfirmed block of the next set", rotated.Verify(signers.BuildCheckpoint(hashes[:99], nil, hashes[99:101]...)), commitment.ErrSignature)
	expectError(t, "removed set", successors.Network.Policy().Verify(signers.BuildCheckpoint(hashes[:50], nil)), commitment.ErrSignature)
}

func FuzzDecodeCheckpoint(f *testing.F) {
	f.Add(signers.BuildCheckpoint(hashes[:10], hashes[10:12], hashes[12]).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if checkpoint, err := commitment.DecodeCheckpoint(data); err != nil {
			expectError(t, "DecodeCheckpoint", err, commitment.ErrMalformed)
		} else if !bytes.Equal(checkpoint.Encode(), data) {
			t.Fatal("encoding is not canonical")
		}
	})
}
