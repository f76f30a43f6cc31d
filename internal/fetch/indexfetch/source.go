// Package indexfetch reads the stored runs of the transaction index: their signed roots, which every node has, and the
// buckets of their pages. It asks nodes by datagram, or entry nodes over HTTPS. Clients and gateways both use it.
package indexfetch

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// readTimeout ends one read, as the default timeout ends a fetch.
const readTimeout = 10 * time.Second

var (
	// ErrPageMissing means that the nodes next to a page answer, and none has it. An overload does not cause it, so the
	// caller may read smaller runs instead. It matches fetch.ErrUnavailable.
	ErrPageMissing = fmt.Errorf("%w: no node has the page", fetch.ErrUnavailable)
	// ErrNoAnswer means that no node has answered, so datagrams may be blocked. It matches fetch.ErrUnavailable.
	ErrNoAnswer = fmt.Errorf("%w: no node that knows stored runs has answered", fetch.ErrUnavailable)
)

// Bucket is a verified bucket of a stored run.
type Bucket struct {
	index.StoredBucket
	Proof []byte
}

// AcceptRoots takes the encoded roots of one peer's reply, and reports whether they end the request. After an error,
// the peer is not asked again.
type AcceptRoots func(encoded [][]byte) (isFinal bool, err error)

// Source is one route to the stored runs. Its errors match fetch.ErrUnavailable.
type Source interface {
	// ListRuns passes the replies of different peers to accept, one at a time, until one is final or
	// maxListAnswerCount peers have answered.
	ListRuns(ctx context.Context, request wire.ListRuns, accept AcceptRoots) error
	// FetchBucket uses only the level, the first number and the trie root of root.
	FetchBucket(ctx context.Context, root *commitment.RunRoot, request index.BucketRequest) (Bucket, error)
}

// maxListAnswerCount peers include one that is honest and has caught up, as in a quorum of checkpoints.
const maxListAnswerCount = 3

func checkProof(root *commitment.RunRoot, request index.BucketRequest, proof []byte) (Bucket, error) {
	bucket, err := index.CheckStoredBucket(root, request, proof)
	if err != nil {
		return Bucket{}, errors.Join(content.ErrForged, err)
	}
	return Bucket{bucket, proof}, nil
}
