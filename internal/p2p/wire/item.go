package wire

import (
	"github.com/nuvola-mesh/nuvola/content"
)

// A Get cannot gain a field: it would follow an empty Get.CacheKey, which released nodes reject. So a request
// for an item is encoded as one for its block, with itemFlag in the purpose and the index in place of the
// credit. A node that does not know the flag announces the block, of which the client reads a few segments.
const itemFlag Purpose = 0x80

// A request for buckets is encoded likewise, as one for the header with bucketFlag. A node that
// does not know the flag sends the header or a referral, and no payload.
const bucketFlag Purpose = 0x40

// itemPartCount is the manifest and one segment. A block has a segment for each of its two pieces.
const itemPartCount = 2

// encodeItem returns m as it is sent.
func (m *Get) encodeItem() *Get {
	if !m.Kind.IsDerived() {
		return m
	}
	sent := *m
	if m.Kind == content.KindItem {
		sent.Kind = content.KindBlock
		sent.Purpose |= itemFlag
	} else {
		sent.Kind = content.KindHeader
		sent.Purpose |= bucketFlag
	}
	return &sent
}

// decodeItem is the inverse of encodeItem.
func (m *Get) decodeItem() {
	if m.Kind == content.KindBlock && m.Purpose&itemFlag != 0 {
		m.Kind = content.KindItem
		m.Purpose &^= itemFlag
	}
	if m.Kind == content.KindHeader && m.Purpose&bucketFlag != 0 {
		m.Kind = content.KindBucket
		m.Purpose &^= bucketFlag
	}
}

// GetItemIndex returns the content.Key.Index of a request for a derived kind, and 0 for any other.
func (m *Get) GetItemIndex() uint64 {
	if !m.Kind.IsDerived() {
		return 0
	}
	return uint64(m.Credit)
}

// IsItem reports whether a reply to a request for an item announces that, and not its block.
func (l PayloadLayout) IsItem() bool { return len(l.PartSizes) <= itemPartCount }
