package audit

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
)

// signedProof is a storage proof that has not yet been compared with the record's bytes.
type signedProof struct {
	memberIndex int
	holderID    content.ID
	nonce       wire.Nonce
	digest      []byte
}

// challengeReply is the result of one challenge. Unless err is set, the member has signed confirmation.
type challengeReply struct {
	memberIndex  int
	holderID     content.ID
	nonce        wire.Nonce
	confirmation *wire.Confirmation
	err          error
}

// sendChallenge repeats a challenge once if the peer may only be busy, because excluding it fails all its records.
func sendChallenge(
	ctx context.Context, nodes mesh, peer wire.Contact, ids []content.ID, hasAnswered bool,
) challengeReply {
	challenge := &wire.Challenge{IDs: ids}
	_, _ = rand.Read(challenge.Nonce[:])
	confirmation, err := nodes.ChallengeNode(ctx, peer, challenge)
	if errors.Is(err, transport.ErrBusy) || errors.Is(err, transport.ErrTimeout) && hasAnswered {
		confirmation, err = nodes.ChallengeNode(ctx, peer, challenge)
	}
	return challengeReply{holderID: peer.ID(), nonce: challenge.Nonce, confirmation: confirmation, err: err}
}

// getProof returns the proof for the challenge's ID at offset, unless the member does not vouch for that record.
func (r challengeReply) getProof(offset int) (signedProof, bool) {
	digest := r.confirmation.Proofs[offset]
	isHeld := len(digest) > 0 && !r.confirmation.Status.Flags.Has(wire.FlagLeaving|wire.FlagSyncing)
	return signedProof{r.memberIndex, r.holderID, r.nonce, digest}, isHeld
}

// listWrongProvers returns the indexes of the members whose proofs are not those of canonical.
func listWrongProvers(canonical record.Canonical, proofs []signedProof) (memberIndexes []int) {
	for _, proof := range proofs {
		if !bytes.Equal(proof.digest, canonical.ProveStorage(proof.nonce, proof.holderID)) {
			memberIndexes = append(memberIndexes, proof.memberIndex)
		}
	}
	return memberIndexes
}
