package signer

import (
	"maps"
	"slices"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/internal/publish/chain"
)

// Signed is the result of a collection.
type Signed struct {
	*commitment.Checkpoint
	// Statement is nil if the bridge or too many signers lack the hash index.
	Statement  *commitment.IndexStatement
	ShardRoots []commitment.Hash
	// IsBehindSigners means that the checkpoint has the follower's whole chain, but that a threshold may have signed a longer one.
	IsBehindSigners bool
}

// signatureSet holds verified signatures by signer index.
type signatureSet map[uint8]commitment.Signature

func (s signatureSet) listFirst(count int) (signatures []commitment.Signature) {
	for _, signerIndex := range slices.Sorted(maps.Keys(s))[:count] {
		signatures = append(signatures, s[signerIndex])
	}
	return signatures
}

// round is one proposal sent to all signers.
type round struct {
	candidate candidate
	proposal  *commitment.Checkpoint
	// statement is that of proposal, or nil.
	statement  *commitment.IndexStatement
	shardRoots []commitment.Hash
	threshold  int
	// aheadCount of the endorsing signers have blocks beyond proposal.
	aheadCount int
	// overlapCount signers belong to any two groups of threshold signers.
	overlapCount int
	// pendingCount signers have not answered.
	pendingCount                    int
	signatures, statementSignatures signatureSet
}

func (r *round) addEndorsement(added endorsement) {
	if added.blockCount > r.proposal.BlockCount() {
		r.aheadCount++
	}
	r.signatures[added.SignerIndex] = added.Signature
	if added.statement != nil {
		r.statementSignatures[added.SignerIndex] = *added.statement
	}
}

// canCompleteStatement reports whether the statement lacks signatures that the pending signers can supply.
func (r *round) canCompleteStatement() bool {
	missingCount := r.threshold - len(r.statementSignatures)
	return r.statement != nil && missingCount > 0 && missingCount <= r.pendingCount
}

// buildSigned requires a threshold of signatures of the checkpoint.
func (r *round) buildSigned(followed chain.Extent) *Signed {
	signed := &Signed{Checkpoint: r.proposal.Clone()}
	signed.IsBehindSigners = r.aheadCount >= max(r.overlapCount, 1) && r.proposal.BlockCount() == followed.BlockCount
	signed.Signatures = r.signatures.listFirst(r.threshold)
	if len(r.statementSignatures) >= r.threshold {
		signed.Statement, signed.ShardRoots = new(*r.statement), r.shardRoots
		signed.Statement.Signatures = r.statementSignatures.listFirst(r.threshold)
	}
	return signed
}
