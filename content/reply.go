package content

import (
	"fmt"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/internal/base/rlpcodec"
)

// Envelope ties a block or a tile to a checkpoint. A node fills in as much as
// it knows: the checkpoint alone, a proven hash, or the header as well.
type Envelope struct {
	// Checkpoint is an encoded commitment.Checkpoint.
	Checkpoint []byte
	// IsProven is true if the next four fields are set.
	IsProven bool
	// Number is the block number or the tile index.
	Number uint64
	// Proof is the concatenated inclusion proof of the block hash or tile root.
	Proof []byte
	// Hash is the block hash. It is empty when Header is set, and for a tile.
	Hash []byte
	// Header is the canonical RLP of the block header.
	Header []byte
	// AbsenceProof shows that no block of the checkpoint has the requested hash. IsProven is then false.
	AbsenceProof []byte `rlp:"optional"`
	// LeaseVersion is that of the sender's lease, or 0 if it has none or may lack a newer one. It is only a claim.
	LeaseVersion uint32 `rlp:"optional"`
}

// Reply is a self-contained answer: it can be verified with nothing but the
// network file. Its encoding is the RLP list [envelope, payload].
type Reply struct {
	Envelope Envelope
	Payload  []byte
}

// Encode returns the RLP encoding of the reply.
func (r *Reply) Encode() []byte {
	encoded, _ := rlp.EncodeToBytes(r) // RLP can encode every value of these field types.
	return encoded
}

// DecodeReply is the inverse of Reply.Encode. It ignores unknown trailing fields
// of the reply and of its envelope, and does not verify the reply.
func DecodeReply(encoded []byte) (*Reply, error) {
	reply := new(Reply)
	if err := rlpcodec.DecodeKnown(encoded, reply); err != nil {
		return nil, fmt.Errorf("decode reply: %w", err)
	}
	return reply, nil
}
