package gateway

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/index/indextest"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/fetch/indexfetch"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// fixedRuns is a node without pages, whose lookups have one outcome.
type fixedRuns struct {
	root  *commitment.RunRoot
	proof []byte
	err   error
}

func (r fixedRuns) AnswerListRuns(*wire.ListRuns) *wire.Runs {
	return &wire.Runs{Encoded: [][]byte{r.root.Encode()}}
}

func (fixedRuns) AnswerGetBucket(*wire.GetBucket) *wire.BucketReply { return new(wire.BucketReply) }

func (r fixedRuns) FetchBucket(context.Context, *commitment.RunRoot, index.BucketRequest) (indexfetch.Bucket, error) {
	return indexfetch.Bucket{Proof: r.proof}, r.err
}

func TestStoredRunsOverHTTP(t *testing.T) {
	entry := index.NewEntry(index.Fingerprint{1}, index.Position{BlockNumber: 300})
	run := indextest.BuildRunOfEntries(
		t, commitmenttest.NewSigners(1), commitment.RunRoot{Level: 8, FirstNumber: 256}, []index.Entry{entry})
	proof := run.ProveBucket(t, index.BucketRequest{})
	for name, test := range map[string]struct {
		fixedRuns
		expected error
	}{
		"found":     {fixedRuns{run.Root, proof, nil}, nil},
		"forged":    {fixedRuns{run.Root, proof[1:], nil}, content.ErrForged},
		"lost page": {fixedRuns{run.Root, nil, indexfetch.ErrPageMissing}, indexfetch.ErrPageMissing},
		"timeout":   {fixedRuns{run.Root, nil, fetch.ErrUnavailable}, fetch.ErrUnavailable},
		"overload":  {fixedRuns{run.Root, nil, ErrOverloaded}, fetch.ErrUnavailable},
	} {
		t.Run(name, func(t *testing.T) {
			server := httptest.NewServer(
				New(Config{StoredRuns: test.fixedRuns, PrivateKey: make(ed25519.PrivateKey, ed25519.PrivateKeySize)}))
			defer server.Close()
			pool := gatewayclient.NewPool([]string{server.URL}, server.Client())
			source := indexfetch.EntrySource{Fetcher: new(fetch.Fetcher), Entries: pool}
			var listed [][]byte
			request := wire.ListRuns{EndNumber: 512, MaxLevel: 16}
			err := source.ListRuns(t.Context(), request, func(roots [][]byte) (bool, error) {
				listed = roots
				return true, nil
			})
			if err != nil || len(listed) != 1 {
				t.Fatalf("got %d roots and error %v, expected 1", len(listed), err)
			}
			ctx := t.Context()
			if test.expected != nil && !errors.Is(test.err, indexfetch.ErrPageMissing) {
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(ctx, time.Second) // The client would ask again until its timeout.
				defer cancel()
			}
			bucket, err := source.FetchBucket(ctx, run.Root, index.BucketRequest{})
			isMissing := errors.Is(err, indexfetch.ErrPageMissing)
			if !errors.Is(err, test.expected) || isMissing != errors.Is(test.err, indexfetch.ErrPageMissing) ||
				err == nil && len(bucket.Entries) != 1 {
				t.Errorf("got %d entries and error %v, expected error %v", len(bucket.Entries), err, test.expected)
			}
		})
	}
}

func FuzzPagePath(f *testing.F) {
	trieRoot := strings.Repeat("ab", 32)
	for _, suffix := range []string{"00/00", "04f0/0cf010", "04ff/00", "0/00", "71/00", "00"} {
		f.Add("16/65536/" + trieRoot + "/" + suffix)
	}
	f.Fuzz(func(t *testing.T, path string) {
		root, request, err := parsePagePath(path)
		if err != nil {
			return
		}
		suffix := fmt.Sprintf("/%x/%x/%x", root.TrieRoot[:], request.Page.Encode(), request.Prefix.Encode())
		if !strings.HasSuffix(path, suffix) || !index.GetRunID(root).IsStored() {
			t.Errorf("%q parses as level %d and %q", path, root.Level, suffix)
		}
	})
}

func TestMalformedRangeOfRunsIsRefused(t *testing.T) {
	served := New(Config{StoredRuns: fixedRuns{}, PrivateKey: make(ed25519.PrivateKey, ed25519.PrivateKeySize)})
	for _, argument := range []string{"1/2", "1/2/9", "-1/2/8", "1/99999999999999999999/8", "1/2/8/"} {
		recorder := httptest.NewRecorder()
		served.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/v1/runs/"+argument, nil))
		if recorder.Code != http.StatusBadRequest {
			t.Errorf("status of %s is %d, expected 400", argument, recorder.Code)
		}
	}
}
