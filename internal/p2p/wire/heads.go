package wire

import (
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
)

const (
	// MaxHeadWait is how long a node holds a WatchHead. Checkpoints are renewed
	// within 15 s and take a few to spread, and NATs keep a mapping for 30 s or more.
	MaxHeadWait = 20 * time.Second
	// headRenewalAge is by how much a checkpoint with the known head must be newer to be
	// sent. The renewal of one that is not sent still falls within MaxHeadWait.
	headRenewalAge = 3 * time.Second
)

// WatchHead asks for the header of the latest block, as soon as the node has a
// checkpoint that IsAnsweredBy. The one answer is a Head.
type WatchHead struct {
	// Confirmations is the number of descendants with which an unconfirmed block is the latest.
	Confirmations uint8
	// KnownTime is that of the checkpoint of the previous answer, or 0.
	KnownTime uint64
	// KnownHead is the digest of the block hash of the previous answer.
	KnownHead Digest
}

func (*WatchHead) getType() requestType { return typeWatchHead }

func (m *WatchHead) checkLimits() error {
	return checkCount("confirmation", int(m.Confirmations), commitment.PendingConfirmations)
}

// IsAnsweredBy reports whether the sender waits for checkpoint, whose latest block has headHash.
func (m *WatchHead) IsAnsweredBy(checkpoint *commitment.Checkpoint, headHash commitment.Hash) bool {
	signingTime := uint64(checkpoint.Time)
	return signingTime > m.KnownTime && (ComputeDigest(headHash[:]) != m.KnownHead || signingTime-m.KnownTime >= uint64(headRenewalAge.Milliseconds()))
}

// Head answers WatchHead.
type Head struct {
	// Envelope has the checkpoint, the header and its proof.
	Envelope content.Envelope
}
