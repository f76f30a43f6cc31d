package wire

// This file makes Ping and Pong directMessages. They are most of what nodes send each other.

// maxStatusSize bounds a Status with its headers.
const maxStatusSize = 135

func (m *Ping) estimateSize() int { return MaxContactSize + maxStatusSize }

func (m *Ping) appendFields(buffer []byte) []byte {
	if m.Sender == nil {
		return appendStatus(append(buffer, listOffset), &m.Status)
	}
	return appendStatus(appendContact(buffer, *m.Sender), &m.Status)
}

func (m *Ping) decodeFields(fields []byte) error {
	r := fieldReader{rest: fields}
	if m.Sender = nil; r.hasMore() && r.rest[0] == listOffset {
		r.readList()
	} else {
		m.Sender = new(r.readContact())
	}
	m.Status = r.readStatus()
	return r.err
}

func (m *Pong) estimateSize() int {
	return maxStatusSize + maxFixedSize + len(m.CertificateHashes)*(1+len([32]byte{}))
}

func (m *Pong) appendFields(buffer []byte) []byte {
	buffer = appendAddress(appendStatus(buffer, &m.Status), m.Advertised)
	start := len(buffer)
	for _, hash := range m.CertificateHashes {
		buffer = appendStrings(buffer, hash[:])
	}
	return closeList(buffer, start)
}

func (m *Pong) decodeFields(fields []byte) error {
	r := fieldReader{rest: fields}
	m.Status = r.readStatus()
	r.recordError(m.Advertised.decodeBytes(r.readString()))
	m.CertificateHashes = readItems(&r, func(list *fieldReader, hash *[32]byte) { list.copyArray(hash[:], list.readString()) })
	return r.err
}

func appendStatus(buffer []byte, s *Status) []byte {
	start := len(buffer)
	buffer = appendIntegers(buffer, s.Radius, s.Reach, uint64(s.Epoch), uint64(s.Flags))
	buffer = closeList(appendIntegers(buffer, s.Version.Size, s.Version.Time), len(buffer))
	buffer = appendIntegers(buffer, s.CoreRadius, uint64(s.RankLimit), uint64(s.Uptime))
	buffer = closeList(appendIntegers(buffer, uint64(s.Density.Depth), uint64(s.Density.StoringNodeCount)), len(buffer))
	var keepsHeaders uint64
	if s.KeepsHeaders {
		keepsHeaders = 1
	}
	optional := []uint64{
		s.NearRadius, s.OldestNeededTile, uint64(s.LossEpoch), uint64(s.KnownNodeCount), uint64(s.KeySign), uint64(s.SizeState),
		keepsHeaders, uint64(s.SlotStart), uint64(s.LeaseVersion), uint64(s.CutOffUptime),
	}
	for len(optional) > 0 && optional[len(optional)-1] == 0 {
		optional = optional[:len(optional)-1]
	}
	return closeList(appendIntegers(buffer, optional...), start)
}

func (r *fieldReader) readStatus() (s Status) {
	list := r.readList()
	readInteger(&list, &s.Radius)
	readInteger(&list, &s.Reach)
	readInteger(&list, &s.Epoch)
	readInteger(&list, &s.Flags)
	readPair(&list, &s.Version.Size, &s.Version.Time)
	readInteger(&list, &s.CoreRadius)
	readInteger(&list, &s.RankLimit)
	readInteger(&list, &s.Uptime)
	readPair(&list, &s.Density.Depth, &s.Density.StoringNodeCount)
	readOptionalInteger(&list, &s.NearRadius)
	readOptionalInteger(&list, &s.OldestNeededTile)
	readOptionalInteger(&list, &s.LossEpoch)
	readOptionalInteger(&list, &s.KnownNodeCount)
	readOptionalInteger(&list, &s.KeySign)
	readOptionalInteger(&list, &s.SizeState)
	s.KeepsHeaders = list.hasMore() && list.readUint64(1) == 1
	readOptionalInteger(&list, &s.SlotStart)
	readOptionalInteger(&list, &s.LeaseVersion)
	readOptionalInteger(&list, &s.CutOffUptime)
	r.recordError(list.err)
	return s
}
