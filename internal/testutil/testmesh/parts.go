package testmesh

import (
	"errors"
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/internal/storage/replication"
	"github.com/nuvola-mesh/nuvola/internal/storage/statesync"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

// OpenArchive returns an archive in a temporary directory that holds state and records.
func (m *Mesh) OpenArchive(capBytes int64, state *commitment.State, records ...*record.Record) *replication.Archive {
	m.t.Helper()
	opened, err := store.Open(store.Options{Directory: m.t.TempDir(), NetworkID: m.Config.ID, Cap: capBytes})
	RequireNoError(m.t, err)
	m.t.Cleanup(func() { _ = opened.Close() })
	archive := &replication.Archive{Store: opened, Keeper: statesync.NewKeeper(m.Config.Policy(), opened, func(*commitment.State) {})}
	if state.Checkpoint() != nil {
		RequireNoError(m.t, archive.Keeper.Apply(statesync.NewStateMessage(state, state.BuildDelta(0), archive.GetState().BaseRoot())))
	}
	RequireNoError(m.t, errors.Join(archive.WriteRecords(records)...))
	return archive
}

// NewTable returns a routing table of the requester in which contacts are live and have the maximum radius.
func (m *Mesh) NewTable(contacts ...wire.Contact) *routing.Table {
	table := routing.NewTable(m.Requester.Position, m.Config.SubnetLimits)
	for _, contact := range contacts {
		table.RecordAnswer(contact, wire.Status{Radius: placement.MaxRadius, Reach: placement.MaxRadius}, time.Now())
	}
	return table
}

// ListContacts returns the contacts of all nodes that were started.
func (m *Mesh) ListContacts() []wire.Contact {
	return routing.ConvertBootnodes(m.Config.Bootnodes)
}

// GenerateContacts returns count contacts at an unbound private address. Their keys may be invalid.
func GenerateContacts(count int) (contacts []wire.Contact) {
	for _, key := range commitmenttest.GenerateHashes(2, count) {
		contacts = append(contacts, wire.NewContact(key, netip.MustParseAddrPort("192.168.0.1:1")))
	}
	return contacts
}
