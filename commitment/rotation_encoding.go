package commitment

import (
	"crypto/ed25519"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
)

const (
	rotationFormatVersion = 1
	maxRotationSize       = 1 + hashSize + 4 + MaxSignerCount*(ed25519.PublicKeySize+1+maxURLSize) + MaxSignatureCount*(1+ed25519.SignatureSize)
	// MaxRotationPageSize bounds the rotations in one reply, so that it fits a datagram message beside a delta.
	MaxRotationPageSize = 16 << 10
	// MaxRotationChainSize is the greatest length of all encoded rotations of a network.
	MaxRotationChainSize = MaxRotationCount * maxRotationSize
)

func (s SignerSet) appendFields(data []byte) []byte {
	data = append(data, byte(s.Threshold), byte(len(s.Keys)))
	for _, key := range s.Keys {
		data = append(data, key...)
	}
	return data
}

func (r *Rotation) appendBody(data []byte) []byte {
	data = append(append(data, rotationFormatVersion), r.RetiredID[:]...)
	data = append(r.Successor.appendFields(data), byte(len(r.SignerURLs)))
	for _, url := range r.SignerURLs {
		data = append(append(data, byte(len(url))), url...)
	}
	return data
}

// EncodeRotations returns the concatenated binary forms of rotations.
func EncodeRotations(rotations ...*Rotation) (data []byte) {
	for _, rotation := range rotations {
		data = appendSignatures(rotation.appendBody(data), rotation.Signatures)
	}
	return data
}

// DecodeRotations is the inverse of EncodeRotations. It neither verifies
// signatures nor retains data. Errors match ErrMalformed.
func DecodeRotations(data []byte) (rotations []*Rotation, err error) {
	for input := cryptobyte.String(data); !input.Empty(); {
		r := new(Rotation)
		switch {
		case len(rotations) == MaxRotationCount:
			return nil, fmt.Errorf("%w: rotation count exceeds %d", ErrMalformed, MaxRotationCount)
		case input[0] != rotationFormatVersion:
			return nil, fmt.Errorf("%w: rotation format version %d, expected %d: this program may need an upgrade", ErrMalformed, input[0], rotationFormatVersion)
		case !input.Skip(1) || !r.readBody(&input) || !readSignatures(&input, &r.Signatures):
			return nil, fmt.Errorf("%w: rotation %d is truncated", ErrMalformed, len(rotations))
		}
		if err := r.checkLimits(); err != nil {
			return nil, err
		}
		rotations = append(rotations, r)
	}
	return rotations, nil
}

func (s *SignerSet) readFields(input *cryptobyte.String) bool {
	var threshold, count uint8
	ok := input.ReadUint8(&threshold) && input.ReadUint8(&count)
	for s.Threshold = int(threshold); ok && count > 0; count-- {
		key := make(ed25519.PublicKey, ed25519.PublicKeySize)
		ok = input.CopyBytes(key)
		s.Keys = append(s.Keys, key)
	}
	return ok
}

func (r *Rotation) readBody(input *cryptobyte.String) bool {
	var count uint8
	ok := input.CopyBytes(r.RetiredID[:]) && r.Successor.readFields(input)
	for ok = ok && input.ReadUint8(&count); ok && count > 0; count-- {
		var url cryptobyte.String
		ok = input.ReadUint8LengthPrefixed(&url)
		r.SignerURLs = append(r.SignerURLs, string(url))
	}
	return ok
}
