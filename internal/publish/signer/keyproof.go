package signer

import (
	"context"
	"crypto/ed25519"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"

	"github.com/nuvola-mesh/nuvola/commitment"
)

var errKeyProofsRequired = errors.New("a signer adopts a set only with proofs of a threshold of its keys")

func (s *service) serveKeyProof(writer http.ResponseWriter, request *http.Request) {
	var setID commitment.Hash
	if _, err := io.ReadFull(request.Body, setID[:]); err != nil {
		http.Error(writer, "the body must be a signer set ID of 32 bytes", http.StatusBadRequest)
		return
	}
	writer.Header().Set("Content-Type", binaryContentType)
	_, _ = writer.Write(slices.Concat(s.publicKey, commitment.ProveKey(setID, s.key)))
}

// CollectKeyProofs returns proofs of a threshold of the keys of policy's latest rotation, from the URLs in it.
// It needs no tracker or follower.
func (c *Collector) CollectKeyProofs(ctx context.Context, policy commitment.Policy) (proofs []commitment.Signature, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	set, signerURLs := policy.GetCurrentSet(), ListURLs(policy, nil)
	type proofResult struct {
		signerURL string
		proof     commitment.Signature
		err       error
	}
	results := make(chan proofResult, len(signerURLs))
	for _, signerURL := range signerURLs {
		go func() {
			proof, err := c.requestKeyProof(ctx, signerURL, policy)
			results <- proofResult{signerURL, proof, err}
		}()
	}
	for range signerURLs {
		result := <-results
		if result.err != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", result.signerURL, result.err))
		} else if !slices.ContainsFunc(proofs, func(known commitment.Signature) bool { return known.SignerIndex == result.proof.SignerIndex }) {
			proofs = append(proofs, result.proof)
		}
		if len(proofs) == set.Threshold {
			return proofs, nil
		}
	}
	return nil, errors.Join(set.CheckKeyProofs(policy.NetworkID, proofs), err)
}

func (c *Collector) requestKeyProof(ctx context.Context, signerURL string, policy commitment.Policy) (proof commitment.Signature, err error) {
	response, err := postRequest(ctx, c.httpClient, signerURL, keyProofPath, policy.ComputeCurrentID().Bytes())
	if err != nil {
		return proof, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return proof, fmt.Errorf("%s has HTTP status %d: the signer may need an upgrade", keyProofPath, response.StatusCode)
	}
	var body [ed25519.PublicKeySize + ed25519.SignatureSize]byte
	if _, err := io.ReadFull(response.Body, body[:]); err != nil {
		return proof, fmt.Errorf("read key proof: %w", err)
	}
	index, isMember := policy.GetCurrentSet().FindKey(body[:ed25519.PublicKeySize])
	if !isMember {
		return proof, fmt.Errorf("its key %x is not in the new set", body[:ed25519.PublicKeySize])
	}
	proof = commitment.Signature{SignerIndex: index, Bytes: [ed25519.SignatureSize]byte(body[ed25519.PublicKeySize:])}
	return proof, policy.GetCurrentSet().VerifyKeyProofs(policy.NetworkID, proof)
}

func encodeKeyProofs(proofs []commitment.Signature) string {
	query := url.Values{}
	for _, proof := range proofs {
		query.Add(keyProofParameter, fmt.Sprintf("%02x%x", proof.SignerIndex, proof.Bytes))
	}
	return query.Encode()
}

func decodeKeyProofs(query url.Values) (proofs []commitment.Signature, err error) {
	for _, text := range query[keyProofParameter] {
		data, err := hex.DecodeString(text)
		if err != nil || len(data) != 1+ed25519.SignatureSize {
			return nil, fmt.Errorf("%s is %.140q, expected %d hexadecimal digits", keyProofParameter, text, 2*(1+ed25519.SignatureSize))
		}
		proofs = append(proofs, commitment.Signature{SignerIndex: data[0], Bytes: [ed25519.SignatureSize]byte(data[1:])})
	}
	return proofs, nil
}
