package wire

import (
	"github.com/nuvola-mesh/nuvola/content"
)

// A Get cannot gain a field: it would follow an empty Get.CacheKey, which released nodes reject. So a request
// for an item is encoded as one for its block, with itemFlag in the purpose and the index in place of the
// credit. A node that does not know the flag announces the block, of which the client reads a few segments.
const itemFlag Purpose = 0x80

// itemPartCount is the manifest and one segment. A block has a segment for each of its two pieces.
const itemPartCount = 2

// encodeItem returns m as it is sent.
func (m *Get) encodeItem() *Get {
	if m.Kind != content.KindItem {
		return m
	}
	sent := *m
	sent.Kind = content.KindBlock
	sent.Purpose |= itemFlag
	return &sent
}

// decodeItem is the inverse of encodeItem.
func (m *Get) decodeItem() {
	if m.Kind == content.KindBlock && m.Purpose&itemFlag != 0 {
		m.Kind = content.KindItem
		m.Purpose &^= itemFlag
	}
}

// GetItemIndex returns the index of a request for content.KindItem, and 0 for any other.
func (m *Get) GetItemIndex() uint64 {
	if m.Kind != content.KindItem {
		return 0
	}
	return uint64(m.Credit)
}

// IsItem reports whether a reply to a request for an item announces that, and not its block.
func (l PayloadLayout) IsItem() bool { return len(l.PartSizes) <= itemPartCount }
