package commitment_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/network"
)

// rotationVectorsPath holds the vectors that this package and sdk/js both run.
const rotationVectorsPath = "testdata/rotations.json"

var shouldUpdate = flag.Bool("update", false, "regenerate the vectors in testdata")

type rotationVectors struct {
	Networks map[string]json.RawMessage `json:"networks"`
	// Checkpoints has one checkpoint of each signer set.
	Checkpoints map[string][]byte         `json:"checkpoints"`
	Vectors     map[string]rotationVector `json:"vectors"`
}

// rotationVector gives Rotations to a verifier of Network. It then accepts the
// checkpoints that Accepted names and no others. Error is part of the error message, if any.
type rotationVector struct {
	Network   string `json:"network"`
	Accepted  string `json:"accepted"`
	Error     string `json:"error,omitempty"`
	Rotations []byte `json:"rotations"`
}

// conflictVectorName is the only vector after which a verifier reports a conflict.
const conflictVectorName = "conflicting rotation"

func encodeChain(signers *commitmenttest.Signers) []byte {
	return commitment.EncodeRotations(signers.Network.SignerRotations...)
}

func generateRotationVectors() rotationVectors {
	a := commitmenttest.NewSigners(1).WithoutLease()
	b, x := a.Rotate(2), a.Rotate(9)
	c := b.Rotate(3)
	first, second := encodeChain(b), encodeChain(c)[len(encodeChain(b)):]
	// editRotation changes a rotation from signers, before or after they sign it.
	editRotation := func(signers *commitmenttest.Signers, isSigned bool, edit func(*commitment.Rotation)) []byte {
		next := signers.Rotate(4)
		rotation := next.Network.SignerRotations[len(signers.Network.SignerRotations)]
		if edit(rotation); isSigned {
			signers.SignRotation(rotation)
		}
		return encodeChain(next)
	}
	foreign, twoSets, onlyB := commitmenttest.NewSigners(1), *a.Network, *a.Network
	foreign.Network.ID[0]++
	onlyB.SignerSets = []commitment.SignerSet{b.Network.Policy().GetCurrentSet()}
	twoSets.SignerSets = slices.Concat(a.Network.SignerSets, onlyB.SignerSets)
	twoSets.SignerSets[1].FromSize = 100
	// Set S shares the three keys of A that sign.
	s := a.Rotate(5)
	copy(s.Keys, a.Keys[:3])
	copy(s.Network.SignerRotations[0].Successor.Keys, a.Network.SignerSets[0].Keys[:3])
	a.SignRotation(s.Network.SignerRotations[0])

	file := rotationVectors{map[string]json.RawMessage{}, map[string][]byte{}, map[string]rotationVector{
		"no rotation":                         {"A", "A", "", []byte{}},
		"one rotation":                        {"A", "B", "", first},
		"two rotations":                       {"A", "C", "", encodeChain(c)},
		"shared threshold of keys":            {"A", "S", "", encodeChain(s)},
		"withheld first rotation":             {"A", "A", "", second},
		"repeated rotation":                   {"A", "C", "", slices.Concat(first, first, second, first)},
		"conflicting rotation":                {"A", "B", "", slices.Concat(first, encodeChain(x))},
		"unsigned second successor":           {"A", "B", "does not verify", slices.Concat(first, editRotation(a, false, func(r *commitment.Rotation) { r.Successor.Threshold = 2 }))},
		"rotation in the file":                {"A, then B", "C", "", encodeChain(c)},
		"conflict with the file":              {"A, then B", "B", "", encodeChain(x)},
		"last of two sets rotates":            {"A and B", "C", "", second},
		"first of two sets cannot rotate":     {"A and B", "A", "", encodeChain(x)},
		"file that starts within the chain":   {"B", "C", "", encodeChain(c)},
		"other network":                       {"A", "A", "", encodeChain(foreign.Rotate(2))},
		"other network with this set ID":      {"A", "A", "does not verify", editRotation(foreign, true, func(r *commitment.Rotation) { r.RetiredID = a.Network.Policy().ComputeCurrentID() })},
		"below the threshold":                 {"A", "B", "threshold is 3", editRotation(b, false, func(r *commitment.Rotation) { r.Signatures = r.Signatures[:2] })},
		"duplicate signature":                 {"A", "A", "duplicate signer index", editRotation(a, false, func(r *commitment.Rotation) { r.Signatures[2] = r.Signatures[0] })},
		"changed threshold":                   {"A", "A", "does not verify", editRotation(a, false, func(r *commitment.Rotation) { r.Successor.Threshold = 1 })},
		"changed URL":                         {"A", "A", "does not verify", editRotation(a, false, func(r *commitment.Rotation) { r.SignerURLs = []string{"http://a.test"} })},
		"threshold of 0":                      {"A", "A", "threshold is 0", editRotation(a, true, func(r *commitment.Rotation) { r.Successor.Threshold = 0 })},
		"threshold above the key count":       {"A", "A", "threshold is 5", editRotation(a, true, func(r *commitment.Rotation) { r.Successor.Threshold = 5 })},
		"duplicate key":                       {"A", "A", "duplicate", editRotation(a, true, func(r *commitment.Rotation) { r.Successor.Keys[1] = r.Successor.Keys[0] })},
		"return to a retired set":             {"A", "B", "earlier one", encodeChain(b.Rotate(1))},
		"return to a set that was rotated in": {"A", "C", "earlier one", encodeChain(c.Rotate(2))},
		"truncation":                          {"A", "A", "truncated", first[:len(first)-1]},
		"unknown format":                      {"A", "A", "may need an upgrade", append([]byte{2}, first[1:]...)},
	}}
	for name, config := range map[string]*network.Config{"A": a.Network, "A, then B": b.Network, "A and B": &twoSets, "B": &onlyB} {
		file.Networks[name], _ = config.Encode()
	}
	for name, signers := range map[string]*commitmenttest.Signers{"A": a, "B": b, "C": c, "S": s, "X": x} {
		checkpoint := &commitment.Checkpoint{Size: 10, Time: 1}
		signers.Sign(checkpoint)
		file.Checkpoints[name] = checkpoint.Encode()
	}
	return file
}

func TestRotationVectors(t *testing.T) {
	file := generateRotationVectors()
	encoded, err := json.MarshalIndent(file, "", " ")
	expectError(t, "encoding", err, nil)
	if *shouldUpdate {
		expectError(t, "writing", os.WriteFile(rotationVectorsPath, encoded, 0o644), nil)
	}
	if stored, _ := os.ReadFile(rotationVectorsPath); !bytes.Equal(stored, encoded) {
		t.Errorf("%s is outdated: run this test with -update", rotationVectorsPath)
	}
	for name, vector := range file.Vectors {
		config, err := network.Parse(file.Networks[vector.Network])
		expectError(t, name, err, nil)
		tracker := commitment.NewPolicyTracker(config.Policy(), nil)
		if err := tracker.ExtendEncoded(vector.Rotations); (err == nil) != (vector.Error == "") || !strings.Contains(fmt.Sprint(err), vector.Error) {
			t.Errorf("%s: error is %v, expected %q", name, err, vector.Error)
		}
		restored := commitment.NewPolicyTracker(config.Policy(), nil)
		expectError(t, name, restored.ExtendEncoded(tracker.EncodeRotations()), nil)
		if err := restored.CheckConflict(); (err != nil) != (name == conflictVectorName) {
			t.Errorf("%s: the conflict is %v", name, err)
		}
		for setName, encoded := range file.Checkpoints {
			checkpoint, _ := commitment.DecodeCheckpoint(encoded)
			if err := tracker.GetPolicy().Verify(checkpoint); (err == nil) != (setName == vector.Accepted) {
				t.Errorf("%s: the checkpoint of set %s gives error %v, expected only set %s to verify", name, setName, err, vector.Accepted)
			}
		}
	}
}

func TestStateOfRetiredSignersIsExtendedOrReplaced(t *testing.T) {
	retired := commitmenttest.NewSigners(1)
	current := retired.Rotate(2)
	for _, policy := range []commitment.Policy{retired.Network.Policy().WithoutLease(), current.Network.Policy()} {
		checkStateReplacement(t, policy, retired, current)
	}
}

func checkStateReplacement(t *testing.T, policy commitment.Policy, retired, current *commitmenttest.Signers) {
	hashes, forgedHashes := commitmenttest.GenerateHashes(1, 300), commitmenttest.GenerateHashes(2, 900)
	expected := current.BuildState(t, hashes, nil)
	for name, known := range map[string][]commitment.Hash{"prefix": hashes[:200], "fork": forgedHashes[:200], "longer fork": forgedHashes} {
		delta, err := commitment.DecodeDelta(expected.BuildDelta(0).Encode())
		expectError(t, name, err, nil)
		state, err := retired.WithoutLease().BuildState(t, known, nil).Apply(policy, delta)
		expectError(t, name, err, nil)
		if !bytes.Equal(state.BuildDelta(0).Encode(), expected.BuildDelta(0).Encode()) {
			t.Errorf("%s: the state differs from that of the new set", name)
		}
		_, err = state.Apply(policy, retired.BuildDelta(slices.Concat(hashes, forgedHashes), nil))
		expectError(t, name, err, commitment.ErrRetiredSigners)
	}
}

// Decoding is canonical, and no input leads to a set that the seeds do not have.
func FuzzRotations(f *testing.F) {
	policy, isSigned := commitmenttest.NewSigners(1).Network.Policy(), map[commitment.Hash]bool{}
	for _, vector := range generateRotationVectors().Vectors {
		f.Add(vector.Rotations)
		rotations, _ := commitment.DecodeRotations(vector.Rotations)
		for _, rotation := range rotations {
			isSigned[rotation.Successor.ComputeID(policy.NetworkID)] = rotation.Successor.Threshold == 3
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		rotations, err := commitment.DecodeRotations(data)
		if err != nil {
			expectError(t, "decoding", err, commitment.ErrMalformed)
			return
		}
		if extended, _ := policy.Extend(rotations); !bytes.Equal(commitment.EncodeRotations(rotations...), data) || !isSigned[extended.ComputeCurrentID()] {
			t.Errorf("the rotations are not canonical, or lead to the unsigned set %+v", extended.GetCurrentSet())
		}
	})
}
