package gateway

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
)

// relayingBackend returns pieces with the lease version of another node.
type relayingBackend struct{ Backend }

func (relayingBackend) GetState() *commitment.State { return new(commitment.State) }

func (relayingBackend) FetchReply(context.Context, content.Key, func(fetch.Segment)) (*content.Reply, error) {
	return &content.Reply{Envelope: content.Envelope{LeaseVersion: 99}}, nil
}

func TestRepliesShowOnlyTheOwnLeaseOfANodeThatHasCaughtUp(t *testing.T) {
	first := commitmenttest.NewSigners(1)
	renewed := first.Renew(nil, commitmenttest.DefaultExpiry).Network
	for _, test := range []struct {
		path            string
		policy          commitment.Policy
		isSyncing       bool
		expectedStatus  int
		expectedVersion uint32
		expectedPayload []byte
	}{
		{"/v1/lease/1", renewed.Policy(), false, http.StatusOK, 2, renewed.Lease.Encode()},
		{"/v1/lease/2", renewed.Policy(), false, http.StatusOK, 2, nil},
		{"/v1/checkpoint", renewed.Policy(), false, http.StatusOK, 2, nil},
		{"/v1/header/0", renewed.Policy(), false, http.StatusOK, 2, nil},
		{"/v1/header/0", renewed.Policy(), true, http.StatusOK, 0, nil},
		{"/v1/lease/0", renewed.Policy().WithoutLease(), false, http.StatusOK, 0, nil},
		{"/v1/lease/1", renewed.Policy(), true, http.StatusTooManyRequests, 0, nil},
		{"/v1/lease/4294967296", renewed.Policy(), false, http.StatusBadRequest, 0, nil},
	} {
		response := httptest.NewRecorder()
		New(Config{
			Backend: relayingBackend{}, PrivateKey: make(ed25519.PrivateKey, ed25519.PrivateKeySize),
			Signers: commitment.NewPolicyTracker(test.policy, nil), IsCaughtUp: func() bool { return !test.isSyncing },
		}).ServeHTTP(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, test.path, nil))
		if response.Code != test.expectedStatus {
			t.Errorf("%s: status is %d, expected %d", test.path, response.Code, test.expectedStatus)
		}
		if response.Code != http.StatusOK {
			continue
		}
		reply, err := content.DecodeReply(response.Body.Bytes())
		if err != nil || reply.Envelope.LeaseVersion != test.expectedVersion ||
			!bytes.Equal(reply.Payload, test.expectedPayload) {
			t.Errorf(
				"%s: got %+v and error %v, expected version %d and payload %x",
				test.path,
				reply,
				err,
				test.expectedVersion,
				test.expectedPayload,
			)
		}
	}
}
