package signer

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
)

// createFuzzSigner returns the handler of a ready signer with a stopped clock, and a proposal that it signs.
func createFuzzSigner(f *testing.F) (http.Handler, commitment.Policy, *commitment.Checkpoint) {
	_, configs := createConfigs(f)
	now := time.Unix(1_800_000_000, 0)
	configs[0].Now = func() time.Time { return now }
	s, err := openService(configs[0])
	expectError(f, err, nil)
	f.Cleanup(s.closeFiles)
	expectError(f, s.follower.Poll(f.Context()), nil)
	expectError(f, s.runStartupChecks(f.Context()), nil)
	extent := s.follower.GetExtent()
	proposal := buildProposal(hashes[:extent.FinalCount], hashes[extent.FinalCount:extent.CommittedCount], hashes[extent.CommittedCount:extent.BlockCount]...)
	proposal.Time = now.UnixMilli()
	return newHandler(s), s.signers.GetPolicy(), proposal
}

// postProposal uses a canceled context, so that a refusal does not wait for the source.
func postProposal(handler http.Handler, body []byte) *httptest.ResponseRecorder {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodPost, signPath, bytes.NewReader(body)))
	return response
}

// FuzzSignRequest checks that a signer signs nothing but a prefix of its own chain.
func FuzzSignRequest(f *testing.F) {
	handler, _, valid := createFuzzSigner(f)
	f.Add(valid.Encode())
	f.Add(buildProposal(otherHashes[:300], nil).Encode())
	f.Fuzz(func(t *testing.T, body []byte) {
		recorder := postProposal(handler, body)
		var response signResponse
		expectError(t, json.Unmarshal(recorder.Body.Bytes(), &response), nil)
		if recorder.Code != http.StatusOK {
			if recorder.Code >= http.StatusInternalServerError || response.Signature != nil || bytes.Equal(body, valid.Encode()) {
				t.Fatalf("got status %d and %s", recorder.Code, recorder.Body)
			}
			return
		}
		signed, err := commitment.DecodeCheckpoint(body)
		expectError(t, err, nil)
		committedCount := signed.CommittedCount()
		expected := buildProposal(hashes[:signed.Size], hashes[signed.Size:committedCount], hashes[committedCount:][:len(signed.Unconfirmed)]...)
		expected.Time = signed.Time
		if !bytes.Equal(body, expected.Encode()) || signed.Time < valid.Time-10_000 || signed.Time > valid.Time+10_000 {
			t.Fatalf("signed %+v, expected %+v near time %d", signed, expected, valid.Time)
		}
	})
}

// FuzzSignResponse checks that a bridge accepts no signature but the signer's own.
func FuzzSignResponse(f *testing.F) {
	handler, policy, proposal := createFuzzSigner(f)
	validBody := postProposal(handler, proposal.Encode()).Body.Bytes()
	var valid signResponse
	expectError(f, json.Unmarshal(validBody, &valid), nil)
	f.Add(uint8(0), validBody)
	f.Add(uint8(209), postProposal(handler, nil).Body.Bytes())
	f.Fuzz(func(t *testing.T, statusOffset uint8, body []byte) {
		collector := NewCollector(commitment.NewPolicyTracker(policy, nil), nil, nil)
		collector.httpClient.Transport = handlerTransport{"signer.test": http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusOK + int(statusOffset))
			_, _ = writer.Write(body)
		})}
		signature, err := (&collection{Collector: collector, policy: policy}).requestSignature(t.Context(), "http://signer.test", &round{proposal: proposal})
		if err == nil && !bytes.Equal(signature.Bytes[:], valid.Signature) || err != nil && statusOffset == 0 && bytes.Equal(body, validBody) {
			t.Fatalf("got signature %x and error %v", signature.Bytes, err)
		}
	})
}
