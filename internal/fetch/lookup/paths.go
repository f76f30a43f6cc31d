package lookup

import (
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// pathClass ranks a list of contacts by what asking them can gain.
type pathClass uint8

const (
	// classOwners lists the owners, according to a referrer that was reached by routes alone.
	classOwners pathClass = iota
	// classRoute is the seeds, and the lists that lead from them toward the owners.
	classRoute
	// classRedirect comes from a listed owner, or from a peer that one named. A
	// crowd of false owners can produce any number of them, so they come last.
	classRedirect
)

const (
	// A route's weight falls by hopWeight with each referral, so that a chain of them has a bounded sum.
	hopWeight = 0.5
	// seedWeight ranks the remaining seeds below the first referrals.
	seedWeight = hopWeight * hopWeight
)

// path is the seeds, or one referrer's list. The paths of a search form a tree,
// in which siblings divide their parent's share of the requests. A liar's
// referrals therefore use only the liar's own share, however many there are.
type path struct {
	candidates             []*candidate // Best first.
	class                  pathClass
	parent                 *path
	childCount, takenCount int
}

// newChildPath returns the empty path of a referrer that was taken from parent, which may be nil.
func newChildPath(parent *path, kind wire.ReferralKind) *path {
	child := &path{class: classOwners, parent: parent}
	if kind == wire.ReferralRoute {
		child.class = classRoute
	}
	if parent != nil {
		parent.childCount++
		if parent.class != classRoute {
			child.class = classRedirect
		}
	}
	return child
}

// findUnasked returns the best peer that has not been asked, or nil.
func (p *path) findUnasked() *candidate {
	for ; len(p.candidates) > 0; p.candidates = p.candidates[1:] {
		if p.candidates[0].wave == 0 {
			return p.candidates[0]
		}
	}
	return nil
}

// computeCost returns the requests per unit of weight that the path would have after one more.
func (p *path) computeCost() float64 {
	weight := 1.0
	if p.parent == nil {
		weight = seedWeight
	}
	for ancestor := p.parent; ancestor != nil; ancestor = ancestor.parent {
		weight /= float64(ancestor.childCount)
		if p.class != classOwners {
			weight *= hopWeight
		}
	}
	return float64(p.takenCount+1) / weight
}

// selectPath returns the cheapest path with an unasked peer, of the preferred
// class or else of the best other one. Among equals it returns the last.
func selectPath(paths []*path, preferred pathClass) *path {
	for _, class := range []pathClass{preferred, classOwners, classRoute, classRedirect} {
		var selected *path
		var minCost float64
		for _, next := range paths {
			if next.class != class {
				continue
			}
			if cost := next.computeCost(); (selected == nil || cost <= minCost) && next.findUnasked() != nil {
				selected, minCost = next, cost
			}
		}
		if selected != nil {
			return selected
		}
	}
	return nil
}
