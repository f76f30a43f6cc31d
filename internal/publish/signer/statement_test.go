package signer

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/httpio"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
)

// replaceStatementSignature returns a current signer that sends signature for each statement.
func replaceStatementSignature(signature []byte) signerFactory {
	return func(t *testing.T, config Config) http.Handler {
		honest := followSize(300)(t, config)
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			recorder, response := httptest.NewRecorder(), new(signResponse)
			honest.ServeHTTP(recorder, request)
			_ = json.Unmarshal(recorder.Body.Bytes(), response)
			response.StatementSignature = signature
			httpio.WriteJSON(writer, recorder.Code, response)
		})
	}
}

func createSlowSigner(t *testing.T, config Config) http.Handler {
	honest := followSize(300)(t, config)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if timing.Sleep(request.Context(), statementTimeout/2) {
			honest.ServeHTTP(writer, request)
		}
	})
}

func TestStatementNeedsAThresholdAndNeverBlocksTheCheckpoint(t *testing.T) {
	current, outdated, forging := followSize(300), replaceStatementSignature(nil), replaceStatementSignature(make([]byte, 64))
	for name, test := range map[string]struct {
		signers      []signerFactory
		hasStatement bool
		duration     time.Duration
	}{
		"one paused":                {[]signerFactory{createPausedSigner, current, current, current}, true, 0},
		"the fastest one forges":    {[]signerFactory{forging, current, current, createSlowSigner}, true, statementTimeout / 2},
		"one forges, one is paused": {[]signerFactory{forging, current, current, createPausedSigner}, false, statementTimeout},
		"earlier release":           {[]signerFactory{outdated, outdated, outdated, createPausedSigner}, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				collector, startTime := connectSigners(t, test.signers...), time.Now()
				signed, err := collector.CollectCheckpoint(t.Context())
				expectError(t, err, nil)
				if (signed.Statement != nil) != test.hasStatement || time.Since(startTime) != test.duration {
					t.Fatalf("statement is %v after %v, expected presence %t after %v", signed.Statement, time.Since(startTime), test.hasStatement, test.duration)
				}
				if test.hasStatement {
					expectError(t, collector.signers.GetPolicy().VerifyStatement(signed.Checkpoint, signed.Statement), nil)
				}
			})
		})
	}
}

func TestSignerNoticesAReorganizationOfEqualLengthAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, configs := createConfigs(t)
		setChain(configs[0], buildChain(hashes, 300))
		s, _ := startService(t, configs[0])
		synctest.Wait()
		forked := slices.Concat(hashes[:313], otherHashes)
		setChain(configs[0], buildChain(forked, 300))
		expectDecision(t, s, buildProposal(forked[:300], forked[300:310], forked[310:315]...), nil)
	})
}
