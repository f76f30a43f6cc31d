package simulator

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
	"github.com/nuvola-mesh/nuvola/internal/fetch/transfer"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
	"github.com/nuvola-mesh/nuvola/internal/lab/workload"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/testutil/netsim"
)

const (
	// The payload has the 200 kB of a mean new block.
	manifestSize, segmentSize, segmentCount = 600, 25_000, 8
	// A fetch costs as much to simulate as many lookups, so there is one for every lookupsPerFetch.
	lookupsPerFetch = 5
	// requestSize is that of a Get with its padding, which also bounds a GetRange.
	requestSize = 830
)

var (
	payloadLayout = wire.PayloadLayout{PartSizes: append([]uint32{manifestSize}, slices.Repeat([]uint32{segmentSize}, segmentCount)...)}
	zeroChunk     [transport.FragmentSize]byte
)

// simulatedDownload drives a transfer.Engine with the holders of a simulatedLookup.
// Each datagram crosses the link of its sender, which carries no other traffic.
type simulatedDownload struct {
	*simulatedLookup
	transferEngine   *transfer.Engine
	transferDeadline time.Time
	state            transfer.Download
	// links has the client's link under the zero contact.
	links         map[wire.Contact]*netsim.Host
	timings       map[*lookup.Query]transfer.Timing
	holders       map[*transfer.Holder]wire.Contact
	verifiedParts map[int]bool
}

// measureFetches sets the PayloadMs of results. It leaves the mesh's generator unchanged.
func (s snapshot) measureFetches(ctx context.Context, results []Lookups, answerTime time.Duration) {
	s.mesh = new(*s.mesh)
	s.random = rand.New(rand.NewPCG(s.Seed, uint64(answerTime)))
	for resultIndex, result := range results {
		var latencies []float64
		for index := 0; index*lookupsPerFetch < s.LookupCount && ctx.Err() == nil; index++ {
			l := s.newLookup(result.Class, s.clients[result.Client][index%clientCount], answerTime)
			l.download = &simulatedDownload{
				simulatedLookup: l, transferEngine: transfer.NewEngine(transport.FragmentSize), links: map[wire.Contact]*netsim.Host{},
				timings: map[*lookup.Query]transfer.Timing{}, holders: map[*transfer.Holder]wire.Contact{}, verifiedParts: map[int]bool{},
			}
			latencies = append(latencies, l.runEvents())
		}
		results[resultIndex].PayloadMs = new(history.ComputeQuantiles(latencies))
	}
}

func (d *simulatedDownload) sendDatagram(sender wire.Contact, size int, onArrival func()) {
	if d.links[sender] == nil {
		d.links[sender] = netsim.NewHost(netsim.Reference, d.snapshot.random.Uint64())
	}
	if arrivalTime, isDelivered := d.links[sender].Send(d.now, size+packetHeaderSize, netip.Addr{}, netip.AddrPort{}); isDelivered {
		d.events.Add(arrivalTime, onArrival)
	}
}

// sendRequest calls onFragment for each fragment that arrives of a reply of replySize bytes.
func (d *simulatedDownload) sendRequest(peer wire.Contact, replySize int, onFragment func(index, size int)) {
	d.sendDatagram(wire.Contact{}, requestSize, func() {
		for index := range transport.CountFragments(replySize) {
			size := min(replySize-index*transport.FragmentSize, transport.FragmentSize)
			d.sendDatagram(peer, size+transport.MaxDatagramSize-transport.FragmentSize, func() { onFragment(index, size) })
		}
	})
}

// sendQuery gives every reply two full fragments.
func (d *simulatedDownload) sendQuery(query *lookup.Query, onReply func(roundTrip time.Duration)) {
	sendTime, timing := d.now, transfer.Timing{Peer: query.Contact.Position}
	d.sendRequest(query.Contact, 2*transport.FragmentSize, func(_, size int) {
		if timing.RoundTrip == 0 {
			timing.RoundTrip, timing.ArrivalTime, timing.FirstSize = d.now-sendTime, convertTime(d.now), size
			return
		}
		timing.TrainSize, timing.TrainDuration = size, d.now-sendTime-timing.RoundTrip
		d.timings[query] = timing
		d.stepTransfer(transfer.ReplyReceived(timing))
		onReply(timing.RoundTrip)
	})
}

func (d *simulatedDownload) addHolder(query *lookup.Query) {
	for _, known := range d.holders {
		if known == query.Contact {
			return
		}
	}
	added := new(transfer.Holder)
	d.holders[added] = query.Contact
	d.stepTransfer(transfer.HolderFound{Download: &d.state, Holder: added, Layout: payloadLayout, Timing: d.timings[query]})
}

func (d *simulatedDownload) stepTransfer(event transfer.Event) {
	actions, deadline := d.transferEngine.Step(convertTime(d.now), event)
	d.resetTimer(&d.transferDeadline, deadline, func() { d.stepTransfer(transfer.Timeout{}) })
	for _, action := range actions {
		switch action := action.(type) {
		case transfer.SendCredit:
			d.sendCredit(action.Credit)
		case transfer.VerifyPart:
			d.events.Add(d.now, func() { d.acceptPart(action) })
		case transfer.SetDemand:
			d.stepLookup(lookup.DemandChanged{Demand: action.Demand})
		case transfer.ReportRemoval:
			delete(d.holders, action.Holder)
		}
	}
}

func (d *simulatedDownload) sendCredit(credit *transfer.Credit) {
	var request wire.GetRange
	credit.FillRequest(&request)
	replySize := int(request.ParitySize)
	for _, span := range request.Spans {
		replySize += int(span.Size)
	}
	d.sendRequest(d.holders[credit.Holder], replySize, func(index, size int) {
		d.stepTransfer(transfer.ChunkReceived{Credit: credit, Index: index, Data: zeroChunk[:size]})
	})
}

func (d *simulatedDownload) acceptPart(part transfer.VerifyPart) {
	d.stepTransfer(transfer.PartVerified{Holder: part.Holder, Index: part.Index})
	if d.verifiedParts[part.Index] = true; len(d.verifiedParts) == len(payloadLayout.PartSizes) {
		d.latencyMs = workload.ToMilliseconds(d.now)
	}
}
