package transfer

import "slices"

// span is the payload offsets from start up to, but excluding, end.
type span struct{ start, end int }

func (s span) getSize() int { return max(0, s.end-s.start) }

func (s span) intersect(other span) span {
	return span{max(s.start, other.start), min(s.end, other.end)}
}

// spanSet is a set of offsets, as ascending spans that are neither empty nor adjacent.
type spanSet []span

func (s spanSet) getSize() (size int) {
	for _, member := range s {
		size += member.getSize()
	}
	return size
}

func (s spanSet) countOverlap(other span) (size int) {
	for _, member := range s {
		size += member.intersect(other).getSize()
	}
	return size
}

// findTouching returns the index range of the members that overlap or adjoin other.
func (s spanSet) findTouching(other span) (first, end int) {
	first, _ = slices.BinarySearchFunc(s, other.start, func(member span, start int) int { return member.end - start })
	for end = first; end < len(s) && s[end].start <= other.end; {
		end++
	}
	return first, end
}

func (s *spanSet) addSpan(added span) {
	if added.getSize() == 0 {
		return
	}
	first, end := s.findTouching(added)
	if first < end {
		added = span{min(added.start, (*s)[first].start), max(added.end, (*s)[end-1].end)}
	}
	*s = slices.Replace(*s, first, end, added)
}

func (s *spanSet) removeSpan(removed span) {
	first, end := s.findTouching(removed)
	if first == end || removed.getSize() == 0 {
		return
	}
	remainders := []span{{(*s)[first].start, removed.start}, {removed.end, (*s)[end-1].end}}
	*s = slices.Replace(*s, first, end, slices.DeleteFunc(remainders, func(remainder span) bool { return remainder.getSize() == 0 })...)
}

// appendSlice appends the offsets at indexes [first, first+count) of the set's ascending order.
func (s spanSet) appendSlice(result spanSet, first, count int) spanSet {
	for _, member := range s {
		if selected := member.intersect(span{member.start + first, member.start + first + count}); selected.getSize() > 0 {
			result = append(result, selected)
		}
		first -= member.getSize()
	}
	return result
}
