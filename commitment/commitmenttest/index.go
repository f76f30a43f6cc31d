package commitmenttest

import (
	"slices"
	"testing"

	"github.com/nuvola-mesh/nuvola/commitment"
)

// BuildIndex returns the complete index of the full tiles of final.
func BuildIndex(final []commitment.Hash) *commitment.Index {
	// The size is valid, and reading a tile cannot fail.
	index, _ := commitment.NewIndex().Extend(commitment.ComputeBaseSize(uint64(len(final))), func(tileIndex uint64) ([]commitment.Hash, error) {
		return final[tileIndex*commitment.TileSize:][:commitment.TileSize], nil
	})
	return index
}

// AttachStatement returns state with a signed index statement. hashes starts with its final and pending hashes.
func (s *Signers) AttachStatement(t testing.TB, state *commitment.State, hashes []commitment.Hash) *commitment.State {
	t.Helper()
	checkpoint, policy := state.Checkpoint(), s.Network.Policy()
	base := BuildIndex(hashes[:checkpoint.Size])
	statement := commitment.NewIndexStatement(base, slices.Concat(hashes[base.Size():checkpoint.CommittedCount()], checkpoint.Unconfirmed))
	for index, key := range s.Keys[:threshold] {
		statement.Signatures = append(statement.Signatures, statement.Sign(policy.ComputeSigningID(), checkpoint, uint8(index), key))
	}
	state, err := state.AttachStatement(statement, base.ListShardRoots())
	if err != nil {
		t.Fatalf("attach the statement of %d blocks: %v", checkpoint.BlockCount(), err)
	}
	return state
}
