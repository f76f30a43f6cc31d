package serving

import (
	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/storage/record"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// resolution is what a node knows about a key.
type resolution struct {
	envelope content.Envelope
	// id is the next record that the client needs: the requested one, or the
	// tile that resolves the requested number.
	id content.ID
	// missingKey fetches the record id, unless it is known not to exist yet.
	missingKey *content.Key
	// isCommitted is true if the node's state shows that the record id exists.
	isCommitted bool
	// entry is the requested record, if the node has it and the envelope proves it.
	entry *cache.Entry
}

func newBlockResolution(hash ledger.Hash) resolution {
	return resolution{id: content.BlockID(hash), missingKey: &content.Key{Kind: content.KindBlock, Reference: content.ByHash(hash)}}
}

func newTileResolution(index uint64) resolution {
	return resolution{id: content.TileID(index), missingKey: &content.Key{Kind: content.KindTile, Reference: content.ByNumber(index)}}
}

func (r *resolution) setProof(number uint64, proof []ledger.Hash) {
	r.isCommitted = true
	r.envelope.IsProven, r.envelope.Number, r.envelope.Proof = true, number, commitment.AppendHashes(nil, proof)
}

func (s *Server) resolveKey(key content.Key) (found resolution) {
	state := s.archive.GetState()
	number, isByNumber := key.Reference.Number()
	switch hash, _ := key.Reference.Hash(); {
	case key.Kind == content.KindTile:
		found = s.resolveTile(state, number)
	case isByNumber:
		found = s.resolveNumber(state, key.Kind, number)
	default:
		found = s.resolveHash(state, key.Kind, hash)
	}
	if checkpoint := state.Checkpoint(); checkpoint != nil {
		found.envelope.Checkpoint = checkpoint.Encode()
	}
	return found
}

func (s *Server) resolveTile(state *commitment.State, index uint64) resolution {
	found := newTileResolution(index)
	proof, err := state.ProveTile(index)
	if err != nil {
		return found
	}
	if found.entry, found.isCommitted = s.findTile(state, index), true; found.entry != nil {
		found.setProof(index, proof)
	}
	return found
}

// findTile is findEntry for a tile, which can also be recent or retained.
func (s *Server) findTile(state *commitment.State, index uint64) *cache.Entry {
	id := content.TileID(index)
	if entry := s.findEntry(id); entry != nil {
		return entry
	}
	hashes, isKnown := state.GetTile(index)
	if !isKnown {
		if hashes, isKnown = s.archive.Keeper.GetRetainedTile(index); !isKnown {
			return nil
		}
	}
	entry := cache.NewEntry(record.FromTile(index, hashes))
	s.readCache.Add(id, entry)
	return entry
}

func (s *Server) resolveNumber(state *commitment.State, kind content.Kind, number uint64) resolution {
	if hash, isRecent := state.GetHash(number); isRecent {
		return proveBlock(state, number, hash, nil, s.findPiece(kind, content.BlockID(hash)))
	}
	if state.Checkpoint() != nil && number >= state.FirstRecentNumber() {
		return resolution{id: content.NumberID(number)}
	}
	unresolved := newTileResolution(number / commitment.TileSize)
	tile := s.findTile(state, number/commitment.TileSize)
	if tile == nil {
		unresolved.isCommitted = state.Checkpoint() != nil
		return unresolved
	}
	hashes, offset := commitment.SplitHashes(tile.Payload), int(number%commitment.TileSize)
	return proveBlock(state, number, hashes[offset], commitment.ProveInTile(hashes, offset), s.findPiece(kind, content.BlockID(hashes[offset])))
}

func (s *Server) resolveHash(state *commitment.State, kind content.Kind, hash ledger.Hash) resolution {
	id := content.BlockID(hash)
	entry := s.findPiece(kind, id)
	if number, isRecent := state.FindNumber(hash); isRecent {
		return proveBlock(state, number, hash, nil, entry)
	}
	if entry != nil && len(entry.TileProof) == 0 && entry.Number < state.FirstRecentNumber() {
		entry = s.loadEntry(id) // The stored record may have gained its proof since it was cached.
	}
	if entry == nil {
		return newBlockResolution(hash)
	}
	// A record that is neither old nor among the recent hashes is not committed.
	if entry.Number >= state.FirstRecentNumber() {
		return newBlockResolution(hash)
	}
	return proveBlock(state, entry.Number, hash, entry.TileProof, entry)
}

// proveBlock builds the resolution of a committed block. entry may be nil.
func proveBlock(state *commitment.State, number uint64, hash ledger.Hash, tileProof []ledger.Hash, entry *cache.Entry) resolution {
	found := newBlockResolution(hash)
	proof, err := state.ProveBlock(number, tileProof)
	if err != nil {
		return found
	}
	found.setProof(number, proof)
	found.entry = entry
	if entry != nil {
		found.envelope.Header = entry.Header
	} else {
		found.envelope.Hash = hash[:]
	}
	return found
}
