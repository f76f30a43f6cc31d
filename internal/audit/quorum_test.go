package audit

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/audit/population"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

func TestAuditsFollowExpectedSize(t *testing.T) {
	larger, moreKeys := network.MeshSize{NodeCount: 400}, network.MeshSize{NodeCount: 200, KeyCount: 400}
	for name, test := range map[string]struct {
		fileSize                    network.MeshSize
		expectedNodeCount           int
		flags                       wire.Flags
		cutOffUptime                uint32
		isPassed, isDeletionAllowed bool
	}{
		"gradual shrink":                   {fileSize: larger, isPassed: true},
		"gradual shrink of e161c7d":        {fileSize: larger, flags: wire.FlagMinority, isPassed: true},
		"long partition":                   {fileSize: larger, cutOffUptime: 1},
		"long partition of e161c7d":        {fileSize: larger, flags: wire.FlagMinority | wire.FlagQuorumLost},
		"long partition through subnets":   {fileSize: moreKeys, cutOffUptime: 1},
		"healed partition":                 {fileSize: network.MeshSize{NodeCount: 200}, cutOffUptime: 1, isPassed: true, isDeletionAllowed: true},
		"confirmed loss":                   {fileSize: larger, expectedNodeCount: 200, cutOffUptime: 1, isPassed: true, isDeletionAllowed: true},
		"partition after a confirmed loss": {fileSize: larger, expectedNodeCount: 400},
	} {
		t.Run(name, func(t *testing.T) {
			m := newFakeMesh(t)
			m.network.ExpectedSize, m.expectedNodeCount = test.fileSize, test.expectedNodeCount
			m.flags, m.cutOffUptime = test.flags, test.cutOffUptime
			if report := m.runAudit(t, deletionOfBlock); report.Passed != test.isDeletionAllowed || report.CutOff == report.Passed {
				t.Errorf("expected a deletion audit with passed %t; report:\n%v", test.isDeletionAllowed, report)
			}
			if report := m.runAudit(t, Request{First: 5, Last: 5}); report.Passed != test.isPassed {
				t.Errorf("expected an audit with passed %t; report:\n%v", test.isPassed, report)
			}
			if nodes, _ := m.ListNodes(t.Context()); m.CheckQuorum(t.Context(), nodes) != test.isDeletionAllowed {
				t.Errorf("CheckQuorum is %t", !test.isDeletionAllowed)
			}
		})
	}
}

func TestDeletionAuditNeedsExpectedSize(t *testing.T) {
	m := newFakeMesh(t)
	m.network.ExpectedSize = network.MeshSize{}
	request := deletionOfBlock
	request.Source = fakeSource{hashes: m.hashes}
	if _, err := m.Audit(t.Context(), request); !errors.Is(err, ErrNoExpectedSize) {
		t.Errorf("got error %v, expected %v", err, ErrNoExpectedSize)
	}
}

func TestObserverWithoutExpectedSizeFollowsTheNodes(t *testing.T) {
	for name, test := range map[string]struct {
		flags        wire.Flags
		cutOffUptime uint32
		hasQuorum    bool
	}{
		"gradual shrink":            {hasQuorum: true},
		"gradual shrink of e161c7d": {flags: wire.FlagMinority, hasQuorum: true},
		"long partition":            {cutOffUptime: 1},
		"long partition of e161c7d": {flags: wire.FlagMinority | wire.FlagQuorumLost},
	} {
		t.Run(name, func(t *testing.T) {
			m := newFakeMesh(t)
			m.network.ExpectedSize = network.MeshSize{}
			m.flags = test.flags
			m.cutOffUptime = test.cutOffUptime
			if report := m.runAudit(t, Request{First: 5, Last: 5}); report.Passed != test.hasQuorum {
				t.Errorf("expected an audit with passed %t; report:\n%v", test.hasQuorum, report)
			}
			if nodes, _ := m.ListNodes(t.Context()); m.CheckQuorum(t.Context(), nodes) != test.hasQuorum {
				t.Errorf("CheckQuorum is %t", !test.hasQuorum)
			}
		})
	}
}

// noticingMesh sets wire.FlagCutOff at flagTime.
type noticingMesh struct {
	*fakeMesh
	flagTime time.Time
}

func (m noticingMesh) PingNode(ctx context.Context, peer wire.Contact) (wire.Status, error) {
	status, err := m.fakeMesh.PingNode(ctx, peer)
	if !time.Now().Before(m.flagTime) {
		status.Flags |= wire.FlagCutOff
	}
	return status, err
}

func TestAuditWaitsUntilNodesNoticePartitionThroughSubnets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newFakeMesh(t)
		m.network.ExpectedSize.KeyCount = 400
		m.mesh = noticingMesh{m, time.Now().Add(population.DetectionPeriod)}
		if report, err := m.Audit(t.Context(), Request{First: 5, Last: 5}); err != nil || !report.CutOff {
			t.Errorf("got error %v, expected cut_off; report:\n%v", err, report)
		}
	})
}

// joinedMesh has 90 nodes that have been cut off. The other 110 have run for otherUptime seconds.
type joinedMesh struct {
	*fakeMesh
	otherUptime uint32
}

func (m joinedMesh) PingNode(ctx context.Context, peer wire.Contact) (wire.Status, error) {
	status, err := m.fakeMesh.PingNode(ctx, peer)
	if status.Uptime = m.otherUptime; peer.PublicKey[0] < 90 {
		status.Uptime = 7200
		status.CutOffUptime = 7000
	}
	return status, err
}

func TestNewNodesGiveSmallerSideNoQuorumForDeletion(t *testing.T) {
	for otherUptime, isHealed := range map[uint32]bool{300: false, 7200: true} {
		m := newFakeMesh(t)
		m.mesh = joinedMesh{m, otherUptime}
		if report := m.runAudit(t, deletionOfBlock); report.Passed != isHealed || report.CutOff == isHealed {
			t.Errorf("the other nodes have run for %d s: expected passed=%t; report:\n%v",
				otherUptime, isHealed, report)
		}
	}
}
