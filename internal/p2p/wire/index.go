package wire

import (
	"errors"

	"github.com/nuvola-mesh/nuvola/commitment"
)

// GetShards asks for shards of the hash index. By datagram the answer is a ShardStatus.
// On a stream it is one frame for each of Shards, in order, up to the first that the node lacks.
type GetShards struct {
	// Size is the number of indexed blocks.
	Size   uint64
	Shards []uint8
}

func (*GetShards) getType() requestType { return typeGetShards }

func (m *GetShards) checkLimits() error { return checkShardCount(m.Shards) }

// ShardStatus answers GetShards by datagram.
type ShardStatus struct {
	// Size is the number of indexed blocks. The node also serves Held at any smaller size.
	Size uint64
	// Missing are the shards that the node needs and can verify.
	Held, Missing []uint8
}

func (m *ShardStatus) checkLimits() error {
	return errors.Join(checkShardCount(m.Held), checkShardCount(m.Missing))
}

// OfferShards opens a stream on which the sender writes one frame for each of Shards. The
// receiver answers with a ShardStatus.
type OfferShards GetShards

func (*OfferShards) getType() requestType { return typeOfferShards }

func (m *OfferShards) checkLimits() error { return checkShardCount(m.Shards) }

func checkShardCount(shards []uint8) error {
	return checkCount("shard", len(shards), commitment.ShardCount)
}
