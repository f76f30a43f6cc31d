package indexfetch

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// EntrySource is the route over HTTPS. Package gateway describes its paths.
type EntrySource struct {
	Fetcher *fetch.Fetcher
	Entries *gatewayclient.Pool
}

// ListRuns implements Source.
func (s EntrySource) ListRuns(ctx context.Context, request wire.ListRuns, accept AcceptRoots) error {
	path := fmt.Sprintf("/v1/runs/%d/%d/%d", request.FirstNumber, request.EndNumber, request.MaxLevel)
	err := s.runQuery(ctx, path, http.StatusOK, func(payload []byte) (bool, error) {
		var encoded [][]byte
		if err := rlp.DecodeBytes(payload, &encoded); err != nil {
			return false, err
		}
		if len(encoded) > wire.MaxRootReplyCount {
			return false, fmt.Errorf("root count is %d, limit is %d", len(encoded), wire.MaxRootReplyCount)
		}
		return accept(encoded)
	})
	if errors.Is(err, errExhausted) {
		return nil
	}
	return err
}

// FetchBucket implements Source.
func (s EntrySource) FetchBucket(
	ctx context.Context, root *commitment.RunRoot, request index.BucketRequest,
) (bucket Bucket, err error) {
	path := fmt.Sprintf("/v1/page/%d/%d/%x/%x/%x",
		root.Level, root.FirstNumber, root.TrieRoot[:], request.Page.Encode(), request.Prefix.Encode())
	err = s.runQuery(ctx, path, http.StatusNotFound, func(proof []byte) (_ bool, err error) {
		bucket, err = checkProof(root, request, proof)
		return err == nil, err
	})
	if errors.Is(err, errExhausted) {
		err = ErrPageMissing
	}
	return bucket, err
}

// runQuery passes accept the payload of each response with status 200. It returns errExhausted once
// enough entry nodes have given a valid response with countedStatus that is not final.
func (s EntrySource) runQuery(
	ctx context.Context, path string, countedStatus int, accept func([]byte) (isFinal bool, err error),
) error {
	answered := map[string]bool{}
	var outcome error
	err := s.Entries.RunQuery(ctx, gatewayclient.Query{
		Path: path, SizeLimit: gatewayclient.MaxControlSize, ProgressTimeout: readTimeout,
		Accept: func(url string, response gatewayclient.Response) (bool, error) {
			isFinal := false
			reply, err := content.DecodeReply(response.Body)
			if err == nil && response.Status == http.StatusOK {
				isFinal, err = accept(reply.Payload)
			}
			if err != nil {
				s.Fetcher.RejectedCount.Add(1)
				return false, err
			}
			if response.Status == countedStatus {
				answered[url] = true
			}
			if !isFinal && len(answered) >= min(maxListAnswerCount, s.Entries.CountPeers()/2+1) {
				outcome = errExhausted
			}
			return isFinal || outcome != nil, nil
		},
	})
	if err != nil {
		return fmt.Errorf("%w: over HTTPS: %w", fetch.ErrUnavailable, err)
	}
	return outcome
}
