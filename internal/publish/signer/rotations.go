package signer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/base/atomicfile"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// rotationsFileName holds the encoded rotations that a signer or bridge has seen.
	rotationsFileName = "rotations"
	// exchangeTimeout bounds a request to a signer outside a collection.
	exchangeTimeout = 5 * time.Second
	// maxLargeBodyCount bounds the memory of requests with more than a page of rotations.
	maxLargeBodyCount = 16
)

var errBusy = errors.New("too many large requests are in progress")

// LoadPolicy returns policy after the rotations in the data directory of a signer or bridge.
func LoadPolicy(policy commitment.Policy, directory string) (commitment.Policy, error) {
	path, signers := filepath.Join(directory, rotationsFileName), commitment.NewPolicyTracker(policy.WithoutLease(), nil)
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = signers.ExtendEncoded(encoded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return policy, fmt.Errorf("load %s: %w", path, err)
	}
	return signers.GetPolicy(), nil
}

// OpenPolicyTracker returns a tracker that starts from LoadPolicy, and stores each rotation in directory.
func OpenPolicyTracker(policy commitment.Policy, directory string, logger *slog.Logger) (*commitment.PolicyTracker, error) {
	policy, err := LoadPolicy(policy, directory)
	var signers *commitment.PolicyTracker
	signers = commitment.NewPolicyTracker(policy, func(rotated commitment.Policy) {
		if err := signers.CheckConflict(); err != nil {
			logger.Error("keeping the first of two rotations", "error", err)
		}
		logger.Info("adopted a signer rotation", "signer_set", rotated.ComputeCurrentID())
		if err := atomicfile.Write(filepath.Join(directory, rotationsFileName), commitment.EncodeRotations(rotated.Rotations...), 0o644); err != nil {
			logger.Error("storing the rotation failed", "error", err)
		}
	})
	return signers, err
}

// ListURLs returns configured, and the other valid URLs of the policy's latest rotation.
func ListURLs(policy commitment.Policy, configured []string) []string {
	urls := slices.Clone(configured)
	for _, rotation := range policy.Rotations[max(len(policy.Rotations)-1, 0):] {
		for _, text := range rotation.SignerURLs {
			if url, err := network.ParseURL(text); err == nil && !slices.Contains(urls, url) {
				urls = append(urls, url)
			}
		}
	}
	return urls
}

func postRequest(ctx context.Context, httpClient *http.Client, signerURL, path string, body []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimRight(signerURL, "/")+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", binaryContentType)
	// A nil value is not sent, but lets net/http retry on a stale idle connection.
	request.Header["Idempotency-Key"] = nil
	return httpClient.Do(request)
}

// ExchangeRotations gives the signer at signerURL the collector's rotations, and adopts those that it has.
// It needs no follower.
func (c *Collector) ExchangeRotations(ctx context.Context, signerURL string) error {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	policy := c.signers.GetPolicy()
	err := c.postRotations(ctx, signerURL, policy, nil)
	if !errors.Is(err, errKeyProofsRequired) {
		return err
	}
	proofs, err := c.CollectKeyProofs(ctx, policy)
	if err != nil {
		return err
	}
	return c.postRotations(ctx, signerURL, policy, proofs)
}

func (c *Collector) postRotations(ctx context.Context, signerURL string, policy commitment.Policy, proofs []commitment.Signature) error {
	response, err := postRequest(ctx, c.httpClient, signerURL, rotationsPath+"?"+encodeKeyProofs(proofs), commitment.EncodeRotations(policy.Rotations...))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusPreconditionRequired {
		return errKeyProofsRequired
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s has HTTP status %d", rotationsPath, response.StatusCode)
	}
	rotations, err := readRotations(response.Body)
	if err != nil {
		return err
	}
	return c.signers.Extend(rotations)
}

func readRotations(body io.Reader) ([]*commitment.Rotation, error) {
	encoded, err := io.ReadAll(io.LimitReader(body, int64(commitment.MaxRotationChainSize)))
	if err != nil {
		return nil, err
	}
	return commitment.DecodeRotations(encoded)
}

// serveRotations needs no authentication, because rotations and key proofs carry their own.
func (s *service) serveRotations(writer http.ResponseWriter, request *http.Request) {
	switch err := s.adoptRotations(request); {
	case errors.Is(err, errKeyProofsRequired):
		http.Error(writer, err.Error(), http.StatusPreconditionRequired)
	case errors.Is(err, errBusy):
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusBadRequest)
	default:
		writer.Header().Set("Content-Type", binaryContentType)
		_, _ = writer.Write(commitment.EncodeRotations(s.signers.GetPolicy().Rotations...))
	}
}

// adoptRotations requires key proofs only of the last set. Each earlier one has signed its successor.
func (s *service) adoptRotations(request *http.Request) error {
	if request.ContentLength < 0 || request.ContentLength > commitment.MaxRotationPageSize {
		if !s.largeBodyTokens.TryAcquire(1) {
			return errBusy
		}
		defer s.largeBodyTokens.Release(1)
	}
	rotations, err := readRotations(request.Body)
	if err != nil {
		return err
	}
	current := s.signers.GetPolicy()
	rotated, err := current.Extend(rotations)
	if err != nil || len(rotated.Rotations) == len(current.Rotations) {
		return err
	}
	proofs, err := decodeKeyProofs(request.URL.Query())
	if err != nil {
		return err
	}
	if err := rotated.GetCurrentSet().CheckKeyProofs(rotated.NetworkID, proofs); err != nil {
		return fmt.Errorf("%w: %w", errKeyProofsRequired, err)
	}
	return s.signers.Extend(rotated.Rotations)
}
