package signer

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/nuvola-mesh/nuvola/commitment"
)

func TestSignersRefuseRotationToMistypedKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signers, configs := createConfigs(t)
		policy, transport := signers.Network.Policy(), handlerTransport{}
		keys := slices.Clone(policy.GetCurrentSet().Keys)
		for _, index := range []int{2, 3} {
			keys[index] = slices.Clone(keys[index])
			keys[index][5] ^= 0x10
		}
		rotation := &commitment.Rotation{RetiredID: policy.ComputeCurrentID(), Successor: commitment.SignerSet{Threshold: 3, Keys: keys}}
		for index, config := range configs {
			host := fmt.Sprintf("signer%d.test", index)
			transport[host], rotation.SignerURLs = followSize(300)(t, config), append(rotation.SignerURLs, "http://"+host)
		}
		signers.SignRotation(rotation)
		formatProof := func(signerIndex, keyIndex int) string {
			message := append([]byte("nuvola key proof\n"), rotation.Successor.ComputeID(policy.NetworkID).Bytes()...)
			return fmt.Sprintf("&key_proof=%02x%x", signerIndex, ed25519.Sign(signers.Keys[keyIndex], message))
		}
		valid := formatProof(0, 0) + formatProof(1, 1)
		for query, expected := range map[string]int{
			"": http.StatusPreconditionRequired, valid: http.StatusPreconditionRequired,
			valid + formatProof(1, 1): http.StatusPreconditionRequired, valid + formatProof(2, 2): http.StatusPreconditionRequired,
			valid + formatProof(200, 2): http.StatusPreconditionRequired, valid + "&key_proof=02": http.StatusBadRequest,
		} {
			response := httptest.NewRecorder()
			transport["signer0.test"].ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, rotationsPath+"?"+query, bytes.NewReader(commitment.EncodeRotations(rotation))))
			if response.Code != expected {
				t.Errorf("query %q gives status %d, expected %d", query, response.Code, expected)
			}
		}

		publisher, collector := createCollector(t, configs[0], nil), createCollector(t, configs[0], rotation.SignerURLs)
		publisher.httpClient.Transport, collector.httpClient.Transport = transport, transport
		expectError(t, publisher.signers.Extend([]*commitment.Rotation{rotation}), nil)
		if err := publisher.ExchangePolicy(t.Context(), rotation.SignerURLs[1]); err == nil {
			t.Error("the exchange of the rotation succeeded")
		}
		checkpoint, err := collector.CollectCheckpoint(t.Context())
		expectError(t, err, nil)
		expectError(t, policy.Verify(checkpoint.Checkpoint), nil)
	})
}
