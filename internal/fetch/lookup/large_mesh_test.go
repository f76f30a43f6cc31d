package lookup_test

import (
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
	"github.com/nuvola-mesh/nuvola/internal/fetch/transfer"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

var (
	largeNodeCount = flag.Int("large-nodes", 0, "node count of TestProductionTrafficInLargeMesh, which 0 skips")
	hasOldFile     = flag.Bool("large-old-file", false, "its bootnodes have all left")
	hasSampling    = flag.Bool("large-samples", true, "its busy referrers name peers from outside their tables")
	traceLimit     = flag.Duration("large-trace", time.Hour, "it logs the replies of slower fetches")
	largeSeed      = flag.Uint64("large-seed", 1, "the seed of its mesh and requests")
)

const (
	// Each period has a second of load, in which every wallet fetches once. The last measuredPeriodCount are measured.
	periodCount, measuredPeriodCount = 5, 3
	periodInterval                   = 30 * time.Second
	fetchesPerNode                   = 0.6
	dayBlockCount                    = 7200
	// The newest unconfirmedCount blocks are available only by hash, and tipCount are not final.
	unconfirmedCount, tipCount = 5, 75
	wifiRate                   = 50 * netsim.Mbit
	wifiAccessDelay            = 10 * time.Millisecond
)

// largeMesh runs real lookups of wifi wallets against scripted nodes. A transfer is a fluid flow.
type largeMesh struct {
	*scriptedMesh
	startTime  time.Time
	now        time.Duration
	events     netsim.Timeline[func()]
	checkpoint *commitment.Checkpoint
	bootnodes  []wire.Contact
	seeds      []network.Seed
	isMeasured bool
	rows       map[string][]*modelFetch
}

type modelWallet struct {
	host     netip.Addr
	contacts *routing.ContactCache
	memory   lookup.Memory
}

type modelFetch struct {
	*largeMesh
	wallet      *modelWallet
	lookup      *lookup.Lookup
	deadline    time.Time
	isFirst     bool
	answerCount int
	number      uint64
	size        float64
	// remainingSize bytes were left at updateTime, and arrive at rate from holderCount holders.
	remainingSize, rate float64
	holderCount         int
	// offeredRate includes the holders whose first bytes have not arrived.
	offeredRate float64
	updateTime  time.Duration

	fetchTime, latency                       time.Duration
	requestCount, refusalCount, ownerQueries int
	trace                                    []byte
}

func computeBlockHash(number uint64) (hash ledger.Hash) {
	binary.BigEndian.PutUint64(hash[:], rand.New(rand.NewPCG(number, 0)).Uint64())
	return hash
}

func (m *largeMesh) getTime() time.Time { return m.startTime.Add(m.now) }

func (m *largeMesh) runEvents() {
	for due, exists := m.events.GetNextTime(); exists; due, exists = m.events.GetNextTime() {
		m.now = due
		run, _ := m.events.PopDue(due)
		run()
	}
}

func (m *largeMesh) drawDepth() uint64 {
	if m.random.Float64() < 0.25 {
		return 2*dayBlockCount + m.random.Uint64N(1_000_000)
	}
	const harmonicOffset = 0.56 // With it, the draw is within 3% of Zipf's law.
	return uint64(harmonicOffset*math.Pow(dayBlockCount/harmonicOffset, m.random.Float64()) - harmonicOffset)
}

// startFetch draws a request of production's mix. Old blocks are read by hash, because the nodes have no tiles.
func (m *largeMesh) startFetch(wallet *modelWallet) {
	depth := m.drawDepth()
	f := &modelFetch{largeMesh: m, wallet: wallet, number: m.checkpoint.Size - 1 - depth, fetchTime: m.now}
	f.isFirst = !wallet.memory.HasAnswer()
	key, reference := content.Key{Kind: content.KindHeader, Reference: content.ByNumber(f.number)}, "number"
	if depth > dayBlockCount || m.random.IntN(3) == 0 {
		key.Reference, reference = content.ByHash(computeBlockHash(f.number)), "hash"
	}
	if m.random.IntN(2) == 0 && (depth >= unconfirmedCount || reference == "hash") {
		key.Kind = content.KindBody
		f.size = 600_000 * math.Exp(0.45*rand.New(rand.NewPCG(f.number, 1)).NormFloat64()-0.1)
		if depth > dayBlockCount {
			f.size /= 15
		}
	}
	config := lookup.Config{
		Key: key, Directory: wallet.contacts, Memory: &wallet.memory, ReadWallClock: m.getTime, MaxRounds: 4,
		NeedsQuorum: f.isFirst || reference == "number" && depth < tipCount,
		IsExcluded:  func(wire.Contact) bool { return false },
	}
	if wallet.contacts.NeedsSeeds() {
		config.LateSeedCount = scriptedSeedCount
		m.events.Add(m.now+40*time.Millisecond, f.resolveSeeds)
	}
	if m.isMeasured {
		band := [...]string{"a. newest", "b. slot", "c. day", "d. old"}[slices.IndexFunc(
			[]uint64{tipCount, wire.SlotDepth, dayBlockCount, math.MaxUint64}, func(end uint64) bool { return depth < end })]
		region := netsim.Field.GetRegion(wallet.host)
		names := []string{fmt.Sprintf(", returning, %s by %s", band, reference), fmt.Sprintf("; returning in %c", region)}
		if f.isFirst {
			names = []string{fmt.Sprintf(", new in %c", region)}
		}
		for _, name := range append(names, "") {
			m.rows[key.Kind.String()+name] = append(m.rows[key.Kind.String()+name], f)
		}
	}
	f.lookup = lookup.New(config)
	f.stepLookup(lookup.Timeout{})
}

func (f *modelFetch) resolveSeeds() {
	for _, index := range f.random.Perm(scriptedSeedCount) {
		f.stepLookup(lookup.SeedsFound{Contacts: []wire.Contact{f.nodes[index].Contact}})
	}
}

// stepLookup follows event with a Timeout, and schedules the next.
func (f *modelFetch) stepLookup(event lookup.Event) {
	if f.latency > 0 {
		return
	}
	if f.applyEvent(event); f.latency > 0 {
		return
	}
	deadline := f.applyEvent(lookup.Timeout{})
	if f.answerCount == 0 {
		if dueTime := f.applyEvent(lookup.AnswersMissing{Count: 1}); !dueTime.IsZero() && dueTime.Before(deadline) {
			deadline = dueTime
		}
	}
	if !deadline.IsZero() && !deadline.Equal(f.deadline) {
		f.deadline = deadline
		f.events.Add(max(deadline.Sub(f.startTime), f.now+time.Millisecond), func() {
			if deadline.Equal(f.deadline) {
				f.deadline = time.Time{}
				f.stepLookup(lookup.Timeout{})
			}
		})
	}
}

func (f *modelFetch) applyEvent(event lookup.Event) time.Time {
	actions, deadline := f.lookup.Step(f.getTime(), event)
	for _, action := range actions {
		switch action := action.(type) {
		case lookup.Ask:
			f.sendQuery(action.Query)
		case lookup.UseHolder:
			f.addHolder(action.Query)
		case lookup.CloseQuery:
			if action.IsSilent {
				f.wallet.contacts.ReportSilence(action.Query.Contact)
			}
		case lookup.Fail:
			f.finish()
		}
	}
	return deadline
}

func (f *modelFetch) finish() {
	if f.latency == 0 {
		f.latency = f.now - f.fetchTime
		f.events.Add(f.now, f.closeAfterQuorum)
		f.wallet.memory.Budget.RecordSuccess()
	}
}

// closeAfterQuorum lets a first fetch read further replies, whose time it does not count.
func (f *modelFetch) closeAfterQuorum() {
	if f.lookup == nil {
		return
	}
	if f.applyEvent(lookup.Concluded{}); !f.isFirst || f.answerCount >= lookup.QuorumSize {
		f.applyEvent(lookup.Closed{})
		f.lookup = nil
	}
}

func (f *modelFetch) traceStep(node *scriptedNode, step string) {
	if f.isMeasured && *traceLimit < time.Hour && node != nil {
		f.trace = fmt.Appendf(f.trace, "\n%4d ms %c %02x, %3.0f Mbit/s, down %-5t %s", (f.now - f.fetchTime).Milliseconds(),
			node.region, node.Position>>56, node.uplink/netsim.Mbit, node.isDown, step)
	}
}

func (f *modelFetch) getRoundTrip(node *scriptedNode) time.Duration {
	return netsim.Field.GetRoundTrip(f.wallet.host, node.Address.Addr()) + wifiAccessDelay
}

func (f *modelFetch) sendQuery(query *lookup.Query) {
	if f.requestCount++; f.wallet.memory.HasAnswer() && !query.SeeksRegion {
		query.Request.KnownCheckpoint[0] = 1
	}
	node := f.byPosition[query.Contact.Position]
	if f.traceStep(node, "asked"); node == nil || node.isDown {
		return
	}
	sendTime := f.now
	roundTrip := f.getRoundTrip(node) + time.Duration(f.random.Int64N(int64(netsim.Field.Jitter)))
	f.events.Add(f.now+roundTrip/2, func() {
		answer, replySize := f.buildAnswer(node, query)
		delay, isSent := node.queueReply(f.now, replySize)
		if !isSent {
			return
		}
		f.events.Add(f.now+delay+roundTrip/2, func() {
			if f.lookup == nil {
				return
			}
			if answer.RoundTrip = f.now - sendTime; answer.Availability == wire.AvailabilityBusy {
				f.refusalCount++
			}
			f.traceStep(node, [...]string{"referred", "", "holds", "busy"}[answer.Availability])
			f.answerCount++
			wasFinished := f.latency > 0
			f.wallet.contacts.ReportAnswer(query.Contact)
			f.wallet.contacts.ReportReferral(answer.Contacts)
			if f.stepLookup(answer); wasFinished {
				f.applyEvent(answer)
				f.closeAfterQuorum()
			}
		})
	})
}

func (f *modelFetch) buildAnswer(node *scriptedNode, query *lookup.Query) (answer lookup.Answered, size float64) {
	node.requestCount++
	hash, depth := computeBlockHash(f.number), f.checkpoint.Size-1-f.number
	answer = lookup.Answered{Query: query, Evidence: &content.Evidence{Checkpoint: f.checkpoint}}
	if query.IsCheckpointOnly {
		return answer, 550
	}
	if node.keepsSlot {
		answer.SlotStart = 1
	}
	answer.Position = content.BlockID(hash).Position()
	holders, slot := f.listHolders(answer.Position, depth <= dayBlockCount), -1
	if depth < wire.SlotDepth {
		slot = wire.GetBlockSlot(f.number)
	}
	isOwner := slices.Contains(holders, node)
	if isOwner {
		f.ownerQueries++
	}
	isHolder := isOwner || f.size == 0 && depth <= dayBlockCount || node.keepsSlot && wire.GetNodeSlot(node.Position) == slot
	if isHolder || depth <= dayBlockCount {
		answer.Evidence.IsProven, answer.Evidence.Number, answer.Evidence.Hash = true, f.number, hash
	}
	count, size := 10, 2400.0
	if isHolder {
		answer.Availability, answer.IsComplete = wire.AvailabilityHeld, true
	}
	if isHolder && f.size > 0 {
		count = 6
		var isAdmitted bool
		if answer.RetryDelay, isAdmitted = node.admitRead(f.now, f.number, f.size); !isAdmitted {
			answer.Availability, answer.IsComplete, answer.Evidence = wire.AvailabilityBusy, false, new(content.Evidence)
			size = 450
		}
	}
	peers, kind := f.selectReferral(node, answer.Position, holders, slot, count)
	if query.Request.KnownCheckpoint == (wire.Digest{}) && (!isHolder || f.size == 0) {
		peers = f.appendFarRegions(node, peers, answer.Position, slot)
	}
	for _, peer := range peers {
		answer.Contacts = append(answer.Contacts, peer.Contact)
		answer.RoundTrips = append(answer.RoundTrips, netsim.Field.GetRoundTrip(node.Address.Addr(), peer.Address.Addr()))
	}
	if answer.Availability == wire.AvailabilityBusy {
		answer.RoundTrips = nil
		return answer, size
	}
	if answer.ReferralKind = kind; query.Request.ReferralCount == wire.SlotPeersReferralCount {
		answer.SlotPeers, size = f.listSlotPeers(node), 4000
	}
	return answer, size
}

// addHolder lets the holder deliver from one round trip later on, at its share of the uplink.
func (f *modelFetch) addHolder(query *lookup.Query) {
	if f.size == 0 {
		f.finish()
		return
	}
	node := f.byPosition[query.Contact.Position]
	rate := node.uplink
	for _, other := range node.sessions {
		if other.isTransferring {
			rate /= 2
		}
	}
	if query.Request.IsContended() && len(node.sessions) > 1 {
		rate = min(rate, 10*netsim.Mbit)
	}
	if f.holderCount++; f.holderCount == 1 {
		f.remainingSize = f.size
	}
	if f.rate < wifiRate && len(node.sessions) > 0 {
		node.sessions[len(node.sessions)-1].isTransferring = true
	}
	f.offeredRate += rate
	roundTrip := f.getRoundTrip(node)
	f.events.Add(f.now+roundTrip, func() { f.raiseRate(rate) })
	f.events.Add(f.now, func() { f.reportDemand(roundTrip) })
}

// reportDemand asks for more holders while the payload needs over 3 round trips at a rate below the downlink's.
func (f *modelFetch) reportDemand(roundTrip time.Duration) {
	rate, demand := min(f.offeredRate, wifiRate), transfer.DemandNone
	if rate*1.2 < wifiRate && f.remainingSize > rate*3*(roundTrip+20*time.Millisecond).Seconds() {
		demand = transfer.DemandMore
	}
	f.stepLookup(lookup.DemandChanged{Demand: demand})
}

func (f *modelFetch) raiseRate(addedRate float64) {
	f.remainingSize -= f.rate * (f.now - f.updateTime).Seconds()
	f.rate, f.updateTime = min(f.rate+addedRate, wifiRate), f.now
	f.events.Add(f.now+time.Duration(max(f.remainingSize, 0)/f.rate*float64(time.Second)), f.finish)
}

func (m *largeMesh) runPeriod(wallets []*modelWallet) {
	m.checkpoint = &commitment.Checkpoint{Size: m.checkpoint.Size + 3, Time: m.getTime().UnixMilli()}
	for _, node := range m.nodes {
		node.hasSamples = *hasSampling && (node.isSeed || node.requestCount > samplingRate)
		node.requestCount = 0
	}
	for index := range wallets {
		if wallets[index] == nil || m.random.IntN(3) == 0 {
			wallets[index] = &modelWallet{host: getScriptedHost(0, index), contacts: routing.NewContactCache(m.bootnodes, m.seeds...)}
		}
		m.events.Add(m.now+time.Duration(m.random.Int64N(int64(time.Second))), func() { m.startFetch(wallets[index]) })
	}
	m.events.Add(m.now+periodInterval, func() {})
	m.runEvents()
}

func (m *largeMesh) logRows(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(m.rows)) {
		var latencies []time.Duration
		var requestCount, refusedCount, ownerCount float64
		for _, f := range m.rows[name] {
			latencies = append(latencies, f.latency)
			if f.latency > *traceLimit && strings.Contains(name, ",") {
				t.Logf("%s in %c, %.0f kB: %v%s", name, netsim.Field.GetRegion(f.wallet.host), f.size/1000, f.latency, f.trace)
			}
			requestCount += float64(f.requestCount)
			refusedCount += float64(min(f.refusalCount, 1))
			ownerCount += float64(f.ownerQueries)
		}
		slices.Sort(latencies)
		count := float64(len(latencies))
		t.Logf("%-38s %5.0f fetches, p50 %3d, p90 %3d, p99 %4d ms, %4.1f requests, %.2f to live owners, %2.0f%% refused", name, count,
			latencies[len(latencies)/2].Milliseconds(), latencies[len(latencies)*9/10].Milliseconds(), latencies[len(latencies)*99/100].Milliseconds(),
			requestCount/count, ownerCount/count, 100*refusedCount/count)
	}
	busiest := slices.MaxFunc(m.nodes[scriptedSeedCount:], func(a, b *scriptedNode) int { return a.requestCount - b.requestCount })
	t.Logf("the busiest node apart from the seeds had %d requests a second", busiest.requestCount)
}

// Wallets send production's traffic while 30% of the nodes are down. See journal/hot-blocks.md.
func TestProductionTrafficInLargeMesh(t *testing.T) {
	if *largeNodeCount == 0 {
		t.Skip("it is a measurement; set -large-nodes 50000")
	}
	m := &largeMesh{
		scriptedMesh: newScriptedMesh(*largeNodeCount, rand.New(rand.NewPCG(*largeSeed, 0))),
		startTime:    time.Now(), checkpoint: &commitment.Checkpoint{Size: 20_000_000}, rows: map[string][]*modelFetch{},
	}
	m.bootnodes = m.sampleBootnodes(*hasOldFile)
	for _, seed := range m.nodes[:scriptedSeedCount] {
		m.seeds = append(m.seeds, network.Seed{PublicKey: seed.PublicKey})
	}
	wallets := make([]*modelWallet, int(fetchesPerNode*float64(*largeNodeCount)))
	for period := range periodCount {
		m.isMeasured = period >= periodCount-measuredPeriodCount
		m.runPeriod(wallets)
	}
	m.logRows(t)
}
