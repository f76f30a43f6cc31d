// Package commitment binds block numbers to block hashes. It provides signed
// checkpoints over an RFC 6962 Merkle tree whose leaf i is the hash of block i,
// inclusion proofs, and the state from which a node completes those proofs.
// A signed index from hashes to numbers proves that no block has a given hash.
//
// # Byte layouts
//
// Integers are big-endian. A checkpoint is a body followed by signatures:
//
//	body:  version=2 u8 | size u64 | root [32] | time u64 | pending count u16 |
//	       pending root [32] | unconfirmed count u8 | block hash [32]...
//	then:  signature count u8 | (signer index u8 | Ed25519 signature [64])...
//
// Version 1, which stored states may have, lists 8 bytes of each unconfirmed hash.
// A signature covers "nuvola checkpoint\n" | network ID [32] | body. A delta is:
//
//	checkpoint length u16 | checkpoint | tile root count u32 | tile root [32]... |
//	hash count u16 | block hash [32]... | rotation...
//
// A rotation is a body followed by signatures, which cover "nuvola rotation\n" | network ID [32] | body:
//
//	body:  version=1 u8 | retired set ID [32] | set | URL count u8 | (length u8 | URL)...
//	set:   threshold u8 | key count u8 | Ed25519 key [32]...
//
// A set's ID is SHA-256 of "nuvola signer set\n" | network ID [32] | set. In the checkpoint
// signatures of a set that a rotation has installed, it takes the place of the network ID.
// A key proof is a member's signature of "nuvola key proof\n" | set ID [32].
//
// A lease is a body followed by signatures of root keys, which cover "nuvola lease\n" | body. Those of
// a succession cover "nuvola root succession\n" | network ID [32] | succession index u8 | set:
//
//	body:  format=1 u8 | network ID [32] | version u32 | expiry u64 | is rotated u8 | set |
//	       size u64 | peak [32]..., largest first | succession count u8 | (set | signatures)...
//
// An absence proof is an index statement and two paths, in its base tree and its tip tree. The
// statement's signatures cover "nuvola index\n" | network or set ID [32] | checkpoint body | body:
//
//	body:  version=1 u8 | base root [32] | tip root [32]
//	path:  depth u8 | sibling [32]..., from the root down | entry count u8 | entry...
//	entry: first bytes of SHA-256 of the block hash [11] | number u40
//
// # Concurrency
//
// State, Index, Tree and PinnedTree are immutable and safe for concurrent use. Slices
// that their methods return belong to the caller. The Checkpoint of a State, and
// of the deltas built from it, is shared and must not be modified.
package commitment

import (
	"errors"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

// Hash is a block hash or a Merkle tree node.
type Hash = common.Hash

const (
	// TileHeight is the number of tree levels inside a tile, and so the length
	// of an in-tile proof.
	TileHeight = 8
	// TileSize is the number of block hashes in a full tile.
	TileSize = 1 << TileHeight
	// RecentTileCount is the number of full tiles whose hashes every node keeps:
	// 27 hours of 12-second blocks.
	RecentTileCount = 32
	// PendingConfirmations is the number of descendants that confirm a non-final
	// block, so that it becomes pending. It also limits Checkpoint.Unconfirmed.
	PendingConfirmations = 5
	// PendingAge is the age that confirms a block with fewer descendants. It is
	// the time that PendingConfirmations take with 12-second blocks.
	PendingAge = time.Minute
	// MaxPendingCount bounds a node's memory while the ledger does not finalize.
	// A Tree of this size retains all of its hashes.
	MaxPendingCount = RecentTileCount * TileSize
	// MaxUnprovenTileCount tiles hold a state's partial tile and all its non-final blocks.
	MaxUnprovenTileCount = MaxPendingCount/TileSize + 2
	// MaxSize limits Checkpoint.Size, so that tree arithmetic cannot overflow and
	// block numbers are exact in JavaScript.
	MaxSize uint64 = 1 << 40
	// MaxSignerLag bounds how outdated a checkpoint is at its own timestamp: at
	// some instant no earlier than Time - MaxSignerLag, it covered every final or
	// confirmed block of each honest signer's source. The value lets signers that
	// are one 12-second block apart agree.
	MaxSignerLag = 14 * time.Second
)

var (
	// ErrNotCommitted reports a block or tile beyond the checkpoint.
	ErrNotCommitted = errors.New("not committed by the checkpoint")
	// ErrProofRequired reports a missing in-tile proof for a block below
	// State.FirstRecentNumber.
	ErrProofRequired = errors.New("in-tile proof required")
	// ErrMismatch reports a hash or proof that contradicts the commitment.
	ErrMismatch = errors.New("does not match the commitment")
	// ErrStale reports a delta that is not newer than the state.
	ErrStale = errors.New("checkpoint is not newer than the current one")
	// ErrIncomplete reports a validly signed delta that lacks hashes which the
	// state needs. The result of BuildDelta for the state's size has them.
	ErrIncomplete = errors.New("delta is incomplete")
	// ErrMalformed reports an encoding or a field outside the format's limits.
	ErrMalformed = errors.New("malformed encoding")
	// ErrRetiredSigners reports a checkpoint of the set that the latest lease or rotation
	// retired. An honest node shows one until the new set's first checkpoint reaches it.
	ErrRetiredSigners = errors.New("signed by a retired signer set")
	// ErrSignature reports signatures that do not satisfy the policy. Those of a
	// signer set that the policy lacks cannot be told from forged ones.
	ErrSignature = errors.New("signatures do not match the network file, which may lack a newer signer set")
)
