package fetch

import "github.com/nuvola-mesh/nuvola/content"

// admitManifest reports whether the segments of manifest may be decoded.
func (r *Request) admitManifest(manifest *content.Manifest) bool {
	return r.AdmitPayload == nil || r.AdmitPayload(manifest.PayloadSize, manifest.GetDecodedSize())
}

// admitWholePayload is admitManifest for a payload that has arrived in one reply.
// It admits an invalid manifest, whose verification then fails before anything is decoded.
func (r *Request) admitWholePayload(payload []byte) bool {
	if r.AdmitPayload == nil || len(payload) == 0 {
		return true
	}
	manifest, err := content.ParseManifest(r.Key.Kind, payload)
	return err != nil || r.admitManifest(manifest)
}
