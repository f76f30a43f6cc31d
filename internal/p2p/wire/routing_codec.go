package wire

// This file makes Ping and Pong directMessages. They are most of what nodes send each other.

// maxStatusSize bounds a Status with its headers.
const maxStatusSize = 142

func (m *Ping) estimateSize() int {
	return MaxContactSize + maxStatusSize + 3*maxScalarSize + len(m.Failures)
}

func (m *Ping) appendFields(buffer []byte) []byte {
	if m.Sender == nil {
		buffer = append(buffer, listOffset)
	} else {
		buffer = appendContact(buffer, *m.Sender)
	}
	buffer = appendStatus(buffer, &m.Status)
	if m.Failures != nil {
		return appendStrings(appendBool(appendIntegers(buffer, m.Suspect), m.WantsReport), m.Failures)
	}
	if m.WantsReport {
		return appendBool(appendIntegers(buffer, m.Suspect), true)
	}
	return appendOptionalIntegers(buffer, m.Suspect)
}

func (m *Ping) decodeFields(fields []byte) error {
	r := fieldReader{rest: fields}
	if m.Sender = nil; r.hasMore() && r.rest[0] == listOffset {
		r.readList()
	} else {
		m.Sender = new(r.readContact())
	}
	m.Status = r.readStatus()
	readOptionalInteger(&r, &m.Suspect)
	m.WantsReport = r.hasMore() && r.readUint64(1) == 1
	m.Failures = r.readFailures()
	return r.err
}

func (r *fieldReader) readFailures() FailureReport {
	if !r.hasMore() {
		return nil
	}
	return r.readString()
}

func (m *Pong) estimateSize() int {
	size := maxStatusSize + maxFixedSize + (len(m.CertificateHashes)+1)*(1+len([32]byte{}))
	size += maxScalarSize + len(m.Failures)
	if m.Report != nil {
		size += 4*maxScalarSize + len(m.Report.Release)
	}
	return size
}

func (m *Pong) appendFields(buffer []byte) []byte {
	buffer = appendAddress(appendStatus(buffer, &m.Status), m.Advertised)
	start := len(buffer)
	for _, hash := range m.CertificateHashes {
		buffer = appendStrings(buffer, hash[:])
	}
	if buffer = closeList(buffer, start); m.SessionKey == [32]byte{} && m.Failures == nil && m.Report == nil {
		return buffer
	}
	if buffer = appendStrings(buffer, m.SessionKey[:]); m.Failures == nil && m.Report == nil {
		return buffer
	}
	if buffer = appendStrings(buffer, m.Failures); m.Report == nil {
		return buffer
	}
	start = len(buffer)
	buffer = appendIntegers(buffer, m.Report.CapacityBytes, m.Report.UsedBytes)
	return closeList(appendStrings(buffer, []byte(m.Report.Release)), start)
}

func (m *Pong) decodeFields(fields []byte) error {
	r := fieldReader{rest: fields}
	m.Status = r.readStatus()
	r.recordError(m.Advertised.decodeBytes(r.readString()))
	m.CertificateHashes = readItems(&r, func(list *fieldReader, hash *[32]byte) { list.copyArray(hash[:], list.readString()) })
	if m.SessionKey = [32]byte{}; r.hasMore() {
		m.SessionKey = r.convertArray(r.readString())
	}
	m.Failures = r.readFailures()
	if m.Report = nil; r.hasMore() {
		list := r.readList()
		m.Report = new(NodeReport)
		readInteger(&list, &m.Report.CapacityBytes)
		readInteger(&list, &m.Report.UsedBytes)
		m.Report.Release = string(list.readString())
		r.recordError(list.err)
	}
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
		keepsHeaders, uint64(s.SlotStart), uint64(s.LeaseVersion), uint64(s.CutOffUptime), uint64(s.Reachability),
		uint64(s.PageEpoch),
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
	readOptionalInteger(&list, &s.Reachability)
	readOptionalInteger(&list, &s.PageEpoch)
	r.recordError(list.err)
	return s
}
