package wire

import (
	"errors"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
)

const (
	typeExchangeRoots requestType = 30
	// MaxRootReplyCount roots with 8 signatures each fit the 20 fragments of a reply.
	MaxRootReplyCount = 32
)

// ExchangeRoots passes signed roots of single-block runs to a node, and asks for others. The answer is Roots.
type ExchangeRoots struct {
	// Offered are encoded commitment.RunRoots.
	Offered [][]byte
	Missing MissingRoots
}

// MissingRoots is the roots that a node lacks.
type MissingRoots struct {
	// Depths contains index i if the node lacks the root of block BlockCount-1-i.
	BlockCount uint64
	Depths     PartSet
}

// Roots answers ExchangeRoots.
type Roots struct {
	// Encoded are the newest of the requested roots that the node has.
	Encoded [][]byte
	Missing MissingRoots
}

func (*ExchangeRoots) getType() requestType { return typeExchangeRoots }

func (m *ExchangeRoots) checkLimits() error { return m.Missing.checkLimits() }

func (m *Roots) checkLimits() error {
	return errors.Join(checkCount("root", len(m.Encoded), MaxRootReplyCount), m.Missing.checkLimits())
}

func (m MissingRoots) checkLimits() error {
	return checkCount("bit", 8*len(m.Depths), index.RecentBlockCount)
}

// ListNumbers returns the blocks whose roots are missing, newest first.
func (m MissingRoots) ListNumbers() (numbers []uint64) {
	for depth := range min(uint64(8*len(m.Depths)), m.BlockCount) {
		if m.Depths.Contains(int(depth)) {
			numbers = append(numbers, m.BlockCount-1-depth)
		}
	}
	return numbers
}

// IsHeaderForBucket reports whether a node of an earlier release has answered a request for buckets with the header
// alone. Such a reply is only a referral.
func (m *GetReply) IsHeaderForBucket(request *Get) bool {
	return request.Kind == content.KindBucket && m.Availability == AvailabilityHeld && len(m.Layout.PartSizes) == 0
}
