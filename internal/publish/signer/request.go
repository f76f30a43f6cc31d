package signer

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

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

// requestSignature returns one signer's verified signatures for a round. If the
// signer is at another signer set, the two first exchange their leases and rotations.
func (c *collection) requestSignature(ctx context.Context, signerURL string, current *round) (endorsement, error) {
	proposal := current.proposal
	content, err := c.sendProposal(ctx, signerURL, proposal)
	hasOtherSet := content.SetID != (commitment.Hash{}) && content.SetID != c.policy.ComputeCurrentID()
	hasOtherLease := content.LeaseVersion > 0 && c.policy.Lease != nil && content.LeaseVersion != c.policy.Lease.Version
	if (hasOtherSet || hasOtherLease) && c.ExchangePolicy(context.WithoutCancel(ctx), signerURL) == nil && hasOtherSet {
		content, err = c.sendProposal(ctx, signerURL, proposal)
	}
	if err != nil {
		return endorsement{}, err
	}
	signature := commitment.Signature{SignerIndex: content.SignerIndex}
	copy(signature.Bytes[:], content.Signature)
	signed, statementSignature := endorsement{Signature: signature, blockCount: content.Extent.BlockCount}, commitment.Signature{SignerIndex: content.SignerIndex}
	if copy(statementSignature.Bytes[:], content.StatementSignature) > 0 && current.statement != nil &&
		c.policy.VerifyStatementSignatures(proposal, current.statement, statementSignature) == nil {
		signed.statement = &statementSignature
	}
	return signed, c.policy.VerifySignature(proposal, signature)
}

// sendProposal returns the content of a refusal too.
func (c *collection) sendProposal(ctx context.Context, signerURL string, proposal *commitment.Checkpoint) (content signResponse, err error) {
	response, err := postRequest(ctx, c.httpClient, signerURL, signPath, proposal.Encode())
	if err != nil {
		return content, err
	}
	defer response.Body.Close()
	if err := json.NewDecoder(io.LimitReader(response.Body, maxResponseSize)).Decode(&content); err != nil {
		return content, fmt.Errorf("invalid response with HTTP status %d: %w", response.StatusCode, err)
	}
	if response.StatusCode != http.StatusOK {
		return content, &refusalError{response.StatusCode, content}
	}
	return content, nil
}
