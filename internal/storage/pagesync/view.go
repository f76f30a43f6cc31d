// Package pagesync places the pages of the transaction index on their owners, for a bridge and for repair.
//
// A View decides who owns a page, without I/O. A Placer asks the owners which pages they hold, and sends the others.
package pagesync

import (
	"cmp"
	"hash/maphash"
	"iter"
	"math/bits"
	"slices"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// MaxOwnerRank is the number of closest page nodes that can own a page outside their core. One referral names them all.
const MaxOwnerRank = wire.MaxPageReferralCount

// CanStorePages reports whether a node announces support for pages, and is neither on probation nor leaving.
func CanStorePages(status *wire.Status) bool {
	return status.PageEpoch != 0 && status.Radius > 0 && !status.Flags.Has(wire.FlagLeaving)
}

// Peer is a node that can store pages.
type Peer struct {
	wire.Contact
	// Epoch is wire.Status.PageEpoch. A change outdates the peer's answers.
	Epoch uint32
	// IsSelf marks the node that repairs, which holds all pages in question.
	IsSelf bool
	// IsDown marks a peer that is not asked. If it is a known holder, it counts until fewer than 8 others are left.
	IsDown bool

	// token stands for the key and the epoch, in the high bits of an answer.
	token answer
}

// answer is a peer's token and, in the low bits, what it has said about one page.
type answer uint32

const (
	stateUnknown answer = iota
	stateHeld
	// stateLacking means that the peer has capacity for the page, and stateDeclined that it will not take it.
	stateLacking
	stateDeclined
	stateMask = 3
)

// tokenSeed is secret, so that no peer can choose the token of another.
var tokenSeed = maphash.MakeSeed()

// Page is what is known about the copies of one page. It takes about 150 bytes.
type Page struct {
	ID      content.ID
	answers []answer
	// hasBusyHolder is set if a node has claimed the page, and has then refused or ignored the request for a proof.
	hasBusyHolder bool
}

func (p *Page) getState(peer *Peer) answer {
	if peer.IsSelf {
		return stateHeld
	}
	for _, known := range p.answers {
		if known&^stateMask == peer.token {
			return known & stateMask
		}
	}
	return stateUnknown
}

func (p *Page) setState(peer *Peer, state answer) {
	p.answers = slices.DeleteFunc(p.answers, func(known answer) bool { return known&^stateMask == peer.token })
	p.answers = append(p.answers, peer.token|state)
}

func (p *Page) forgetState(state answer) {
	p.answers = slices.DeleteFunc(p.answers, func(known answer) bool { return known&stateMask == state })
}

// ForgetDeclines makes the next survey ask again those peers that had no capacity.
func (p *Page) ForgetDeclines() { p.forgetState(stateDeclined) }

// View is a set of peers, and the number of copies that a page should have among them.
type View struct {
	// A page's owners are the CopyCount closest peers that hold it or would take it, and all such peers within
	// CoreRadius, within the subnet limits. IDs that are chosen next to a page thus only add copies.
	CopyCount  int
	CoreRadius uint64

	limits network.SubnetLimits
	peers  []Peer
}

// NewView returns a view with no copies. It takes ownership of peers.
func NewView(peers []Peer, limits network.SubnetLimits) *View {
	slices.SortFunc(peers, func(a, b Peer) int { return cmp.Compare(a.Position, b.Position) })
	for peerIndex := range peers {
		peer := &peers[peerIndex]
		identity := [2]uint64{peer.Position, uint64(peer.Epoch)}
		peer.token = answer(maphash.Comparable(tokenSeed, identity)) &^ stateMask
	}
	return &View{limits: limits, peers: peers}
}

// ListDown returns the peers that are down, among them those that have failed a request of a Placer.
func (v *View) ListDown() (down []wire.Contact) {
	for _, peer := range v.peers {
		if peer.IsDown {
			down = append(down, peer.Contact)
		}
	}
	return down
}

// walkCandidates yields the peers that can own a page at position, closest first.
func (v *View) walkCandidates(position uint64) iter.Seq[*Peer] {
	return func(yield func(*Peer) bool) {
		getPosition := func(peerIndex int) uint64 { return v.peers[peerIndex].Position }
		subnets := placement.SubnetCounter{Limits: v.limits}
		rank := 0
		for peerIndex := range placement.WalkClosest(len(v.peers), getPosition, position) {
			peer := &v.peers[peerIndex]
			if rank >= MaxOwnerRank && peer.Position^position > v.CoreRadius {
				return
			}
			if peer.IsDown || subnets.Admit(peer.Address.Addr()) {
				if !peer.IsDown {
					rank++
				}
				if !yield(peer) {
					return
				}
			}
		}
	}
}

// IsSelfCandidate reports whether the view's own node can own page id.
func (v *View) IsSelfCandidate(id content.ID) bool {
	for peer := range v.walkCandidates(id.Position()) {
		if peer.IsSelf {
			return bits.Len64(peer.Position^id.Position()) <= v.measureReach(peer.Position)
		}
	}
	return false
}

// measureReach returns the bit length of the greatest distance from position at which a node there can own a page.
// A routing table has few of the nodes next to a farther page, so it would rank its own node among their first.
func (v *View) measureReach(position uint64) (bitCount int) {
	liveCount := 0
	for peer := range v.walkCandidates(position) {
		bitCount = bits.Len64(peer.Position ^ position)
		if !peer.IsDown {
			liveCount++
		}
	}
	if liveCount < MaxOwnerRank {
		return 64
	}
	return bitCount
}

// walkOwners yields the live owners of page with their states, closest first.
func (v *View) walkOwners(page *Page) iter.Seq2[*Peer, answer] {
	return func(yield func(*Peer, answer) bool) {
		var liveCount, downCount int
		for peer := range v.walkCandidates(page.ID.Position()) {
			isComplete := liveCount+downCount >= v.CopyCount && liveCount >= min(v.CopyCount, network.SavedCopies)
			if isComplete && peer.Position^page.ID.Position() > v.CoreRadius {
				return
			}
			switch state := page.getState(peer); {
			case peer.IsDown && state == stateHeld:
				downCount++
			case !peer.IsDown && state != stateDeclined:
				if liveCount++; !yield(peer, state) {
					return
				}
			}
		}
	}
}

// Census counts the live owners of a page.
type Census struct {
	HeldCount, LackingCount, UnknownCount int
	// SelfRank is the number of holders that are closer than the view's own node, or all of them if that is no owner.
	SelfRank int
	IsOwner  bool
}

// TakeCensus returns what is known about the owners of page.
func (v *View) TakeCensus(page *Page) (census Census) {
	for peer, state := range v.walkOwners(page) {
		census.IsOwner = census.IsOwner || peer.IsSelf
		switch state {
		case stateHeld:
			if census.HeldCount++; !census.IsOwner {
				census.SelfRank++
			}
		case stateLacking:
			census.LackingCount++
		default:
			census.UnknownCount++
		}
	}
	return census
}

// groupByOwner returns for each owner those of pages for which it has state.
func (v *View) groupByOwner(pages []*Page, state answer) map[*Peer][]*Page {
	groups := map[*Peer][]*Page{}
	for _, page := range pages {
		for peer, ownerState := range v.walkOwners(page) {
			if ownerState == state {
				groups[peer] = append(groups[peer], page)
			}
		}
	}
	return groups
}

// forgetOutdated keeps only the final answers of the current candidates.
func (v *View) forgetOutdated(page *Page) {
	if len(page.answers) == 0 {
		return
	}
	var current []answer
	for peer := range v.walkCandidates(page.ID.Position()) {
		if state := page.getState(peer); !peer.IsSelf && (state == stateHeld || state == stateDeclined) {
			current = append(current, peer.token|state)
		}
	}
	page.answers = current
}
