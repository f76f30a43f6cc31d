package routing

import (
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/liveness"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

const (
	// A sample of confirmationSampleSize peers stands for a restored table. It confirms
	// the table of a node that reaches 30% of the mesh with a probability of 0.2%.
	confirmationSampleSize = 16
	// A second probe of the silent ones covers the nodes that restart up to 4 s after this one.
	confirmationRoundCount = 2
)

// SavedPeer is one element of the RLP list in which a node stores its table.
type SavedPeer struct {
	Contact wire.Contact
	// FirstSeen is in Unix seconds.
	FirstSeen uint64
	// Status is nil in the list of an earlier release.
	Status *wire.Status `rlp:"optional"`
	// The round trips are in nanoseconds.
	RoundTrip     uint64 `rlp:"optional"`
	BaseRoundTrip uint64 `rlp:"optional"`
}

// CountChanges returns how often a peer has joined, failed, returned or changed its status.
func (t *Table) CountChanges() uint64 {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.changeCount
}

// ExportPeers returns the usable peers, closest first.
func (t *Table) ExportPeers(now time.Time) (saved []SavedPeer) {
	for peer := range t.WalkClosest(t.self) {
		if peer.IsUsable(now) {
			saved = append(saved, SavedPeer{peer.Contact, uint64(peer.FirstSeen.Unix()), new(peer.Status), uint64(peer.RoundTrip), uint64(peer.minRoundTrip.value)})
		}
	}
	return saved
}

// RestorePeers adds the peers of an earlier run. Those with a status are usable
// at once, so that the node can refer clients. Prober.ConfirmTable must follow.
func (t *Table) RestorePeers(saved []SavedPeer, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, entry := range saved {
		peer := &Peer{
			Contact: entry.Contact, FirstSeen: time.Unix(int64(entry.FirstSeen), 0), IsUnconfirmed: true,
			LastSeen:  now.Add(-liveness.SweepMinAge), // Every sweep includes the peer.
			RoundTrip: time.Duration(entry.RoundTrip), minRoundTrip: minRoundTrip{time.Duration(entry.BaseRoundTrip), now, uint8(min(entry.BaseRoundTrip, 1))},
		}
		if entry.Status != nil {
			peer.Status = *entry.Status
			peer.answerUptime = entry.Status.Uptime
		} else {
			peer.Status.Radius, peer.DownSince, peer.LastFailure = placement.MaxRadius, now, now
		}
		if t.findPeer(entry.Contact) == nil {
			t.insertPeer(peer)
		}
	}
}

// suspectUnconfirmed marks the unconfirmed peers as down, and returns them, closest first. Repair waits for them as for any other.
func (t *Table) suspectUnconfirmed(now time.Time) (contacts []wire.Contact) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for peer := range t.walkPrefix(t.self, 0) {
		if peer.IsUnconfirmed {
			peer.DownSince, peer.LastFailure = now, now
			t.noteChange(peer)
			contacts = append(contacts, peer.Contact)
		}
	}
	t.markSurplus()
	t.updateReportState()
	return contacts
}

// ConfirmTable reports whether a quorum of a sample of the restored peers answers. If
// not, the table is outdated or the node is cut off, and each peer is down until it answers its own probe.
func (p *Prober) ConfirmTable() bool {
	silent := p.table.SamplePeers(0, 0, confirmationSampleSize, time.Now())
	sampleSize := len(silent)
	for range confirmationRoundCount {
		silent = p.listSilent(silent)
		if sampleSize > 0 && placement.CanRegainQuorum(sampleSize-len(silent), sampleSize) {
			return true
		}
	}
	p.ScheduleRoutine(p.table.suspectUnconfirmed(time.Now())...)
	return false
}

// listSilent probes contacts concurrently, and returns those that did not answer.
func (p *Prober) listSilent(contacts []wire.Contact) []wire.Contact {
	var probes sync.WaitGroup
	for index, contact := range contacts {
		probes.Go(func() {
			if p.Probe(contact) {
				contacts[index] = wire.Contact{}
			}
		})
	}
	probes.Wait()
	return slices.DeleteFunc(contacts, func(contact wire.Contact) bool { return contact == wire.Contact{} })
}
