package commitment

import (
	"crypto/ed25519"
	"encoding/binary"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
)

const (
	// formatVersion is the first byte of a checkpoint. It also versions the delta
	// that contains the checkpoint.
	formatVersion = 2
	// hashPrefixSize bytes of each unconfirmed hash are in a checkpoint of format 1.
	hashPrefixSize = 8
	hashSize       = len(Hash{})
	// minCheckpointSize is the length without unconfirmed hashes and signatures.
	minCheckpointSize = 1 + 8 + 32 + 8 + 2 + 32 + 1 + 1
	// MaxCheckpointSize is the greatest length of an encoded checkpoint.
	MaxCheckpointSize = minCheckpointSize + PendingConfirmations*32 + MaxSignatureCount*(1+ed25519.SignatureSize)
)

func (c *Checkpoint) appendBody(data []byte) []byte {
	version := byte(formatVersion)
	if c.isVersion1 {
		version = 1
	}
	data = append(data, version)
	data = binary.BigEndian.AppendUint64(data, c.Size)
	data = append(data, c.Root[:]...)
	data = binary.BigEndian.AppendUint64(data, uint64(c.Time))
	data = binary.BigEndian.AppendUint16(data, c.PendingCount)
	data = append(data, c.PendingRoot[:]...)
	data = append(data, byte(len(c.Unconfirmed)+len(c.hashPrefixes)/hashPrefixSize))
	return append(AppendHashes(data, c.Unconfirmed), c.hashPrefixes...)
}

// Encode returns the binary form of the checkpoint.
func (c *Checkpoint) Encode() []byte {
	data := appendSignatures(c.appendBody(make([]byte, 0, MaxCheckpointSize)), c.Signatures)
	return data[:len(data):len(data)]
}

func appendSignatures(data []byte, signatures []Signature) []byte {
	data = append(data, byte(len(signatures)))
	for _, signature := range signatures {
		data = append(append(data, signature.SignerIndex), signature.Bytes[:]...)
	}
	return data
}

// DecodeCheckpoint parses exactly one checkpoint, without verifying signatures
// or retaining data. Errors match ErrMalformed.
func DecodeCheckpoint(data []byte) (*Checkpoint, error) {
	if len(data) > 0 && data[0] != formatVersion && data[0] != 1 {
		return nil, fmt.Errorf("%w: checkpoint format version %d, expected %d: this program may need an upgrade", ErrMalformed, data[0], formatVersion)
	}
	input := cryptobyte.String(data)
	c := &Checkpoint{isVersion1: len(data) > 0 && data[0] == 1}
	if !input.Skip(1) || !c.readBody(&input) || !readSignatures(&input, &c.Signatures) || !input.Empty() {
		return nil, fmt.Errorf("%w: checkpoint of %d bytes is truncated or has trailing bytes", ErrMalformed, len(data))
	}
	if err := c.checkLimits(); err != nil {
		return nil, err
	}
	return c, nil
}

func (c *Checkpoint) readBody(input *cryptobyte.String) bool {
	var timestamp uint64
	var count uint8
	ok := input.ReadUint64(&c.Size) && input.CopyBytes(c.Root[:]) && input.ReadUint64(&timestamp) &&
		input.ReadUint16(&c.PendingCount) && input.CopyBytes(c.PendingRoot[:]) && input.ReadUint8(&count)
	c.Time = int64(timestamp)
	if !c.isVersion1 {
		return ok && (count == 0 || readHashes(input, uint64(count), &c.Unconfirmed))
	}
	var prefixes []byte
	ok = ok && input.ReadBytes(&prefixes, int(count)*hashPrefixSize)
	c.hashPrefixes = string(prefixes)
	return ok
}

func readSignatures(input *cryptobyte.String, signatures *[]Signature) bool {
	var count uint8
	ok := input.ReadUint8(&count)
	for ; ok && count > 0; count-- {
		var signature Signature
		ok = input.ReadUint8(&signature.SignerIndex) && input.CopyBytes(signature.Bytes[:])
		*signatures = append(*signatures, signature)
	}
	return ok
}

// Encode returns the binary form of the delta, or nil if d is nil.
func (d *Delta) Encode() []byte {
	if d == nil {
		return nil
	}
	checkpoint := d.Checkpoint.Encode()
	data := make([]byte, 0, 2+len(checkpoint)+4+2+hashSize*(len(d.TileRoots)+len(d.Hashes)))
	data = append(binary.BigEndian.AppendUint16(data, uint16(len(checkpoint))), checkpoint...)
	data = AppendHashes(binary.BigEndian.AppendUint32(data, uint32(len(d.TileRoots))), d.TileRoots)
	data = AppendHashes(binary.BigEndian.AppendUint16(data, uint16(len(d.Hashes))), d.Hashes)
	return append(data, EncodeRotations(d.Rotations...)...)
}

// DecodeDelta parses exactly one delta, without verifying it or retaining data.
// It allocates about len(data) bytes. Errors match ErrMalformed.
func DecodeDelta(data []byte) (*Delta, error) {
	var (
		input      = cryptobyte.String(data)
		checkpoint cryptobyte.String
		rootCount  uint32
		hashCount  uint16
		delta      Delta
		err        error
	)
	ok := input.ReadUint16LengthPrefixed(&checkpoint) &&
		input.ReadUint32(&rootCount) && readHashes(&input, uint64(rootCount), &delta.TileRoots) &&
		input.ReadUint16(&hashCount) && readHashes(&input, uint64(hashCount), &delta.Hashes)
	if !ok {
		return nil, fmt.Errorf("%w: delta of %d bytes is truncated", ErrMalformed, len(data))
	}
	if delta.Rotations, err = DecodeRotations(input); err != nil {
		return nil, err
	}
	if delta.Checkpoint, err = DecodeCheckpoint(checkpoint); err != nil {
		return nil, err
	}
	return &delta, nil
}

func readHashes(input *cryptobyte.String, count uint64, hashes *[]Hash) bool {
	var data []byte
	if count > uint64(len(*input)/hashSize) || !input.ReadBytes(&data, int(count)*hashSize) {
		return false
	}
	*hashes = SplitHashes(data)
	return true
}

// AppendHashes appends the concatenation of hashes to data.
func AppendHashes(data []byte, hashes []Hash) []byte {
	for index := range hashes {
		data = append(data, hashes[index][:]...)
	}
	return data
}

// SplitHashes is the inverse of AppendHashes. The caller checks the length of
// data: an incomplete last hash is ignored.
func SplitHashes(data []byte) []Hash {
	hashes := make([]Hash, len(data)/hashSize)
	for index := range hashes {
		hashes[index] = Hash(data[index*hashSize:])
	}
	return hashes
}
