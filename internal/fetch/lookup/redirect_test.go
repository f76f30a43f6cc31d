package lookup

import (
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// newRedirect names the 6 cells from firstCell on.
func newRedirect(query *Query, firstCell int) Redirected {
	redirect := Redirected{Query: query}
	for offset := range 6 {
		redirect.Contacts = append(redirect.Contacts, newContact(firstCell+offset))
	}
	return redirect
}

func TestRedirectsTakeANewWalletAwayFromTheSeeds(t *testing.T) {
	for _, kind := range []content.Kind{content.KindHeader, content.KindBody} {
		tested, queries, askTime := startSeedLookup(kind, 40*time.Millisecond)
		now := askTime.Add(50 * time.Millisecond)
		tested.Step(now, Refused{Query: queries[0], OverloadRatio: 255})
		cells, _ := listAskedCells(tested, now, newRedirect(queries[1], 20))
		requireCells(t, "first redirect", cells, 20, 21, 22, 23, 24)
		cells, _ = listAskedCells(tested, now, newRedirect(queries[2], 30))
		requireCells(t, "second redirect", cells, 30)
		cells, _ = listAskedCells(tested, now, SeedsFound{[]wire.Contact{newContact(4)}})
		requireCells(t, "seed before the third redirect", cells, 4)
		cells, _ = listAskedCells(tested, now, newRedirect(tested.queries[len(tested.queries)-1], 40))
		requireCells(t, "third redirect", cells, 40)
		cells, _ = listAskedCells(tested, now, SeedsFound{[]wire.Contact{newContact(5)}})
		requireCells(t, "late seed", cells)
		if tested.IsOverloaded(now) {
			t.Error("IsOverloaded is true, expected false after the refusals of seeds alone")
		}
		_, dueTime := tested.Step(now, Timeout{})
		if cells, _ = listAskedCells(tested, dueTime, Timeout{}); len(cells) < 3 || !slices.Equal(cells[:3], []uint8{25, 31, 32}) {
			t.Errorf("the hedge asked the cells %v, expected 25, 31 and 32 first", cells)
		}
	}
}

func TestRedirectOfAnotherPeerThanASeedIsIgnored(t *testing.T) {
	tested, _, askTime := startSeedLookup(content.KindBody, 40*time.Millisecond)
	cells, _ := listAskedCells(tested, askTime, newRedirect(tested.queries[0], 20))
	if requireCells(t, "redirect", cells); tested.isRedirected() || tested.IsOverloaded(askTime) {
		t.Error("the redirect of a bootnode has changed the lookup")
	}
}

func TestRedirectCausesNoWaveInAnOverloadedMesh(t *testing.T) {
	tested, queries, askTime := startSeedLookup(content.KindBody, 40*time.Millisecond)
	tested.Step(askTime, Refused{Query: tested.queries[0], OverloadRatio: 50})
	cells, _ := listAskedCells(tested, askTime, newRedirect(queries[0], 20))
	requireCells(t, "redirect", cells)
	_, dueTime := tested.Step(askTime, Timeout{})
	cells, _ = listAskedCells(tested, dueTime, Timeout{})
	requireCells(t, "retry", cells, 20)
}

func TestSeedThatHasRedirectedIsAskedOnceAReferralNamesIt(t *testing.T) {
	tested, queries, now := startSeedLookup(content.KindBody, 40*time.Millisecond)
	tested.Step(now, newRedirect(queries[0], 20))
	named := tested.queries[len(tested.queries)-1]
	tested.Step(now, Answered{Query: named, Evidence: new(content.Evidence), Contacts: []wire.Contact{queries[0].Contact}})
	if cells, _ := listAskedCells(tested, now, Timeout{}); !slices.Contains(cells, 1) {
		t.Errorf("asked the cells %v, expected the seed in cell 1", cells)
	}
}
