package runs

import (
	"maps"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// depthMargin keeps a root for the clients whose checkpoint, or whose query, is a few minutes old.
const depthMargin = 32

// isRetained reports whether a node with blockCount blocks keeps the root of block number.
func isRetained(number, blockCount uint64) bool {
	return number+index.RecentBlockCount+depthMargin >= blockCount
}

// rootWindow is the verified roots of one set of signers. It does no I/O, and is not safe for concurrent use.
type rootWindow struct {
	state      *commitment.State
	generation int
	// byHash also has the roots of replaced blocks, and of blocks whose checkpoint has not arrived.
	byHash map[ledger.Hash]*commitment.RunRoot
}

// applyState drops the roots that are too old, and all of them if the signers have changed.
func (w *rootWindow) applyState(state *commitment.State, generation int) {
	if w.byHash == nil || generation != w.generation {
		w.byHash = map[ledger.Hash]*commitment.RunRoot{}
		w.generation = generation
	}
	if state != w.state {
		w.state = state
		maps.DeleteFunc(w.byHash, func(_ ledger.Hash, root *commitment.RunRoot) bool {
			return !isRetained(root.FirstNumber, w.getBlockCount())
		})
	}
}

func (w *rootWindow) getBlockCount() uint64 { return w.state.Checkpoint().BlockCount() }

// lacksRoot reports whether root, which has not been verified, would be an addition.
func (w *rootWindow) lacksRoot(root *commitment.RunRoot) bool {
	return root.Level == 0 && isRetained(root.FirstNumber, w.getBlockCount()) && w.byHash[root.LastHash] == nil
}

// findByNumber returns the root of the state's block number, or nil.
func (w *rootWindow) findByNumber(number uint64) *commitment.RunRoot {
	if hash, isKnown := w.state.GetSignedHash(number); isKnown {
		return w.byHash[hash]
	}
	return nil
}

// describeMissing leaves out the blocks before the start of setting, which may be nil.
func (w *rootWindow) describeMissing(setting *network.TransactionIndex) wire.MissingRoots {
	missing := wire.MissingRoots{BlockCount: w.getBlockCount()}
	for depth := range min(missing.BlockCount, index.RecentBlockCount) {
		number := missing.BlockCount - 1 - depth
		if (setting == nil || setting.Covers(number)) && w.findByNumber(number) == nil {
			missing.Depths.AddIndex(int(depth))
		}
	}
	return missing
}

// selectRoots returns the newest of the missing roots that fit one reply.
func (w *rootWindow) selectRoots(missing wire.MissingRoots) (encoded [][]byte) {
	for _, number := range missing.ListNumbers() {
		if root := w.findByNumber(number); root != nil && len(encoded) < wire.MaxRootReplyCount {
			encoded = append(encoded, root.Encode())
		}
	}
	return encoded
}
