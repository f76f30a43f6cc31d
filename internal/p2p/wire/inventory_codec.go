package wire

// This file makes Inventory and InventoryReply directMessages. After an outage, reflection on their lists
// took 6% of a node's CPU.

// maxCursorSize bounds a ChangeCursor with its header.
const maxCursorSize = 3 * maxScalarSize

// maxOccupancySize bounds an OccupancyMap with its headers.
const maxOccupancySize = 3*maxScalarSize + occupancyCellCount/8

func (m *Inventory) estimateSize() int { return (1+len(m.Positions))*maxScalarSize + maxCursorSize }

func (m *Inventory) appendFields(buffer []byte) []byte {
	buffer = appendIntegerList(buffer, m.Positions...)
	if m.Since == nil {
		return buffer
	}
	return appendIntegerList(buffer, uint64(m.Since.LogID), m.Since.Count)
}

func (m *Inventory) decodeFields(fields []byte) error {
	r := fieldReader{rest: fields}
	m.Positions = readItems(&r, readInteger[uint64])
	m.Since = nil
	if r.hasMore() {
		m.Since = new(ChangeCursor)
		readPair(&r, &m.Since.LogID, &m.Since.Count)
	}
	return r.err
}

func (m *InventoryReply) estimateSize() int {
	size := maxStatusSize + maxScalarSize + len(m.IsHeld)
	if m.Changes != nil {
		size += maxCursorSize + (5+len(m.Changes.Positions))*maxScalarSize + len(m.Changes.IsHeld) + maxOccupancySize
	}
	return size
}

func (m *InventoryReply) appendFields(buffer []byte) []byte {
	buffer = appendBoolList(appendStatus(buffer, &m.Status), m.IsHeld)
	if m.Changes == nil {
		return buffer
	}
	start := len(buffer)
	buffer = appendIntegerList(buffer, uint64(m.Changes.Next.LogID), m.Changes.Next.Count)
	buffer = appendBool(appendBool(buffer, m.Changes.HasGap), m.Changes.HasMore)
	buffer = appendIntegerList(buffer, m.Changes.Positions...)
	occupancy := m.Changes.Occupancy
	if m.Changes.IsHeld != nil || occupancy != nil {
		buffer = appendBoolList(buffer, m.Changes.IsHeld)
	}
	if occupancy != nil {
		fields := appendStrings(appendIntegers(buffer, uint64(occupancy.Shift)), occupancy.Cells[:])
		buffer = closeList(fields, len(buffer))
	}
	return closeList(buffer, start)
}

func (m *InventoryReply) decodeFields(fields []byte) error {
	r := fieldReader{rest: fields}
	m.Status = r.readStatus()
	m.IsHeld = readItems(&r, readBool)
	m.Changes = nil
	if r.hasMore() {
		m.Changes = new(Changes)
		list := r.readList()
		readPair(&list, &m.Changes.Next.LogID, &m.Changes.Next.Count)
		readBool(&list, &m.Changes.HasGap)
		readBool(&list, &m.Changes.HasMore)
		m.Changes.Positions = readItems(&list, readInteger[uint64])
		if list.hasMore() {
			m.Changes.IsHeld = readItems(&list, readBool)
		}
		if list.hasMore() {
			m.Changes.Occupancy = readOccupancyMap(&list)
		}
		r.recordError(list.err)
	}
	return r.err
}

func readOccupancyMap(r *fieldReader) *OccupancyMap {
	occupancy := new(OccupancyMap)
	list := r.readList()
	readInteger(&list, &occupancy.Shift)
	list.copyArray(occupancy.Cells[:], list.readString())
	r.recordError(list.err)
	return occupancy
}

func appendBoolList(buffer []byte, values []bool) []byte {
	start := len(buffer)
	for _, value := range values {
		buffer = appendBool(buffer, value)
	}
	return closeList(buffer, start)
}

func appendIntegerList(buffer []byte, values ...uint64) []byte {
	return closeList(appendIntegers(buffer, values...), len(buffer))
}

func readBool(r *fieldReader, field *bool) {
	*field = r.readUint64(1) == 1
}
