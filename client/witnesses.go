package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// maxPanelSize witnesses have a live majority in 93% of surveys while 30% of nodes are down.
	maxPanelSize = 16
	// Fewer than minPanelSize seeds or entry nodes would let one operator outvote the rest of the network file.
	// Their majority counts only after the others have had lateEntryDelay to answer, or twice that with Options.RequiresWitnesses.
	minPanelSize = 3
	// Without a majority over UDP after sampleDelay, sampleSize entry nodes are asked. One honest answer shows a rotation.
	sampleDelay, sampleSize = 500 * time.Millisecond, 2
	// An answer on a new connection within promptAnswerTime shows that neither the entry node nor this host is overloaded.
	promptAnswerTime = 500 * time.Millisecond
	// spareEntryDelay spares the entry nodes beyond a majority a connection. It covers the three round trips of a new one.
	spareEntryDelay = 300 * time.Millisecond
	// minSpareDelay is the least time after which the second panel over UDP is asked.
	minSpareDelay = 300 * time.Millisecond
	// The delays of the later requests grow with the round trip of the first reply, up to maxSurveyRoundTrip.
	// After a prompt reply over HTTPS, defaultSurveyRoundTrip replaces it.
	defaultSurveyRoundTrip, maxSurveyRoundTrip = 100 * time.Millisecond, 750 * time.Millisecond
	// minAnswerTime is how long outcomes wait for a witness, however late it is asked.
	minAnswerTime = time.Second
	// sampleAnswerTime replaces it for an entry node that has accepted a connection. A fetch over UDP then still ends within 2 s.
	sampleAnswerTime = 1300 * time.Millisecond
	// lateEntryDelay gives the witnesses over UDP precedence.
	lateEntryDelay = time.Second
	// requiredSurveyCount samples of the bootnodes are tried before Options.RequiresWitnesses fails a fetch.
	requiredSurveyCount = 3
)

// panel is a set of witnesses, of which a majority confirms the signers.
type panel struct {
	size int
	// Its majority counts from startTime.
	startTime time.Time
	mutex     sync.Mutex
	witnesses map[string]bool
}

// addWitness reports whether a majority has answered.
func (p *panel) addWitness(name string) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.witnesses[name] = true
	return 2*len(p.witnesses) > p.size
}

// survey asks up to three panels, because any part of an old network file may have
// left: a sample of the bootnodes and seeds, the seeds alone, and the entry nodes.
type survey struct {
	client      *Client
	trigger     fetch.SurveyTrigger
	startTime   time.Time
	tasks       sync.WaitGroup
	cancel      context.CancelFunc
	hasMajority atomic.Bool
	// lacksSeeds is set once the DNS lookups have ended with too few seeds for a majority of a panel.
	lacksSeeds atomic.Bool
	// referenceCount is the number of holds, plus 1 until fetch.SurveyTimeout. The survey ends at 0.
	referenceCount atomic.Int64
}

// surveyWitnesses is the client's fetch.VerifierConfig.RunSurvey.
func (c *Client) surveyWitnesses(ctx context.Context, trigger fetch.SurveyTrigger) bool {
	// After an outage of the mesh, all waiting clients would otherwise connect to most entry nodes at once.
	isUrgent := trigger.IsOverHTTPS && (trigger.ReplyDelay < 2*lateEntryDelay || c.isUDPBlocked())
	for count := 1; !c.runSurvey(ctx, trigger, isUrgent); count++ {
		if !c.options.RequiresWitnesses || count == requiredSurveyCount {
			return false
		}
	}
	return true
}

func (c *Client) runSurvey(ctx context.Context, trigger fetch.SurveyTrigger, isUrgent bool) bool {
	s, bootnodes := &survey{client: c, trigger: trigger, startTime: time.Now()}, *c.bootnodes.Load()
	ctx, s.cancel = context.WithCancel(ctx)
	defer s.cancel()
	s.referenceCount.Store(1)
	defer time.AfterFunc(fetch.SurveyTimeout, s.releaseReference).Stop()
	roundTrip := defaultSurveyRoundTrip
	if !isUrgent {
		roundTrip = min(cmp.Or(trigger.RoundTrip, trigger.ReplyDelay), maxSurveyRoundTrip)
	}
	if entries := c.fallback.entries; entries != nil {
		target := s.newPanel(min(entries.CountPeers(), maxPanelSize), len(bootnodes)+len(c.finder.Seeds) > 0)
		switch {
		case isUrgent:
			s.askEntryNodes(ctx, target, 0, func() bool { return true })
		case trigger.IsOverHTTPS || c.options.RequiresWitnesses:
			receivedBytes := c.socket.counters.ReceivedBytes.Load()
			s.askEntryNodes(ctx, target, lateEntryDelay, func() bool {
				return c.options.RequiresWitnesses || c.socket.counters.ReceivedBytes.Load() == receivedBytes // Otherwise the witnesses over UDP can be reached.
			})
		default:
			s.sampleEntryNodes(ctx, max(sampleDelay, 4*roundTrip, min(trigger.ReplyDelay, 2*lateEntryDelay)))
		}
	}
	s.askNodes(ctx, bootnodes, roundTrip)
	s.tasks.Wait()
	return s.hasMajority.Load()
}

func (s *survey) releaseReference() {
	if s.referenceCount.Add(-1) == 0 {
		s.cancel()
	}
}

// scheduleRequest calls sendRequest delay after the start of the survey, or once skipDelay is closed. Outcomes and the
// survey wait until it returns or holdTimer expires, which is minAnswerTime later unless sendRequest or a pause changes that.
func (s *survey) scheduleRequest(ctx context.Context, tasks *sync.WaitGroup, delay time.Duration, skipDelay <-chan struct{}, sendRequest func(holdTimer *timing.RenewableTimer)) {
	s.referenceCount.Add(1)
	releaseOutcomes := s.trigger.HoldOutcomes()
	releaseHold := sync.OnceFunc(func() {
		releaseOutcomes()
		s.releaseReference()
	})
	delay = max(delay-time.Since(s.startTime), 0)
	dueTime := time.Now().Add(delay)
	waitForDelay := func(duration time.Duration) bool {
		select {
		case <-time.After(duration):
			return true
		case <-skipDelay:
		case <-ctx.Done():
		}
		return false
	}
	tasks.Go(func() {
		defer releaseHold()
		// A late timer shows a busy host, on which the answers to the earlier requests are late too.
		if delay > 0 && waitForDelay(delay) {
			waitForDelay(min(timing.WakeupCount*timing.MeasureLateness(dueTime), stallDelay))
		}
		if ctx.Err() == nil {
			holdTimer := timing.StartRenewableTimer(minAnswerTime, releaseHold)
			defer holdTimer.Stop()
			sendRequest(holdTimer)
		}
	})
}

// newPanel delays a small panel if the network file hasOthers.
func (s *survey) newPanel(size int, hasOthers bool) *panel {
	created := &panel{size: size, startTime: time.Now(), witnesses: map[string]bool{}}
	if size < minPanelSize && hasOthers {
		if created.startTime = created.startTime.Add(lateEntryDelay); s.client.options.RequiresWitnesses {
			created.startTime = created.startTime.Add(lateEntryDelay)
		}
	}
	return created
}

func (s *survey) recordAnswer(ctx context.Context, target *panel, name string) {
	if target.addWitness(name) && timing.Sleep(ctx, time.Until(target.startTime)) {
		s.hasMajority.Store(true)
		s.cancel()
	}
}

// askNodes returns once the requests over UDP have ended. It asks the smallest majority of one
// panel, then the rest of that panel, and then the other panel, each once the earlier answers are overdue.
func (s *survey) askNodes(ctx context.Context, bootnodes []wire.Contact, roundTrip time.Duration) {
	ctx, lease, err := s.client.socket.acquire(ctx)
	if err != nil {
		return
	}
	defer lease.release()
	allSeeds := s.client.finder.Seeds
	sampledKeys, seedKeys := sampleKeys(bootnodes, allSeeds, maxPanelSize), sampleKeys(nil, allSeeds, len(allSeeds))
	sample, seeds := s.newPanel(len(sampledKeys), false), s.newPanel(len(seedKeys), true)
	firstKeys, spareDelay := sampledKeys, max(3*roundTrip, minSpareDelay)
	if seeds.size >= minPanelSize {
		firstKeys = s.sortBySession(seedKeys)
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	var scheduled sync.Map // A seed may be a bootnode too.
	askNode := func(node wire.Contact) {
		isSampled := slices.Contains(sampledKeys, node.PublicKey)
		isSeed := slices.Contains(seedKeys, node.PublicKey) && (seeds.size >= minPanelSize || s.client.options.RequiresWitnesses)
		if !isSampled && !isSeed {
			return
		}
		if _, isDuplicate := scheduled.LoadOrStore(node, true); isDuplicate {
			return
		}
		var delay time.Duration
		askWitness, confirmation := s.client.fetcher.AskWitness, s.trigger.Confirmations[node.PublicKey]
		if index := slices.Index(firstKeys, node.PublicKey); index < 0 {
			// A lost request only makes a random sample smaller, while repeats would double an overload of the seeds.
			if delay = spareDelay; len(bootnodes) > maxPanelSize && !s.client.options.RequiresWitnesses {
				askWitness = s.client.fetcher.AskWitnessOnce
			}
		} else if index > len(firstKeys)/2 || confirmation != nil {
			delay = roundTrip * 3 / 2
		}
		s.scheduleRequest(ctx, &requests, delay, confirmation, func(*timing.RenewableTimer) {
			select {
			case <-confirmation:
			default:
				if askWitness(ctx, lease.endpoint, node) != nil {
					return
				}
			}
			if isSampled {
				s.recordAnswer(ctx, sample, string(node.PublicKey[:]))
			}
			if isSeed {
				s.recordAnswer(ctx, seeds, string(node.PublicKey[:]))
			}
		})
	}
	for _, bootnode := range bootnodes {
		if slices.Contains(firstKeys, bootnode.PublicKey) {
			askNode(bootnode)
		}
	}
	// Most surveys end before the second panel is due, so its nodes share one timer.
	s.scheduleRequest(ctx, &requests, spareDelay, nil, func(*timing.RenewableTimer) {
		for _, bootnode := range bootnodes {
			askNode(bootnode)
		}
	})
	resolvedCount := s.client.finder.ResolveSeeds(ctx, askNode)
	s.lacksSeeds.Store(seeds.size < minPanelSize || 2*resolvedCount <= seeds.size)
}

// sortBySession returns keys with those first that need no key agreement, which is most of the cost of a request.
func (s *survey) sortBySession(keys [][32]byte) [][32]byte {
	var established, others [][32]byte
	for _, key := range keys {
		if s.client.socket.sessions.HasSession(key) {
			established = append(established, key)
		} else {
			others = append(others, key)
		}
	}
	return append(established, others...)
}

// sampleKeys returns the distinct keys of up to count random nodes.
func sampleKeys(bootnodes []wire.Contact, seeds []network.Seed, count int) (sampled [][32]byte) {
	keys := make([][32]byte, 0, len(bootnodes)+len(seeds))
	for _, bootnode := range bootnodes {
		keys = append(keys, bootnode.PublicKey)
	}
	for _, seed := range seeds {
		keys = append(keys, seed.PublicKey)
	}
	for _, key := range routing.SampleSlice(keys, len(keys)) {
		if len(sampled) < count && !slices.Contains(sampled, key) {
			sampled = append(sampled, key)
		}
	}
	return sampled
}

// askEntryNodes starts the requests over HTTPS after delay, if isNeeded is then true.
func (s *survey) askEntryNodes(ctx context.Context, target *panel, delay time.Duration, isNeeded func() bool) {
	peers := s.client.fallback.entries.RankPeers()
	if len(peers) > maxPanelSize {
		peers = routing.SampleSlice(peers, maxPanelSize)
	}
	for index, peer := range peers {
		peerDelay := delay
		if index > target.size/2 {
			peerDelay += spareEntryDelay
		}
		s.scheduleRequest(ctx, &s.tasks, peerDelay, nil, func(holdTimer *timing.RenewableTimer) {
			if isNeeded() && s.askEntryNode(ctx, peer, holdTimer, sampleAnswerTime, fetch.SurveyTimeout) == nil {
				s.recordAnswer(ctx, target, peer.URL)
			}
		})
	}
}

// sampleEntryNodes asks only sampleSize entry nodes if the mesh may be overloaded, because every client then does so.
// After a prompt answer, or if the survey lacksSeeds, it extends the sample to a majority, which has a member of any honest
// majority. The answers confirm nothing: a forged majority would otherwise end the wait for the witnesses over UDP.
func (s *survey) sampleEntryNodes(ctx context.Context, delay time.Duration) {
	peers := routing.SampleSlice(s.client.fallback.entries.RankPeers(), maxPanelSize)
	var isExtended atomic.Bool
	extendSample := func() {
		if majoritySize := len(peers)/2 + 1; majoritySize > sampleSize && s.trigger.HasWaitingOutcomes() && !isExtended.Swap(true) {
			s.askSpareEntryNodes(ctx, peers[sampleSize:majoritySize], delay+spareEntryDelay)
		}
	}
	for _, peer := range peers[:min(len(peers), sampleSize)] {
		s.scheduleRequest(ctx, &s.tasks, delay, nil, func(holdTimer *timing.RenewableTimer) {
			if s.lacksSeeds.Load() {
				extendSample()
			}
			if startTime := time.Now(); s.askEntryNode(ctx, peer, holdTimer, sampleAnswerTime, sampleAnswerTime) == nil && time.Since(startTime) <= promptAnswerTime {
				extendSample()
			}
		})
	}
}

// askSpareEntryNodes shortens the holds by spareEntryDelay, so that only a slow handshake outlasts those of the first sampleSize entry nodes.
func (s *survey) askSpareEntryNodes(ctx context.Context, peers []*gatewayclient.Peer, delay time.Duration) {
	for _, peer := range peers {
		s.scheduleRequest(ctx, &s.tasks, delay, nil, func(holdTimer *timing.RenewableTimer) {
			holdTimer.SetDuration(minAnswerTime - spareEntryDelay)
			_ = s.askEntryNode(ctx, peer, holdTimer, sampleAnswerTime-spareEntryDelay, sampleAnswerTime) // The next survey draws others.
		})
	}
}

// askEntryNode prolongs the hold to minHoldTime once peer has accepted a connection, and up to maxHoldTime
// if its handshake is slow. A paused host accepts connections too, so a near one gets no more than it needs.
func (s *survey) askEntryNode(ctx context.Context, peer *gatewayclient.Peer, holdTimer *timing.RenewableTimer, minHoldTime, maxHoldTime time.Duration) error {
	return s.client.fetcher.AskEntryWitness(gatewayclient.TraceHandshakes(ctx, func(answerTime time.Duration) {
		holdTimer.SetDuration(min(max(answerTime, minHoldTime), maxHoldTime))
	}), peer)
}
