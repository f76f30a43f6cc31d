package signer

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/nuvola-mesh/nuvola/commitment"
)

// refusalError is a signer's well-formed refusal. Its content is untrusted.
type refusalError struct {
	statusCode int
	response   signResponse
}

func (e *refusalError) Error() string {
	return fmt.Sprintf("HTTP status %d: %.400q", e.statusCode, e.response.Error)
}

// requestSignature returns one signer's verified signature of proposal.
func (c *Collector) requestSignature(ctx context.Context, signerURL string, proposal *commitment.Checkpoint) (commitment.Signature, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, strings.TrimRight(signerURL, "/")+signPath, bytes.NewReader(proposal.Encode()))
	if err != nil {
		return commitment.Signature{}, err
	}
	request.Header.Set("Content-Type", "application/octet-stream")
	// A nil value is not sent, but lets net/http retry on a stale idle connection.
	request.Header["Idempotency-Key"] = nil
	response, err := c.httpClient.Do(request)
	if err != nil {
		return commitment.Signature{}, err
	}
	defer response.Body.Close()
	var content signResponse
	if err := json.NewDecoder(io.LimitReader(response.Body, maxResponseSize)).Decode(&content); err != nil {
		return commitment.Signature{}, fmt.Errorf("invalid response with HTTP status %d: %w", response.StatusCode, err)
	}
	if response.StatusCode != http.StatusOK {
		return commitment.Signature{}, &refusalError{response.StatusCode, content}
	}
	signature := commitment.Signature{SignerIndex: content.SignerIndex}
	copy(signature.Bytes[:], content.Signature)
	return signature, c.policy.VerifySignature(proposal, signature)
}
