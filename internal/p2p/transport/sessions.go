package transport

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// requesterSessionCount covers a full routing table.
	requesterSessionCount = 2048
	// maxSessionSequence ends a session long before its calls in progress could repeat a nonce.
	maxSessionSequence = math.MaxUint32 / 2
)

// session is a requester's keys for one responder.
type session struct {
	ephemeral    ephemeralKey
	keys         sessionKeys
	lastSequence atomic.Uint32
}

// responderState is what a requester keeps for one responder. A token outlives its session.
type responderState struct {
	session   *session
	token     token
	tokenTime time.Time
}

// Sessions holds a requester's session keys and address tokens, so that they can
// outlive an Endpoint. All of its endpoints must belong to one network. The zero
// value is ready to use, and it is safe for concurrent use.
type Sessions struct {
	initiator initiator

	mutex  sync.Mutex
	states *simplelru.LRU[[32]byte, *responderState]
}

// SavedToken is an address token in a form that can be stored as JSON. It is no
// secret key, and is valid only from the IP address that received it.
type SavedToken struct {
	NodeKey    []byte    `json:"node_key"`
	Token      []byte    `json:"token"`
	ReceivedAt time.Time `json:"received_at"`
}

// accessState calls access with the state for nodeKey, under s.mutex.
func (s *Sessions) accessState(nodeKey [32]byte, access func(*responderState)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.states == nil {
		s.states = newLRU[[32]byte, *responderState](requesterSessionCount)
	}
	state, exists := s.states.Get(nodeKey)
	if !exists {
		state = new(responderState)
		s.states.Add(nodeKey, state)
	}
	access(state)
}

func (s *Sessions) getState(nodeKey [32]byte) (copied responderState) {
	s.accessState(nodeKey, func(state *responderState) { copied = *state })
	return copied
}

// GetSessionKey returns the Request.SessionKey of the requests to the node with nodeKey, or zero without a session.
func (s *Sessions) GetSessionKey(nodeKey [32]byte) [32]byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.states != nil {
		if state, exists := s.states.Peek(nodeKey); exists && state.session != nil {
			return state.session.ephemeral
		}
	}
	return [32]byte{}
}

func (s *Sessions) getSession(nodeKey [32]byte, networkID ledger.Hash) (*session, error) {
	cached := s.getState(nodeKey).session
	if cached != nil && cached.lastSequence.Load() < maxSessionSequence {
		return cached, nil
	}
	ephemeral, keys, err := s.initiator.initiateHandshake(nodeKey, networkID)
	if err != nil {
		return nil, err
	}
	created := &session{ephemeral: ephemeral, keys: keys}
	s.accessState(nodeKey, func(state *responderState) {
		// Concurrent callers must share one session, because the stored token has the receipt of only one.
		if state.session == nil || state.session == cached {
			state.session = created
		}
		created = state.session
	})
	return created, nil
}

// setToken drops the monotonic reading of receivedAt, because that clock stops during a suspension.
func (s *Sessions) setToken(nodeKey [32]byte, addressToken token, receivedAt time.Time) {
	s.accessState(nodeKey, func(state *responderState) { state.token, state.tokenTime = addressToken, receivedAt.UTC() })
}

// ExportTokens returns the tokens that have not expired. Session keys are never
// exported, because a restored sequence number could repeat a nonce.
func (s *Sessions) ExportTokens() (saved []SavedToken) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.states == nil {
		return nil
	}
	for _, nodeKey := range s.states.Keys() {
		if state, _ := s.states.Peek(nodeKey); time.Since(state.tokenTime) < tokenPeriod {
			copied := state.token
			saved = append(saved, SavedToken{NodeKey: nodeKey[:], Token: copied[:], ReceivedAt: state.tokenTime})
		}
	}
	return saved
}

// ImportTokens adds tokens from ExportTokens. It skips malformed ones: a missing
// or wrong token only costs a round trip.
func (s *Sessions) ImportTokens(saved []SavedToken) {
	for _, entry := range saved {
		if len(entry.NodeKey) == len([32]byte{}) && len(entry.Token) == tokenSize {
			s.setToken([32]byte(entry.NodeKey), token(entry.Token), entry.ReceivedAt)
		}
	}
}
