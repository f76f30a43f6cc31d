package pagesync

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// auditOwnerCount owners are asked first. Only if none proves a bucket of a page are all its candidates asked.
	auditOwnerCount = 2
	// A page with a busy holder is audited up to maxAuditCount times, auditRetryDelay apart, because its loss costs
	// hours of CPU time. A node that only pretends to be busy delays the finding by no more.
	maxAuditCount   = 10
	auditRetryDelay = time.Minute
)

// AuditedPage is the page of Prefix in the run of Root.
type AuditedPage struct {
	*Page
	Root   *commitment.RunRoot
	Prefix index.Prefix
}

// FindLostPages returns those of audited for which no candidate proves a bucket, and which enough would take.
// It calls buildView for each attempt, and modifies audited.
func (p *Placer) FindLostPages(ctx context.Context, buildView func() *View, audited []AuditedPage) (lost []AuditedPage) {
	for auditCount := 1; ; auditCount++ {
		view := buildView()
		for _, view.CopyCount = range []int{auditOwnerCount, MaxOwnerRank} {
			audited = p.deleteProvenPages(ctx, view, audited)
		}
		var undecided []AuditedPage
		for _, page := range audited {
			if page.hasBusyHolder && auditCount < maxAuditCount {
				undecided = append(undecided, AuditedPage{&Page{ID: page.ID}, page.Root, page.Prefix})
			} else if ctx.Err() == nil && view.TakeCensus(page.Page).LackingCount >= network.SavedCopies {
				lost = append(lost, page)
			}
		}
		if audited = undecided; len(audited) == 0 || !timing.Sleep(ctx, auditRetryDelay) {
			return lost
		}
	}
}

func (p *Placer) deleteProvenPages(ctx context.Context, view *View, audited []AuditedPage) []AuditedPage {
	var pages []*Page
	for _, page := range audited {
		pages = append(pages, page.Page)
	}
	p.SurveyOwners(ctx, view, pages)
	var proofs errgroup.Group
	proofs.SetLimit(maxConcurrentInventories)
	for pageIndex, page := range audited {
		proofs.Go(func() error {
			if p.FindProvenHolder(ctx, view, page.Page, page.Root, page.Prefix) {
				audited[pageIndex].Page = nil
			}
			return nil
		})
	}
	_ = proofs.Wait()
	return slices.DeleteFunc(audited, func(page AuditedPage) bool { return page.Page == nil })
}
