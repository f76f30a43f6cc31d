package control

import (
	"fmt"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
)

// finalValueCount is the number of signed roots and hashes that later replies are compared with.
const finalValueCount = 256

// finalSubject names a value that the signers of one generation may never change.
type finalSubject struct {
	generation int
	name       string
	number     uint64
}

// AcceptEvidence reports whether evidence from outside a search is of the signers of lease, and agrees with all
// earlier evidence.
func (s *Session) AcceptEvidence(lease Lease, evidence *content.Evidence) bool {
	s.mutex.Lock()
	s.compareFinalValues(evidence)
	s.mutex.Unlock()
	return lease.acceptsEvidence(evidence) && s.checkConflict(lease) == nil
}

// checkConflict returns an error if the signers of lease have contradicted themselves. Blocks under the root of an
// expired lease do not rest on its signers.
func (s *Session) checkConflict(lease Lease) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.contradicted.generation != lease.Generation || lease.isExpired() {
		return nil
	}
	return fmt.Errorf("%w: %w: the signers have signed two values of %s %d",
		lookup.ErrUnavailable, commitment.ErrConflictingHistories, s.contradicted.name, s.contradicted.number)
}

// compareFinalValues requires the mutex.
func (s *Session) compareFinalValues(evidence *content.Evidence) {
	checkpoint := evidence.Checkpoint
	if checkpoint == nil {
		return
	}
	s.compareValue(finalSubject{evidence.SignerGeneration, "the root at size", checkpoint.Size}, checkpoint.Root)
	if evidence.IsProven && evidence.IsFinalized() && evidence.Hash != (commitment.Hash{}) {
		subject := finalSubject{evidence.SignerGeneration, "the hash of final block", evidence.Number}
		s.compareValue(subject, evidence.Hash)
	}
}

func (s *Session) compareValue(subject finalSubject, value commitment.Hash) {
	if s.finalValues == nil {
		// NewLRU fails only if the size is not positive.
		s.finalValues, _ = simplelru.NewLRU[finalSubject, commitment.Hash](finalValueCount, nil)
	}
	known, isKnown := s.finalValues.Get(subject)
	if isKnown && known != value && subject.generation >= s.contradicted.generation {
		s.contradicted = subject
	}
	s.finalValues.Add(subject, value)
}
