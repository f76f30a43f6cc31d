package serving

import (
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// witnessReferralCount contacts accompany an absence proof, for a client that knows too few nodes to compare checkpoints.
const witnessReferralCount = 4

// ProveAbsence returns the envelope that proves that no block has the hash of key, or nil.
func (s *Server) ProveAbsence(key content.Key) *content.Envelope {
	hash, isByHash := key.Reference.Hash()
	if !isByHash {
		return nil
	}
	state := s.archive.GetState()
	proof := s.index.ProveAbsence(state, hash)
	if proof == nil {
		return nil
	}
	return &content.Envelope{Checkpoint: state.Checkpoint().Encode(), AbsenceProof: proof}
}

// buildAbsenceReply returns nil unless request accepts an absence proof and the node has one.
func (s *Server) buildAbsenceReply(request *wire.Get) *wire.GetReply {
	if !request.AcceptsAbsenceProof {
		return nil
	}
	envelope := s.ProveAbsence(request.Key())
	if envelope == nil {
		return nil
	}
	reply, count := s.newGetReply(request, *envelope), min(int(request.ReferralCount), witnessReferralCount)
	reply.Availability = wire.AvailabilityAbsent
	reply.Contacts, reply.ReferralKind = s.table.SelectReferral(content.BlockID(*request.Hash).Position(), count, count, routing.SharedRandom, time.Now())
	return reply
}

// newGetReply returns a reply with envelope, less the checkpoint if request has it.
func (s *Server) newGetReply(request *wire.Get, envelope content.Envelope) *wire.GetReply {
	reply := &wire.GetReply{Envelope: envelope, UnixTime: uint64(time.Now().Unix())}
	if s.IsCaughtUp != nil && s.IsCaughtUp() {
		policy := s.archive.Keeper.Signers.GetPolicy()
		reply.SignerGeneration = uint32(1 + len(policy.Rotations))
		reply.Envelope.LeaseVersion = policy.GetLeaseVersion()
	}
	if request.KnownCheckpoint == wire.ComputeDigest(envelope.Checkpoint) {
		reply.Envelope.Checkpoint, reply.OmitsCheckpoint = nil, true
	}
	return reply
}
