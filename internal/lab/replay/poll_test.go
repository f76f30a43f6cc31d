package replay

import (
	"context"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/oracle"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
)

func newPoll(atMs float64) workload.Request {
	return workload.Request{AtMs: atMs, Kind: workload.KindHeader, By: workload.ByLatest}
}

func TestPollIsWrongOnceTheSuccessorOfItsAnswerIsTwoMinutesOld(t *testing.T) {
	const answer = initialBlockCount - 1
	fetch := func(ctx context.Context, source *oracle.Oracle, key content.Key) (*content.Piece, error) {
		if !key.Reference.IsLatest() {
			t.Errorf("the poll asks for %v", key)
		}
		return source.ReadPiece(ctx, key.Kind, answer, time.Now())
	}
	// The successor appears at 12 s.
	entries := runFakeReplay(t, fetch, newPoll(131_000), newPoll(132_000))
	for atMs, expected := range map[float64]history.Outcome{131_000: history.OK, 132_000: history.Wrong} {
		if entry := entries[atMs]; entry.Outcome != expected || *entry.Number != answer {
			t.Errorf("%s, expected %s for block %d", entry, expected, answer)
		}
	}
}

func TestPollWithoutTheSourcesHeaderFails(t *testing.T) {
	for name, fetch := range map[string]fetchFunction{
		"not yet available": func(context.Context, *oracle.Oracle, content.Key) (*content.Piece, error) {
			return nil, client.ErrNotYetAvailable
		},
		"altered header": func(ctx context.Context, source *oracle.Oracle, key content.Key) (*content.Piece, error) {
			piece, err := source.ReadPiece(ctx, key.Kind, initialBlockCount-1, time.Now())
			piece.Header[10]++
			return piece, err
		},
	} {
		if entry := runFakeReplay(t, fetch, newPoll(0))[0]; !entry.IsFailure() {
			t.Errorf("%s is no failure: %s", name, entry)
		}
	}
}
