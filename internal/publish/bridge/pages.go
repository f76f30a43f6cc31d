package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/pagesync"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// pageWindowLength pages, about 12 MB, are placed or audited together.
	pageWindowLength = 256
	// maxConcurrentPageOffers cover the round trips of single pages to distant nodes, at about 3 MB/s.
	maxConcurrentPageOffers = 32
	// maxPlacementRoundCount rounds replace the owners that have failed or declined.
	maxPlacementRoundCount = 4
	// capacitySampleCount pages show whether the mesh has space for a run, before that is built.
	capacitySampleCount = 8
	// One window per pageAuditInterval covers the 2 million pages of mainnet in a day.
	pageAuditInterval = 10 * time.Second
	// For silenceTimeout, a silent node of unknown status is taken for one of an earlier release.
	silenceTimeout = 10 * time.Minute
	// announcementCount random nodes get a new root, and pass it on.
	announcementCount = 32
)

var errNoPageCapacity = errors.New("too few nodes accept index pages: the others are full, down or outdated")

// listPageNodes returns the nodes that can store pages.
func (p *runPublisher) listPageNodes(ctx context.Context) (peers []pagesync.Peer) {
	nodes, _ := p.waitForNodes(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.silenceTimes, func(_ wire.Contact, at time.Time) bool { return time.Since(at) > silenceTimeout })
	for _, node := range nodes {
		// A node that the crawl has not asked may support pages, and is silent otherwise.
		if node.Status == nil && p.silenceTimes[node.Contact].IsZero() ||
			node.Status != nil && pagesync.CanStorePages(node.Status) {
			peers = append(peers, pagesync.Peer{Contact: node.Contact})
		}
	}
	return peers
}

// surveyOwners is pagesync.Placer.SurveyOwners, and remembers the silent nodes for later views.
func (p *runPublisher) surveyOwners(ctx context.Context, view *pagesync.View, pages []*pagesync.Page) {
	p.placer.SurveyOwners(ctx, view, pages)
	p.recordSilence(view)
}

func (p *runPublisher) recordSilence(view *pagesync.View) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, silent := range view.ListDown() {
		p.silenceTimes[silent] = time.Now()
	}
}

// buildPageView returns the owners on which a page is saved. They bring it to the target number of copies.
func (p *runPublisher) buildPageView(ctx context.Context) *pagesync.View {
	peers := p.listPageNodes(ctx)
	view := pagesync.NewView(peers, p.Network.SubnetLimits)
	view.CopyCount = network.SavedCopies
	view.CoreRadius = placement.ComputeCoreRadius(network.SavedCopies, len(peers))
	return view
}

// checkCapacity keeps a full mesh from making the bridge build the whole index in vain.
func (p *runPublisher) checkCapacity(ctx context.Context, root *commitment.RunRoot) error {
	var pages []*pagesync.Page
	for pageIndex := range min(capacitySampleCount, index.CountFirstPages(root)) {
		pages = append(pages, &pagesync.Page{ID: content.PageID(root, index.GetFirstPage(root, pageIndex))})
	}
	view := p.buildPageView(ctx)
	p.surveyOwners(ctx, view, pages)
	for _, page := range pages {
		if census := view.TakeCensus(page); census.HeldCount+census.LackingCount < network.SavedCopies {
			return errNoPageCapacity
		}
	}
	return nil
}

// splitIntoWindows returns the pages of the run of root in the order of their placement. Nodes take the last of its
// first pages as evidence that all are saved, and then let smaller runs expire. So that page is alone in the last window.
func splitIntoWindows(root *commitment.RunRoot, prefixes []index.Prefix) [][]index.Prefix {
	last := index.GetFirstPage(root, index.CountFirstPages(root)-1)
	others := slices.DeleteFunc(slices.Clone(prefixes), func(prefix index.Prefix) bool { return prefix == last })
	return append(slices.Collect(slices.Chunk(others, pageWindowLength)), []index.Prefix{last})
}

// placePages returns nil once each page of prefixes has network.SavedCopies holders.
func (p *runPublisher) placePages(
	ctx context.Context, root *commitment.RunRoot, prefixes []index.Prefix,
	readPage func(index.Prefix) (*index.Page, error),
) error {
	var pages []*pagesync.Page
	readers := map[content.ID]func() ([]byte, error){}
	for _, prefix := range prefixes {
		id := content.PageID(root, prefix)
		pages = append(pages, p.takeLostPage(index.GetRunID(root), id))
		readers[id] = sync.OnceValues(func() ([]byte, error) {
			page, err := readPage(prefix)
			if err != nil {
				return nil, err
			}
			return page.Encode(), nil
		})
	}
	view := p.buildPageView(ctx)
	for range maxPlacementRoundCount {
		p.surveyOwners(ctx, view, pages)
		p.placer.SendPages(ctx, view, pages, func(id content.ID) []byte {
			encoded, _ := readers[id]() // The page then lacks holders, and the error is returned below.
			return encoded
		})
		pages = slices.DeleteFunc(pages, func(page *pagesync.Page) bool {
			return view.TakeCensus(page).HeldCount >= network.SavedCopies
		})
		if len(pages) == 0 {
			return nil
		}
	}
	if _, err := readers[pages[0].ID](); err != nil {
		return fmt.Errorf("read page %v: %w", pages[0].ID, err)
	}
	return errNoPageCapacity
}

// auditRuns looks for pages that no node serves, one window at a time, until ctx ends.
func (p *runPublisher) auditRuns(ctx context.Context) {
	for timing.Sleep(ctx, pageAuditInterval) {
		roots := p.listLargestRoots()
		// A bridge that restarts often must not always audit the same runs.
		rand.Shuffle(len(roots), func(a, b int) { roots[a], roots[b] = roots[b], roots[a] })
		var window []pagesync.AuditedPage
		for _, root := range roots {
			saved, _ := p.loadSavedRun(index.GetRunID(root))
			if saved == nil {
				p.markLost(index.GetRunID(root))
				continue
			}
			for _, encoded := range saved.Pages {
				prefix, _ := index.DecodePrefix(encoded) // The file's checksum covers it.
				page := &pagesync.Page{ID: content.PageID(root, prefix)}
				window = append(window, pagesync.AuditedPage{Page: page, Root: root, Prefix: prefix})
				if len(window) < pageWindowLength {
					continue
				}
				if p.auditPages(ctx, window); !timing.Sleep(ctx, pageAuditInterval) {
					return
				}
				window = nil
			}
		}
		p.auditPages(ctx, window)
	}
}

// auditPages marks the runs of lost pages.
func (p *runPublisher) auditPages(ctx context.Context, audited []pagesync.AuditedPage) {
	if len(audited) == 0 || p.isCutOff.Load() {
		return
	}
	var view *pagesync.View
	buildView := func() *pagesync.View {
		view = pagesync.NewView(p.listPageNodes(ctx), p.Network.SubnetLimits)
		return view
	}
	lost := p.placer.FindLostPages(ctx, buildView, audited)
	p.recordSilence(view)
	for _, page := range lost {
		if !p.isCutOff.Load() {
			p.markLost(index.GetRunID(page.Root), page.Page)
		}
	}
}

// markLost makes run pending again. Its placement skips the nodes whose claim of one of pages has proved false.
func (p *runPublisher) markLost(run index.RunID, pages ...*pagesync.Page) {
	p.accessRoots(func() {
		if p.lostPages[run] == nil {
			p.lostPages[run] = map[content.ID]*pagesync.Page{}
			p.Logger.Warn("a run of the transaction index has lost a page, building it again", "blocks", run)
		}
		for _, page := range pages {
			p.lostPages[run][page.ID] = page
		}
	})
}

// takeLostPage returns what the audit knows about page id of run, or else a page without answers.
func (p *runPublisher) takeLostPage(run index.RunID, id content.ID) (page *pagesync.Page) {
	p.accessRoots(func() {
		page = cmp.Or(p.lostPages[run][id], &pagesync.Page{ID: id})
		delete(p.lostPages[run], id)
	})
	return page
}

// announceRoot tells random nodes that the run of root is saved. The others learn it from their peers.
func (p *runPublisher) announceRoot(ctx context.Context, root *commitment.RunRoot) {
	var offers sync.WaitGroup
	for _, peer := range routing.SampleSlice(p.listPageNodes(ctx), announcementCount) {
		offers.Go(func() { _, _ = p.offerRoot(ctx, peer.Contact, root) })
	}
	offers.Wait()
}

func (p *runPublisher) offerRoot(ctx context.Context, peer wire.Contact, root *commitment.RunRoot) (uint64, error) {
	var reply wire.Runs
	err := p.placer.Endpoint.Exchange(ctx, peer, &wire.OfferRun{Encoded: root.Encode()}, &reply)
	return reply.Progress, err
}

// repairStoredRoots offers one random node the roots of the saved runs, newest first, until it has them all.
func (p *runPublisher) repairStoredRoots(ctx context.Context) {
	roots := p.listLargestRoots()
	if len(roots) == 0 {
		return
	}
	// A node that answers slowly must not hold up the next check.
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	for _, peer := range routing.SampleSlice(p.listPageNodes(ctx), 1) {
		for _, root := range slices.Backward(roots) {
			progress, err := p.offerRoot(ctx, peer.Contact, root)
			if err != nil || progress >= wire.ComputeRunProgress(roots) {
				return
			}
		}
	}
}
