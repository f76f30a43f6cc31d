package repair

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// fixtureWindow outlasts the steps of a test, each of which lets the table drop peers.
const fixtureWindow = 7 * 24 * time.Hour

// peakFixture is a table, and the peak that follows it.
type peakFixture struct {
	table     *routing.Table
	peak      meshPeak
	now       time.Time
	hostCount byte
}

func newPeakFixture() *peakFixture {
	return &peakFixture{
		table: routing.NewTable(0, network.GetDefaultSubnetLimits()), now: time.Unix(1e9, 0),
		peak: meshPeak{PeakCount: placement.PeakCount{Window: fixtureWindow}},
	}
}

// addHosts adds hosts with their own subnets, whose nodes answer with status.
func (f *peakFixture) addHosts(hostCount int, nodesPerHost byte, status wire.Status) (contacts []wire.Contact) {
	for range hostCount {
		f.hostCount++
		for index := range nodesPerHost {
			contact := wire.NewContact([32]byte{f.hostCount, index}, netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, f.hostCount, 1}), 1+uint16(index)))
			f.table.RecordAnswer(contact, status, f.now)
			contacts = append(contacts, contact)
		}
	}
	return contacts
}

// failProbes lets 20 minutes pass, so the table drops a peer at its second failure.
func (f *peakFixture) failProbes(contacts []wire.Contact) {
	f.now = f.now.Add(20 * time.Minute)
	for _, contact := range contacts {
		f.table.RecordFailure(contact, f.now)
	}
}

func (f *peakFixture) requireQuorum(t *testing.T, expected bool) {
	t.Helper()
	census := f.table.TakeCensus(f.now)
	if share := f.peak.observeCensus(census, f.now); share.isQuorum() != expected {
		t.Fatalf("the count is %d of %d after %d hosts, expected a quorum: %t", share.reachedCount, share.knownCount, f.hostCount, expected)
	}
}

var storingStatus = wire.Status{Radius: 1}

func TestJoiningHostsEndNoQuorum(t *testing.T) {
	for _, batchSize := range []int{1, 12, 60} {
		f := newPeakFixture()
		f.addHosts(8, 16, storingStatus)
		for range 120 / batchSize {
			f.requireQuorum(t, true)
			f.addHosts(batchSize, 1, storingStatus)
		}
	}
}

func TestMinorityGainsNoWeightWhenItDropsTheMajority(t *testing.T) {
	f := newPeakFixture()
	f.addHosts(8, 5, storingStatus)
	majority := f.addHosts(40, 1, storingStatus)
	f.requireQuorum(t, true)
	for range 2 {
		f.failProbes(majority)
		f.requireQuorum(t, false)
	}
}

func TestDrainedPeerLowersPeakOnceAndOnlyWithQuorum(t *testing.T) {
	f := newPeakFixture()
	peers := f.addHosts(29, 1, storingStatus)
	f.requireQuorum(t, true)
	drainHost := func() []wire.Contact {
		drained := f.addHosts(1, 16, wire.Status{Flags: wire.FlagLeaving})
		f.failProbes(drained)
		return drained
	}
	drained := drainHost()
	f.failProbes(peers[:10])
	for range 10 {
		f.requireQuorum(t, true)
	}
	f.failProbes(peers[10:15])
	for range 10 {
		f.failProbes(drained)
		drained = drainHost()
		f.requireQuorum(t, false)
	}
}

// selectNodes returns the nodes from start to end of each host of nodesPerHost contacts.
func selectNodes(contacts []wire.Contact, nodesPerHost, start, end int) (selected []wire.Contact) {
	for host := range slices.Chunk(contacts, nodesPerHost) {
		selected = append(selected, host[start:end]...)
	}
	return selected
}

func TestLargeHostsWeighTheirLiveShare(t *testing.T) {
	for _, singleCount := range []int{0, 24} {
		f := newPeakFixture()
		f.addHosts(singleCount, 1, storingStatus)
		shared := f.addHosts(12, 16, storingStatus)
		f.requireQuorum(t, true)
		for _, failedCount := range []int{5, 11} {
			for range 3 {
				f.failProbes(selectNodes(shared, 16, 0, failedCount))
				f.requireQuorum(t, failedCount == 5)
			}
		}
		f.now = f.now.Add(fixtureWindow)
		f.requireQuorum(t, true)
	}
}

func TestDrainedNodesLeaveTheSizeOfTheirHost(t *testing.T) {
	f := newPeakFixture()
	f.addHosts(24, 1, storingStatus)
	shared := f.addHosts(12, 16, storingStatus)
	for index := range 12 {
		drained := selectNodes(shared, 16, index, index+1)
		for _, contact := range drained {
			f.table.RecordAnswer(contact, wire.Status{Flags: wire.FlagLeaving}, f.now)
		}
		f.requireQuorum(t, true)
		f.failProbes(drained)
		f.requireQuorum(t, true)
	}
}

func TestReplacedKeysDoNotEnlargeTheirHost(t *testing.T) {
	f := newPeakFixture()
	replaced := f.addHosts(12, 8, storingStatus)
	f.now = f.now.Add(time.Minute)
	for _, contact := range replaced {
		contact.PublicKey[2] = 1
		f.table.RecordAnswer(wire.NewContact(contact.PublicKey, contact.Address), storingStatus, f.now)
	}
	f.requireQuorum(t, true)
	for range 2 {
		f.failProbes(replaced)
		f.requireQuorum(t, true)
	}
}

func TestChurnInOneSubnetAtATimeEndsNoQuorum(t *testing.T) {
	f := newPeakFixture()
	addNodes := func(subnet, firstHost byte) (contacts []wire.Contact) {
		for host := firstHost; host < firstHost+4; host++ {
			contacts = append(contacts, wire.NewContact([32]byte{subnet, host}, netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, subnet, host}), 1)))
			f.table.RecordAnswer(contacts[len(contacts)-1], storingStatus, f.now)
		}
		return contacts
	}
	for subnet := range byte(4) {
		addNodes(subnet, 1)
	}
	for subnet := range byte(4) {
		temporary := addNodes(subnet, 11)
		for range 3 {
			f.requireQuorum(t, true)
			f.failProbes(temporary)
		}
	}
}
