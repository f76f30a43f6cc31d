package content_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/index/indextest"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
)

// bucketFixture is a request for the buckets of blocks 33, 17 and 1, and its answer.
type bucketFixture struct {
	*testmesh.Ledger
	signers  *commitmenttest.Signers
	key      content.Key
	query    content.BucketQuery
	envelope content.Envelope
	buckets  []content.Bucket
}

func newBucketFixture(t testing.TB) *bucketFixture {
	f := &bucketFixture{signers: commitmenttest.NewSigners(1)}
	f.Ledger = testmesh.NewSegmentedLedger(t, f.signers, 40, 40, 30_000)
	// The transactions are unsigned, so all have the zero address as their sender.
	f.query = content.BucketQuery{Prefix: index.ComputeFingerprint(make([]byte, 20))[0], Count: 3}
	f.key = content.Key{Kind: content.KindBucket, Reference: content.ByNumber(33), Index: f.query.Encode()}
	proof, err := f.State.ProveBlock(33, nil)
	testmesh.RequireNoError(t, err)
	f.envelope = content.Envelope{
		Checkpoint: f.State.Checkpoint().Encode(), IsProven: true, Number: 33,
		Proof: commitment.AppendHashes(nil, proof), Header: f.Blocks[33].Header,
	}
	for _, number := range []int{33, 17, 1} {
		f.buckets = append(f.buckets, f.proveBucket(t, f.signers, number, f.query))
	}
	return f
}

func (f *bucketFixture) proveBucket(
	t testing.TB, signers *commitmenttest.Signers, number int, query content.BucketQuery,
) content.Bucket {
	run := indextest.BuildRun(t, uint64(number), f.Blocks[number])
	return content.ProveBucket(indextest.SignRoot(signers, f.Hashes[:number+1], run), run, query.GetPrefix())
}

func (f *bucketFixture) verifyPayload(anchor content.Anchor, payload []byte) (*content.Piece, error) {
	return content.VerifyReply(anchor, f.key, &content.Reply{Envelope: f.envelope, Payload: payload})
}

// listInvalidReplies returns the buckets of false replies, and the error of each.
func (f *bucketFixture) listInvalidReplies(t testing.TB) map[string]invalidBuckets {
	first, second, third := f.buckets[0], f.buckets[1], f.buckets[2]
	otherPrefix := f.proveBucket(t, f.signers, 33, content.BucketQuery{Prefix: ^f.query.Prefix})
	emptyRun := index.NewRun(nil)
	unsigned := *first.Root
	unsigned.TrieRoot = emptyRun.GetRoot()
	belowThreshold := first
	belowThreshold.Root = new(*first.Root)
	belowThreshold.Root.Signatures = first.Root.Signatures[1:]
	fork := slices.Clone(f.Hashes[:18])
	fork[17][0] ^= 1
	orphan := content.ProveBucket(indextest.SignRoot(f.signers, fork, emptyRun), emptyRun, f.query.GetPrefix())
	otherSigners := f.proveBucket(t, commitmenttest.NewSigners(2), 17, f.query)
	prove := func(root *commitment.RunRoot) []content.Bucket {
		return []content.Bucket{content.ProveBucket(root, emptyRun, f.query.GetPrefix())}
	}
	return map[string]invalidBuckets{
		"no bucket":             {nil, content.ErrForged},
		"too many buckets":      {[]content.Bucket{first, second, third, third}, content.ErrForged},
		"another block":         {[]content.Bucket{second}, content.ErrForged},
		"skipped block":         {[]content.Bucket{first, third}, content.ErrForged},
		"another prefix":        {[]content.Bucket{otherPrefix}, content.ErrForged},
		"omitted entries":       {prove(first.Root), content.ErrForged},
		"signed orphan":         {[]content.Bucket{first, orphan}, content.ErrForged},
		"unsigned trie root":    {prove(&unsigned), commitment.ErrSignature},
		"too few signatures":    {[]content.Bucket{belowThreshold}, commitment.ErrSignature},
		"root of other signers": {[]content.Bucket{first, otherSigners}, commitment.ErrSignature},
	}
}

type invalidBuckets struct {
	buckets  []content.Bucket
	expected error
}

func TestBucketsVerify(t *testing.T) {
	f := newBucketFixture(t)
	anchor := content.TrustSigners(f.signers.Network.Policy())
	for count := 1; count <= len(f.buckets); count++ {
		piece, err := f.verifyPayload(anchor, content.EncodeBucketPayload(f.buckets[:count]))
		testmesh.RequireNoError(t, err)
		testmesh.RequireEqual(t, "bucket count", len(piece.Buckets), count)
		positions := index.SelectPositions(piece.Buckets[count-1].Entries, index.ComputeFingerprint(make([]byte, 20)))
		testmesh.RequireEqual(t, "position count", len(positions), 30)
	}
	for name, invalid := range f.listInvalidReplies(t) {
		_, err := f.verifyPayload(anchor, content.EncodeBucketPayload(invalid.buckets))
		if !errors.Is(err, invalid.expected) ||
			errors.Is(err, content.ErrForged) != errors.Is(invalid.expected, content.ErrForged) {
			t.Errorf("%s: error is %v, expected %v", name, err, invalid.expected)
		}
	}
}

func TestBucketsNeedCurrentSigners(t *testing.T) {
	f := newBucketFixture(t)
	payload := content.EncodeBucketPayload(f.buckets)
	_, err := f.verifyPayload(content.TrustHash(f.Hashes[33]), payload)
	testmesh.RequireError(t, err, content.ErrNoSigners)
	tracker := commitment.NewPolicyTracker(f.signers.Network.Policy(), nil)
	afterExpiry := func() time.Time { return commitmenttest.DefaultExpiry.Add(time.Hour) }
	_, err = f.verifyPayload(content.TrustLeasedSigners(tracker, afterExpiry), payload)
	testmesh.RequireError(t, err, commitment.ErrLeaseExpired)
}

func TestBucketQueryRoundTrip(t *testing.T) {
	for _, query := range []content.BucketQuery{{Prefix: 0, Count: 1}, {Prefix: 255, Count: content.MaxBucketCount}} {
		testmesh.RequireEqual(t, "query", content.DecodeBucketQuery(query.Encode()), query)
	}
}

func FuzzVerifyBuckets(f *testing.F) {
	fixture := newBucketFixture(f)
	anchor := content.TrustSigners(fixture.signers.Network.Policy())
	f.Add(content.EncodeBucketPayload(fixture.buckets))
	f.Add(fixture.buckets[0].Root.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if root, err := commitment.DecodeRunRoot(data); err == nil && !slices.Equal(root.Encode(), data) {
			t.Errorf("root %x has a second encoding", data)
		}
		if piece, err := fixture.verifyPayload(anchor, data); err == nil {
			for position, bucket := range piece.Buckets {
				testmesh.RequireEqual(t, "entries", bucket.Entries, fixture.buckets[position].Entries)
			}
		}
	})
}
