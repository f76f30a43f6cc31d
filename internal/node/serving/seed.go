package serving

import (
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

// withholdsSpareCopy reports whether the node is a loaded seed, and answers request with a referral although it has the
// payload in its slot or cache. A transfer would leave its replies to new wallets only a quarter of the uplink.
func (s *Server) withholdsSpareCopy(request *wire.Get, found resolution) bool {
	return s.IsSeed && isPayload(request.Kind) && found.entry != nil && request.Purpose != wire.PurposeBulk &&
		!s.archive.CanServe(found.id) && !s.uplink.HasSpareCapacity()
}

func isPayload(kind content.Kind) bool {
	return kind == content.KindBody || kind == content.KindReceipts || kind == content.KindBlock
}
