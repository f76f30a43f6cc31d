package audit

import (
	"context"
	"errors"
	"testing"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
)

// forkedMesh has only blocks of an unknown fork.
type forkedMesh struct{ *fakeMesh }

func (m forkedMesh) Fetch(ctx context.Context, kind content.Kind, reference content.Reference) (*content.Piece, error) {
	if kind == content.KindBlock {
		return nil, client.ErrUpgradeRequired
	}
	return m.fakeMesh.Fetch(ctx, kind, reference)
}

func TestBlockOfUnknownForkIsNotReportedAsMissing(t *testing.T) {
	m := newFakeMesh(t)
	m.mesh = forkedMesh{m}
	if report, err := m.Audit(t.Context(), Request{}); !errors.Is(err, client.ErrUpgradeRequired) {
		t.Errorf("error is %v, expected ErrUpgradeRequired; report:\n%v", err, report)
	}
}
