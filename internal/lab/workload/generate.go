package workload

import (
	"bufio"
	"encoding/json"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// clientRequestInterval is the mean time between two requests of one
	// client: 2 million clients send 30,000 requests per second.
	clientRequestInterval = 67 * time.Second
	// bunchCompression is the block interval divided by the time in which its
	// bunched requests are sent: 2 s of 12 s.
	bunchCompression = 6
	// No ledger reaches firstUnknownNumber, so a replay asks for a hash that no block has.
	firstUnknownNumber = 1 << 40
)

// Write generates the trace that mix describes. The same mix gives the same
// bytes.
func Write(output io.Writer, mix Mix) error {
	if err := mix.Validate(); err != nil {
		return err
	}
	g := newGenerator(mix)
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	// Two Poisson processes are merged. Times are in seconds.
	steadyAt, bunchedAt := g.drawArrival(0, 1-mix.BunchShare), g.drawArrival(0, mix.BunchShare)
	for flashIndex := 0.0; ; {
		at := min(steadyAt, g.compressArrival(bunchedAt))
		for ; flashIndex < mix.FlashRate*min(at-(mix.WarmUp+mix.HotFrom).Seconds(), mix.FlashDuration.Seconds()); flashIndex++ {
			if err := encoder.Encode(g.drawFlashRequest(time.Duration(flashIndex / mix.FlashRate * float64(time.Second)))); err != nil {
				return err
			}
		}
		for poll := range g.drawPolls(at) {
			if err := encoder.Encode(poll); err != nil {
				return err
			}
		}
		if math.IsInf(at, 1) {
			return buffered.Flush()
		}
		isBunched := at < steadyAt
		if isBunched {
			bunchedAt = g.drawArrival(bunchedAt, mix.BunchShare)
		} else {
			steadyAt = g.drawArrival(steadyAt, 1-mix.BunchShare)
		}
		if err := encoder.Encode(g.drawRequest(time.Duration(at*float64(time.Second)), isBunched)); err != nil {
			return err
		}
	}
}

type generator struct {
	mix    Mix
	random *rand.Rand
	// cumulativeWeights[i] is the Zipf weight of the newest i+1 blocks.
	cumulativeWeights []float64
	// clients lists the clients that can return, least recently used first.
	clients    []int64
	nextClient int64
	// Polls have their own random numbers. nextPollAt is in seconds.
	pollRandom *rand.Rand
	nextPollAt float64
}

func newGenerator(mix Mix) *generator {
	g := &generator{mix: mix, random: rand.New(rand.NewPCG(mix.Seed, 0)), nextClient: mix.FirstClient}
	g.pollRandom = rand.New(rand.NewPCG(mix.Seed, 1))
	g.nextPollAt = g.pollRandom.ExpFloat64() / mix.PollRate
	recentCount := min(mix.BlockCount, RecentBlockCount)
	if mix.ScaledDay != nil {
		recentCount = RecentBlockCount
	}
	sum := 0.0
	for depth := range recentCount {
		sum += 1 / float64(depth+1)
		g.cumulativeWeights = append(g.cumulativeWeights, sum)
	}
	return g
}

// drawArrival returns the next arrival after at of a Poisson process with the
// given share of the rate, or +Inf after the end of the trace. It draws at the
// highest rate, and thins the arrivals where the rate is lower.
func (g *generator) drawArrival(at, share float64) float64 {
	burstStart := g.mix.WarmUp + g.mix.BurstFrom
	maxFactor := 1.0
	for _, change := range g.mix.Changes {
		maxFactor = max(maxFactor, change.RateFactor)
	}
	for {
		at += g.random.ExpFloat64() / (share * g.mix.Rate * g.mix.BurstFactor * maxFactor)
		if at >= (g.mix.WarmUp + g.mix.Duration).Seconds() {
			return math.Inf(1)
		}
		if maxFactor > 1 && !g.drawBool(g.findChange(at).RateFactor/maxFactor) {
			continue
		}
		if isInRange(at, burstStart.Seconds(), (burstStart+g.mix.BurstDuration).Seconds()) || g.drawBool(1/g.mix.BurstFactor) {
			return at
		}
	}
}

func (g *generator) findChange(at float64) Change {
	for _, change := range g.mix.Changes {
		if at >= change.From.Seconds() && at < change.To.Seconds() {
			return change
		}
	}
	return Change{RateFactor: 1}
}

// compressArrival moves at toward the start of its block interval.
func (g *generator) compressArrival(at float64) float64 {
	if math.IsInf(at, 1) {
		return at
	}
	sinceBlock := math.Mod(at, g.mix.BlockInterval.Seconds())
	return at - sinceBlock + sinceBlock/bunchCompression
}

func (g *generator) drawBool(probability float64) bool {
	return g.random.Float64() < probability
}

func (g *generator) drawRequest(at time.Duration, isBunched bool) Request {
	if edit := g.findChange(at.Seconds()).Edit; edit != nil {
		defer func(original Mix) { g.mix = original }(g.mix)
		edit(&g.mix)
	}
	request := Request{AtMs: ToMilliseconds(at), Kind: g.drawKind(), By: ByNumber, IsWarmUp: at < g.mix.WarmUp}
	request.Client = g.drawClient(request.IsWarmUp || g.drawBool(g.mix.NewClientShare))
	if request.Kind == KindItem {
		request.IndexShare = new(g.random.Float64())
	}
	if g.drawBool(g.mix.HashShare) {
		request.By = ByHash
	}
	switch {
	case g.mix.UnknownShare > 0 && g.drawBool(g.mix.UnknownShare):
		request.Number, request.By = new(firstUnknownNumber+g.random.Uint64N(firstUnknownNumber)), ByHash
	case isBunched:
		request.BehindHead = new(g.mix.BunchDepth)
	case at >= g.mix.WarmUp+g.mix.HotFrom && g.drawBool(g.mix.HotShare):
		request.Number, request.IsHot = new(g.mix.HotBlock), true
	case g.drawBool(g.mix.RecentShare):
		depth, _ := slices.BinarySearch(g.cumulativeWeights, g.random.Float64()*g.cumulativeWeights[len(g.cumulativeWeights)-1])
		switch day := g.mix.ScaledDay; {
		case day != nil && uint64(depth) >= day.NewestCount:
			request.Number = new(day.mapDepth(uint64(depth)))
		case g.mix.IgnoresNewBlocks:
			request.Number = new(g.mix.BlockCount - 1 - uint64(depth))
		default:
			request.BehindHead = new(uint64(depth))
		}
	default:
		request.Number = new(g.random.Uint64N(g.mix.BlockCount))
	}
	return request
}

func (g *generator) drawFlashRequest(offset time.Duration) Request {
	request := g.drawRequest(g.mix.WarmUp+g.mix.HotFrom+offset, false)
	if g.mix.HasFlashCarrier {
		request.Client = FirstCarrierClient + offset.Microseconds()
	}
	request.Number, request.BehindHead, request.IsHot = new(g.mix.HotBlock), nil, true
	request.IndexShare = nil
	switch {
	case g.mix.IsFlashWhole:
		request.Kind = KindBlock
	case g.drawBool(g.mix.BodyShare / (g.mix.BodyShare + g.mix.ReceiptsShare)):
		request.Kind = KindBody
	default:
		request.Kind = KindReceipts
	}
	return request
}

func (g *generator) drawKind() Keyword {
	switch value := g.random.Float64(); {
	case value < g.mix.BodyShare:
		return KindBody
	case value < g.mix.BodyShare+g.mix.ReceiptsShare:
		return KindReceipts
	case value < g.mix.BodyShare+g.mix.ReceiptsShare+g.mix.BlockShare:
		return KindBlock
	case value < g.mix.BodyShare+g.mix.ReceiptsShare+g.mix.BlockShare+g.mix.ItemShare:
		return KindItem
	}
	return KindHeader
}

// drawClient takes a returning client from the least recently used half of the
// population. A uniform choice would let clients of a short trace return within
// moments, and reuse connections that real clients have long closed.
func (g *generator) drawClient(isNew bool) int64 {
	client := g.nextClient
	if isNew || len(g.clients) == 0 {
		g.nextClient++
		if float64(len(g.clients)) > g.mix.Rate*(1-g.mix.NewClientShare)*clientRequestInterval.Seconds() {
			g.clients = g.clients[1:]
		}
	} else {
		index := g.random.IntN((len(g.clients) + 1) / 2)
		client, g.clients[index] = g.clients[index], g.clients[0]
		g.clients = g.clients[1:]
	}
	g.clients = append(g.clients, client)
	return client
}
