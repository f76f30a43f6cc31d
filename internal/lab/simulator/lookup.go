package simulator

import (
	"math"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/lookup"
	"github.com/nuvola-mesh/nuvola/internal/netsim"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// lookupRoundCount rounds include one with the longest referrals.
const lookupRoundCount = 3

// recentCheckpoint makes block 0 a final block whose number every node resolves.
var recentCheckpoint = &commitment.Checkpoint{Size: commitment.TileSize}

// simulatedLookup drives a lookup.Lookup for block 0 on a simulated clock. It is
// also its lookup.Directory, because sampled records have positions but no keys.
type simulatedLookup struct {
	*routing.ContactCache
	snapshot   *snapshot
	answerTime time.Duration
	// tile is nil unless the lookup is for an old number.
	block, tile *record
	// target selects the seeds. Until a number is resolved, it is unrelated to the block.
	target uint64

	now     time.Duration
	replies netsim.Timeline[reply]
}

// reply is the answer of a live node, in flight.
type reply struct {
	query     *lookup.Query
	sender    *node
	roundTrip time.Duration
}

// runLookup returns the milliseconds until a holder of a random block has
// answered, or infinity if none does.
func (s *snapshot) runLookup(class string, client *routing.ContactCache, answerTime time.Duration) float64 {
	halfCount, half := len(s.records)/2, s.random.IntN(2)
	block, tile := s.records[half*halfCount+s.random.IntN(halfCount)], s.records[(1-half)*halfCount+s.random.IntN(halfCount)]
	l := &simulatedLookup{ContactCache: client, snapshot: s, answerTime: answerTime, block: block, target: tile.position}
	key := content.Key{Kind: content.KindBody}
	switch class {
	case classHash:
		l.target, key.Reference = block.position, content.ByHash(ledger.Hash{})
	case classOldNumber:
		l.tile = tile
	}
	return l.runUntilHolder(lookup.New(lookup.Config{
		Key: key, MaxRounds: lookupRoundCount, Directory: l, Memory: new(lookup.Memory),
		BlockCountHint: math.MaxUint64, // No number is at the tip.
		ReadWallClock:  func() time.Time { return convertTime(l.now) }, IsExcluded: func(wire.Contact) bool { return false },
	}))
}

// FindClosest implements lookup.Directory for l.target.
func (l *simulatedLookup) FindClosest(_ uint64, count int) []wire.Contact {
	return l.ContactCache.FindClosest(l.target, count)
}

// SampleContacts implements lookup.Directory with the seeded generator.
func (l *simulatedLookup) SampleContacts(count int) (sample []wire.Contact) {
	for range count {
		sample = append(sample, l.ContactCache.FindClosest(l.snapshot.random.Uint64(), 1)...)
	}
	return sample
}

func (l *simulatedLookup) runUntilHolder(engine *lookup.Lookup) float64 {
	for event := lookup.Event(lookup.Timeout{}); ; {
		actions, deadline := engine.Step(convertTime(l.now), event)
		for _, action := range actions {
			switch action := action.(type) {
			case lookup.Ask:
				l.sendQuery(action.Query)
			case lookup.UseHolder:
				return workload.ToMilliseconds(l.now)
			case lookup.Fail:
				return math.Inf(1)
			}
		}
		l.now, event = max(l.now, deadline.Sub(convertTime(0))), lookup.Timeout{}
		if arrivalTime, exists := l.replies.GetNextTime(); exists && arrivalTime <= l.now {
			received, _ := l.replies.PopDue(arrivalTime)
			l.now, event = arrivalTime, l.buildAnswer(received)
		}
	}
}

func (l *simulatedLookup) sendQuery(query *lookup.Query) {
	if asked := l.snapshot.nodes.findNode(query.Contact); asked.isLive(l.answerTime) {
		roundTrip := netsim.Reference.RTT + time.Duration(l.snapshot.random.Int64N(int64(netsim.Reference.Jitter)))
		l.replies.Add(l.now+roundTrip, reply{query, asked, roundTrip})
	}
}

func (l *simulatedLookup) buildAnswer(received reply) lookup.Answered {
	request, needed := &received.query.Request, l.block
	if request.Hash == nil && l.tile != nil && !l.tile.hasHolder(received.sender) {
		needed = l.tile
	}
	answer := lookup.Answered{Query: received.query, RoundTrip: received.roundTrip, Evidence: new(content.Evidence), Position: l.block.position}
	if l.tile == nil {
		answer.Evidence.Checkpoint = recentCheckpoint
	}
	if needed == l.block {
		l.target, answer.Evidence.IsProven = l.block.position, true
	}
	if needed == l.block && l.block.hasHolder(received.sender) {
		answer.Availability, answer.IsComplete = wire.AvailabilityHeld, true
	} else {
		answer.Contacts, answer.ReferralKind = l.snapshot.listReferrals(received.sender, needed.position, int(request.ReferralCount))
	}
	return answer
}
