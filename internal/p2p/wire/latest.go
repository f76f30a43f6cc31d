package wire

import (
	"math"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
)

// AskForHead makes a request for the header of the highest number ask for that of the latest block, which needs
// confirmations descendants if it is unconfirmed. A node of an earlier release answers with its checkpoint alone.
func (m *Get) AskForHead(confirmations uint64) { m.Credit = 1 + uint32(confirmations) }

// GetHeadConfirmations returns the argument of AskForHead, if the sender has called that.
func (m *Get) GetHeadConfirmations() (confirmations uint64, asksForHead bool) {
	if m.Kind != content.KindHeader || m.Hash != nil || m.Number != math.MaxUint64 || m.Credit == 0 {
		return 0, false
	}
	return min(uint64(m.Credit-1), commitment.PendingConfirmations), true
}
