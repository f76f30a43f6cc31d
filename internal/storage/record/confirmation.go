package record

import (
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const confirmationDomain = "nuvola confirmation 1"

// ErrInvalidConfirmation means that a node's signature or storage proof is wrong.
var ErrInvalidConfirmation = errors.New("invalid confirmation")

// ProveStorage returns SHA-256 of the nonce, the holder's ID and the canonical bytes.
func (c Canonical) ProveStorage(nonce wire.Nonce, holder content.ID) []byte {
	hasher := sha256.New()
	hasher.Write(nonce[:])
	hasher.Write(holder[:])
	for _, piece := range c {
		hasher.Write(piece)
	}
	return hasher.Sum(nil)
}

// encodeStatement returns the bytes that a confirmation's signature covers. It
// lists the fields of challenge, because a holder ignores any that it does not know.
func encodeStatement(networkID ledger.Hash, challenge *wire.Challenge, proofs [][]byte) []byte {
	return wire.Encode([]any{confirmationDomain, networkID, []any{challenge.Nonce, challenge.IDs}, proofs})
}

// SignConfirmation returns the answer to challenge. proofs has one entry for each of its IDs.
func SignConfirmation(key ed25519.PrivateKey, networkID ledger.Hash, status wire.Status, challenge *wire.Challenge, proofs [][]byte) *wire.Confirmation {
	signature := ed25519.Sign(key, encodeStatement(networkID, challenge, proofs))
	return &wire.Confirmation{Status: status, Proofs: proofs, Signature: [ed25519.SignatureSize]byte(signature)}
}

// VerifyConfirmation checks that holder signed confirmation in answer to
// challenge. The caller compares each proof with Canonical.ProveStorage.
func VerifyConfirmation(holder wire.Contact, networkID ledger.Hash, challenge *wire.Challenge, confirmation *wire.Confirmation) error {
	if len(confirmation.Proofs) != len(challenge.IDs) {
		return fmt.Errorf("%w: %d proofs for %d records", ErrInvalidConfirmation, len(confirmation.Proofs), len(challenge.IDs))
	}
	if !ed25519.Verify(holder.PublicKey[:], encodeStatement(networkID, challenge, confirmation.Proofs), confirmation.Signature[:]) {
		return fmt.Errorf("%w: wrong signature", ErrInvalidConfirmation)
	}
	return nil
}
