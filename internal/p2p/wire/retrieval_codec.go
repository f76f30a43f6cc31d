package wire

import "github.com/nuvola-mesh/nuvola/ledger"

// This file makes the messages of a fetch directMessages. Reflection would cost
// a mostly idle node 5% of its CPU, in cache and TLB misses.

const (
	// maxFixedSize bounds the headers, integers and hashes of each message here.
	maxFixedSize  = 96
	maxUint32Size = 5
	// MaxContactSize is three one-byte headers, a key and an address.
	MaxContactSize = 3 + 32 + maxAddressSize
)

func (m *Get) estimateSize() int { return maxFixedSize + len(m.CacheKey) }

func (m *Get) appendFields(buffer []byte) []byte {
	var hash []byte
	if m.Hash != nil {
		hash = m.Hash[:]
	}
	buffer = appendIntegers(buffer, uint64(m.Kind))
	buffer = appendStrings(buffer, hash)
	buffer = appendIntegers(buffer, m.Number, uint64(m.ReferralCount), uint64(m.Purpose))
	buffer = appendIntegers(appendStrings(buffer, m.KnownCheckpoint[:]), uint64(m.Credit), uint64(m.WaitMilliseconds))
	if m.AcceptsAbsenceProof || m.CacheKey != nil {
		buffer = appendBool(buffer, m.AcceptsAbsenceProof)
	}
	if m.CacheKey != nil {
		buffer = appendStrings(buffer, m.CacheKey[:])
	}
	return buffer
}

func (m *Get) decodeFields(fields []byte) error {
	r := fieldReader{rest: fields}
	readInteger(&r, &m.Kind)
	m.Hash = nil
	if hash := r.readString(); len(hash) > 0 {
		m.Hash = new(ledger.Hash(r.convertArray(hash)))
	}
	readInteger(&r, &m.Number)
	readInteger(&r, &m.ReferralCount)
	readInteger(&r, &m.Purpose)
	r.copyArray(m.KnownCheckpoint[:], r.readString())
	readInteger(&r, &m.Credit)
	readInteger(&r, &m.WaitMilliseconds)
	m.AcceptsAbsenceProof = r.hasMore() && r.readUint64(1) == 1
	if m.CacheKey = nil; r.hasMore() {
		m.CacheKey = new(r.convertArray(r.readString()))
	}
	return r.err
}

func (m *GetRange) estimateSize() int { return maxFixedSize + len(m.Spans)*(1+2*maxUint32Size) }

func (m *GetRange) appendFields(buffer []byte) []byte {
	buffer = appendIntegers(buffer, uint64(m.Kind))
	buffer = appendStrings(buffer, m.ID[:])
	buffer = appendSpans(appendIntegers(buffer, uint64(m.Checksum)), m.Spans)
	buffer = appendIntegers(buffer, uint64(m.Purpose), uint64(m.TransferID), uint64(m.ParitySize))
	return appendOptionalIntegers(buffer, uint64(m.BurstLength), uint64(m.BurstMicroseconds), uint64(m.ItemIndex))
}

func (m *GetRange) decodeFields(fields []byte) error {
	r := fieldReader{rest: fields}
	readInteger(&r, &m.Kind)
	m.ID = r.convertArray(r.readString())
	readInteger(&r, &m.Checksum)
	m.Spans = r.readSpans()
	readInteger(&r, &m.Purpose)
	readInteger(&r, &m.TransferID)
	readInteger(&r, &m.ParitySize)
	readOptionalInteger(&r, &m.BurstLength)
	readOptionalInteger(&r, &m.BurstMicroseconds)
	readOptionalInteger(&r, &m.ItemIndex)
	return r.err
}

func (m *GetReply) estimateSize() int {
	e := &m.Envelope
	return maxFixedSize + 1 + maxUint32Size + len(e.Checkpoint) + len(e.Proof) + len(e.Hash) + len(e.Header) + len(e.AbsenceProof) + len(m.Payload) +
		len(m.Contacts)*MaxContactSize + len(m.RoundTrips) + len(m.Layout.PartSizes)*maxUint32Size + len(m.Layout.MissingParts) +
		maxScalarSize + len(m.SlotPeers)*maxSlotPeerSize
}

// BoundSize returns an upper bound of the reply's encoded size.
func (m *GetReply) BoundSize() int { return maxScalarSize + m.estimateSize() }

func (m *GetReply) appendFields(buffer []byte) []byte {
	buffer = appendIntegers(buffer, uint64(m.Availability), uint64(m.BacklogMilliseconds))

	e, envelopeStart := &m.Envelope, len(buffer)
	buffer = appendStrings(buffer, e.Checkpoint)
	buffer = appendBool(buffer, e.IsProven)
	buffer = appendIntegers(buffer, e.Number)
	if buffer = appendStrings(buffer, e.Proof, e.Hash, e.Header); e.AbsenceProof != nil || e.LeaseVersion != 0 {
		buffer = appendStrings(buffer, e.AbsenceProof)
	}
	if e.LeaseVersion != 0 {
		buffer = appendIntegers(buffer, uint64(e.LeaseVersion))
	}
	buffer = closeList(buffer, envelopeStart)

	buffer = appendLayout(buffer, m.Layout)
	buffer = appendStrings(buffer, m.Payload)
	buffer = appendIntegers(appendContacts(buffer, m.Contacts), uint64(m.ReferralKind))
	buffer = appendIntegers(appendBool(buffer, m.OmitsCheckpoint), uint64(m.PushedSize))

	// The message ends after the last optional field that is set.
	end := len(buffer)
	keepIf := func(isSet bool) {
		if isSet {
			end = len(buffer)
		}
	}
	buffer = appendStrings(buffer, m.RoundTrips)
	keepIf(m.RoundTrips != nil)
	for _, value := range [...]uint64{m.UnixTime, uint64(m.SignerGeneration), uint64(m.UplinkRate), uint64(m.SlotStart)} {
		buffer = appendIntegers(buffer, value)
		keepIf(value != 0)
	}
	buffer = appendSlotPeers(buffer, m.SlotPeers)
	keepIf(m.SlotPeers != nil)
	return buffer[:end]
}

func (m *GetReply) decodeFields(fields []byte) error {
	r := fieldReader{rest: fields}
	readInteger(&r, &m.Availability)
	readInteger(&r, &m.BacklogMilliseconds)

	e, list := &m.Envelope, r.readList()
	e.Checkpoint, e.IsProven = list.readString(), list.readUint64(1) == 1
	readInteger(&list, &e.Number)
	e.Proof, e.Hash, e.Header = list.readString(), list.readString(), list.readString()
	if e.AbsenceProof = nil; list.hasMore() {
		e.AbsenceProof = list.readString()
	}
	readOptionalInteger(&list, &e.LeaseVersion)
	r.recordError(list.err)

	m.Layout, m.Payload, m.Contacts = r.readLayout(), r.readString(), r.readContacts()
	readInteger(&r, &m.ReferralKind)
	m.OmitsCheckpoint = r.readUint64(1) == 1
	readInteger(&r, &m.PushedSize)
	if m.RoundTrips = nil; r.hasMore() {
		m.RoundTrips = r.readString()
	}
	readOptionalInteger(&r, &m.UnixTime)
	readOptionalInteger(&r, &m.SignerGeneration)
	readOptionalInteger(&r, &m.UplinkRate)
	readOptionalInteger(&r, &m.SlotStart)
	if m.SlotPeers = nil; r.hasMore() {
		m.SlotPeers = readItems(&r, readSlotPeer)
	}
	return r.err
}

func appendLayout(buffer []byte, layout PayloadLayout) []byte {
	start := len(buffer)
	buffer = appendIntegers(appendStrings(buffer, layout.ManifestDigest[:]), uint64(layout.Checksum))
	sizesStart := len(buffer)
	for _, size := range layout.PartSizes {
		buffer = appendIntegers(buffer, uint64(size))
	}
	if buffer = closeList(buffer, sizesStart); layout.MissingParts != nil {
		buffer = appendStrings(buffer, layout.MissingParts)
	}
	return closeList(buffer, start)
}

func (r *fieldReader) readLayout() (layout PayloadLayout) {
	list := r.readList()
	list.copyArray(layout.ManifestDigest[:], list.readString())
	readInteger(&list, &layout.Checksum)
	layout.PartSizes = readItems(&list, readInteger[uint32])
	if list.hasMore() {
		layout.MissingParts = list.readString()
	}
	r.recordError(list.err)
	return layout
}

func appendSpans(buffer []byte, spans []Span) []byte {
	start := len(buffer)
	for _, span := range spans {
		buffer = closeList(appendIntegers(buffer, uint64(span.Offset), uint64(span.Size)), len(buffer))
	}
	return closeList(buffer, start)
}

func (r *fieldReader) readSpans() []Span {
	return readItems(r, func(list *fieldReader, span *Span) { readPair(list, &span.Offset, &span.Size) })
}

func appendAddress(buffer []byte, address Address) []byte {
	var encoded [maxAddressSize]byte
	return appendStrings(buffer, address.appendBytes(encoded[:0]))
}

func appendContact(buffer []byte, contact Contact) []byte {
	return closeList(appendAddress(appendStrings(buffer, contact.PublicKey[:]), Address{contact.Address}), len(buffer))
}

func (r *fieldReader) readContact() Contact {
	fields := r.readList()
	publicKey := fields.convertArray(fields.readString())
	var address Address
	fields.recordError(address.decodeBytes(fields.readString()))
	r.recordError(fields.err)
	return NewContact(publicKey, address.AddrPort)
}

func appendContacts(buffer []byte, contacts []Contact) []byte {
	start := len(buffer)
	for _, contact := range contacts {
		buffer = appendContact(buffer, contact)
	}
	return closeList(buffer, start)
}

func (r *fieldReader) readContacts() []Contact {
	const ipv4ContactSize = MaxContactSize - 12
	list := r.readList()
	contacts := make([]Contact, 0, min(len(list.rest)/ipv4ContactSize, MaxReferralCount))
	for list.hasMore() {
		contacts = append(contacts, list.readContact())
	}
	r.recordError(list.err)
	return contacts
}
