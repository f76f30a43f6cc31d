package signer

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/httpio"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain/chaintest"
)

// handlerTransport serves requests in memory, by host name.
type handlerTransport map[string]http.Handler

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	handler := h[request.URL.Host]
	if handler == nil {
		return nil, net.ErrClosed
	}
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, request)
	if err := request.Context().Err(); err != nil {
		return nil, err
	}
	return response.Result(), nil
}

// signerFactory creates the handler of one honest or faulty signer.
type signerFactory func(*testing.T, Config) http.Handler

func followChain(content chaintest.Chain) signerFactory {
	return func(t *testing.T, config Config) http.Handler {
		setChain(config, content)
		s, _ := startService(t, config)
		expectError(t, s.follower.Poll(t.Context()), nil)
		return newHandler(s)
	}
}

func followSize(size uint64) signerFactory { return followChain(buildChain(hashes, size)) }

func createDeadSigner(*testing.T, Config) http.Handler { return nil }

func createPausedSigner(*testing.T, Config) http.Handler {
	return http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
}

func createForgingSigner(*testing.T, Config) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		httpio.WriteJSON(writer, http.StatusOK, signResponse{SignerIndex: 1, Signature: make([]byte, 64)})
	})
}

// createLyingSigner reports a smaller extent in each refusal.
func createLyingSigner(*testing.T, Config) http.Handler {
	var requestCount atomic.Uint64
	return http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		httpio.WriteJSON(writer, http.StatusConflict, signResponse{Time: time.Now().UnixMilli(), Extent: buildExtent(300 - requestCount.Add(1))})
	})
}

func buildExtent(size uint64) chain.Extent {
	return chain.Extent{FinalCount: size, CommittedCount: size + 10, BlockCount: size + 15}
}

// createCollector returns the collector of a bridge at buildExtent(300).
func createCollector(t *testing.T, config Config, signerURLs []string) *Collector {
	follower, err := chain.Open(chain.Config{Directory: t.TempDir(), Source: chaintest.NewSource(buildChain(hashes, 300)), Logger: logger})
	expectError(t, err, nil)
	t.Cleanup(func() { follower.Close() })
	expectError(t, follower.Poll(t.Context()), nil)
	return NewCollector(commitment.NewPolicyTracker(config.Network.Policy(), nil), signerURLs, follower)
}

func connectSigners(t *testing.T, factories ...signerFactory) *Collector {
	_, configs := createConfigs(t)
	transport := handlerTransport{}
	var signerURLs []string
	for index, createSigner := range factories {
		host := fmt.Sprintf("signer%d.test", index)
		transport[host] = createSigner(t, configs[index])
		signerURLs = append(signerURLs, "http://"+host)
	}
	collector := createCollector(t, configs[0], signerURLs)
	collector.httpClient.Transport = transport
	synctest.Wait()
	return collector
}

func TestCollectorFindsLargestAgreedPrefix(t *testing.T) {
	current, forked := followSize(300), followChain(buildChain(slices.Concat(hashes[:313], otherHashes), 300))
	const fallbackTime = catchUpTimeout + fallbackDelay
	for name, test := range map[string]struct {
		signers  []signerFactory
		expected chain.Extent
		// maxDuration is on the simulated clock.
		maxDuration time.Duration
	}{
		"dead":              {[]signerFactory{createDeadSigner, current, current, current}, buildExtent(300), 0},
		"paused":            {[]signerFactory{createPausedSigner, current, current, current}, buildExtent(300), 0},
		"forging":           {[]signerFactory{createForgingSigner, current, current, current}, buildExtent(300), 0},
		"lying":             {[]signerFactory{createLyingSigner, current, current, current}, buildExtent(300), 0},
		"two heights":       {[]signerFactory{followSize(297), advanceTo(298), advanceTo(300), advanceTo(305)}, buildExtent(298), fallbackTime},
		"paused and behind": {[]signerFactory{createPausedSigner, advanceTo(298), advanceTo(300), advanceTo(300)}, buildExtent(298), fallbackTime},
		"lying and behind":  {[]signerFactory{createLyingSigner, advanceTo(291), advanceTo(300), advanceTo(300)}, buildExtent(291), 4 * fallbackDelay},
		"forked heads":      {[]signerFactory{forked, forked, current, current}, chain.Extent{FinalCount: 300, CommittedCount: 310, BlockCount: 310}, fallbackDelay},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				collector, startTime := connectSigners(t, test.signers...), time.Now()
				checkpoint, err := collector.CollectCheckpoint(t.Context())
				expectError(t, err, nil)
				_, err = collector.follower.BuildState(collector.signers.GetPolicy(), checkpoint.Checkpoint)
				expectError(t, err, nil)
				if extent := chain.GetCheckpointExtent(checkpoint.Checkpoint); extent != test.expected || time.Since(startTime) > test.maxDuration {
					t.Errorf("collected %+v in %s, expected %+v within %s", extent, time.Since(startTime), test.expected, test.maxDuration)
				}
			})
		})
	}
}

// advanceTo creates a signer whose source has just advanced from 290 to size.
func advanceTo(size uint64) signerFactory {
	return func(t *testing.T, config Config) http.Handler {
		defer setChain(config, buildChain(hashes, size))
		return followSize(290)(t, config)
	}
}

func TestCollectorCountsDistinctKeysAndNamesFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		collector := connectSigners(t, followSize(300), followSize(300), createPausedSigner, followSize(350))
		collector.configuredURLs = append(collector.configuredURLs, collector.configuredURLs[0]+"/")
		_, err := collector.CollectCheckpoint(t.Context())
		expectError(t, err, ErrBelowThreshold)
		for _, expected := range []string{"signer1.test: signed", "signer2.test: ", "signer3.test: HTTP status 410"} {
			if !strings.Contains(err.Error(), expected) {
				t.Errorf("error %q does not contain %q", err, expected)
			}
		}
	})
}

func TestCollectorAdoptsSignersClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		collector := connectSigners(t, followSize(300), followSize(300), followSize(300))
		signerTime := time.Now()
		collector.lastTime.Store(signerTime.Add(time.Hour).UnixMilli())
		if checkpoint, err := collector.CollectCheckpoint(t.Context()); err != nil || checkpoint.Time != signerTime.UnixMilli() {
			t.Errorf("CollectCheckpoint = %+v, %v, expected time %d", checkpoint, err, signerTime.UnixMilli())
		}
	})
}

func TestCollectorOverHTTPIgnoresRedirects(t *testing.T) {
	_, configs := createConfigs(t)
	startServer := func(handler http.Handler) string {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		return server.URL
	}
	var signerURLs []string
	for _, config := range configs[:3] {
		signerURLs = append(signerURLs, startServer(followSize(300)(t, config)))
	}
	_, err := createCollector(t, configs[0], signerURLs).CollectCheckpoint(t.Context())
	expectError(t, err, nil)
	signerURLs[0] = startServer(http.RedirectHandler(signerURLs[0]+signPath, http.StatusTemporaryRedirect))
	_, err = createCollector(t, configs[0], signerURLs).CollectCheckpoint(t.Context())
	expectError(t, err, ErrBelowThreshold)
}

func TestCollectorSpreadsRotationThatOneSignerHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signers, configs := createConfigs(t)
		policy, transport := signers.Network.Policy(), handlerTransport{}
		rotation := &commitment.Rotation{RetiredID: policy.ComputeCurrentID(), Successor: commitment.SignerSet{Threshold: 4, Keys: policy.GetCurrentSet().Keys}}
		for index, config := range configs {
			host := fmt.Sprintf("signer%d.test", index)
			transport[host], rotation.SignerURLs = followSize(300)(t, config), append(rotation.SignerURLs, "http://"+host)
		}
		signers.SignRotation(rotation)
		publisher, collector := createCollector(t, configs[0], nil), createCollector(t, configs[0], rotation.SignerURLs[:1])
		publisher.httpClient.Transport, collector.httpClient.Transport = transport, transport
		expectError(t, publisher.signers.Extend([]*commitment.Rotation{rotation}), nil)
		expectError(t, publisher.ExchangePolicy(t.Context(), rotation.SignerURLs[0]), nil)
		synctest.Wait()

		checkpoint, err := collector.CollectCheckpoint(t.Context())
		expectError(t, err, nil)
		for _, config := range configs {
			stored, err := LoadPolicy(policy, config.DataDirectory)
			expectError(t, err, nil)
			expectError(t, stored.Verify(checkpoint.Checkpoint), nil)
		}
		expectError(t, policy.Verify(checkpoint.Checkpoint), commitment.ErrSignature)
	})
}
