// Package signer implements the HTTP service that signs checkpoints of its own
// source, and the Collector with which a bridge gathers a threshold of signatures.
//
// A bridge posts the binary encoding of an unsigned checkpoint to /v1/sign. The
// JSON response holds a signature, or the reason for the refusal and the signer's
// clock and extent, from which the bridge derives another proposal. Neither side
// trusts the other. docs/commitment.md specifies the protocol.
//
// Requests are served concurrently, and a Collector is safe for concurrent use.
package signer

import (
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
)

const (
	signPath = "/v1/sign"
	// rotationsPath takes all rotations that the caller knows, and returns all that the signer knows.
	rotationsPath = "/v1/rotations"
	// leasePath takes the caller's lease and rotations, and returns the signer's. A signer without root keys answers
	// 404.
	leasePath = "/v1/lease"
	// keyProofPath takes a set ID, and returns the signer's public key and its commitment.ProveKey.
	keyProofPath = "/v1/key-proof"
	// tilePath takes a big-endian tile index of 8 bytes, and returns the hashes of that full tile.
	tilePath = "/v1/tile"
	// rootsPath takes the parameters final_count and committed_count, and returns chain.Roots.
	rootsPath = "/v1/roots"
	// keyProofParameter of rotationsPath is a signer index and its key proof in hexadecimal. It is repeated.
	keyProofParameter = "key_proof"
	binaryContentType = "application/octet-stream"
	// maxResponseSize is several times the longest valid response.
	maxResponseSize = 4 << 10
)

// signResponse is the body of a response from signPath.
type signResponse struct {
	SignerIndex uint8  `json:"signer_index"`
	Signature   []byte `json:"signature,omitempty"`
	// StatementSignature is that of the index statement. It is empty while the index is being built.
	StatementSignature []byte `json:"statement_signature,omitempty"`
	Error              string `json:"error,omitempty"`
	// Time is the signer's clock in Unix milliseconds.
	Time   int64        `json:"time"`
	Extent chain.Extent `json:"extent"`
	// SetID is that of the signer's current set.
	SetID commitment.Hash `json:"signer_set"`
	// LeaseVersion is that of the signer's lease, or 0.
	LeaseVersion uint32 `json:"lease_version,omitempty"`
}

// Status is the JSON body of /status.
type Status struct {
	// Ready reports that the start-up checks passed, the source is responding and the data directory is writable.
	Ready bool `json:"ready"`
	// PublicKey is the signer's key in hexadecimal.
	PublicKey string          `json:"public_key"`
	NetworkID commitment.Hash `json:"network_id"`
	// SetID is that of the signer's current set.
	SetID commitment.Hash `json:"signer_set"`
	// SignedSize is the largest final tree that the signer has signed.
	SignedSize uint64      `json:"signed_size"`
	Lease      LeaseStatus `json:"lease,omitzero"`
	// PendingRunCount is the stored runs of the transaction index that the signer has yet to build.
	PendingRunCount int64 `json:"pending_run_count,omitzero"`
	chain.Extent
}
