// Package content defines the keys, identifiers and self-contained replies of
// the mesh, and verifies a reply against the key that was requested.
//
// The three pieces of a block (header, body and receipts) share one ID, so
// they have the same holders and are stored as one record.
package content

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"

	"github.com/nuvola-mesh/nuvola/ledger"
)

// ID is a point in the space that content and nodes share.
type ID [32]byte

// BlockID returns the ID of a block's record: SHA-256 of the block hash, with
// the last byte set to KindHeader.
func BlockID(hash ledger.Hash) ID {
	id := ID(sha256.Sum256(hash[:]))
	id[len(id)-1] = byte(KindHeader)
	return id
}

// TileID returns the ID of the tile with the given index: SHA-256 of KindTile
// followed by the big-endian index.
func TileID(index uint64) ID {
	return hashNumber(KindTile, index)
}

// NumberID returns the point near which requests for a recent block number
// meet. Nothing is stored under it; it concentrates demand so that caches form.
func NumberID(number uint64) ID {
	return hashNumber(KindBlock, number)
}

// NodeID returns the ID of the node with the given Ed25519 public key.
func NodeID(publicKey [32]byte) ID {
	return sha256.Sum256(publicKey[:])
}

func hashNumber(kind Kind, number uint64) ID {
	key := [9]byte{byte(kind)}
	binary.BigEndian.PutUint64(key[1:], number)
	return sha256.Sum256(key[:])
}

// Position returns the first 64 bits of the ID. The distance between two IDs
// is the XOR of their positions.
func (id ID) Position() uint64 {
	return binary.BigEndian.Uint64(id[:])
}

// String returns the ID in hexadecimal.
func (id ID) String() string {
	return hex.EncodeToString(id[:])
}

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) {
	return []byte(id.String()), nil
}
