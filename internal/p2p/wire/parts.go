package wire

import "github.com/nuvola-mesh/nuvola/content"

// PartSet is a bitmap of indexes into PayloadLayout.PartSizes, least significant bit first.
type PartSet []byte

// Contains reports whether index is in the set.
func (s PartSet) Contains(index int) bool {
	return index/8 < len(s) && s[index/8]>>(index%8)&1 == 1
}

// AddIndex adds index to the set.
func (s *PartSet) AddIndex(index int) {
	*s = append(*s, make(PartSet, max(0, index/8+1-len(*s)))...)
	(*s)[index/8] |= 1 << (index % 8)
}

// WatchParts follows a payload that was announced as AvailabilityPartial. The node sends a
// datagram with the PartSet of its missing parts at once, and again whenever that shrinks.
type WatchParts struct {
	Kind content.Kind
	ID   content.ID
	// Checksum is that of the announced layout.
	Checksum uint32
}

func (*WatchParts) getType() requestType { return typeWatchParts }

func (m *WatchParts) checkLimits() error { return checkKind(m.Kind) }
