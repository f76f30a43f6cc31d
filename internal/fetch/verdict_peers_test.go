package fetch_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/fetch/gatewayclient"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/testutil/testmesh"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// peerGroup is Count peers with the same checkpoint and blocks.
type peerGroup struct {
	Count int
	// AgeMs is the true age of the checkpoint, which has these block counts.
	AgeMs                       int64 `json:"age_ms"`
	Final, Pending, Unconfirmed int
	// Missing is the number of newest committed blocks that the peers lack.
	Missing int
	// HeldUnconfirmed is the number of unconfirmed blocks that the peers have.
	HeldUnconfirmed int `json:"held_unconfirmed"`
	// IsForked replaces the newest committed block with a non-canonical one.
	IsForked bool `json:"is_forked"`
	// ForkNumber, unless it is 0, replaces all blocks from that number on.
	ForkNumber int `json:"fork_number"`
	// HasNoIndex makes the peers deny every hash that they lack, without any proof.
	HasNoIndex bool  `json:"has_no_index"`
	IsSilent   bool  `json:"is_silent"`
	DelayMs    int64 `json:"delay_ms"`
	// ClockOffsetMs, if set, makes the peers report a clock with this error.
	ClockOffsetMs *int64 `json:"clock_offset_ms"`
}

func (g peerGroup) readClock() time.Time {
	return time.Now().Add(time.Duration(*g.ClockOffsetMs) * time.Millisecond)
}

// groupScript answers for the peers of a group.
type groupScript struct {
	peerGroup
	state   *commitment.State
	hashes  []ledger.Hash
	records []*record.Record
}

func (f *fixture) newOrphan(number int) *record.Record {
	return record.FromBlock(uint64(number), testmesh.NewBlock(f.t, number, 101), nil)
}

func (f *fixture) newGroupScript(group peerGroup) *groupScript {
	hashes, records, committedCount := slices.Clone(f.history.Hashes), slices.Clone(f.history.Records), group.Final+group.Pending
	for number := range hashes {
		if group.IsForked && number == committedCount-1 || group.ForkNumber > 0 && number >= group.ForkNumber {
			records[number] = f.newOrphan(number)
			hashes[number] = ledger.HashHeader(records[number].Header)
		}
	}
	delta := f.mesh.Signers.BuildDelta(hashes[:group.Final], hashes[group.Final:committedCount], hashes[committedCount:][:group.Unconfirmed]...)
	delta.Checkpoint.Time = time.Now().UnixMilli() - group.AgeMs
	f.mesh.Signers.Sign(delta.Checkpoint)
	state, err := new(commitment.State).Apply(f.mesh.Config.Policy(), delta)
	testmesh.RequireNoError(f.t, err)
	return &groupScript{group, f.mesh.Signers.AttachStatement(f.t, state, hashes), hashes, records}
}

func (g *groupScript) selectBehavior(reference content.Reference) behavior {
	script, committedCount := behavior{state: g.state, delay: time.Duration(g.DelayMs) * time.Millisecond}, g.Final+g.Pending
	for number, hash := range g.hashes[:committedCount+g.HeldUnconfirmed] {
		if reference == content.ByHash(hash) || number < committedCount && reference == content.ByNumber(uint64(number)) {
			script.held = g.records[number]
		}
	}
	if script.held == nil || int(script.held.Number) >= committedCount-g.Missing+g.HeldUnconfirmed {
		script.modifyReply = func(reply *wire.GetReply) {
			reply.Availability, reply.Payload = wire.AvailabilityAbsent, nil
			if hash, isByHash := reference.Hash(); isByHash && g.HasNoIndex {
				reply.Envelope = content.Envelope{Checkpoint: reply.Envelope.Checkpoint}
			} else if isByHash {
				reply.Envelope.AbsenceProof = g.state.ProveAbsence(commitment.NewIndex(), hash)
			}
		}
	}
	return script
}

// addPeerGroup adds the peers of group to the seeds. They refer to each other.
func (f *fixture) addPeerGroup(group peerGroup) {
	script, contacts := f.newGroupScript(group), make([]wire.Contact, group.Count)
	answerRequest := func(request *transport.Request) {
		if get, isGet := request.Message.(*wire.Get); isGet && !group.IsSilent {
			selected := script.selectBehavior(get.Key().Reference)
			reply := selected.buildReply()
			if get.Kind == content.KindHeader {
				reply.Layout, reply.Payload = wire.PayloadLayout{}, nil
			}
			if reply.Availability == wire.AvailabilityAbsent {
				reply.Contacts = contacts
			}
			if group.ClockOffsetMs != nil {
				reply.UnixTime = uint64(group.readClock().Unix())
			}
			time.AfterFunc(selected.delay, func() { request.Reply(reply) })
		}
	}
	for index := range contacts {
		contacts[index] = f.mesh.StartPeer(testmesh.Script{OnRequest: answerRequest}).Contact
	}
	f.seeds = append(f.seeds, contacts...)
}

func (f *fixture) openDatagramRoute(groups []peerGroup) fetch.Routes {
	for _, group := range groups {
		f.addPeerGroup(group)
	}
	return fetch.NewEndpointRoutes(f.mesh.Requester.Endpoint)
}

// scriptedGateways is an http.RoundTripper with a script for each host.
type scriptedGateways map[string]*groupScript

func (f *fixture) openHTTPSRoute(groups []peerGroup) fetch.Routes {
	gateways, urls := scriptedGateways{}, []string{}
	for _, group := range groups {
		for _, script := range slices.Repeat([]*groupScript{f.newGroupScript(group)}, group.Count) {
			host := fmt.Sprintf("entry-%d.test", len(urls))
			gateways[host], urls = script, append(urls, "http://"+host)
		}
	}
	return fetch.Routes{Entries: gatewayclient.NewPool(urls, &http.Client{Transport: gateways})}
}

func (s scriptedGateways) RoundTrip(request *http.Request) (*http.Response, error) {
	script, parts, reference := s[request.URL.Host], strings.Split(request.URL.Path, "/"), lookup.CheckpointKey.Reference
	if script.IsSilent {
		<-request.Context().Done()
		return nil, request.Context().Err()
	}
	if parts[2] == "block" || parts[2] == "header" {
		reference, _ = content.ParseReference(parts[3])
	}
	selected, recorder := script.selectBehavior(reference), httptest.NewRecorder()
	recorder.Header().Set("Content-Type", "application/vnd.nuvola.reply")
	if script.ClockOffsetMs != nil {
		recorder.Header().Set("Date", script.readClock().UTC().Format(http.TimeFormat))
	}
	if time.Sleep(testmesh.RoundTrip); parts[2] == "ping" {
		return recorder.Result(), nil
	}
	time.Sleep(selected.delay)
	reply := selected.buildReply()
	if parts[2] == "header" {
		reply.Payload = nil
	} else if manifest, err := content.ParseManifest(content.KindBlock, reply.Payload); err == nil && len(parts) > 5 && parts[4] == "from" {
		omittedCount, _ := strconv.Atoi(parts[5])
		last := manifest.Segments[omittedCount-1]
		reply.Payload = slices.Concat(reply.Payload[:manifest.Size], reply.Payload[last.Offset+last.Size:])
	}
	if _, isByHash := reference.Hash(); reply.Availability != wire.AvailabilityHeld && parts[2] != "checkpoint" {
		status := http.StatusAccepted
		if len(reply.Envelope.AbsenceProof) > 0 || isByHash && script.HasNoIndex {
			status = http.StatusNotFound
		}
		reply.Envelope = content.Envelope{Checkpoint: reply.Envelope.Checkpoint, AbsenceProof: reply.Envelope.AbsenceProof}
		recorder.WriteHeader(status)
	}
	_, err := recorder.Write((&content.Reply{Envelope: reply.Envelope, Payload: reply.Payload}).Encode())
	return recorder.Result(), err
}
