package repair

import (
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// legacyProofLifetime is how long a proof outlasts a change of its signer's epoch if the signer reports no LossEpoch.
const legacyProofLifetime = 5 * time.Second

// storageProof is what remains of a verified storage proof.
type storageProof struct {
	signer           wire.Contact
	challengeTime    time.Time
	epoch, lossEpoch uint32
}

// isCurrent reports whether the proof still counts, given the latest status of its signer.
// The epoch alone cannot decide that: every trim advances it, so neighbors would void each other's proofs.
func (p storageProof) isCurrent(latest wire.Status) bool {
	if p.lossEpoch != 0 {
		return latest.LossEpoch == p.lossEpoch
	}
	return latest.Epoch == p.epoch || measureAge(p.challengeTime) <= legacyProofLifetime
}
