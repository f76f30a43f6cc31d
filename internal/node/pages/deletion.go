package pages

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/storage/pagesync"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// A run replaces those that it contains only if each of samplePageCount pages has minSampleHolderCount
	// holders among its 8 closest owners, of which one proves it. That leaves slack for nodes that are down or new.
	samplePageCount      = 5
	minSampleHolderCount = network.SavedCopies / 2
	// scrubPeriod is the longest time between two reads of a page, as for records.
	scrubPeriod = 14 * time.Hour
	// maxScrubInterval lets a node with few pages find a damaged one soon after its start.
	maxScrubInterval = time.Minute
)

// expirePages deletes the pages of the runs that a saved run has contained for ExpiryDelay.
func (k *Keeper) expirePages(ctx context.Context) {
	entries := k.listPages()
	var held []index.RunID
	for _, entry := range entries {
		if run := getTagRun(entry.Tag); run.Level < index.MaxStoredLevel && !slices.Contains(held, run) {
			held = append(held, run)
		}
	}
	var due []*commitment.RunRoot
	k.accessCatalog(func(runs *catalog) { due = runs.listDueRuns(held, k.node.Now()) })
	for _, root := range due {
		if k.isRunHeld(ctx, root) {
			k.accessCatalog(func(runs *catalog) { runs.confirmRun(root) })
		}
	}
	var obsolete []content.ID
	k.accessCatalog(func(runs *catalog) {
		for _, entry := range entries {
			if runs.isObsolete(entry.Tag) && k.node.Store.HasIndexPage(entry.ID) {
				obsolete = append(obsolete, entry.ID)
			}
		}
	})
	if k.deletePages(obsolete) {
		k.expiredCount.Add(uint64(len(obsolete)))
	}
}

// selectSample returns the page of root that a bridge places last, and random ones. They are the same in each review,
// because a part of the run would eventually pass a repeated draw.
func (k *Keeper) selectSample(root *commitment.RunRoot) []index.Prefix {
	pageCount := index.CountFirstPages(root)
	sample := []index.Prefix{index.GetFirstPage(root, pageCount-1)}
	random := rand.New(rand.NewPCG(k.sampleSeed, computeTag(root)))
	for range min(samplePageCount, pageCount) - 1 {
		sample = append(sample, index.GetFirstPage(root, random.Uint64N(pageCount-1)))
	}
	return sample
}

// isRunHeld reports whether the owners of a sample of the pages of root hold them.
func (k *Keeper) isRunHeld(ctx context.Context, root *commitment.RunRoot) bool {
	for _, prefix := range k.selectSample(root) {
		page := &pagesync.Page{ID: content.PageID(root, prefix)}
		var peers []pagesync.Peer
		for _, contact := range k.node.LookUpPeers(ctx, page.ID.Position(), pagesync.MaxOwnerRank) {
			if known, isKnown := k.node.Table.GetPeer(contact); !isKnown || pagesync.CanStorePages(&known.Status) {
				peers = append(peers, pagesync.Peer{Contact: contact})
			}
		}
		view := pagesync.NewView(peers, k.node.Network.SubnetLimits)
		view.CopyCount = network.SavedCopies
		k.node.Placer.SurveyOwners(ctx, view, []*pagesync.Page{page})
		if view.TakeCensus(page).HeldCount < minSampleHolderCount ||
			!k.node.Placer.FindProvenHolder(ctx, view, page, root, prefix) {
			return false
		}
	}
	return true
}

// deleteSurplus makes room on a node without capacity. It deletes those of its farthest pages that it no longer owns,
// if all of their owners have just claimed to hold them, or if no reader is referred to the node for them.
func (k *Keeper) deleteSurplus(ctx context.Context) {
	entries := k.listPages()
	if len(entries) == 0 || k.hasCapacity() {
		return
	}
	view := k.buildView(time.Now())
	var farthest []*pagesync.Page
	var surplus []content.ID
	for _, entry := range entries[max(0, len(entries)-maxSurveyCount):] {
		switch page := (&pagesync.Page{ID: entry.ID}); {
		case view.TakeCensus(page).IsOwner:
		case k.node.Table.IsNeighbor(entry.ID.Position()):
			farthest = append(farthest, page)
		default:
			surplus = append(surplus, entry.ID)
		}
	}
	k.node.Placer.SurveyOwners(ctx, view, farthest)
	for _, page := range farthest {
		if census := view.TakeCensus(page); !census.IsOwner && census.HeldCount >= view.CopyCount {
			surplus = append(surplus, page.ID)
		}
	}
	k.deletePages(surplus)
}

func (k *Keeper) deletePages(ids []content.ID) (isDeleted bool) {
	err := k.node.Store.DiscardNearCopies(ids...)
	if err != nil {
		k.node.Logger.Warn("deleting index pages failed", "count", len(ids), "error", err)
	}
	return err == nil
}

// scrubPages reads all pages in turn until ctx ends. The store deletes a damaged one, which changes the node's epoch.
func (k *Keeper) scrubPages(ctx context.Context) {
	for timing.SleepAligned(ctx, maxScrubInterval) {
		entries := k.listPages()
		for _, entry := range entries {
			_, _ = k.node.Store.GetIndexPage(entry.ID)
			if !timing.Sleep(ctx, min(maxScrubInterval, scrubPeriod/time.Duration(len(entries)))) {
				return
			}
		}
	}
}
