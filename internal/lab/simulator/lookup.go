package simulator

import (
	"math"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// lookupRoundCount rounds include one with the longest referrals.
const lookupRoundCount = 3

// recentCheckpoint makes block 0 a final block whose number every node resolves, and which has left its slot.
var recentCheckpoint = &commitment.Checkpoint{Size: wire.SlotDepth + commitment.TileSize}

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

	engine *lookup.Lookup
	// download is nil if the run ends with the first holder.
	download *simulatedDownload

	now    time.Duration
	events netsim.Timeline[func()]
	// deadline is that of the engine's next Timeout.
	deadline time.Time
	// latencyMs is 0 until the run ends.
	latencyMs float64
}

// reply is the answer of a live node, in flight.
type reply struct {
	query     *lookup.Query
	sender    *node
	roundTrip time.Duration
}

// runLookup returns the milliseconds until a holder of a random block has
// answered, or infinity if none does.
func (s *snapshot) runLookup(class string, client simulatedClient, answerTime time.Duration) float64 {
	return s.newLookup(class, client, answerTime).runEvents()
}

// buildMemory returns the state of client after its earlier fetches, each of which has got one referral.
func (s *snapshot) buildMemory(client simulatedClient) *lookup.Memory {
	memory := new(lookup.Memory)
	for _, referrer := range client.referrers {
		earlier := lookup.New(lookup.Config{
			Seeds: []wire.Contact{referrer.Contact}, Directory: routing.NewContactCache(nil), Memory: memory,
			ReadWallClock: func() time.Time { return convertTime(0) },
			IsExcluded:    func(wire.Contact) bool { return false },
		})
		actions, _ := earlier.Step(convertTime(0), lookup.Timeout{})
		answer := lookup.Answered{
			Query: actions[0].(lookup.Ask).Query, RoundTrip: netsim.Reference.RTT, Evidence: new(content.Evidence),
		}
		answer.Contacts, _ = s.listReferrals(referrer, s.random.Uint64(), int(answer.Query.Request.ReferralCount))
		answer.RoundTrips = listRoundTrips(answer.Contacts)
		earlier.Step(convertTime(0), answer)
	}
	return memory
}

func listRoundTrips(contacts []wire.Contact) []time.Duration {
	return slices.Repeat([]time.Duration{netsim.Reference.RTT}, len(contacts))
}

func (s *snapshot) newLookup(class string, client simulatedClient, answerTime time.Duration) *simulatedLookup {
	halfCount, half := len(s.records)/2, s.random.IntN(2)
	block, tile := s.records[half*halfCount+s.random.IntN(halfCount)], s.records[(1-half)*halfCount+s.random.IntN(halfCount)]
	l := &simulatedLookup{
		ContactCache: client.contacts, snapshot: s, answerTime: answerTime, block: block, target: tile.position,
	}
	key := content.Key{Kind: content.KindBody}
	switch class {
	case classHash:
		l.target, key.Reference = block.position, content.ByHash(ledger.Hash{})
	case classOldNumber:
		l.tile = tile
	}
	l.engine = lookup.New(lookup.Config{
		Key: key, MaxRounds: lookupRoundCount, Directory: l, Memory: s.buildMemory(client),
		BlockCountHint: math.MaxUint64, // No number is at the tip.
		ReadWallClock:  func() time.Time { return convertTime(l.now) }, IsExcluded: func(wire.Contact) bool { return false },
	})
	return l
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

// runEvents returns latencyMs.
func (l *simulatedLookup) runEvents() float64 {
	for l.stepLookup(lookup.Timeout{}); l.latencyMs == 0; {
		l.now, _ = l.events.GetNextTime()
		runEvent, exists := l.events.PopDue(l.now)
		if !exists {
			return math.Inf(1)
		}
		runEvent()
	}
	return l.latencyMs
}

// resetTimer calls onTimeout at deadline, unless that is zero or *timer has changed by then.
func (l *simulatedLookup) resetTimer(timer *time.Time, deadline time.Time, onTimeout func()) {
	if deadline.Equal(*timer) {
		return
	}
	if *timer = deadline; deadline.IsZero() {
		return
	}
	l.events.Add(max(l.now, deadline.Sub(convertTime(0))), func() {
		if timer.Equal(deadline) {
			*timer = time.Time{}
			onTimeout()
		}
	})
}

func (l *simulatedLookup) stepLookup(event lookup.Event) {
	actions, deadline := l.engine.Step(convertTime(l.now), event)
	l.resetTimer(&l.deadline, deadline, func() { l.stepLookup(lookup.Timeout{}) })
	for _, action := range actions {
		switch action := action.(type) {
		case lookup.Ask:
			l.sendQuery(action.Query)
		case lookup.UseHolder:
			if l.download == nil {
				l.latencyMs = workload.ToMilliseconds(l.now)
				return
			}
			l.download.addHolder(action.Query)
		case lookup.Fail:
			l.latencyMs = math.Inf(1)
			return
		}
	}
}

func (l *simulatedLookup) sendQuery(query *lookup.Query) {
	asked := l.snapshot.nodes.findNode(query.Contact)
	receiveReply := func(roundTrip time.Duration) { l.stepLookup(l.buildAnswer(reply{query, asked, roundTrip})) }
	switch {
	case !asked.isLive(l.answerTime):
	case l.download != nil:
		l.download.sendQuery(query, receiveReply)
	default:
		roundTrip := netsim.Reference.RTT + time.Duration(l.snapshot.random.Int64N(int64(netsim.Reference.Jitter)))
		l.events.Add(l.now+roundTrip, func() { receiveReply(roundTrip) })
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
		answer.RoundTrips = listRoundTrips(answer.Contacts)
	}
	return answer
}
