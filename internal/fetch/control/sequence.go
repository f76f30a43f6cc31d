package control

import (
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch/lookup"
)

// maxUncheckedTime is how long after the start of its search a result needs no second look for a newer checkpoint.
const maxUncheckedTime = 5 * time.Second

// stage is what the current attempt is for.
type stage uint8

const (
	// stagePiece is for the requested piece.
	stagePiece stage = iota
	// stageCheckpoint is for the checkpoint that names the latest block.
	stageCheckpoint
	// stageProof is for the header of a piece whose own checkpoint cannot tell whether it is still current.
	stageProof
)

// sequence is what the attempts of a fetch have established.
type sequence struct {
	stage stage
	// key is that of stagePiece.
	key content.Key
	// mustBeCanonical is true if the caller has named the block by its position in the chain.
	mustBeCanonical bool
	// isSelected is true if the fetch has taken block number from the newest checkpoint.
	isSelected bool
	number     uint64
	// generation is that of the signers of that checkpoint.
	generation int
	// piece is the outcome that stageProof checks.
	piece Outcome
	// head has the newest checkpoint among the latest headers that nodes have sent, or is nil.
	head *Outcome
}

func (s *sequence) needsCheckpointQuorum() bool { return s.stage == stagePiece && s.mustBeCanonical }

func (s *sequence) recordHead(head *Outcome) {
	if head == nil {
		return
	}
	if s.head == nil || !s.head.Evidence.Checkpoint.Version().IsNewerThan(head.Evidence.Checkpoint.Version()) ||
		s.head.Evidence.SignerGeneration < head.Evidence.SignerGeneration {
		s.head = head
	}
}

func (m *Machine) startSequence(now time.Time) {
	s := &m.sequence
	s.key = m.config.Key
	_, isByHash := s.key.Reference.Hash()
	s.mustBeCanonical = m.config.Confirmations != nil && !isByHash && s.key.Kind != content.KindTile
	switch earlier := m.config.Earlier; {
	case s.key.Reference.IsLatest():
		s.stage = stageCheckpoint
		m.startAttempt(now, lookup.CheckpointKey, false)
	case earlier != nil && m.isReusable(earlier.Evidence):
		m.judgeOutcome(now, *earlier)
	default:
		m.startAttempt(now, s.key, false)
	}
}

// restartSequence discards a selection whose signers are no longer current.
func (m *Machine) restartSequence(now time.Time) {
	m.sequence = sequence{}
	m.config.Earlier = nil
	m.deadline.allowRecovery(now)
	m.startSequence(now)
}

func (m *Machine) isReusable(evidence *content.Evidence) bool {
	return !m.followsLeases() || evidence.Checkpoint == nil || m.config.Session.AcceptEvidence(m.lease, evidence)
}

// judgeOutcome ends the fetch or starts its next attempt.
func (m *Machine) judgeOutcome(now time.Time, outcome Outcome) {
	s := &m.sequence
	switch {
	case m.config.Confirmations == nil:
		m.finish(outcome)
	case outcome.Err != nil:
		m.judgeError(now, outcome.Err)
	case outcome.Evidence.Checkpoint == nil && s.stage == stagePiece || s.key.Kind == content.KindTile:
		m.finish(outcome)
	case s.stage == stagePiece:
		s.piece = outcome
		hasAged := s.mustBeCanonical && !isWithin(now, outcome.StartTime, maxUncheckedTime) &&
			m.config.Memory.IsRenewalOverdue(now, m.config.ReadWallClock())
		m.relabelPiece(now, outcome, hasAged)
	case outcome.Piece.Hash != s.piece.Piece.Hash:
		m.replacePiece(now)
	default:
		m.relabelPiece(now, outcome, false)
	}
}

// judgeError continues after an absence that concerns only the current attempt. An absence needs a fresh checkpoint.
func (m *Machine) judgeError(now time.Time, err error) {
	s := &m.sequence
	if errors.Is(err, lookup.ErrNotYetAvailable) {
		if staleErr := m.checkFreshness(now); staleErr != nil {
			m.finish(Outcome{Err: staleErr})
			return
		}
	}
	if s.isSelected && errors.Is(err, lookup.ErrNotFound) {
		err = fmt.Errorf("%w: block %d was replaced during the fetch", lookup.ErrNotYetAvailable, s.number)
	}
	newest := m.config.Memory.GetNewestCheckpoint()
	eligibleCount := CountEligibleBlocks(newest, *m.config.Confirmations)
	number, _ := m.config.Key.Reference.Number()
	_, isUnconfirmed := newest.GetUnconfirmedHash(number)
	switch {
	case !errors.Is(err, lookup.ErrNotYetAvailable):
		m.finish(Outcome{Err: err})
	case s.stage == stageCheckpoint:
		m.selectLatest(now, max(eligibleCount, 1)-1)
	case s.mustBeCanonical && !s.isSelected && isUnconfirmed && number < eligibleCount:
		m.selectNumber(now, number)
	default:
		m.skipBlock(now, err)
	}
}

// skipBlock ends the fetch with err, unless it is for the latest block. That skips only blocks that are not
// yet available, so every block above the result is under 2 minutes old.
func (m *Machine) skipBlock(now time.Time, err error) {
	if s := &m.sequence; m.config.Key.Reference.IsLatest() && s.number > 0 {
		m.selectNumber(now, s.number-1)
	} else {
		m.finish(Outcome{Err: err})
	}
}

// selectLatest needs no further request if a node has sent the header of block number with the newest checkpoint.
// The proof of an aging checkpoint counts only after a whole round of a lookup.
func (m *Machine) selectLatest(now time.Time, number uint64) {
	s := &m.sequence
	memory := m.config.Memory
	head := s.head
	if head == nil || head.Piece.Number != number || !m.lease.acceptsEvidence(head.Evidence) ||
		head.Evidence.Checkpoint.Version() != memory.GetNewestCheckpoint().Version() ||
		!head.Piece.Finalized && memory.IsRenewalOverdue(now, m.config.ReadWallClock()) {
		m.selectNumber(now, number)
		return
	}
	m.setSelection(number)
	m.attempt.key = s.key
	m.startHold(now, RouteNodes, *head)
}

func (m *Machine) selectNumber(now time.Time, number uint64) {
	m.setSelection(number)
	m.startAttempt(now, m.sequence.key, false)
}

// setSelection names an unconfirmed block by its hash in the newest checkpoint, because no peer proves it by number.
func (m *Machine) setSelection(number uint64) {
	s := &m.sequence
	s.stage = stagePiece
	s.isSelected = true
	s.generation = m.lease.Generation
	s.number = number
	s.key.Reference = content.ByNumber(number)
	if hash, isUnconfirmed := m.config.Memory.GetNewestCheckpoint().GetUnconfirmedHash(number); isUnconfirmed {
		s.key.Reference = content.ByHash(hash)
	}
}

// replacePiece fetches the piece again, after a newer checkpoint has replaced its block.
func (m *Machine) replacePiece(now time.Time) {
	m.sequence.stage = stagePiece
	m.deadline.allowRecovery(now)
	m.startAttempt(now, m.sequence.key, false)
}

// relabelPiece gives the piece the labels of the newest checkpoint, if proof shows that this still has its block.
// The holder's checkpoint may be older, and another can arrive during the transfer.
func (m *Machine) relabelPiece(now time.Time, proof Outcome, hasAged bool) {
	s := &m.sequence
	piece := s.piece.Piece
	// newest is read afterwards, so that it is not older than the fresh checkpoint.
	staleErr := m.checkFreshness(now)
	newest := m.config.Memory.GetNewestCheckpoint()
	if !proof.Piece.Finalized && (hasAged || piece.Number >= proof.Evidence.Checkpoint.CountSharedBlocks(newest)) {
		s.stage = stageProof
		m.deadline.allowRecovery(now)
		m.startAttempt(now, content.Key{Kind: content.KindHeader, Reference: s.key.Reference}, false)
		return
	}
	if piece.Number >= newest.BlockCount() {
		m.replacePiece(now) // Other signers have taken over.
		return
	}
	current := content.Evidence{Checkpoint: newest, Number: piece.Number}
	piece.Finalized = proof.Piece.Finalized
	piece.Unconfirmed = current.IsUnconfirmed()
	piece.Confirmations = current.CountConfirmations()
	if !s.mustBeCanonical || piece.Finalized {
		m.finish(s.piece)
	} else if staleErr != nil {
		m.finish(Outcome{Err: staleErr})
	} else if minCount := *m.config.Confirmations; piece.Unconfirmed && piece.Confirmations < minCount {
		m.skipBlock(now, fmt.Errorf("%w: block %d has %d confirmations after a reorganization, expected %d",
			lookup.ErrNotYetAvailable, piece.Number, piece.Confirmations, minCount))
	} else {
		m.finish(s.piece)
	}
}

func (m *Machine) checkFreshness(now time.Time) error {
	_, err := m.config.Memory.GetFreshCheckpoint(now, m.config.ReadWallClock())
	return err
}

// CountEligibleBlocks counts the blocks that are final or pending, or have minConfirmations descendants.
func CountEligibleBlocks(checkpoint *commitment.Checkpoint, minConfirmations uint64) uint64 {
	return max(checkpoint.CommittedCount(), checkpoint.BlockCount()-min(checkpoint.BlockCount(), minConfirmations))
}
