package commitment_test

import (
	"bytes"
	"encoding/json"
	"os"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
)

// absenceVectorsPath holds the vectors that this package and sdk/js both run.
const absenceVectorsPath = "testdata/absence.json"

type absenceVector struct {
	Checkpoint []byte          `json:"checkpoint"`
	Hash       commitment.Hash `json:"hash"`
	Proof      []byte          `json:"proof"`
	// Result is "absent", "mismatch" or "malformed".
	Result string `json:"result"`
}

func generateAbsenceVectors(t *testing.T) map[string]absenceVector {
	unknown, base, emptyBase := otherHashes[0], commitmenttest.BuildIndex(hashes[:20_000]), commitment.NewIndex()
	buildLong := func() *commitment.State {
		return signers.BuildState(t, hashes[:20_000], hashes[20_000:20_060], hashes[20_060:20_065]...)
	}
	// setTime makes the vectors reproducible.
	setTime := func(state *commitment.State, time int64) *commitment.State {
		delta := state.BuildDelta(0)
		delta.Checkpoint.Time = time
		signers.Sign(delta.Checkpoint)
		return signers.AttachStatement(t, applyDelta(t, new(commitment.State), delta, nil), hashes)
	}
	long, renewed := setTime(buildLong(), 1), setTime(buildLong(), 2)
	empty, short := setTime(signers.BuildState(t, nil, nil), 1), setTime(signers.BuildState(t, hashes[:2], hashes[2:4], hashes[4]), 1)
	proof, shortProof := long.ProveAbsence(base, unknown), short.ProveAbsence(emptyBase, unknown)
	replaceSignatures := func(signatures ...commitment.Signature) []byte {
		statement := *long.Statement()
		statement.Signatures = signatures
		return slices.Concat(statement.Encode(), proof[len(long.Statement().Encode()):])
	}
	signatures, checkpoint := long.Statement().Signatures, long.Checkpoint().Encode()
	return map[string]absenceVector{
		"long ledger":                     {checkpoint, unknown, proof, "absent"},
		"next block":                      {checkpoint, hashes[20_065], long.ProveAbsence(base, hashes[20_065]), "absent"},
		"empty ledger":                    {empty.Checkpoint().Encode(), unknown, empty.ProveAbsence(emptyBase, unknown), "absent"},
		"one bucket":                      {short.Checkpoint().Encode(), unknown, shortProof, "absent"},
		"final block in the bucket":       {short.Checkpoint().Encode(), hashes[0], shortProof, "mismatch"},
		"unconfirmed block in the bucket": {short.Checkpoint().Encode(), hashes[4], shortProof, "mismatch"},
		"path of another hash":            {checkpoint, hashes[5], proof, "mismatch"},
		"statement of another checkpoint": {renewed.Checkpoint().Encode(), unknown, proof, "mismatch"},
		"below the threshold":             {checkpoint, unknown, replaceSignatures(signatures[:2]...), "mismatch"},
		"repeated signer":                 {checkpoint, unknown, replaceSignatures(signatures[0], signatures[1], signatures[1]), "mismatch"},
		"signatures of the checkpoint":    {checkpoint, unknown, replaceSignatures(long.Checkpoint().Signatures...), "mismatch"},
		"truncated":                       {checkpoint, unknown, proof[:len(proof)-1], "malformed"},
		"trailing byte":                   {checkpoint, unknown, slices.Concat(proof, []byte{0}), "malformed"},
		"unknown version":                 {checkpoint, unknown, slices.Concat([]byte{2}, proof[1:]), "malformed"},
	}
}

func TestAbsenceVectors(t *testing.T) {
	vectors := generateAbsenceVectors(t)
	config, _ := signers.Network.Encode()
	encoded, err := json.MarshalIndent(map[string]any{"network": json.RawMessage(config), "vectors": vectors}, "", " ")
	expectError(t, "encoding", err, nil)
	if *shouldUpdate {
		expectError(t, "writing", os.WriteFile(absenceVectorsPath, encoded, 0o644), nil)
	}
	if stored, _ := os.ReadFile(absenceVectorsPath); !bytes.Equal(stored, encoded) {
		t.Errorf("%s is outdated: run this test with -update", absenceVectorsPath)
	}
	results := map[string]error{"absent": nil, "mismatch": commitment.ErrMismatch, "malformed": commitment.ErrMalformed}
	for name, vector := range vectors {
		checkpoint, _ := commitment.DecodeCheckpoint(vector.Checkpoint)
		expectError(t, name, policy.Verify(checkpoint), nil)
		expectError(t, name, policy.CheckAbsence(checkpoint, vector.Hash, vector.Proof), results[vector.Result])
	}
}
