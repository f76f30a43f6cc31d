package gateway

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"regexp"
	"strconv"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/fetch/indexfetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// StoredRuns is what a node provides of the stored runs of the transaction index.
type StoredRuns interface {
	// AnswerListRuns returns nil while the node may lack recent roots.
	AnswerListRuns(*wire.ListRuns) *wire.Runs
	AnswerGetBucket(*wire.GetBucket) *wire.BucketReply
	// FetchBucket is indexfetch.Source.FetchBucket. Its error can also be ErrOverloaded.
	FetchBucket(context.Context, *commitment.RunRoot, index.BucketRequest) (indexfetch.Bucket, error)
}

// A block number has at most 13 digits, so the numbers of both patterns parse.
var (
	runsPattern = regexp.MustCompile(`^(\d{1,13})/(\d{1,13})/(8|12|16)$`)
	pagePattern = regexp.MustCompile(`^(8|12|16)/(\d{1,13})/([0-9a-f]{64})/([0-9a-f]+)/([0-9a-f]+)$`)
)

func parseMatchedNumber(digits string) uint64 {
	number, _ := strconv.ParseUint(digits, 10, 64)
	return number
}

func (g *Gateway) listRuns(argument string) (response, error) {
	fields := runsPattern.FindStringSubmatch(argument)
	if fields == nil {
		return response{}, fmt.Errorf(
			"range of runs is %q, expected FIRST/END/MAX_LEVEL with a level of 8, 12 or 16", argument)
	}
	runs := g.config.StoredRuns.AnswerListRuns(&wire.ListRuns{
		FirstNumber: parseMatchedNumber(fields[1]),
		EndNumber:   parseMatchedNumber(fields[2]),
		MaxLevel:    uint8(parseMatchedNumber(fields[3])),
	})
	if runs == nil {
		return g.refuseRequest(), nil
	}
	payload, _ := rlp.EncodeToBytes(runs.Encoded) // RLP can encode every list of strings.
	return newReplyResponse(http.StatusOK, cacheBriefly, new(content.Envelope), payload), nil
}

// parsePagePath returns a root that has only the fields by which a proof is found and checked.
func parsePagePath(argument string) (_ *commitment.RunRoot, request index.BucketRequest, _ error) {
	fields := pagePattern.FindStringSubmatch(argument)
	if fields == nil {
		return nil, request, fmt.Errorf("page is %q, expected LEVEL/FIRST/TRIE_ROOT/PAGE_PREFIX/PREFIX", argument)
	}
	root := &commitment.RunRoot{Level: uint8(parseMatchedNumber(fields[1])), FirstNumber: parseMatchedNumber(fields[2])}
	trieRoot, _ := hex.DecodeString(fields[3]) // The pattern has checked it.
	root.TrieRoot = ledger.Hash(trieRoot)
	var pageErr, prefixErr error
	request.Page, pageErr = parsePrefix(fields[4])
	request.Prefix, prefixErr = parsePrefix(fields[5])
	return root, request, errors.Join(pageErr, prefixErr)
}

func parsePrefix(digits string) (index.Prefix, error) {
	encoded, err := hex.DecodeString(digits)
	if err != nil {
		return index.Prefix{}, err
	}
	return index.DecodePrefix(encoded)
}

func (g *Gateway) servePage(ctx context.Context, client netip.Addr, argument string) (response, error) {
	root, request, err := parsePagePath(argument)
	if err != nil {
		return response{}, err
	}
	proof, err := g.obtainProof(ctx, client, root, request)
	switch {
	case err == nil:
		// The path has the trie root, so no change of signers outdates the proof.
		return newReplyResponse(http.StatusOK, cacheFinal, new(content.Envelope), proof), nil
	case errors.Is(err, ErrOverloaded):
		return g.refuseRequest(), nil
	case errors.Is(err, indexfetch.ErrPageMissing):
		return newReplyResponse(http.StatusNotFound, cacheNever, new(content.Envelope), nil), nil
	default:
		return newReplyResponse(http.StatusGatewayTimeout, cacheNever, new(content.Envelope), nil), nil
	}
}

// obtainProof counts as a fetch, within the limits of those.
func (g *Gateway) obtainProof(
	ctx context.Context, client netip.Addr, root *commitment.RunRoot, request index.BucketRequest,
) ([]byte, error) {
	if !g.limits.admitFetch(client, time.Now()) {
		return nil, ErrOverloaded
	}
	defer g.limits.fetches.release(client, 1)
	message := &wire.GetBucket{PageID: content.PageID(root, request.Page), Prefix: request.Prefix.Encode()}
	if proof := g.config.StoredRuns.AnswerGetBucket(message).Proof; len(proof) > 0 {
		return proof, nil
	}
	lookup := g.limits.lookups.startLookup(client)
	if lookup == nil {
		return nil, ErrOverloaded
	}
	bucket, err := g.config.StoredRuns.FetchBucket(ctx, root, request)
	lookup.end(err == nil)
	return bucket.Proof, err
}
