package node

import (
	"cmp"
	"net/netip"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/reachability"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

// Status is the JSON document that a node serves at /status.
type Status struct {
	NodeID string `json:"node_id"`
	// Identity is the node's key and address in the form of a bootnode entry.
	Identity string `json:"identity"`
	// Ready is true while the node has peers and has caught up with their checkpoint, unless it has a WriteFault or a DuplicateAddress.
	Ready        bool               `json:"ready"`
	WriteFault   *WriteFault        `json:"write_fault,omitempty"`
	Reachability reachability.State `json:"reachability"`
	// UnreachableCause is empty unless the node is unreachable, and thus contributes nothing.
	UnreachableCause reachability.Cause `json:"unreachable_cause,omitempty"`
	UptimeSeconds    float64            `json:"uptime_seconds"`
	PeerCount        int                `json:"peer_count"`
	// NetworkSize is an estimate of the number of live nodes.
	NetworkSize int    `json:"network_size"`
	BlockCount  uint64 `json:"block_count"`
	// LeaseVersion is that of the highest signer lease, or 0 if the network file has no root keys.
	LeaseVersion uint32 `json:"lease_version"`
	RecordCount  int    `json:"record_count"`
	UsedBytes    int64  `json:"used_bytes"`
	CapBytes     int64  `json:"cap_bytes"`
	// UnmigratedRecordCount records still have the format of an earlier release.
	UnmigratedRecordCount int `json:"unmigrated_record_count"`
	// Radius is the fraction of the ID space that the node accepts.
	Radius        float64 `json:"radius"`
	SentBytes     uint64  `json:"sent_bytes"`
	ReceivedBytes uint64  `json:"received_bytes"`
	// ProbationEnd is when a new node expects to begin storing records.
	ProbationEnd *time.Time `json:"probation_end,omitempty"`
	// IsCutOff is true while the node reaches only a minority of the mesh that it knew in the last 15 minutes.
	IsCutOff bool `json:"is_cut_off"`
	// DuplicateAddress is where peers reach another process with the node's key.
	DuplicateAddress netip.AddrPort `json:"duplicate_address,omitzero"`
	// UploadLimit is in bytes per second; 0 means none.
	UploadLimit int64 `json:"upload_limit"`
	// UploadRate is the learned rate of the uplink, in bytes per second.
	UploadRate    int64         `json:"upload_rate"`
	MonthlyUpload MonthlyUpload `json:"monthly_upload"`
}

func (n *node) buildReport() Status {
	now, usage := time.Now(), n.archive.GetUsage()
	return Status{
		NodeID:                n.self.ID().String(),
		Identity:              network.Bootnode{PublicKey: n.self.PublicKey, Address: cmp.Or(n.GetContact().Address, n.endpoint.LocalAddress())}.String(),
		Ready:                 n.isReady(),
		WriteFault:            n.getWriteFault(),
		Reachability:          n.reachability.GetState(),
		UnreachableCause:      n.reachability.GetCause(),
		UptimeSeconds:         now.Sub(n.startTime).Seconds(),
		PeerCount:             n.table.CountUsable(now),
		NetworkSize:           n.table.EstimateNetworkSize(now),
		BlockCount:            n.archive.GetState().Checkpoint().CommittedCount(),
		LeaseVersion:          n.archive.Keeper.GetLeaseVersion(),
		RecordCount:           usage.RecordCount,
		UnmigratedRecordCount: n.migrator.CountRemaining(),
		UsedBytes:             usage.UsedBytes,
		CapBytes:              usage.CapBytes,
		Radius:                n.getRadiusRatio(),
		SentBytes:             n.counters.SentBytes.Load(),
		ReceivedBytes:         n.counters.ReceivedBytes.Load(),
		ProbationEnd:          n.controller.GetProbationEnd(),
		IsCutOff:              n.repairer.GetSummary().IsCutOff,
		DuplicateAddress:      n.getDuplicateAddress(),
		UploadLimit:           n.config.UploadLimit,
		UploadRate:            int64(n.uplink.GetRate()),
		MonthlyUpload:         n.buildMonthlyUpload(now),
	}
}

func (n *node) getRadiusRatio() float64 {
	return float64(n.archive.Radius()) / placement.MaxRadius
}
