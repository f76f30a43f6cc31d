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
	// leaseFileName holds the highest lease that it has seen.
	leaseFileName = "lease"
	// exchangeTimeout bounds a request to a signer outside a collection.
	exchangeTimeout = 5 * time.Second
	// maxLargeBodyCount bounds the memory of requests with more than a page of rotations.
	maxLargeBodyCount = 16
)

var errBusy = errors.New("too many large requests are in progress")

// LoadPolicy returns policy after the lease and the rotations in the data directory of a signer or bridge.
func LoadPolicy(policy commitment.Policy, directory string) (commitment.Policy, error) {
	signers := commitment.NewPolicyTracker(policy, nil)
	adoptLease := func(encoded []byte) error { return signers.AdoptLease(encoded) }
	if err := adoptFile(filepath.Join(directory, leaseFileName), adoptLease); err != nil {
		return policy, err
	}
	err := adoptFile(filepath.Join(directory, rotationsFileName), signers.ExtendEncoded)
	return signers.GetPolicy(), err
}

// adoptFile passes the content of the file at path to adopt, if there is one.
func adoptFile(path string, adopt func([]byte) error) error {
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = adopt(encoded)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("load %s: %w", path, err)
	}
	return nil
}

// OpenPolicyTracker returns a tracker that starts from LoadPolicy, and stores each lease and rotation in directory.
func OpenPolicyTracker(policy commitment.Policy, directory string, logger *slog.Logger) (*commitment.PolicyTracker, error) {
	policy, err := LoadPolicy(policy, directory)
	var signers *commitment.PolicyTracker
	signers = commitment.NewPolicyTracker(policy, func(changed commitment.Policy) {
		if err := signers.CheckConflict(); err != nil {
			logger.Error("keeping the first of two rotations", "error", err)
		}
		logger.Info(
			"adopted a signer lease or rotation",
			"signer_set",
			changed.ComputeCurrentID(),
			"lease_version",
			changed.GetLeaseVersion(),
		)
		if err := storePolicy(changed, directory); err != nil {
			logger.Error("storing the lease or rotation failed", "error", err)
		}
	})
	return signers, err
}

// storePolicy writes the rotations first, because those have no effect without their lease.
func storePolicy(policy commitment.Policy, directory string) (err error) {
	if len(policy.Rotations) > 0 && !policy.LacksRotations() {
		err = atomicfile.Write(
			filepath.Join(directory, rotationsFileName),
			commitment.EncodeRotations(policy.Rotations...),
			0o644,
		)
	}
	if err == nil && policy.Lease != nil {
		err = atomicfile.Write(filepath.Join(directory, leaseFileName), policy.Lease.Encode(), 0o644)
	}
	return err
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

// ExchangePolicy gives the signer at signerURL the collector's lease and rotations, and adopts those that it has.
// It needs no follower.
func (c *Collector) ExchangePolicy(ctx context.Context, signerURL string) error {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	policy := c.signers.GetPolicy()
	if err := c.postLease(ctx, signerURL, policy); !errors.Is(err, errNoLeaseSupport) {
		return err
	}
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
	s.serveExchange(writer, request, func() error { return s.adoptRotations(request) },
		func(policy commitment.Policy) []byte { return commitment.EncodeRotations(policy.Rotations...) })
}

// serveExchange answers with the encoding of the policy that results from adopt, which reads the request's body.
func (s *service) serveExchange(
	writer http.ResponseWriter,
	request *http.Request,
	adopt func() error,
	encode func(commitment.Policy) []byte,
) {
	if request.ContentLength < 0 || request.ContentLength > commitment.MaxRotationPageSize {
		if !s.largeBodyTokens.TryAcquire(1) {
			http.Error(writer, errBusy.Error(), http.StatusServiceUnavailable)
			return
		}
		defer s.largeBodyTokens.Release(1)
	}
	switch err := adopt(); {
	case errors.Is(err, errKeyProofsRequired):
		http.Error(writer, err.Error(), http.StatusPreconditionRequired)
	case err != nil:
		http.Error(writer, err.Error(), http.StatusBadRequest)
	default:
		writer.Header().Set("Content-Type", binaryContentType)
		_, _ = writer.Write(encode(s.signers.GetPolicy()))
	}
}

// adoptRotations requires key proofs only of the last set. Each earlier one has signed its successor.
func (s *service) adoptRotations(request *http.Request) error {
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
