package pages

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/pagesync"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

const (
	// repairInterval separates rounds. A new page waits for one, so that its sender can finish.
	repairInterval = 10 * time.Second
	// reviewInterval separates the rounds that check all pages, ask full peers again, and expire pages.
	reviewInterval = 10 * time.Minute
	// A round asks about maxSurveyCount pages, and sends about maxSendCount copies: at most 200 kB/s, and 9 minutes for
	// all pages of a node of 10 GB after a start.
	maxSurveyCount = 480
	maxSendCount   = 48
	// standbyDelay, times the number of closer holders, passes before a holder sends a page. Each copy thus moves once.
	standbyDelay = 30 * time.Second
	// downTimeout is how long a silent holder counts, as for records. It outlasts a restart.
	downTimeout = 330 * time.Second
)

// heldPage is a stored page in repair.
type heldPage struct {
	pagesync.Page
	// dueTime is when the page may be surveyed next. isStandingBy is true if it then may be sent at any rank.
	dueTime      time.Time
	isStandingBy bool
	// holderCount is that of the latest census.
	holderCount int
}

// repairState is the knowledge of maintainPages.
type repairState struct {
	pages map[content.ID]*heldPage
	// isSettled is true if no page needed work with the table's generation and receivedCount.
	isSettled                 bool
	generation, receivedCount uint64
}

// buildView returns the node and those of its peers that can store pages.
func (k *Keeper) buildView(now time.Time) *pagesync.View {
	peers := []pagesync.Peer{{Contact: k.node.Self, IsSelf: true}}
	for peer := range k.node.Table.All() {
		isDown := !peer.IsUsable(now)
		if pagesync.CanStorePages(&peer.Status) && (!isDown || now.Sub(peer.DownSince) < downTimeout) {
			peers = append(peers, pagesync.Peer{Contact: peer.Contact, Epoch: peer.Status.PageEpoch, IsDown: isDown})
		}
	}
	view := pagesync.NewView(peers, k.node.Network.SubnetLimits)
	view.CopyCount = k.node.Network.ComputeTargetCopies(k.node.GetState().Checkpoint().BlockCount())
	view.CoreRadius = placement.ComputeCoreRadius(view.CopyCount, k.node.Table.EstimateStoringNodeCount(now))
	return view
}

// maintainPages repairs and expires pages, and stores the catalog, until ctx ends.
func (k *Keeper) maintainPages(ctx context.Context) {
	var state repairState
	var savedCount uint64
	defer func() { k.storeCatalog(savedCount) }()
	reviewTime := time.Now()
	for timing.SleepAligned(ctx, repairInterval) {
		savedCount = k.storeCatalog(savedCount)
		// Pages wait for reads, and for the repair of blocks after a mass failure.
		if !k.node.HasSpareCapacity() || k.node.GetStatus().Flags.Has(wire.FlagCutOff) {
			continue
		}
		if time.Since(reviewTime) >= reviewInterval {
			reviewTime = time.Now()
			k.expirePages(ctx)
			k.deleteSurplus(ctx)
			state.isSettled = false
			for _, page := range state.pages {
				page.ForgetDeclines()
			}
		}
		generation := k.node.Table.GetGeneration()
		receivedCount := k.receivedCount.Load()
		if !state.isSettled || generation != state.generation || receivedCount != state.receivedCount {
			state.generation = generation
			state.receivedCount = receivedCount
			k.repairPages(ctx, &state)
		}
	}
}

// repairPages runs one round.
func (k *Keeper) repairPages(ctx context.Context, state *repairState) {
	previous := state.pages
	state.pages = make(map[content.ID]*heldPage, len(previous))
	entries := k.listPages()
	// The table lacks the owners of a page outside the neighborhood.
	entries = slices.DeleteFunc(entries, func(entry store.Entry) bool {
		return !k.node.Table.IsNeighbor(entry.ID.Position())
	})
	// Peers may already have let a contained run expire, and would decline each copy after its transfer.
	k.accessCatalog(func(runs *catalog) {
		entries = slices.DeleteFunc(entries, func(entry store.Entry) bool {
			return runs.isObsolete(entry.Tag) || len(runs.listAncestors(getTagRun(entry.Tag))) > 0
		})
	})
	for _, entry := range entries {
		page := previous[entry.ID]
		if page == nil {
			page = &heldPage{Page: pagesync.Page{ID: entry.ID}, dueTime: time.Now().Add(repairInterval)}
		}
		state.pages[entry.ID] = page
	}
	if state.isSettled = len(state.pages) == 0; state.isSettled {
		return
	}
	view := k.buildView(time.Now())
	due := state.selectDuePages(view, time.Now())
	surveyed := make([]*pagesync.Page, len(due))
	for pageIndex, page := range due {
		surveyed[pageIndex] = &page.Page
	}
	k.node.Placer.SurveyOwners(ctx, view, surveyed)
	k.node.Placer.SendPages(ctx, view, selectSentPages(view, due, time.Now()), k.encodeSentPage)
}

// selectDuePages returns the pages to survey, those with the fewest known holders first, and sets isSettled.
func (s *repairState) selectDuePages(view *pagesync.View, now time.Time) (due []*heldPage) {
	s.isSettled = true
	for _, page := range s.pages {
		census := view.TakeCensus(&page.Page)
		if census.UnknownCount+census.LackingCount == 0 {
			page.isStandingBy = false
			continue
		}
		s.isSettled = false
		if page.holderCount = census.HeldCount; !now.Before(page.dueTime) {
			due = append(due, page)
		}
	}
	// Holders that stand by for the same backlog should not send the same pages at once.
	rand.Shuffle(len(due), func(a, b int) { due[a], due[b] = due[b], due[a] })
	slices.SortStableFunc(due, func(a, b *heldPage) int { return cmp.Compare(a.holderCount, b.holderCount) })
	return due[:min(len(due), maxSurveyCount)]
}

// selectSentPages returns the surveyed pages that the node sends now, and lets it stand by for those of closer holders.
func selectSentPages(view *pagesync.View, surveyed []*heldPage, now time.Time) (sent []*pagesync.Page) {
	copyCount := 0
	for _, page := range surveyed {
		switch census := view.TakeCensus(&page.Page); {
		case census.LackingCount == 0:
			page.isStandingBy = false
		case census.SelfRank > 0 && !page.isStandingBy:
			page.isStandingBy = true
			page.dueTime = now.Add(time.Duration(census.SelfRank) * standbyDelay)
		case copyCount < maxSendCount:
			copyCount += census.LackingCount
			sent = append(sent, &page.Page)
		}
	}
	return sent
}

// encodeSentPage returns page id with the signatures of the current signers, or nil.
func (k *Keeper) encodeSentPage(id content.ID) []byte {
	page := k.readPage(id)
	if page == nil {
		return nil
	}
	k.accessCatalog(func(runs *catalog) {
		if saved := runs.runs[index.GetRunID(page.Root)]; saved != nil && saved.root.TrieRoot == page.Root.TrieRoot {
			page.Root = saved.root
		}
	})
	if k.node.Signers.GetPolicy().VerifyRunRoot(page.Root) != nil {
		return nil
	}
	k.SentCount.Add(1)
	return page.Encode()
}
