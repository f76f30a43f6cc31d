package signer

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/commitment/commitmenttest"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain/chaintest"
)

var (
	hashes      = commitmenttest.GenerateHashes(1, 400)
	otherHashes = commitmenttest.GenerateHashes(2, 400)
	logger      = slog.New(slog.DiscardHandler)
)

// buildChain returns size final, 10 pending and 5 unconfirmed blocks.
func buildChain(list []commitment.Hash, size uint64) chaintest.Chain {
	return chaintest.Chain{Hashes: list[:size+15], FinalCount: size}
}

func buildProposal(final, pending []commitment.Hash, unconfirmed ...commitment.Hash) *commitment.Checkpoint {
	proposal := commitmenttest.NewSigners(0).BuildCheckpoint(final, pending, unconfirmed...)
	proposal.Signatures = nil
	return proposal
}

func expectError(t testing.TB, actual, expected error) {
	t.Helper()
	if !errors.Is(actual, expected) {
		t.Fatalf("error is %v, expected %v", actual, expected)
	}
}

// createConfigs generates the key files of a 3-of-4 network whose sources report
// buildChain(hashes, 300).
func createConfigs(t testing.TB) (*commitmenttest.Signers, []Config) {
	signers := commitmenttest.NewSigners(1).WithoutLease()
	configs := make([]Config, len(signers.Keys))
	for index := range configs {
		keyFile := filepath.Join(t.TempDir(), "signer.key")
		publicKey, err := GenerateKeyFile(keyFile)
		expectError(t, err, nil)
		signers.Network.SignerSets[0].Keys[index] = publicKey
		signers.Keys[index], err = LoadKeyFile(keyFile)
		expectError(t, err, nil)
		configs[index] = Config{
			Network: signers.Network, DataDirectory: t.TempDir(), KeyFile: keyFile,
			Source: chaintest.NewSource(buildChain(hashes, 300)), Listen: "127.0.0.1:0", Logger: logger,
		}
	}
	return signers, configs
}

func setChain(config Config, content chaintest.Chain) {
	config.Source.(*chaintest.Source).SetChain(content)
}

// startService runs a service without a listener. stop returns its error.
func startService(t testing.TB, config Config) (s *service, stop func() error) {
	s, err := openService(config)
	expectError(t, err, nil)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- s.followSource(ctx) }()
	stop = sync.OnceValue(func() error {
		defer s.closeFiles()
		cancel()
		return <-result
	})
	t.Cleanup(func() { _ = stop() })
	return s, stop
}

func expectDecision(t *testing.T, s *service, proposal *commitment.Checkpoint, expected error) {
	t.Helper()
	signature, err := s.signProposal(t.Context(), proposal)
	expectError(t, err, expected)
	if isValid := s.signers.GetPolicy().VerifySignature(proposal, signature.Signature) == nil; isValid != (expected == nil) {
		t.Fatalf("signature validity is %t with error %v", isValid, err)
	}
}

func TestSignerSignsOnlyItsOwnChain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, configs := createConfigs(t)
		s, _ := startService(t, configs[2])
		final, pending := hashes[:300], hashes[300:310]
		expectDecision(t, s, buildProposal(final, pending, hashes[310:315]...), nil)
		expectDecision(t, s, buildProposal(final, pending), nil)
		expectDecision(t, s, buildProposal(otherHashes[:300], pending), errConflict)
		expectDecision(t, s, buildProposal(final, otherHashes[:10]), errConflict)
		expectDecision(t, s, buildProposal(final, pending, hashes[7]), errConflict)
		expectDecision(t, s, buildProposal(hashes[:301], hashes[301:310]), errBehind)
		expectDecision(t, s, buildProposal(final, hashes[300:311]), errBehind)
		for _, offset := range []int64{-10_001, 10_001, 1 << 62} {
			proposal := buildProposal(final, pending)
			proposal.Time += offset
			expectDecision(t, s, proposal, errClockSkew)
		}
	})
}

func TestSignerRefusesNewTimestampOnOutdatedPrefix(t *testing.T) {
	for name, later := range map[string]chaintest.Chain{
		"more pending blocks": {Hashes: hashes[:316], FinalCount: 300},
		"more final blocks":   {Hashes: hashes[:315], FinalCount: 301},
		"source outage":       {Err: os.ErrDeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				_, configs := createConfigs(t)
				setChain(configs[0], chaintest.Chain{Hashes: hashes[:310], FinalCount: 300})
				s, stop := startService(t, configs[0])
				time.Sleep(2*time.Minute + time.Millisecond)
				setChain(configs[0], later)
				time.Sleep(commitment.MaxSignerLag - time.Second)
				expectDecision(t, s, buildProposal(hashes[:300], hashes[300:310]), nil)
				time.Sleep(2 * time.Second)
				expectDecision(t, s, buildProposal(hashes[:300], hashes[300:310]), errOutdated)
				expectError(t, stop(), nil)
				s, _ = startService(t, configs[0])
				expectDecision(t, s, buildProposal(hashes[:300], nil), errOutdated)
			})
		})
	}
}

func TestSignerUsesConfiguredClock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, configs := createConfigs(t)
		configs[0].Now = func() time.Time { return time.Now().Add(time.Hour) }
		s, _ := startService(t, configs[0])
		proposal := buildProposal(hashes[:300], hashes[300:310])
		expectDecision(t, s, proposal, errClockSkew)
		proposal.Time += time.Hour.Milliseconds()
		expectDecision(t, s, proposal, nil)
	})
}

func TestSignerWaitsForItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, configs := createConfigs(t)
		s, _ := startService(t, configs[0])
		time.AfterFunc(catchUpTimeout/2, func() { setChain(configs[0], buildChain(hashes, 301)) })
		expectDecision(t, s, buildProposal(hashes[:301], hashes[301:311]), nil)
	})
}

func TestSignedTreeOutlivesChainFiles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, configs := createConfigs(t)
		s, stop := startService(t, configs[0])
		expectDecision(t, s, buildProposal(hashes[:300], hashes[300:310]), nil)
		expectError(t, errors.Join(stop(), os.Remove(s.directory.JoinPath("chain.json"))), nil)
		expectConflictDetection(t, configs[0])
	})
}

// expectConflictDetection starts a signer whose source contradicts hashes[:300].
func expectConflictDetection(t *testing.T, config Config) {
	t.Helper()
	setChain(config, buildChain(otherHashes, 200))
	s, stop := startService(t, config)
	expectDecision(t, s, buildProposal(otherHashes[:200], otherHashes[200:210]), errStarting)
	setChain(config, buildChain(otherHashes, 300))
	expectDecision(t, s, buildProposal(otherHashes[:300], otherHashes[300:310]), errStarting)
	expectError(t, stop(), chain.ErrInvalidChain)
}

func TestSignerWithEmptyDiskChecksMesh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signers, configs := createConfigs(t)
		configs[0].FetchMeshCheckpoint = func(context.Context) (*commitment.Checkpoint, error) {
			return signers.BuildCheckpoint(hashes[:300], nil), nil
		}
		expectConflictDetection(t, configs[0])
	})
}

func TestStartingSignerWaitsWhileFreshPendingBlocksDiffer(t *testing.T) {
	for _, isReorganization := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			signers, configs := createConfigs(t)
			checkpoint, branch := signers.BuildCheckpoint(hashes[:300], hashes[300:310]), slices.Concat(hashes[:305], otherHashes[305:])
			configs[0].FetchMeshCheckpoint = func(context.Context) (*commitment.Checkpoint, error) { return checkpoint, nil }
			setChain(configs[0], buildChain(branch, 300))
			s, _ := startService(t, configs[0])
			expectDecision(t, s, buildProposal(branch[:300], branch[300:310]), errStarting)
			if isReorganization {
				time.Sleep(maxPendingWaitAge)
			} else {
				branch = hashes
				setChain(configs[0], buildChain(branch, 300))
			}
			time.Sleep(firstMeshTimeout)
			expectDecision(t, s, buildProposal(branch[:300], branch[300:310]), nil)
		})
	}
}

func TestStartingSignerFollowsOnlyAForkThatIsNewerThanTheCheckpoint(t *testing.T) {
	for headOffset, expected := range map[time.Duration]error{-time.Second: errStarting, time.Second: nil} {
		synctest.Test(t, func(t *testing.T) {
			signers, configs := createConfigs(t)
			checkpoint := signers.BuildCheckpoint(hashes[:300], hashes[300:310])
			fork := buildChain(slices.Concat(hashes[:305], otherHashes[305:]), 300)
			fork.BlockTimes = map[commitment.Hash]time.Time{fork.Hashes[len(fork.Hashes)-1]: time.UnixMilli(checkpoint.Time).Add(headOffset)}
			configs[0].FetchMeshCheckpoint = func(context.Context) (*commitment.Checkpoint, error) { return checkpoint, nil }
			setChain(configs[0], fork)
			s, _ := startService(t, configs[0])
			expectDecision(t, s, buildProposal(fork.Hashes[:300], fork.Hashes[300:310]), expected)
		})
	}
}

func TestUnreachableMeshIsCheckedLater(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signers, configs := createConfigs(t)
		mesh := make(chan *commitment.Checkpoint)
		configs[0].FetchMeshCheckpoint = func(ctx context.Context) (*commitment.Checkpoint, error) {
			select {
			case checkpoint := <-mesh:
				return checkpoint, nil
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		s, stop := startService(t, configs[0])
		time.Sleep(firstMeshTimeout)
		for _, invalid := range []*commitment.Checkpoint{nil, buildProposal(otherHashes[:5], nil), buildProposal(hashes, nil)} {
			expectDecision(t, s, buildProposal(hashes[:300], hashes[300:310]), nil)
			mesh <- invalid
		}
		mesh <- signers.BuildCheckpoint(otherHashes[:5], nil)
		synctest.Wait()
		expectError(t, stop(), chain.ErrInvalidChain)
	})
}

func TestSignatureRequiresDurableRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, configs := createConfigs(t)
		s, _ := startService(t, configs[0])
		s.signedPath = s.directory.JoinPath("missing/signed.json")
		expectDecision(t, s, buildProposal(hashes[:300], hashes[300:310]), os.ErrNotExist)
	})
}

func TestRetiredSignerRefuses(t *testing.T) {
	signers, configs := createConfigs(t)
	successors := commitmenttest.NewSigners(2).Network.SignerSets[0]
	successors.FromSize = 305
	signers.Network.SignerSets = append(signers.Network.SignerSets, successors)
	s, _ := startService(t, configs[0])
	expectDecision(t, s, buildProposal(hashes[:300], hashes[300:310]), errNotMember)
}

func TestRunReportsInvalidKeyAndSource(t *testing.T) {
	_, configs := createConfigs(t)
	configs[0].Network = commitmenttest.NewSigners(2).Network
	if err := Run(t.Context(), configs[0]); err == nil || !strings.Contains(err.Error(), "is in no signer set") {
		t.Errorf("error for a foreign key is %v", err)
	}
	setChain(configs[1], chaintest.Chain{Hashes: hashes, FinalCount: 401, MissingCount: 1})
	expectError(t, Run(t.Context(), configs[1]), chain.ErrInvalidChain)
}

func TestHandlerResponses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, configs := createConfigs(t)
		s, _ := startService(t, configs[0])
		handler := newHandler(s)
		for _, test := range []struct {
			method, path string
			body         []byte
			statusCode   int
			expected     string
		}{
			{http.MethodPost, signPath, buildProposal(hashes[:300], hashes[300:310]).Encode(), 200, `"signature"`},
			{http.MethodPost, signPath, buildProposal(hashes, nil).Encode(), 409, `"committed_count":310`},
			{http.MethodPost, signPath, buildProposal(hashes[:9], nil).Encode(), 410, "not known to be current"},
			{http.MethodPost, signPath, bytes.Repeat([]byte{1}, 1<<20), 400, "malformed"},
			{http.MethodGet, "/status", nil, 200, `"ready":true`},
			{http.MethodGet, "/metrics", nil, 200, `nuvola_signer_requests_total{outcome="behind"} 1`},
		} {
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, httptest.NewRequest(test.method, test.path, bytes.NewReader(test.body)))
			if response.Code != test.statusCode || !strings.Contains(response.Body.String(), test.expected) {
				t.Errorf("%s returned %d %s, expected %d with %s", test.path, response.Code, response.Body, test.statusCode, test.expected)
			}
		}
	})
}
