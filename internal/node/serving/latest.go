package serving

import (
	"github.com/nuvola-mesh/nuvola/internal/fetch/control"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// resolveHead turns a request for the latest header into one for its hash. It returns any other request unchanged.
func (s *Server) resolveHead(request *wire.Get) *wire.Get {
	confirmations, asksForHead := request.GetHeadConfirmations()
	if !asksForHead {
		return request
	}
	state := s.archive.GetState()
	hash, isSigned := state.GetSignedHash(control.CountEligibleBlocks(state.Checkpoint(), confirmations) - 1)
	if !isSigned {
		return request
	}
	resolved := *request
	resolved.Hash = &hash
	resolved.Number = 0
	resolved.Credit = 0
	return &resolved
}
