package wire

import "github.com/nuvola-mesh/nuvola/commitment"

// Flags describe a node's condition.
type Flags uint8

const (
	// FlagSyncing means that the node has not yet adopted its peers' newest
	// checkpoint. It confirms nothing and never reports content as absent.
	FlagSyncing Flags = 1 << iota
	// FlagNearlyFull means that the node accepts only the copies that
	// Status.CoreRadius and Status.RankLimit describe.
	FlagNearlyFull
	// FlagFull means that the node accepts no offers.
	FlagFull
	// FlagLeaving means that the node still serves what it holds but never
	// counts as a holder, because it is draining or is unreachable from outside.
	FlagLeaving
	// FlagCutOff means that the node reaches only a minority of the mesh that it knew.
	FlagCutOff
	// FlagReserved means that the node keeps its remaining space for records that are not saved.
	FlagReserved
	// FlagMinority is set only by nodes of e161c7d, for a week after they lost 40% of their peers.
	FlagMinority
	// FlagQuorumLost accompanies FlagMinority if that loss cut the node off.
	FlagQuorumLost
)

// QuorumFlags are the flags that describe the node's quorum. They do not affect placement.
const QuorumFlags = FlagCutOff | FlagMinority | FlagQuorumLost

// Has reports whether any flag of mask is set.
func (f Flags) Has(mask Flags) bool { return f&mask != 0 }

// Version is a commitment.Version in a form that RLP can encode.
type Version struct {
	Size, Time uint64
}

// NewVersion converts a checkpoint version for the wire.
func NewVersion(version commitment.Version) Version {
	return Version{Size: version.Size, Time: uint64(version.Time)}
}

// IsNewerThan reports whether v is ordered after other.
func (v Version) IsNewerThan(other commitment.Version) bool {
	return commitment.Version{Size: v.Size, Time: int64(v.Time)}.IsNewerThan(other)
}

// Status is what a node says about itself in its replies.
type Status struct {
	// Radius is the greatest distance at which the node accepts and confirms content.
	Radius uint64
	// Reach is the greatest distance at which the node may hold content. It
	// exceeds Radius during a hand-off.
	Reach uint64
	// Epoch changes whenever the node may lack an in-radius record that it had.
	Epoch   uint32
	Flags   Flags
	Version Version
	// CoreRadius is the distance within which the node keeps every record, however many copies exist.
	CoreRadius uint64
	// RankLimit is the copy count below which a nearly full node makes room for a record.
	RankLimit uint8
	// Uptime is the seconds since the node started.
	Uptime  uint32
	Density Density
	// NearRadius is the greatest distance at which the node keeps near copies, or 0.
	NearRadius uint64 `rlp:"optional"`
	// OldestNeededTile is 1 plus the index of the oldest tile that the node needs to prove a block that it holds, or 0 for none.
	OldestNeededTile uint64 `rlp:"optional"`
	// LossEpoch changes whenever the node may have lost a record that it confirmed. It is 0 if the node does not report it.
	LossEpoch uint32 `rlp:"optional"`
	// KnownNodeCount is the size of the mesh against which the node measures its quorum, or 0.
	KnownNodeCount uint32 `rlp:"optional"`
	// KeySign is Contact.GetKeySign of the node, or 0 if it does not report it.
	KeySign uint8 `rlp:"optional"`
	// SizeState is ignored. Only nodes of e161c7d set it.
	SizeState uint8 `rlp:"optional"`
	// KeepsHeaders is true if the node answers GetRecentHeaders and WatchSlot.
	KeepsHeaders bool `rlp:"optional"`
	// SlotStart is not announced when it changes. It is 0 while the node is syncing.
	SlotStart SlotStart `rlp:"optional"`
	// LeaseVersion is that of the node's lease, or 0 if its network file has no root keys.
	LeaseVersion uint32 `rlp:"optional"`
	// CutOffUptime is the Uptime, rounded up, at which the node last ceased to be cut off, or 0.
	CutOffUptime uint32 `rlp:"optional"`
	// Reachability decides whether the node belongs in routing tables.
	Reachability Reachability `rlp:"optional"`
	// PageEpoch changes whenever the node may have lost a page of the transaction index. It is 0 if it knows no pages.
	PageEpoch uint32 `rlp:"optional"`
}

// IsDraining reports whether the node is leaving and has given up its whole radius.
func (s *Status) IsDraining() bool {
	return s.Radius == 0 && s.Flags.Has(FlagLeaving)
}

// ContradictsKey reports whether the node that answered for peer has the negation of peer's key.
func (s *Status) ContradictsKey(peer Contact) bool {
	return s.KeySign != 0 && s.KeySign != peer.GetKeySign()
}

// Density is what a node's own neighborhood suggests about the whole mesh.
type Density struct {
	// Depth is the length of the longest prefix that the node shares with 128 peers.
	Depth uint8
	// StoringNodeCount extrapolates the number of live nodes with a radius above 0. It is 0 if unknown.
	StoringNodeCount uint32
}

// Ping asks for a Pong. A node also introduces itself with it, and announces
// a new checkpoint or radius. Unless it comes in the session of Pong.SessionKey,
// the receiver takes Sender and Status only as a reason to ask the sender itself.
type Ping struct {
	// Sender is nil for a client. An invalid address stands for the source
	// address of the datagram.
	Sender *Contact `rlp:"nil"`
	Status Status
	// Suspect is the position of a partner that has just failed the sender's probe, or 0.
	Suspect uint64 `rlp:"optional"`
	// WantsReport asks for Pong.Report. It is ignored if the Ping has a Sender.
	WantsReport bool `rlp:"optional"`
	// Failures is sent only to live peers.
	Failures FailureReport `rlp:"optional"`
}

// Pong answers Ping. The transport authenticates it with the node key, so it
// serves as the node's record.
type Pong struct {
	Status Status
	// Advertised is the address at which the node expects to be contacted, if it knows one.
	Advertised Address
	// CertificateHashes are SHA-256 of the current and the next WebTransport
	// certificate. They are sent only when the Ping has no Sender.
	CertificateHashes [][32]byte
	// SessionKey is the ephemeral key of the node's own session with the Ping's Sender, or zero.
	// It lets that peer authenticate the node's requests.
	SessionKey [32]byte `rlp:"optional"`
	// Failures is sent only if the Ping has a Sender.
	Failures FailureReport `rlp:"optional"`
	// Report answers Ping.WantsReport. Nodes of e161c7d omit it.
	Report *NodeReport `rlp:"optional"`
}

// NodeReport is what a node tells a monitor about itself. None of it can be verified.
type NodeReport struct {
	// CapacityBytes is the space for records, of which they take UsedBytes. Near copies count as free space.
	CapacityBytes, UsedBytes uint64
	// Release is the version of the node's executable.
	Release string
}

// DialBack asks a node to ping the sender from a new socket. The answer is a DialBackResult.
type DialBack struct {
	// Sender is as in Ping. If its IP address is not the source of the request,
	// the node pings it only if its routing table has the key at that address.
	Sender Contact
}

// DialBackResult answers DialBack.
type DialBackResult struct {
	IsReachable bool
	// Source is the address from which the request came.
	Source Address `rlp:"optional"`
}

// MaxNodeCount bounds a Nodes reply. It holds a whole neighborhood.
const MaxNodeCount = 320

// FindNodes asks for the Count live nodes closest to Target.
type FindNodes struct {
	Target uint64
	Count  uint16
}

func (m *FindNodes) checkLimits() error { return checkCount("node", int(m.Count), MaxNodeCount) }

// Nodes answers FindNodes.
type Nodes struct {
	Status   Status
	Contacts []Contact
	// RoundTrips is as in GetReply. Nodes of e161c7d omit it.
	RoundTrips []byte `rlp:"optional"`
}

func (m *Nodes) checkLimits() error { return checkCount("contact", len(m.Contacts), MaxNodeCount) }

// MaxStateSize bounds a State message on a stream. It holds the tile roots of 120 million blocks.
const MaxStateSize = 16 << 20

// GetState asks for the commitment state that the sender lacks, by datagram
// or on a stream.
type GetState struct {
	// Version and CommittedCount describe the sender's checkpoint.
	Version        Version
	CommittedCount uint64
	// SetID is that of the checkpoint's signer set.
	SetID commitment.Hash
	// BaseRoot is the sender's commitment.State.BaseRoot. Without it, the reply has no statement.
	BaseRoot commitment.Hash `rlp:"optional"`
	// LeaseVersion is that of the sender's lease. Without it, the reply has no lease.
	LeaseVersion uint32 `rlp:"optional"`
}

// State answers GetState.
type State struct {
	// Delta is an encoded commitment.Delta, or empty if the node has nothing
	// newer. In a datagram it holds only the newest hashes.
	Delta []byte
	// Statement is the encoded index statement of the delta's checkpoint, or empty.
	Statement []byte `rlp:"optional"`
	// ShardRoots are those of the statement, unless the requester has its base root.
	ShardRoots []commitment.Hash `rlp:"optional"`
	// SkippedTiles are those that the receiver's blocks can need for their proofs, and whose hashes Delta omits.
	SkippedTiles []Tile `rlp:"optional"`
	// Lease is the sender's encoded commitment.Lease, unless the receiver has shown that it needs none. Delta may be empty.
	Lease []byte `rlp:"optional"`
}

// Tile is the block hashes of a full tile.
type Tile struct {
	Index  uint64
	Hashes []commitment.Hash
}

func (m *State) checkLimits() error {
	if err := checkCount("shard root", len(m.ShardRoots), commitment.ShardCount); err != nil {
		return err
	}
	return checkCount("skipped tile", len(m.SkippedTiles), commitment.MaxUnprovenTileCount)
}

// GetRotations asks for the rotation that retires the signer set with SetID, and later ones.
type GetRotations struct {
	SetID commitment.Hash
}

// Rotations answers GetRotations.
type Rotations struct {
	// Encoded is the encoded result of commitment.Policy.ListRotationsFrom.
	Encoded []byte
}
