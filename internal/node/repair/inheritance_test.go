package repair

import (
	"net/netip"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/internal/testutil/knownissue"
)

func TestNewNodeInheritsTheFlagsOfMostPeersWithASize(t *testing.T) {
	for name, test := range map[string]struct {
		objectorCount, approvalCount, newCount int
		keysPerObjector                        byte
		expectedFlags                          wire.Flags
	}{
		"new mesh":                       {0, 0, 12, 1, 0},
		"one address in a new mesh":      {1, 0, 7, 16, 0},
		"two addresses in a larger one":  {2, 0, 20, 1, 0},
		"objectors are a minority":       {5, 6, 0, 1, 0},
		"most disks of a side are empty": {2, 0, 13, 1, wire.QuorumFlags},
		"objectors are a majority":       {6, 5, 0, 1, wire.QuorumFlags},
	} {
		f := newPeakFixture()
		f.addHosts(test.objectorCount, test.keysPerObjector, wire.Status{Radius: 1, Flags: wire.QuorumFlags})
		f.addHosts(test.approvalCount, 1, storingStatus)
		f.addHosts(test.newCount, 1, wire.Status{Radius: 1, Flags: wire.QuorumFlags, SizeState: wire.SizeNew})
		actual := Inheritance{SizeState: wire.SizeNew}.applyVotes(collectVotes(f.table, f.table.EstimateStoringNodeCount(f.now), f.now), f.now)
		if actual.InheritedFlags != test.expectedFlags || (actual.SizeState == wire.SizeKnown) != (test.expectedFlags == 0) {
			t.Errorf("%s: got %+v, expected flags %d", name, actual, test.expectedFlags)
		}
	}
}

func TestCrowdGivesNewNodeNoFlags(t *testing.T) {
	f := newPeakFixture()
	f.addHosts(20, 1, storingStatus)
	for index := range byte(100) {
		contact := wire.Contact{PublicKey: [32]byte{index}, Position: 1 + uint64(index), Address: netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 19, index, 1}), 1)}
		f.table.RecordAnswer(contact, wire.Status{Radius: 1, Flags: wire.QuorumFlags}, f.now)
	}
	if flags := collectVotes(f.table, 21, f.now).computeFlags(); flags != 0 {
		t.Errorf("the inherited flags are %d, expected 0", flags)
	}
}

func TestInheritedFlagsExpireWithoutObjectors(t *testing.T) {
	inherited := Inheritance{wire.SizeNew, wire.FlagMinority, time.Unix(1e9, 0)}
	for age, expected := range map[time.Duration]Inheritance{placement.DeletionWindow: inherited, placement.DeletionWindow + 1: {}} {
		if actual := inherited.applyVotes(quorumVotes{peerCount: 10}, inherited.InheritanceTime.Add(age)); actual != expected {
			t.Errorf("got %+v after %v, expected %+v", actual, age, expected)
		}
	}
}

func TestLaterObjectionsRevokeTheSizeOfEmptyNodes(t *testing.T) {
	requireFlags := func(t testing.TB, emptyCount int, objection wire.Status, expected wire.Flags) {
		t.Helper()
		f, quorum := newPeakFixture(), Quorum{PeakNodeCount: 10, Inheritance: Inheritance{SizeState: wire.SizeNew}}
		f.addHosts(emptyCount, 1, storingStatus)
		quorum.updateInheritance(f.table, emptyCount+1, true, f.now)
		f.addHosts(9-emptyCount, 1, objection)
		if quorum.updateInheritance(f.table, 10, true, f.now); quorum.InheritedFlags != expected {
			t.Errorf("the flags beside %d empty peers are %d, expected %d", emptyCount, quorum.InheritedFlags, expected)
		}
	}
	largerMesh := wire.Status{Flags: wire.QuorumFlags, KnownNodeCount: 26}
	requireFlags(t, 4, largerMesh, wire.QuorumFlags)
	requireFlags(t, 4, wire.Status{Flags: wire.QuorumFlags, KnownNodeCount: 10, Density: wire.Density{StoringNodeCount: 10}}, wire.QuorumFlags)
	requireFlags(t, 4, wire.Status{Flags: wire.QuorumFlags, KnownNodeCount: 10, Density: wire.Density{StoringNodeCount: 5}}, 0)
	knownissue.ExpectFailure(t, "F238", func(t testing.TB) { requireFlags(t, 6, largerMesh, wire.QuorumFlags) })
}
