package gatewayclient

import (
	"bytes"
	"errors"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/content"
)

// leadingSegments is the unverified start of a payload, which the next peer need not send.
type leadingSegments struct {
	count int
	// data is the manifest of manifestSize bytes, and then count segments.
	data         []byte
	manifestSize int
}

// splitReplyPrefix returns nil unless received, the first bytes of an encoded content.Reply, reaches the payload.
func splitReplyPrefix(received []byte) (envelope, payload []byte) {
	reader := bytes.NewReader(received)
	stream := rlp.NewStream(reader, MaxControlSize+content.MaxPayloadSize)
	_, listErr := stream.List()
	_, envelopeSize, kindErr := stream.Kind()
	if listErr != nil || kindErr != nil || envelopeSize > MaxControlSize {
		return nil, nil
	}
	envelope, envelopeErr := stream.Raw()
	if _, _, kindErr = stream.Kind(); envelopeErr != nil || kindErr != nil {
		return nil, nil
	}
	return envelope, received[len(received)-reader.Len():]
}

// extend adds the whole segments in received, the first bytes of an encoded content.Reply that omits s.
func (s leadingSegments) extend(kind content.Kind, received []byte) (found leadingSegments) {
	_, payload := splitReplyPrefix(received)
	rest, hasSameManifest := bytes.CutPrefix(payload, s.data[:s.manifestSize])
	if !hasSameManifest {
		return s
	}
	payload = slices.Concat(s.data, rest)
	manifest, err := content.ParseManifest(kind, payload)
	if err != nil {
		return found
	}
	for index, segment := range manifest.Segments {
		if end := segment.Offset + segment.Size; end <= len(payload) {
			found = leadingSegments{index + 1, payload[:end], manifest.Size}
		}
	}
	return found
}

// completeReply inserts the segments into a reply that omits them.
func (s leadingSegments) completeReply(encoded []byte) ([]byte, error) {
	reply, err := content.DecodeReply(encoded)
	if err != nil {
		return nil, err
	}
	rest, hasSameManifest := bytes.CutPrefix(reply.Payload, s.data[:s.manifestSize])
	if !hasSameManifest {
		return nil, errors.New("the manifest differs from that of the leading segments")
	}
	reply.Payload = slices.Concat(s.data, rest)
	return reply.Encode(), nil
}
