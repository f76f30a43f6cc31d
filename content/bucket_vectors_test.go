package content_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"testing"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// bucketVectorsPath holds the vectors that this package and sdk/js both run.
const bucketVectorsPath = "testdata/buckets.json"

type bucketVector struct {
	Number uint64 `json:"number"`
	Query  uint64 `json:"query"`
	Reply  []byte `json:"reply"`
	// Entries has the concatenated entries of each bucket of a valid reply.
	Entries [][]byte `json:"entries,omitempty"`
	// Error is "forged", "unverifiable" or empty.
	Error string `json:"error,omitempty"`
}

func generateBucketVectors(t *testing.T, f *bucketFixture) map[string]bucketVector {
	checkpoint := f.State.Checkpoint().Clone()
	checkpoint.Time = 1
	f.signers.Sign(checkpoint)
	f.envelope.Checkpoint = checkpoint.Encode()
	newVector := func(query content.BucketQuery, buckets []content.Bucket, err error) bucketVector {
		reply := content.Reply{Envelope: f.envelope, Payload: content.EncodeBucketPayload(buckets)}
		vector := bucketVector{
			Number: f.envelope.Number,
			Query:  query.Encode(),
			Reply:  reply.Encode(),
			Error:  classifyBucketError(err),
		}
		if err == nil {
			vector.Entries = joinEntries(buckets)
		}
		return vector
	}
	vectors := map[string]bucketVector{"three blocks with a busy address": newVector(f.query, f.buckets, nil)}
	body := testmesh.ListItems(t, f.Blocks[33])
	transaction, _, err := body[0].Decode()
	testmesh.RequireNoError(t, err)
	sparse := content.BucketQuery{Prefix: index.ComputeFingerprint(transaction.Hash().Bytes())[0], Count: 1}
	vectors["leaf above the prefix"] = newVector(sparse, []content.Bucket{f.proveBucket(t, f.signers, 33, sparse)}, nil)
	for name, invalid := range f.listInvalidReplies(t) {
		vectors[name] = newVector(f.query, invalid.buckets, invalid.expected)
	}
	return vectors
}

func joinEntries(buckets []content.Bucket) (joined [][]byte) {
	for _, bucket := range buckets {
		var data []byte
		for _, entry := range bucket.Entries {
			data = append(data, entry[:]...)
		}
		joined = append(joined, data)
	}
	return joined
}

func classifyBucketError(err error) string {
	switch {
	case err == nil:
		return ""
	case errors.Is(err, content.ErrForged):
		return "forged"
	default:
		return "unverifiable"
	}
}

func TestBucketVectors(t *testing.T) {
	f := newBucketFixture(t)
	if *shouldUpdate {
		config, _ := f.signers.Network.Encode()
		document := map[string]any{"network": json.RawMessage(config), "vectors": generateBucketVectors(t, f)}
		encoded, err := json.MarshalIndent(document, "", " ")
		testmesh.RequireNoError(t, errors.Join(err, os.WriteFile(bucketVectorsPath, encoded, 0o644)))
	}
	var stored struct{ Vectors map[string]bucketVector }
	encoded, err := os.ReadFile(bucketVectorsPath)
	testmesh.RequireNoError(t, errors.Join(err, json.NewDecoder(bytes.NewReader(encoded)).Decode(&stored)))
	testmesh.RequireEqual(t, "vector count", len(stored.Vectors), len(generateBucketVectors(t, f)))
	for name, vector := range stored.Vectors {
		reply, err := content.DecodeReply(vector.Reply)
		testmesh.RequireNoError(t, err)
		key := content.Key{Kind: content.KindBucket, Reference: content.ByNumber(vector.Number), Index: vector.Query}
		piece, err := content.VerifyReply(content.TrustSigners(f.signers.Network.Policy()), key, reply)
		if testmesh.RequireEqual(t, "error of "+name, classifyBucketError(err), vector.Error); err == nil {
			testmesh.RequireEqual(t, "entries of "+name, joinEntries(piece.Buckets), vector.Entries)
		}
	}
}
