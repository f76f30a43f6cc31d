package commitment

import (
	"encoding/binary"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
)

const (
	leaseFormatVersion = 1
	// MaxLeaseSize lets a lease share a datagram message with a page of rotations and a delta.
	// It admits about 17 successions of 3 root keys.
	MaxLeaseSize = 5 << 10
)

func checkLeaseSize(size int) error {
	if size > MaxLeaseSize {
		return fmt.Errorf("%w: lease of %d bytes exceeds the limit of %d", ErrMalformed, size, MaxLeaseSize)
	}
	return nil
}

func (l *Lease) appendBody(data []byte) []byte {
	var rotatedFlag byte
	if l.IsRotated {
		rotatedFlag = 1
	}
	data = append(append(data, leaseFormatVersion), l.NetworkID[:]...)
	data = binary.BigEndian.AppendUint32(data, l.Version)
	data = binary.BigEndian.AppendUint64(data, uint64(l.Expiry))
	data = l.Signers.appendFields(append(data, rotatedFlag))
	data = append(l.Tree.appendFields(data), byte(len(l.Successions)))
	for _, succession := range l.Successions {
		data = appendSignatures(succession.Successor.appendFields(data), succession.Signatures)
	}
	return data
}

// Encode returns the binary form of the lease, or nil if l is nil.
func (l *Lease) Encode() []byte {
	if l == nil {
		return nil
	}
	return appendSignatures(l.appendBody(nil), l.Signatures)
}

// DecodeLease parses exactly one lease, without verifying signatures or retaining data. Errors match ErrMalformed.
func DecodeLease(data []byte) (*Lease, error) {
	if err := checkLeaseSize(len(data)); err != nil {
		return nil, err
	}
	if len(data) > 0 && data[0] != leaseFormatVersion {
		return nil, fmt.Errorf("%w: lease format version %d, expected %d: this program may need an upgrade",
			ErrMalformed, data[0], leaseFormatVersion)
	}
	input := cryptobyte.String(data)
	lease := new(Lease)
	if !input.Skip(1) || !lease.readBody(&input) || !readSignatures(&input, &lease.Signatures) || !input.Empty() {
		return nil, fmt.Errorf("%w: lease of %d bytes is truncated, or has an invalid field or trailing bytes",
			ErrMalformed, len(data))
	}
	if err := lease.checkLimits(); err != nil {
		return nil, err
	}
	return lease, nil
}

func (l *Lease) readBody(input *cryptobyte.String) bool {
	var expiry uint64
	var rotatedFlag, successionCount uint8
	ok := input.CopyBytes(l.NetworkID[:]) && input.ReadUint32(&l.Version) && input.ReadUint64(&expiry) &&
		input.ReadUint8(&rotatedFlag) && rotatedFlag <= 1 && l.Signers.readFields(input) &&
		l.Tree.readFields(input) && input.ReadUint8(&successionCount)
	l.Expiry = int64(expiry)
	l.IsRotated = rotatedFlag == 1
	for ; ok && successionCount > 0; successionCount-- {
		var succession Succession
		ok = succession.Successor.readFields(input) && readSignatures(input, &succession.Signatures)
		l.Successions = append(l.Successions, succession)
	}
	return ok
}

// appendFields appends the size and the peaks, largest first.
func (t *PinnedTree) appendFields(data []byte) []byte {
	data = binary.BigEndian.AppendUint64(data, t.size)
	for level := range t.listPeakLevels() {
		data = append(data, t.peaks[level][:]...)
	}
	return data
}

func (t *PinnedTree) readFields(input *cryptobyte.String) bool {
	if !input.ReadUint64(&t.size) || t.size > MaxSize {
		return false
	}
	for level := range t.listPeakLevels() {
		if !input.CopyBytes(t.peaks[level][:]) {
			return false
		}
	}
	return true
}
