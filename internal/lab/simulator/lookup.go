package simulator

import (
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/lab/link"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// lookup drives a fetch.Search on a simulated clock. It is also the fetcher's
// fetch.Directory, because sampled records have positions but no keys.
type lookup struct {
	*routing.ContactCache
	snapshot   *snapshot
	fetcher    *fetch.Fetcher
	search     *fetch.Search
	answerTime time.Duration
	// tile is nil unless the lookup is for an old number.
	block, tile *record
	// target selects the seeds. For a lookup by number it is unrelated to the block.
	target               uint64
	isByHash, isResolved bool

	round int
	now   time.Time
	// roundTrip is the client's estimate, which sets the hedge delay.
	roundTrip time.Duration
	replies   []reply // In order of arrival.
}

// reply is the answer of a live node, in flight.
type reply struct {
	peer          *fetch.Candidate
	sender        *node
	isByHash      bool
	referralCount int
	roundTrip     time.Duration
	arrivalTime   time.Time
}

// runLookup returns the milliseconds until a holder of a random block has
// answered, or infinity if none does.
func (s *snapshot) runLookup(class string, client *routing.ContactCache, answerTime time.Duration) float64 {
	halfCount, half := len(s.records)/2, s.random.IntN(2)
	block, tile := s.records[half*halfCount+s.random.IntN(halfCount)], s.records[(1-half)*halfCount+s.random.IntN(halfCount)]
	l := &lookup{
		ContactCache: client, snapshot: s, answerTime: answerTime, block: block, target: tile.position,
		now: convertTime(0), roundTrip: fetch.InitialRoundTrip,
	}
	l.fetcher = &fetch.Fetcher{Directory: l, BlockCountHint: math.MaxUint64} // No number is at the tip.
	switch class {
	case classHash:
		l.target, l.isByHash, l.isResolved = block.position, true, true
	case classOldNumber:
		l.tile = tile
	}
	for l.round = range fetch.ReferralCounts {
		if l.runRound() {
			return workload.ToMilliseconds(l.now.Sub(convertTime(0)))
		}
	}
	return math.Inf(1)
}

// FindClosest implements fetch.Directory for l.target.
func (l *lookup) FindClosest(_ uint64, count int) []wire.Contact {
	return l.ContactCache.FindClosest(l.target, count)
}

// SampleContacts implements fetch.Directory with the seeded generator.
func (l *lookup) SampleContacts(count int) (sample []wire.Contact) {
	for range count {
		sample = append(sample, l.ContactCache.FindClosest(l.snapshot.random.Uint64(), 1)...)
	}
	return sample
}

func (l *lookup) selectSeeds() []wire.Contact {
	key := content.Key{Kind: content.KindHeader, Reference: content.ByNumber(0)}
	if l.isByHash {
		key.Reference = content.ByHash(ledger.Hash{})
	}
	return l.fetcher.SelectSeeds(key, l.round)
}

// runRound reports whether a holder answers before the search runs out of candidates.
func (l *lookup) runRound() bool {
	l.search = fetch.NewSearch(wire.PurposeInteractive, content.KindBody)
	l.search.NextWaveTime = l.now
	l.search.AddPath(l.selectSeeds())
	for {
		for len(l.replies) > 0 && l.replies[0].arrivalTime.Before(l.search.NextWaveTime) {
			received := l.replies[0]
			l.now, l.replies = received.arrivalTime, l.replies[1:]
			if l.handleReply(received) {
				return true
			}
		}
		l.now = l.search.NextWaveTime
		wave := l.search.TakeWave(l.now, fetch.ComputeHedgeDelay(l.roundTrip))
		if len(wave) == 0 {
			return false
		}
		l.askPeers(wave)
	}
}

func (l *lookup) askPeers(peers []*fetch.Candidate) {
	for _, peer := range peers {
		asked := l.snapshot.nodes.findNode(peer.Contact)
		if !asked.isLive(l.answerTime) {
			continue
		}
		referralCount := fetch.ReferralCounts[0]
		if peer.Wave <= fetch.WideWaveCount {
			referralCount = fetch.ReferralCounts[l.round]
		}
		roundTrip := link.Reference.RTT + time.Duration(l.snapshot.random.Int64N(int64(link.Reference.Jitter)))
		l.replies = append(l.replies, reply{
			peer: peer, sender: asked, isByHash: l.isByHash, referralCount: int(referralCount),
			roundTrip: roundTrip, arrivalTime: l.now.Add(roundTrip),
		})
	}
	slices.SortFunc(l.replies, func(a, b reply) int { return a.arrivalTime.Compare(b.arrivalTime) })
}

// handleReply reports whether the sender has proven that it holds the block.
func (l *lookup) handleReply(received reply) bool {
	l.search.MarkAnswered(received.peer)
	l.roundTrip = received.roundTrip
	needed := l.block
	if !received.isByHash && l.tile != nil && !l.tile.hasHolder(received.sender) {
		needed = l.tile
	}
	if needed == l.block && l.block.hasHolder(received.sender) {
		return true
	}
	if needed == l.tile && l.isByHash {
		received.peer.Wave = 0 // It can be asked again, by hash.
		return false
	}
	contacts, kind := l.snapshot.listReferrals(received.sender, needed.position, received.referralCount)
	if needed == l.block && !l.isResolved {
		l.adoptResolution(received.peer)
		contacts = l.fetcher.ImproveReferral(contacts, l.target)
	}
	l.askPeers(l.search.AddReferral(received.peer, contacts, kind, l.now, fetch.ComputeGatherDelay(received.roundTrip)))
	return false
}

// adoptResolution turns the lookup toward the block. For an old number, the search restarts by hash.
func (l *lookup) adoptResolution(resolver *fetch.Candidate) {
	l.target, l.isResolved = l.block.position, true
	if l.tile == nil {
		return
	}
	l.isByHash = true
	l.search.Retarget(resolver, l.selectSeeds())
}
