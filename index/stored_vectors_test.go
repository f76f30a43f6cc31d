package index_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/index/indextest"
)

// storedVectorsPath holds the vectors that this package and sdk/js both run.
const storedVectorsPath = "testdata/stored_buckets.json"

var shouldUpdate = flag.Bool("update", false, "rewrite "+storedVectorsPath)

// encodedRequest has the results of index.Prefix.Encode.
type encodedRequest struct {
	Page   []byte `json:"page"`
	Prefix []byte `json:"prefix"`
}

type storedVector struct {
	// Fingerprint is set if Request is the first one for it.
	Fingerprint []byte         `json:"fingerprint,omitempty"`
	Request     encodedRequest `json:"request"`
	PageID      string         `json:"page_id"`
	Proof       []byte         `json:"proof"`
	IsForged    bool           `json:"is_forged,omitempty"`
	// Entries are concatenated.
	Entries   []byte           `json:"entries,omitempty"`
	Remaining []encodedRequest `json:"remaining,omitempty"`
}

func encodeRequest(request index.BucketRequest) encodedRequest {
	return encodedRequest{request.Page.Encode(), request.Prefix.Encode()}
}

func generateStoredVectors(t *testing.T, run indextest.StoredRun) map[string]storedVector {
	vectors := map[string]storedVector{}
	addVector := func(name string, request index.BucketRequest, proof []byte, isValid bool) index.StoredBucket {
		bucket, err := index.CheckStoredBucket(run.Root, request, proof)
		if (err == nil) != isValid {
			t.Fatalf("%s: error is %v", name, err)
		}
		pageID := content.PageID(run.Root, request.Page).String()
		vector := storedVector{Request: encodeRequest(request), PageID: pageID, Proof: proof, IsForged: !isValid}
		for _, entry := range bucket.Entries {
			vector.Entries = append(vector.Entries, entry[:]...)
		}
		for _, remaining := range bucket.Remaining {
			vector.Remaining = append(vector.Remaining, encodeRequest(remaining))
		}
		vectors[name] = vector
		return bucket
	}
	addFirstVector := func(name string, fingerprint index.Fingerprint) index.StoredBucket {
		request := index.NewBucketRequest(run.Root, fingerprint)
		bucket := addVector(name, request, run.ProveBucket(t, request), true)
		vector := vectors[name]
		vector.Fingerprint = fingerprint[:]
		vectors[name] = vector
		return bucket
	}
	addFirstVector("ordinary bucket", index.Fingerprint{0x40})
	addFirstVector("zero fingerprint", index.Fingerprint{})
	addFirstVector("largest entry", index.Fingerprint{0xff, 0xff, 0xff, 0xff, 0xff, 0xff})
	inSamePage := addFirstVector("address in every block", frequentFingerprint).Remaining[0]
	addVector("continuation in the same page", inSamePage, run.ProveBucket(t, inSamePage), true)
	busy := index.NewBucketRequest(run.Root, busyFingerprint)
	remaining := addFirstVector("address of several pages", busyFingerprint).Remaining
	isInOtherPage := func(request index.BucketRequest) bool { return request.Page != busy.Page }
	inOtherPage := remaining[slices.IndexFunc(remaining, isInOtherPage)]
	addVector("continuation in another page", inOtherPage, run.ProveBucket(t, inOtherPage), true)
	addVector("page that is withheld", inOtherPage, run.ProveBucket(t, busy), false)
	longest := index.NewBucketRequest(run.Root, index.Fingerprint{0x40})
	proof := run.ProveBucket(t, longest)
	addVector("proof of another page", busy, proof, false)
	addVector("root alone", longest, append([]byte{0}, run.Root.TrieRoot[:]...), false)
	addVector("truncated", longest, proof[:len(proof)-1], false)
	addVector("trailing byte", longest, append(slices.Clone(proof), 0), false)
	addVector("unknown kind", longest, append([]byte{4}, proof...), false)
	addVector("nested pages", longest, bytes.Repeat([]byte{3}, 1000), false)
	addVector("too deep", longest, bytes.Repeat([]byte{1}, 1000), false)
	addVector("huge entry count", longest, []byte{2, 0xff, 0xff, 0xff, 0xff, 0x0f}, false)
	addVector("proof of another prefix", index.NewBucketRequest(run.Root, index.Fingerprint{0x41}), proof, false)
	longest.Prefix = index.NewPrefix([]byte{0x40}, 8*index.EntrySize)
	addVector("leaf above the prefix", longest, run.ProveBucket(t, longest), true)
	return vectors
}

func TestStoredBucketVectors(t *testing.T) {
	run := buildFixtureRun(t)
	config, configErr := fixtureSigners.Network.Encode()
	document := map[string]any{
		"network": json.RawMessage(config),
		"root":    run.Root.Encode(),
		"vectors": generateStoredVectors(t, run),
	}
	encoded, err := json.MarshalIndent(document, "", " ")
	if err = errors.Join(configErr, err); err == nil && *shouldUpdate {
		err = os.WriteFile(storedVectorsPath, encoded, 0o644)
	}
	stored, readErr := os.ReadFile(storedVectorsPath)
	if err = errors.Join(err, readErr); err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(stored, encoded) {
		t.Fatalf("the format differs from %s", storedVectorsPath)
	}
	if _, err := index.DecodeStoredRoot(fixtureSigners.Network.Policy(), run.Root.Encode()); err != nil {
		t.Fatal(err)
	}
}
