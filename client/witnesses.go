package client

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/routing"
	"github.com/nuvola-mesh/nuvola/internal/timing"
	"github.com/nuvola-mesh/nuvola/internal/wire"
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
	// spareEntryDelay spares the entry nodes beyond a majority a connection. It covers the three round trips of a new one.
	spareEntryDelay = 300 * time.Millisecond
	// The second panel over UDP is asked after the time that the first reply took, and at least minSpareDelay.
	minSpareDelay = 300 * time.Millisecond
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
	tasks       sync.WaitGroup
	cancel      context.CancelFunc
	hasMajority atomic.Bool
}

// surveyWitnesses is the client's fetch.VerifierConfig.RunSurvey.
func (c *Client) surveyWitnesses(ctx context.Context, isOverHTTPS bool, replyDelay time.Duration) bool {
	// After an outage of the mesh, all waiting clients would otherwise connect to most entry nodes at once.
	isUrgent := isOverHTTPS && (replyDelay < 2*lateEntryDelay || c.isUDPBlocked())
	for count := 1; !c.runSurvey(ctx, isOverHTTPS, isUrgent, max(replyDelay, minSpareDelay)); count++ {
		if !c.options.RequiresWitnesses || count == requiredSurveyCount {
			return false
		}
	}
	return true
}

func (c *Client) runSurvey(ctx context.Context, isOverHTTPS, isUrgent bool, spareDelay time.Duration) bool {
	s, bootnodes := &survey{client: c}, *c.bootnodes.Load()
	ctx, s.cancel = context.WithTimeout(ctx, fetch.SurveyTimeout)
	defer s.cancel()
	if entries := c.fallback.entries; entries != nil {
		target := s.newPanel(min(entries.CountPeers(), maxPanelSize), len(bootnodes)+len(c.finder.Seeds) > 0)
		switch {
		case isUrgent:
			s.askEntryNodes(ctx, target, 0, func() bool { return true })
		case isOverHTTPS || c.options.RequiresWitnesses:
			receivedBytes := c.socket.counters.ReceivedBytes.Load()
			s.askEntryNodes(ctx, target, lateEntryDelay, func() bool {
				return c.options.RequiresWitnesses || c.socket.counters.ReceivedBytes.Load() == receivedBytes // Otherwise the witnesses over UDP can be reached.
			})
		default:
			s.sampleEntryNodes(ctx, max(sampleDelay, spareDelay))
		}
	}
	s.askNodes(ctx, bootnodes, spareDelay)
	s.tasks.Wait()
	return s.hasMajority.Load()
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

// askNodes returns once the requests over UDP have ended. Each costs a handshake, so it
// asks one panel first, and the other after spareDelay.
func (s *survey) askNodes(ctx context.Context, bootnodes []wire.Contact, spareDelay time.Duration) {
	ctx, lease, err := s.client.socket.acquire(ctx)
	if err != nil {
		return
	}
	defer lease.release()
	seedKeys := map[[32]byte]bool{}
	for _, seed := range s.client.finder.Seeds {
		seedKeys[seed.PublicKey] = true
	}
	sampledKeys := sampleKeys(bootnodes, s.client.finder.Seeds)
	sample, seeds := s.newPanel(len(sampledKeys), false), s.newPanel(len(seedKeys), true)
	firstKeys, spareTime := sampledKeys, time.Now().Add(spareDelay)
	if seeds.size >= minPanelSize {
		firstKeys = sampleKeys(nil, s.client.finder.Seeds)
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	askNode := func(node wire.Contact) {
		isSampled, isSeed := slices.Contains(sampledKeys, node.PublicKey), seedKeys[node.PublicKey] && (seeds.size >= minPanelSize || s.client.options.RequiresWitnesses)
		if !isSampled && !isSeed {
			return
		}
		requests.Go(func() {
			if !slices.Contains(firstKeys, node.PublicKey) && !timing.Sleep(ctx, time.Until(spareTime)) {
				return
			}
			if s.client.fetcher.AskWitness(ctx, lease.endpoint, node) != nil {
				return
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
		askNode(bootnode)
	}
	s.client.finder.ResolveSeeds(ctx, askNode)
}

// sampleKeys returns the distinct keys of up to maxPanelSize random nodes.
func sampleKeys(bootnodes []wire.Contact, seeds []network.Seed) (sampled [][32]byte) {
	keys := make([][32]byte, 0, len(bootnodes)+len(seeds))
	for _, bootnode := range bootnodes {
		keys = append(keys, bootnode.PublicKey)
	}
	for _, seed := range seeds {
		keys = append(keys, seed.PublicKey)
	}
	for _, key := range routing.SampleSlice(keys, len(keys)) {
		if len(sampled) < maxPanelSize && !slices.Contains(sampled, key) {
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
		s.tasks.Go(func() {
			if timing.Sleep(ctx, peerDelay) && isNeeded() && s.client.fetcher.AskEntryWitness(ctx, peer) == nil {
				s.recordAnswer(ctx, target, peer.URL)
			}
		})
	}
}

// sampleEntryNodes asks too few entry nodes for a majority, because every client of an overloaded mesh does so.
func (s *survey) sampleEntryNodes(ctx context.Context, delay time.Duration) {
	for _, peer := range routing.SampleSlice(s.client.fallback.entries.RankPeers(), sampleSize) {
		s.tasks.Go(func() {
			if timing.Sleep(ctx, delay) {
				_ = s.client.fetcher.AskEntryWitness(ctx, peer) // The next survey draws others.
			}
		})
	}
}
