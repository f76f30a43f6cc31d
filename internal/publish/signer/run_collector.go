package signer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/index"
)

// ErrRunUnsigned reports that no root of a run got enough signatures.
var ErrRunUnsigned = errors.New("too few signers signed one root of the run")

type runAnswer struct {
	signerURL string
	root      *commitment.RunRoot
	err       error
}

// CollectRunRoot asks all signers for the root of run, whose last block has hash, and returns the first that a
// threshold has signed. It needs no follower.
func (c *Collector) CollectRunRoot(
	ctx context.Context,
	run index.RunID,
	hash commitment.Hash,
) (*commitment.RunRoot, error) {
	policy := c.signers.GetPolicy()
	set, err := policy.SelectRunSigners(run.GetEndNumber() - 1)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, runTimeout)
	defer cancel()
	signerURLs := ListURLs(policy, c.configuredURLs)
	requested := &commitment.RunRoot{Level: run.Level, FirstNumber: run.FirstNumber, LastHash: hash}
	answers := make(chan runAnswer, len(signerURLs))
	for _, signerURL := range signerURLs {
		go func() {
			root, err := c.requestRunRoot(ctx, signerURL, requested)
			if err == nil {
				err = policy.VerifyRunSignatures(root)
			}
			answers <- runAnswer{signerURL, root, err}
		}()
	}
	// Signatures are grouped by all fields that they cover.
	signaturesByBody := map[string]signatureSet{}
	var outcomes []string
	for range signerURLs {
		answer := <-answers
		if answer.err != nil {
			outcomes = append(outcomes, fmt.Sprintf("%s: %v", answer.signerURL, answer.err))
			continue
		}
		root := answer.root
		signatures := signatureSet{root.Signatures[0].SignerIndex: root.Signatures[0]}
		root.Signatures = nil
		body := string(root.Encode())
		maps.Copy(signatures, signaturesByBody[body])
		if len(signatures) >= set.Threshold {
			root.Signatures = signatures.listFirst(set.Threshold)
			return root, nil
		}
		signaturesByBody[body] = signatures
		outcomes = append(outcomes, fmt.Sprintf("%s: signed %v", answer.signerURL, root.TrieRoot))
	}
	return nil, fmt.Errorf("%w of blocks %v (%s)", ErrRunUnsigned, run, strings.Join(outcomes, "; "))
}

// requestRunRoot returns a root of the requested run with one signature, which it has not verified.
func (c *Collector) requestRunRoot(
	ctx context.Context, signerURL string, requested *commitment.RunRoot,
) (*commitment.RunRoot, error) {
	response, err := postRequest(ctx, c.httpClient, signerURL, runRootPath, requested.Encode())
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxRunRootSize))
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("HTTP status %d: %.200q", response.StatusCode, body)
	}
	root, err := commitment.DecodeRunRoot(body)
	if err != nil {
		return nil, err
	}
	isSameRun := root.Level == requested.Level && root.FirstNumber == requested.FirstNumber &&
		root.LastHash == requested.LastHash
	if !isSameRun || len(root.Signatures) != 1 {
		return nil, fmt.Errorf(
			"the response is of another run, or has %d signatures in place of 1",
			len(root.Signatures),
		)
	}
	return root, nil
}
