package indexfetch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/fetch/retry"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// The first shuffledCount contacts of a referral are about equally useful, and their order spreads a page's load.
	shuffledCount = 4
	// expectedProofSize holds the proof of an ordinary bucket, which then needs no round trip for an address token.
	expectedProofSize = 1400
	// maxGroupWait exceeds 99% of the lookups of a page. A lost page delays the others of its group by no more.
	maxGroupWait = time.Second
	// A peer is silent after silenceFactor hedge delays, and at least minSilenceTimeout.
	silenceFactor     = 4
	minSilenceTimeout = time.Second
	// noAnswerTimeout leaves the rest of a read's time to the entry nodes.
	noAnswerTimeout = 4 * time.Second
	// A search that starts within maxQueryGap after an answer continues a query which the nodes have admitted.
	maxQueryGap = time.Second
)

var (
	// A proof is small, so two requests at once cost less than the wait for a dead node.
	bucketWaveWidths = []int{2, 2, 3, 4, 6, 12}
	// A list has up to 11 kB, and is first asked of a node that has just answered.
	listWaveWidths = []int{1, 1, 3, 6}
	// A request of a race and its reply take 150 bytes.
	raceWaveWidths = []int{4, 6, 12}
)

// NodeReader has what the datagram requests of one program share. It is safe for concurrent use.
type NodeReader struct {
	fetcher *fetch.Fetcher
	budget  retry.Budget
	peers   peerMemory
	slots   slotList
}

// NewNodeReader returns a reader that shares the peers and counters of fetcher.
func NewNodeReader(fetcher *fetch.Fetcher) *NodeReader { return &NodeReader{fetcher: fetcher} }

// NewSource returns the route that sends its requests with requester.
func (r *NodeReader) NewSource(requester transport.Requester) Source { return nodeSource{r, requester} }

type nodeSource struct {
	*NodeReader
	requester transport.Requester
}

func (s nodeSource) ListRuns(ctx context.Context, request wire.ListRuns, accept AcceptRoots) error {
	answerCount := 0
	err := askAnyNodes(ctx, s, &request, func(_ wire.Contact, reply *wire.Runs) (bool, error) {
		isFinal, err := accept(reply.Encoded)
		if err == nil {
			answerCount++
		}
		return isFinal || answerCount == maxListAnswerCount, err
	})
	if errors.Is(err, errExhausted) {
		return nil // The mesh has fewer nodes.
	}
	return err
}

// FindResponder races several nodes with an empty request, unless one has recently answered. The winner is live and
// probably near, and has sent the address token that a long reply needs. Requests for lists call it, and a query that
// does so while it waits for its checkpoint saves them that round trip.
func (r *NodeReader) FindResponder(ctx context.Context, requester transport.Requester) error {
	if len(r.listResponders(0)) > 0 {
		return nil
	}
	decisions := newSearch(0, r.selectListSeeds(), raceWaveWidths, &r.budget)
	buildRequest := func(wire.Contact) wire.Request { return new(wire.ListRuns) }
	return runSearch(ctx, nodeSource{r, requester}, decisions, buildRequest, 0,
		func(wire.Contact, *wire.Runs) (bool, []wire.Contact, error) { return true, nil, nil })
}

// askAnyNodes sends a request that every node can answer, until accept returns isFinal.
func askAnyNodes[Reply any](
	ctx context.Context, s nodeSource, request wire.Request, accept func(wire.Contact, *Reply) (isFinal bool, err error),
) error {
	if err := s.FindResponder(ctx, s.requester); err != nil {
		return err
	}
	decisions := newSearch(0, s.selectListSeeds(), listWaveWidths, &s.budget)
	return runSearch(ctx, s, decisions, func(wire.Contact) wire.Request { return request }, 0,
		func(peer wire.Contact, reply *Reply) (bool, []wire.Contact, error) {
			isFinal, err := accept(peer, reply)
			return isFinal, nil, err
		})
}

func (s nodeSource) FetchBucket(
	ctx context.Context, root *commitment.RunRoot, request index.BucketRequest,
) (bucket Bucket, err error) {
	pageID := content.PageID(root, request.Page)
	group := content.GetPageGroup(pageID)
	defer s.peers.waitForGroupSearch(ctx, group)()
	decisions := s.planPageSearch(pageID)
	buildMessage := func(peer wire.Contact) wire.Request {
		contactCount := uint8(decisions.getReferralCount(peer))
		return &wire.GetBucket{PageID: pageID, Prefix: request.Prefix.Encode(), ReferralCount: contactCount}
	}
	err = runSearch(ctx, s, decisions, buildMessage, expectedProofSize,
		func(peer wire.Contact, reply *wire.BucketReply) (_ bool, _ []wire.Contact, err error) {
			if len(reply.Proof) == 0 {
				rand.Shuffle(min(len(reply.Contacts), shuffledCount), reflect.Swapper(reply.Contacts))
				return false, reply.Contacts, nil
			}
			if bucket, err = checkProof(root, request, reply.Proof); err == nil {
				s.peers.recordHolder(group, holder{peer, decisions.measureRoundTrip(time.Now(), peer)})
			}
			return err == nil, nil, err
		})
	if errors.Is(err, errExhausted) {
		err = ErrPageMissing
	}
	return bucket, err
}

// errExhausted ends a search whose peers have all answered or are dead.
var errExhausted = errors.New("no peer is left to ask")

// response is the end of one request.
type response[Reply any] struct {
	peer  wire.Contact
	reply Reply
	err   error
}

// runSearch sends requests to the peers of decisions until accept returns isFinal.
func runSearch[Reply any](
	ctx context.Context, s nodeSource, decisions *search, buildRequest func(wire.Contact) wire.Request,
	expectedReplySize int, accept func(wire.Contact, *Reply) (isFinal bool, referral []wire.Contact, err error),
) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	responses := make(chan *response[Reply])
	startTime := time.Now()
	askPeer := func(peer wire.Contact, request wire.Request, timeout time.Duration) {
		requester := s.requester
		if !s.peers.hasAnswerSince(startTime.Add(-maxQueryGap)) {
			requester = requester.AsInitial(time.Since(startTime))
		}
		ended := &response[Reply]{peer: peer}
		ended.err = requester.ExchangeOnce(ctx, peer, request, &ended.reply, expectedReplySize, timeout)
		select {
		case responses <- ended:
		case <-ctx.Done():
		}
	}
	noAnswer := time.After(noAnswerTimeout)
	var rejectionErr error
	for {
		hedgeDelay := s.fetcher.GetHedgeDelay()
		peers, deadline, isExhausted := decisions.advance(time.Now(), hedgeDelay)
		if isExhausted {
			return errExhausted
		}
		for _, peer := range peers {
			s.peers.recordRequest(peer, time.Now())
			go askPeer(peer, buildRequest(peer), max(silenceFactor*hedgeDelay, minSilenceTimeout))
		}
		var timer <-chan time.Time
		if !deadline.IsZero() {
			timer = time.After(time.Until(deadline))
		}
		select {
		case <-timer:
		case <-noAnswer:
			return ErrNoAnswer
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", fetch.ErrUnavailable, errors.Join(ctx.Err(), rejectionErr))
		case ended := <-responses:
			var isFinal bool
			var referral []wire.Contact
			if ended.err == nil {
				isFinal, referral, ended.err = accept(ended.peer, &ended.reply)
			}
			state := s.classifyReply(ended.peer, ended.err)
			if isFinal {
				s.budget.RecordSuccess()
				return nil
			}
			if state != querySilent {
				noAnswer = nil
			}
			if state == queryRejected {
				rejectionErr = ended.err
			}
			referral = routing.FilterReferrals(ended.peer, referral)
			s.fetcher.Directory.ReportReferral(referral[:min(len(referral), referralCount)])
			decisions.finishQuery(time.Now(), ended.peer, state, s.rankPeers(referral))
		}
	}
}

// classifyReply does not report silence to the directory, because a node without stored runs serves all other reads.
func (r *NodeReader) classifyReply(peer wire.Contact, err error) queryState {
	switch {
	case err == nil:
		r.fetcher.Directory.ReportAnswer(peer)
		r.peers.recordAnswer(peer)
		return queryAnswered
	case errors.Is(err, transport.ErrBusy):
		return queryBusy
	case errors.Is(err, content.ErrForged):
		r.fetcher.Directory.Ban(peer)
	case !errors.Is(err, wire.ErrMalformed) && !errors.Is(err, commitment.ErrMalformed) &&
		!errors.Is(err, commitment.ErrSignature) && !errors.Is(err, commitment.ErrRetiredSigners):
		return querySilent
	}
	r.fetcher.RejectedCount.Add(1)
	return queryRejected
}

// seedCount contacts of each sort cover the first waves if none answers.
const seedCount = 12

// planPageSearch starts with the holder of the page's group alone, if that is known.
func (r *NodeReader) planPageSearch(pageID content.ID) *search {
	directory := r.fetcher.Directory
	seeds := r.rankPeers(directory.FindClosest(pageID.Position(), seedCount))
	// The second request goes to a live node, so that the first wave gives at least a referral.
	responders := r.listResponders(pageID.Position())
	isOther := func(peer wire.Contact) bool { return len(seeds) == 0 || peer != seeds[0] }
	if offset := slices.IndexFunc(responders, isOther); offset >= 0 {
		seeds = slices.Insert(seeds, min(len(seeds), 1), responders[offset])
	}
	seeds = slices.Concat(seeds, r.rankPeers(directory.SampleContacts(seedCount)))
	known, isKnown := r.peers.findHolder(content.GetPageGroup(pageID))
	if !isKnown || directory.IsBanned(known.Contact) {
		return newSearch(pageID.Position(), seeds, bucketWaveWidths, &r.budget)
	}
	widths := slices.Concat([]int{1}, bucketWaveWidths)
	decisions := newSearch(pageID.Position(), slices.Insert(seeds, 0, known.Contact), widths, &r.budget)
	// The holder may be far, and the replies for a whole group follow each other.
	decisions.firstHedgeDelay = known.roundTrip * 3 / 2
	return decisions
}

// selectListSeeds alternates live nodes with random ones, because the live ones may all lag or collude.
func (r *NodeReader) selectListSeeds() (seeds []wire.Contact) {
	sample := r.rankPeers(r.fetcher.Directory.SampleContacts(2 * seedCount))
	if len(sample) == 0 {
		return r.listResponders(0)
	}
	responders := r.listResponders(sample[0].Position)
	for offset, peer := range sample {
		if offset < len(responders) {
			seeds = append(seeds, responders[offset])
		}
		seeds = append(seeds, peer)
	}
	return seeds
}

// listResponders returns nodes that have recently answered any request, closest to target first.
func (r *NodeReader) listResponders(target uint64) []wire.Contact {
	responders := r.peers.listResponders()
	for _, near := range r.fetcher.ListNearPeers(r.fetcher.Now(), target) {
		if near.HasAnswered {
			responders = append(responders, near.Contact)
		}
	}
	slices.SortFunc(responders, func(a, b wire.Contact) int {
		return cmp.Compare(a.Position^target, b.Position^target)
	})
	return r.rankPeers(slices.Compact(responders))
}

// rankPeers removes the banned ones of peers, and moves those to the end that have left a request unanswered.
func (r *NodeReader) rankPeers(peers []wire.Contact) []wire.Contact {
	var ranked, overdue []wire.Contact
	overdueTime := time.Now().Add(-r.fetcher.GetHedgeDelay())
	for _, peer := range peers {
		switch {
		case r.fetcher.Directory.IsBanned(peer):
		case r.peers.isUnansweredSince(peer, overdueTime):
			overdue = append(overdue, peer)
		default:
			ranked = append(ranked, peer)
		}
	}
	return append(ranked, overdue...)
}
