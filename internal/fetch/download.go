package fetch

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
	"github.com/nuvola-mesh/nuvola/internal/fetch/transfer"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// sharedEngine runs a transfer.Engine in real time. The zero value is ready to use.
type sharedEngine struct {
	mutex     sync.Mutex
	engine    *transfer.Engine
	downloads map[*transfer.Download]*download
	timer     *time.Timer
	// deadline is the time for which timer is running, or zero.
	deadline time.Time
}

func (s *sharedEngine) applyEvent(event transfer.Event) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.step(event)
}

func (s *sharedEngine) handleTimer() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.deadline = time.Time{}
	s.step(transfer.Timeout{})
}

// step requires s.mutex, which also keeps the credits in order.
func (s *sharedEngine) step(event transfer.Event) {
	if s.engine == nil {
		s.engine, s.downloads = transfer.NewEngine(transport.FragmentSize), make(map[*transfer.Download]*download)
	}
	actions, deadline := s.engine.Step(time.Now(), event)
	for _, action := range actions {
		s.downloads[action.GetDownload()].performAction(action)
	}
	clear(actions) // The engine reuses the slice, through which an idle client would retain its last fetch.
	switch {
	case deadline.Equal(s.deadline):
	case deadline.IsZero():
		s.timer.Stop()
	case s.timer == nil:
		s.timer = time.AfterFunc(time.Until(deadline), s.handleTimer)
	default:
		s.timer.Reset(time.Until(deadline))
	}
	s.deadline = deadline
}

func (s *sharedEngine) getFirstCredit() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.engine == nil {
		return 0
	}
	return s.engine.GetFirstCredit()
}

// download connects one fetch to the shared engine. Other goroutines reach the
// fetch only by posting tasks.
type download struct {
	transfer.Download
	engine    *sharedEngine
	operation *operation
	id        uint32

	// The engine's mutex guards these.
	holders map[*transfer.Holder]*holder
	calls   map[*transfer.Credit]*transport.Call
	watches []*transport.Call
	tasks   []func()
}

// holder is a peer that has announced the payload.
type holder struct {
	transfer.Holder
	*exchange
	variant *variant
}

func newDownload(o *operation) *download {
	return &download{
		Download: transfer.Download{Purpose: o.request.Purpose, QueueTime: o.request.QueueTime, Seed: rand.Uint64()},
		engine:   &o.fetcher.engine, operation: o, id: rand.Uint32(),
		holders: make(map[*transfer.Holder]*holder), calls: make(map[*transfer.Credit]*transport.Call),
	}
}

// postTask makes the fetching goroutine call run. It requires the engine's mutex.
func (d *download) postTask(run func()) {
	d.tasks = append(d.tasks, run)
	d.operation.driver.wake()
}

func (d *download) takeTasks() (tasks []func()) {
	d.engine.mutex.Lock()
	defer d.engine.mutex.Unlock()
	tasks, d.tasks = d.tasks, nil
	return tasks
}

// wasQueuedSince reports whether other fetches have occupied the downlink after start.
func (d *download) wasQueuedSince(start time.Time) bool {
	d.engine.mutex.Lock()
	defer d.engine.mutex.Unlock()
	return len(d.holders) > 0 && d.engine.engine.GetQueueExitTime(&d.Download).After(start)
}

func (d *download) startHolder(added *holder, notBefore time.Time) {
	request, reply := &added.query.Request, &added.reply
	found := transfer.HolderFound{
		Download: &d.Download, Holder: &added.Holder, ID: added.evidence.ID(), Layout: d.operation.restrictLayout(added), Timing: added.getTiming(),
		Backlog: min(reply.GetBacklog(), wire.BusyBacklog), Prefix: reply.Payload, NotBefore: notBefore,
		IsContended: request.Purpose == wire.PurposeCache || request.IsContended() && reply.GetBacklog() > 0,
	}
	if reply.PushedSize > 0 {
		found.Pushed, found.PushedSize = new(transfer.Credit), int(reply.PushedSize)
	}
	d.engine.mutex.Lock()
	defer d.engine.mutex.Unlock()
	d.engine.downloads[&d.Download], d.holders[&added.Holder] = d, added
	if d.engine.step(found); found.Pushed != nil {
		added.forwardChunks(found.Pushed)
	}
	if reply.Availability == wire.AvailabilityPartial {
		d.watchParts(added)
	}
}

// watchParts requires the engine's mutex. If the request is lost, source offers only what it has announced.
func (d *download) watchParts(source *holder) {
	request := &wire.WatchParts{Kind: source.evidence.GetKind(), ID: source.evidence.ID(), Checksum: source.reply.Layout.Checksum}
	call := d.sendRequest(source, request, func(fragment transport.Fragment) {
		if !fragment.IsBusy() {
			d.engine.applyEvent(transfer.PartsAnnounced{Holder: &source.Holder, MissingParts: fragment.Data})
		}
	})
	if call != nil {
		d.watches = append(d.watches, call)
	}
}

// performAction requires the engine's mutex.
func (d *download) performAction(action transfer.Action) {
	o := d.operation
	switch action := action.(type) {
	case transfer.SendCredit:
		d.sendCredit(action.Credit)
	case transfer.CloseCredit:
		if call := d.calls[action.Credit]; call != nil {
			call.Close()
			delete(d.calls, action.Credit)
		}
	case transfer.CancelCredits:
		source := d.holders[action.Holder]
		if call := d.sendRequest(source, d.newRangeRequest(source), func(transport.Fragment) {}); call != nil {
			call.Close()
		}
	case transfer.VerifyPart:
		part := receivedPart{d.holders[action.Holder], action.Index, action.Data}
		d.postTask(func() { o.verifyPart(part) })
	case transfer.ReportStall:
		stalled := d.holders[action.Holder]
		d.postTask(func() { o.traceStep(stalled.query.Contact, StepStalled, nil) })
	case transfer.ReportRemoval:
		delete(d.holders, action.Holder)
	case transfer.SetDemand:
		d.postTask(func() { o.stepLookup(lookup.DemandChanged{Demand: action.Demand}) })
	}
}

// findHolder returns the holder that the transfer has for peer, or nil.
func (d *download) findHolder(peer wire.Contact) *holder {
	d.engine.mutex.Lock()
	defer d.engine.mutex.Unlock()
	for _, known := range d.holders {
		if known.query.Contact.PublicKey == peer.PublicKey {
			return known
		}
	}
	return nil
}

func (d *download) sendCredit(credit *transfer.Credit) {
	source := d.holders[credit.Holder]
	request := d.newRangeRequest(source)
	credit.FillRequest(request)
	call := d.sendRequest(source, request, func(fragment transport.Fragment) {
		d.engine.mutex.Lock()
		defer d.engine.mutex.Unlock()
		if len(fragment.Data) == 0 {
			d.engine.step(transfer.CreditRefused{Credit: credit})
		} else {
			chunk := transfer.ChunkReceived{Credit: credit, Index: fragment.Index, Data: fragment.Data}
			chunk.SendTime = source.convertClock(fragment.SendClock)
			d.receiveChunk(chunk)
		}
	})
	if call != nil {
		d.calls[credit] = call
	}
	if o := d.operation; o.observe != nil {
		d.postTask(func() { o.traceStep(source.query.Contact, StepRequested, nil) })
	}
}

// newRangeRequest returns a request without spans, which cancels the earlier ones.
func (d *download) newRangeRequest(source *holder) *wire.GetRange {
	return &wire.GetRange{
		Kind: source.evidence.GetKind(), ID: source.evidence.ID(), Checksum: source.reply.Layout.Checksum,
		Purpose: d.operation.request.Purpose, TransferID: d.id,
		ItemIndex: uint32(source.query.Request.GetItemIndex()),
	}
}

// sendRequest returns nil if the request could not be sent, which has the effect of its loss.
func (d *download) sendRequest(source *holder, request wire.Request, onFragment func(transport.Fragment)) *transport.Call {
	o := d.operation
	call, _ := o.endpoint.WithCause(cmp.Or(o.request.Cause, transport.CauseTransfer)).Start(source.query.Contact, request, 0, onFragment)
	return call
}

// receiveChunk requires the engine's mutex.
func (d *download) receiveChunk(chunk transfer.ChunkReceived) {
	d.operation.driver.receivedSize.Add(uint64(len(chunk.Data)))
	d.operation.request.PayloadBytes.Add(uint64(len(chunk.Data)))
	d.engine.step(chunk)
}

func (d *download) close() {
	d.engine.mutex.Lock()
	defer d.engine.mutex.Unlock()
	if d.engine.downloads[&d.Download] != nil {
		d.engine.step(transfer.DownloadClosed{Download: &d.Download})
		delete(d.engine.downloads, &d.Download)
	}
	for _, call := range slices.AppendSeq(d.watches, maps.Values(d.calls)) {
		call.Close()
	}
}
