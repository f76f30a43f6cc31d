package wire

import "github.com/nuvola-mesh/nuvola/ledger"

// This file makes the messages of a fetch directMessages. Reflection would cost
// a mostly idle node 5% of its CPU, in cache and TLB misses.

const (
	// maxFixedSize bounds the headers, integers and hashes of each message here.
	maxFixedSize = 96
	// MaxContactSize is three one-byte headers, a key and an address.
	MaxContactSize = 3 + 32 + maxAddressSize
)

func (*Get) estimateSize() int { return maxFixedSize }

func (m *Get) appendFields(buffer []byte) []byte {
	var hash []byte
	if m.Hash != nil {
		hash = m.Hash[:]
	}
	buffer = appendIntegers(buffer, uint64(m.Kind))
	buffer = appendStrings(buffer, hash)
	return appendIntegers(buffer, m.Number, uint64(m.ReferralCount), uint64(m.Purpose))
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
	return r.err
}

func (*GetRange) estimateSize() int { return maxFixedSize }

func (m *GetRange) appendFields(buffer []byte) []byte {
	buffer = appendIntegers(buffer, uint64(m.Kind))
	buffer = appendStrings(buffer, m.ID[:])
	buffer = appendTag(buffer, m.Tag)
	buffer = appendIntegers(buffer, uint64(m.FirstChunk), uint64(m.ChunkCount), uint64(m.Purpose), uint64(m.TransferID))
	if m.CacheKey == nil {
		return appendStrings(buffer, nil)
	}
	return appendStrings(buffer, m.CacheKey[:])
}

func (m *GetRange) decodeFields(fields []byte) error {
	r := fieldReader{rest: fields}
	readInteger(&r, &m.Kind)
	m.ID = r.convertArray(r.readString())
	m.Tag = r.readTag()
	readInteger(&r, &m.FirstChunk)
	readInteger(&r, &m.ChunkCount)
	readInteger(&r, &m.Purpose)
	readInteger(&r, &m.TransferID)
	m.CacheKey = nil
	if key := r.readString(); len(key) > 0 {
		m.CacheKey = new(r.convertArray(key))
	}
	return r.err
}

func (m *GetReply) estimateSize() int {
	e := &m.Envelope
	return maxFixedSize + len(e.Checkpoint) + len(e.Proof) + len(e.Hash) + len(e.Header) + len(m.Payload) + len(m.Contacts)*MaxContactSize
}

func (m *GetReply) appendFields(buffer []byte) []byte {
	buffer = appendIntegers(buffer, uint64(m.Availability), uint64(m.BacklogMilliseconds))

	e, envelopeStart := &m.Envelope, len(buffer)
	buffer = appendStrings(buffer, e.Checkpoint)
	buffer = appendBool(buffer, e.IsProven)
	buffer = appendIntegers(buffer, e.Number)
	buffer = closeList(appendStrings(buffer, e.Proof, e.Hash, e.Header), envelopeStart)

	buffer = appendTag(buffer, m.Tag)
	buffer = appendStrings(buffer, m.Payload)
	return appendIntegers(appendContacts(buffer, m.Contacts), uint64(m.ReferralKind))
}

func (m *GetReply) decodeFields(fields []byte) error {
	r := fieldReader{rest: fields}
	readInteger(&r, &m.Availability)
	readInteger(&r, &m.BacklogMilliseconds)

	e, list := &m.Envelope, r.readList()
	e.Checkpoint, e.IsProven = list.readString(), list.readUint64(1) == 1
	readInteger(&list, &e.Number)
	e.Proof, e.Hash, e.Header = list.readString(), list.readString(), list.readString()
	r.recordError(list.err)

	m.Tag, m.Payload, m.Contacts = r.readTag(), r.readString(), r.readContacts()
	readInteger(&r, &m.ReferralKind)
	return r.err
}

func appendTag(buffer []byte, tag PayloadTag) []byte {
	return closeList(appendIntegers(buffer, uint64(tag.Size), uint64(tag.Checksum)), len(buffer))
}

func (r *fieldReader) readTag() (tag PayloadTag) {
	list := r.readList()
	readInteger(&list, &tag.Size)
	readInteger(&list, &tag.Checksum)
	r.recordError(list.err)
	return tag
}

func appendContacts(buffer []byte, contacts []Contact) []byte {
	start := len(buffer)
	for _, contact := range contacts {
		var address [maxAddressSize]byte
		buffer = closeList(appendStrings(buffer, contact.PublicKey[:], Address{contact.Address}.appendBytes(address[:0])), len(buffer))
	}
	return closeList(buffer, start)
}

func (r *fieldReader) readContacts() []Contact {
	const ipv4ContactSize = MaxContactSize - 12
	list := r.readList()
	contacts := make([]Contact, 0, min(len(list.rest)/ipv4ContactSize, MaxReferralCount))
	for list.hasMore() {
		fields := list.readList()
		publicKey := fields.convertArray(fields.readString())
		var address Address
		fields.recordError(address.decodeBytes(fields.readString()))
		list.recordError(fields.err)
		contacts = append(contacts, NewContact(publicKey, address.AddrPort))
	}
	r.recordError(list.err)
	return contacts
}
