package simulator

import (
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/liveness"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// detection is the time from a peer's last answer until a table classifies it
// as suspected and as dead.
type detection struct {
	suspected, dead time.Duration
}

// detections holds the detection of each class of peer.
type detections struct {
	partner, neighbor, far detection
	// swept is for a partner that fails in the outage. Some probe of a partner
	// is always about to fail then, and the sweep probes the others at once.
	swept detection
}

// measureDetections runs a routing.Table's probe schedule against silent peers.
func measureDetections() detections {
	// The low byte of a position scales its probe interval, and 0x80 is the factor 1.
	const nearPosition, farPosition = 0x80, 1<<63 | 0x80
	partner, sweepDelay := measureDetection(nearPosition, true), 2*liveness.MinProbeTimeout
	return detections{
		partner: partner, neighbor: measureDetection(nearPosition, false), far: measureDetection(farPosition, false),
		swept: detection{suspected: sweepDelay, dead: sweepDelay + partner.dead - partner.suspected},
	}
}

func measureDetection(position uint64, isPartner bool) (delays detection) {
	table, silent := routing.NewTable(0, network.SubnetLimits{}), wire.Contact{Position: position}
	table.RecordAnswer(silent, wire.Status{}, convertTime(0))
	table.SetPartners(func(wire.Contact) bool { return isPartner })
	for index := range uint64(routing.MinNeighborhoodSize) {
		table.RecordAnswer(wire.Contact{Position: (index + 1) << 32}, wire.Status{}, convertTime(0))
	}
	for now := time.Duration(0); ; now += time.Second {
		for _, due := range table.ListDueProbes(convertTime(now)) {
			if due != silent {
				table.RecordAnswer(due, wire.Status{}, convertTime(now))
			} else if table.RecordFailure(silent, convertTime(now+liveness.MinProbeTimeout)) {
				delays.suspected = now + liveness.MinProbeTimeout
			}
		}
		if peer, _ := table.GetPeer(silent); peer.GetLiveness(convertTime(now)) == placement.Dead {
			delays.dead = now + liveness.MinProbeTimeout
			return delays
		}
	}
}

// classifyNode returns the liveness that peers assign to n at now.
func (d detection) classifyNode(n *node, now time.Duration) placement.Liveness {
	switch latest, hasStarted := n.sessions.FindLatest(now); {
	case !hasStarted || now >= latest.End+d.dead:
		return placement.Dead
	case now >= latest.End+d.suspected:
		return placement.Suspected
	default:
		return placement.Live
	}
}
