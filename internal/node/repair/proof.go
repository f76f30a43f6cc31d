package repair

import (
	"slices"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
)

// storageProof is what remains of a verified storage proof.
type storageProof struct {
	signer    wire.Contact
	position  uint64
	lossEpoch uint32
}

// proofState is what a storageProof is worth at one instant.
type proofState uint8

const (
	// proofPending means that the signer is silent, or may have withdrawn the record.
	proofPending proofState = iota
	// proofCurrent means that the signer answers, and still confirms the record.
	proofCurrent
	// proofVoid means that the signer has stopped confirming the record, or has reported a loss.
	proofVoid
)

// inventoryAnswer is what a signer has said about one record since its proof.
type inventoryAnswer struct {
	// holding is placement.HoldingUnknown until the first answer.
	holding placement.Holding
	epoch   uint32
}

// signerState is what the node knows about the signer of some proofs.
type signerState struct {
	// status is from the answer to the ping of sendTime. It is valid until expiry.
	status            wire.Status
	sendTime, expiry  time.Time
	shortestRoundTrip time.Duration
	// answers has an entry for the position of each proof that is still needed.
	answers            map[uint64]inventoryAnswer
	isInventoryRunning bool
}

// observePong applies the answer to the ping of sendTime, which took roundTrip.
func (s *signerState) observePong(status wire.Status, sendTime time.Time, roundTrip time.Duration) {
	if sendTime.Before(s.sendTime) {
		return // A reordered answer must not restore an older status.
	}
	if s.sendTime.IsZero() || roundTrip < s.shortestRoundTrip {
		s.shortestRoundTrip = roundTrip
	}
	s.status = status
	s.sendTime = sendTime
	s.expiry = sendTime.Add(min(roundTrip, s.shortestRoundTrip+maxHeartbeatDelay) + heartbeatLifetime)
}

// listOutdatedPositions returns up to one inventory of the positions whose answer is not from the latest epoch.
func (s *signerState) listOutdatedPositions() (positions []uint64) {
	for position, answer := range s.answers {
		isOutdated := answer.holding == placement.HoldingHeld && answer.epoch != s.status.Epoch
		if isOutdated || answer.holding == placement.HoldingUnknown {
			positions = append(positions, position)
		}
	}
	// All signers are asked in the same order, so that the first records are complete early.
	slices.Sort(positions)
	return positions[:min(len(positions), wire.MaxInventoryCount)]
}

// classifyProof judges proof. A signer that stops confirming a record shrinks its radius or advances its epoch.
// Each trim advances the epoch, so an inventory from the latest epoch decides whether that concerned this record.
// The proof's own epoch cannot, because the signer reads it after the record.
func (s *signerState) classifyProof(proof storageProof) proofState {
	answer := s.answers[proof.position]
	switch {
	case s.sendTime.IsZero():
		return proofPending
	case s.status.LossEpoch != proof.lossEpoch || proof.signer.Position^proof.position > s.status.Radius:
		return proofVoid
	case answer.holding == placement.HoldingMissing:
		return proofVoid
	case answer.holding == placement.HoldingHeld && answer.epoch == s.status.Epoch && measureAge(s.expiry) <= 0:
		return proofCurrent
	default:
		return proofPending
	}
}

// measureAge is like time.Since, but also counts the time for which the host was suspended.
func measureAge(instant time.Time) time.Duration {
	return max(time.Since(instant), time.Since(instant.Round(0)))
}
