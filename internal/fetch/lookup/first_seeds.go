package lookup

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// The replies to new wallets fill the uplinks of the seeds. So a wallet asks only fullSeedCount of them for a
// header, and the others for their checkpoint and lease version alone, which take a quarter of the bytes.

const (
	// fullSeedCount seeds are all silent for 1 wallet in 56 if 3 of 8 are.
	fullSeedCount = 3
	// payloadSeedCount seeds are all asked for a payload, which gains from every near referrer. Its holders complete
	// its quorum.
	payloadSeedCount = 4
)

// seedFallback is the request for the piece to a seed that has answered a Query with IsCheckpointOnly.
type seedFallback struct {
	// nearest has the first of answerCount such seeds, or is nil.
	nearest     *path
	answerCount int
	dueTime     time.Time
	// isDone is true once it was sent, or a peer has answered for the piece.
	isDone bool
}

// startsFromSeeds reports whether the lookup is for a piece, and the client knows no live node.
func (l *Lookup) startsFromSeeds() bool { return l.config.LateSeedCount > 0 && !l.config.IsEndless }

func (l *Lookup) needsTransfer() bool {
	return l.question.Kind != content.KindHeader && !l.question.Kind.IsDerived()
}

// countFirstSeeds returns how many seeds to ask at once.
func (l *Lookup) countFirstSeeds() int {
	switch {
	case l.startsFromSeeds() && l.needsTransfer():
		return payloadSeedCount
	case l.question == CheckpointKey || l.config.NeedsQuorum:
		return QuorumSize + spareSeedCount
	default:
		return 1 + spareSeedCount
	}
}

// askSeeds sends the first wave to seeds.
func (l *Lookup) askSeeds(now time.Time, seeds []*candidate) {
	fullCount := 0
	for _, query := range l.queries {
		if !query.IsCheckpointOnly && slices.Contains(l.foundSeeds, query.Contact) {
			fullCount++
		}
	}
	firstIndex := len(l.queries)
	l.askPeers(now, seeds, l.getCause())
	if !l.startsFromSeeds() || l.round > 0 || l.needsTransfer() {
		return
	}
	for _, query := range l.queries[firstIndex:] {
		if fullCount++; fullCount > fullSeedCount {
			query.IsCheckpointOnly = true
			query.Request = *wire.NewGet(CheckpointKey)
			query.Request.Purpose = l.config.Purpose
		}
	}
}

// planSeedFallback takes the answer to a Query with IsCheckpointOnly.
func (l *Lookup) planSeedFallback(now time.Time, query *Query) {
	// The seed may be the only holder. Its path ranks like that of the other seeds.
	l.spareSeeds.findUnasked()
	query.peer.wave = 0
	added := l.search.addPath([]wire.Contact{query.Contact})
	added.takenCount = l.spareSeeds.takenCount

	fallback := &l.seedFallback
	if fallback.answerCount++; fallback.answerCount == 1 {
		fallback.nearest = added
		fallback.dueTime = l.search.nextWaveTime
	}
	if fallback.answerCount == QuorumSize-1 { // The result waits for a third seed anyway.
		fallback.dueTime = timing.GetEarlier(fallback.dueTime, now.Add(hedgeMargin))
	}
}

// advanceSeedFallback sends the request if that is due. It returns when it will be, or zero.
func (l *Lookup) advanceSeedFallback(now time.Time) time.Time {
	fallback := &l.seedFallback
	if fallback.isDone || fallback.nearest == nil {
		return time.Time{}
	}
	if now.Before(fallback.dueTime) {
		return fallback.dueTime
	}
	fallback.isDone = true
	l.askPeers(now, l.search.takeSeveral(fallback.nearest, 1), transport.CauseHedge)
	if hedgeTime := now.Add(l.config.Memory.GetHedgeDelay()); hedgeTime.After(l.search.nextWaveTime) {
		l.search.nextWaveTime = hedgeTime
	}
	return time.Time{}
}
