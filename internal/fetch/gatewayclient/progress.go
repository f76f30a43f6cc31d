package gatewayclient

import (
	"cmp"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/content"
)

// verificationInterval spares most responses a second verification, and leaves a segment time to arrive within maxDeferral.
const verificationInterval = maxDeferral / 3

// progressVerifier tells a long response from an endless false one. It only defers
// hedges: Query.Accept still verifies the whole reply.
type progressVerifier struct {
	key    content.Key
	anchor content.Anchor
	// The response omits the first omittedSize bytes of the segments.
	omittedSize int

	manifest   *content.Manifest
	nextIndex  int
	hasFailed  bool
	verifiedAt time.Time
}

// verifyNewSegments reports whether received, the response so far, has a valid segment that no earlier call has seen.
func (v *progressVerifier) verifyNewSegments(received []byte) bool {
	if v.verifiedAt = cmp.Or(v.verifiedAt, time.Now()); time.Since(v.verifiedAt) < verificationInterval {
		return false
	}
	envelope, payload := splitReplyPrefix(received)
	if v.manifest == nil && !v.hasFailed {
		if _, err := content.ParseManifest(v.key.Kind, payload); err != nil {
			return false
		}
		v.hasFailed = v.verifyManifest(envelope, payload) != nil
	}
	firstIndex := v.nextIndex
	for ; !v.hasFailed && v.nextIndex < len(v.manifest.Segments); v.nextIndex++ {
		segment := v.manifest.Segments[v.nextIndex]
		start := segment.Offset - v.omittedSize
		if start < 0 || start+segment.Size > len(payload) {
			break
		}
		_, err := v.manifest.VerifySegment(v.nextIndex, payload[start:][:segment.Size])
		v.hasFailed, v.verifiedAt = err != nil, time.Now()
	}
	return !v.hasFailed && v.nextIndex > firstIndex
}

func (v *progressVerifier) verifyManifest(encodedEnvelope, payload []byte) error {
	var envelope content.Envelope
	if err := rlp.DecodeBytes(encodedEnvelope, &envelope); err != nil {
		return err
	}
	evidence, err := content.VerifyEnvelope(v.anchor, v.key, &envelope)
	if err == nil {
		v.manifest, err = evidence.VerifyManifest(payload)
	}
	return err
}
