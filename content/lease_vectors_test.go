package content_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/network"
)

// leaseVectorsPath holds the vectors that this package and sdk/js both run.
const leaseVectorsPath = "testdata/leases.json"

const (
	vectorExpiry    = 1_800_000_000
	vectorLeaseSize = 300
)

type leaseVectors struct {
	// Network is the file of every verifier. Its lease has version 1.
	Network json.RawMessage `json:"network"`
	// Checkpoints has one checkpoint of each signer set.
	Checkpoints map[string][]byte         `json:"checkpoints"`
	Adoptions   map[string]adoptionVector `json:"adoptions"`
	Blocks      map[string]blockVector    `json:"blocks"`
}

// adoptionVector gives Leases to a verifier, in order. It then has Version, and accepts only the checkpoint Accepted.
// Result is that of the last lease: "ok" (also if it is not higher), "malformed", "foreign" or "signature".
type adoptionVector struct {
	Leases   [][]byte `json:"leases"`
	Result   string   `json:"result"`
	Version  uint32   `json:"version"`
	Accepted string   `json:"accepted"`
}

// blockVector asks a verifier with Lease, at the Unix second Now, whether Hash is block Number. Result is "signed",
// "root" (valid by the lease's root alone), "expired", "behind" (the checkpoint is too small), "signature" or "forged".
type blockVector struct {
	Lease      []byte          `json:"lease"`
	Now        int64           `json:"now"`
	Checkpoint []byte          `json:"checkpoint"`
	Number     uint64          `json:"number"`
	Hash       commitment.Hash `json:"hash"`
	Proof      []byte          `json:"proof"`
	Result     string          `json:"result"`
}

func buildVectorCheckpoint(signers *commitmenttest.Signers, final []commitment.Hash) []byte {
	checkpoint := signers.BuildCheckpoint(final, nil)
	checkpoint.Time = (vectorExpiry - 1) * 1000
	signers.Sign(checkpoint)
	return checkpoint.Encode()
}

func generateAdoptionVectors(a, b *commitmenttest.Signers) map[string]adoptionVector {
	expiry := time.Unix(vectorExpiry, 0)
	encodeLease := func(signers *commitmenttest.Signers) []byte { return signers.Network.Lease.Encode() }
	// editLease changes the lease of signers, and lets resigner sign it again unless that is nil.
	editLease := func(signers, resigner *commitmenttest.Signers, edit func(*commitment.Lease)) []byte {
		lease, _ := commitment.DecodeLease(encodeLease(signers))
		if edit(lease); resigner != nil {
			resigner.SignLease(lease)
		}
		return lease.Encode()
	}
	newRefusal := func(result string, lease []byte) adoptionVector {
		return adoptionVector{[][]byte{lease}, result, 1, "a"}
	}
	renewed := a.Renew(commitmenttest.GenerateHashes(1, vectorLeaseSize), expiry)
	secondRoots := b.RotateRoots(7)
	thirdRoots := secondRoots.RotateRoots(8)
	lastVersion := editLease(a, a, func(l *commitment.Lease) { l.Version = commitment.VersionsPerRootSet - 1 })
	beyondRange := editLease(a, a, func(l *commitment.Lease) { l.Version = 2*commitment.VersionsPerRootSet + 1 })
	stranger := commitmenttest.NewSigners(9)
	return map[string]adoptionVector{
		"renewal":              {[][]byte{encodeLease(renewed)}, "ok", 2, "a"},
		"rotation":             {[][]byte{encodeLease(b)}, "ok", 2, "b"},
		"skipped version":      {[][]byte{encodeLease(b.Renew(nil, expiry))}, "ok", 3, "b"},
		"rollback":             {[][]byte{encodeLease(b), encodeLease(a)}, "ok", 2, "b"},
		"equal version":        {[][]byte{encodeLease(b), encodeLease(renewed)}, "ok", 2, "b"},
		"expired, and revokes": {[][]byte{encodeLease(b.Renew(nil, time.Unix(1, 0)))}, "ok", 3, "b"},
		"root succession":      {[][]byte{encodeLease(secondRoots)}, "ok", 1_000_001, "b"},
		"two root successions": {[][]byte{encodeLease(thirdRoots)}, "ok", 2_000_001, "b"},
		"successions in turn": {
			[][]byte{encodeLease(secondRoots), encodeLease(thirdRoots)},
			"ok",
			2_000_001,
			"b",
		},
		"fast-forward by retired roots": {[][]byte{lastVersion, encodeLease(secondRoots)}, "ok", 1_000_001, "b"},
		"rival succession by retired roots": {
			[][]byte{
				encodeLease(secondRoots),
				encodeLease(a.RotateRoots(5).RotateRoots(6)),
			},
			"signature",
			1_000_001,
			"b",
		},
		"version beyond the root set's range": newRefusal("malformed", beyondRange),
		"succession without the successors": newRefusal(
			"signature",
			editLease(secondRoots, a, func(*commitment.Lease) {}),
		),
		"succession below the threshold": newRefusal(
			"signature",
			editLease(secondRoots, secondRoots, func(l *commitment.Lease) {
				l.Successions[0].Signatures = l.Successions[0].Signatures[:1]
			}),
		),
		"other root keys": newRefusal("signature", editLease(b, stranger, func(*commitment.Lease) {})),
		"other network":   newRefusal("foreign", encodeLease(stranger.Renew(nil, expiry))),
		"changed expiry":  newRefusal("signature", editLease(b, nil, func(l *commitment.Lease) { l.Expiry++ })),
		"below the threshold": newRefusal(
			"signature",
			editLease(b, nil, func(l *commitment.Lease) { l.Signatures = l.Signatures[:1] }),
		),
		"repeated root key": newRefusal(
			"signature",
			editLease(b, nil, func(l *commitment.Lease) { l.Signatures[1] = l.Signatures[0] }),
		),
		"signer threshold 0": newRefusal(
			"malformed",
			editLease(b, b, func(l *commitment.Lease) { l.Signers.Threshold = 0 }),
		),
		"truncated":      newRefusal("malformed", encodeLease(b)[:len(encodeLease(b))-1]),
		"trailing byte":  newRefusal("malformed", append(encodeLease(b), 0)),
		"unknown format": newRefusal("malformed", slices.Concat([]byte{2}, encodeLease(b)[1:])),
	}
}

func generateBlockVectors(t *testing.T, a, b *commitmenttest.Signers) map[string]blockVector {
	hashes := commitmenttest.GenerateHashes(1, 700)
	forged := slices.Clone(hashes)
	forged[5] = commitment.Hash{1}
	lease := b.Renew(hashes[:vectorLeaseSize], time.Unix(vectorExpiry, 0)).Network.Lease.Encode()
	newVector := func(now int64, signers *commitmenttest.Signers, final []commitment.Hash, number uint64, result string) blockVector {
		proof, err := signers.BuildState(t, final, nil).ProveBlock(number, nil)
		if err != nil {
			t.Fatal(err)
		}
		checkpoint := buildVectorCheckpoint(signers, final)
		return blockVector{lease, now, checkpoint, number, final[number], commitment.AppendHashes(nil, proof), result}
	}
	const before, after = vectorExpiry - 1, vectorExpiry
	return map[string]blockVector{
		"valid lease, under the root":              newVector(before, b, hashes, 5, "signed"),
		"valid lease, beyond the root":             newVector(before, b, hashes, 300, "signed"),
		"valid lease, revoked signers":             newVector(before, a, hashes, 300, "signature"),
		"valid lease, signers forge an old block":  newVector(before, b, forged, 5, "forged"),
		"valid lease, small checkpoint":            newVector(before, b, hashes[:290], 287, "root"),
		"valid lease, small checkpoint lacks peak": newVector(before, b, hashes[:290], 288, "behind"),
		"valid lease, small forged checkpoint":     newVector(before, b, forged[:200], 5, "behind"),
		"expired lease, first block":               newVector(after, b, hashes, 0, "root"),
		"expired lease, last block":                newVector(after, b, hashes, 299, "root"),
		"expired lease, checkpoint of its size":    newVector(after, b, hashes[:300], 299, "root"),
		"expired lease, any signers":               newVector(after, a, hashes, 260, "root"),
		"expired lease, beyond the root":           newVector(after, b, hashes, 300, "expired"),
		"expired lease, forged block":              newVector(after, b, forged, 5, "forged"),
	}
}

func classifyLeaseError(err error, classes map[string]error) string {
	for class, cause := range classes {
		if errors.Is(err, cause) {
			return class
		}
	}
	return err.Error()
}

func TestLeaseVectors(t *testing.T) {
	a := commitmenttest.NewSigners(1)
	b := a.Rotate(2)
	file, _ := a.Network.Encode()
	vectors := leaseVectors{
		Network: file, Adoptions: generateAdoptionVectors(a, b), Blocks: generateBlockVectors(t, a, b),
		Checkpoints: map[string][]byte{"a": buildVectorCheckpoint(a, nil), "b": buildVectorCheckpoint(b, nil)},
	}
	encoded, _ := json.MarshalIndent(vectors, "", " ")
	if *shouldUpdate {
		if err := os.WriteFile(leaseVectorsPath, encoded, 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if stored, _ := os.ReadFile(leaseVectorsPath); !bytes.Equal(stored, encoded) {
		t.Errorf("%s is outdated: run this test with -update", leaseVectorsPath)
	}
	config, err := network.Parse(file)
	if err != nil {
		t.Fatal(err)
	}
	for name, vector := range vectors.Adoptions {
		t.Run(name, func(t *testing.T) { checkAdoptionVector(t, config, vector, vectors.Checkpoints) })
	}
	for name, vector := range vectors.Blocks {
		t.Run(name, func(t *testing.T) { checkBlockVector(t, config, vector) })
	}
}

func checkAdoptionVector(t *testing.T, config *network.Config, vector adoptionVector, checkpoints map[string][]byte) {
	tracker := commitment.NewPolicyTracker(config.Policy(), nil)
	var err error
	for _, lease := range vector.Leases {
		err = tracker.AdoptLease(lease)
	}
	result := classifyLeaseError(err, map[string]error{
		"ok":        nil,
		"malformed": commitment.ErrMalformed,
		"foreign":   commitment.ErrForeignLease,
		"signature": commitment.ErrLeaseSignature,
	})
	policy := tracker.GetPolicy()
	if result != vector.Result || policy.GetLeaseVersion() != vector.Version {
		t.Errorf(
			"result is %q at version %d, expected %q at %d",
			result,
			policy.GetLeaseVersion(),
			vector.Result,
			vector.Version,
		)
	}
	for name, encoded := range checkpoints {
		checkpoint, _ := commitment.DecodeCheckpoint(encoded)
		if err := policy.Verify(checkpoint); (err == nil) != (name == vector.Accepted) {
			t.Errorf("checkpoint %q gives error %v, expected only %q to verify", name, err, vector.Accepted)
		}
	}
}

func checkBlockVector(t *testing.T, config *network.Config, vector blockVector) {
	tracker := commitment.NewPolicyTracker(config.Policy(), nil)
	if err := tracker.AdoptLease(vector.Lease); err != nil {
		t.Fatal(err)
	}
	anchor := content.TrustLeasedSigners(tracker, func() time.Time { return time.Unix(vector.Now, 0) })
	envelope := &content.Envelope{
		Checkpoint: vector.Checkpoint, IsProven: true, Number: vector.Number, Proof: vector.Proof, Hash: vector.Hash[:],
	}
	for _, reference := range []content.Reference{content.ByNumber(vector.Number), content.ByHash(vector.Hash)} {
		evidence, err := content.VerifyEnvelope(
			anchor,
			content.Key{Kind: content.KindHeader, Reference: reference},
			envelope,
		)
		result := classifyLeaseError(err, map[string]error{
			"signed": nil, "expired": commitment.ErrLeaseExpired, "behind": content.ErrOutsideAnchor,
			"signature": commitment.ErrRetiredSigners, "forged": content.ErrForged,
		})
		if err == nil && evidence.Checkpoint == nil {
			result = "root"
		}
		if result != vector.Result || errors.Is(err, content.ErrForged) != (vector.Result == "forged") {
			t.Errorf("result for %v is %q with error %v, expected %q", reference, result, err, vector.Result)
		}
	}
}
