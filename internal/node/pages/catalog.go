package pages

import (
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/base/rlpcodec"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// ExpiryDelay after a run is saved, the runs that it contains expire. Wallets may have cached their roots.
	ExpiryDelay = 24 * time.Hour
	// maxContainedDepth blocks before the newest run, a run that another contains is of no use. That bounds a replay.
	maxContainedDepth = 2 << index.MaxStoredLevel
)

// savedRun is a run that a bridge has announced as saved. Anybody who has the signed root can claim that.
type savedRun struct {
	root         *commitment.RunRoot
	announceTime time.Time
	// isConfirmed is set once ExpiryDelay has passed, and the node has found holders of a sample of the run's pages.
	isConfirmed bool
}

// catalog is the saved runs of one set of signers. It does no I/O, and is not safe for concurrent use.
type catalog struct {
	generation int
	runs       map[index.RunID]*savedRun
	// largest is index.SelectRuns of all runs.
	largest []*commitment.RunRoot
	// changeCount advances with each change that must be stored.
	changeCount uint64
}

// applyPolicy drops the roots of retired signers.
func (c *catalog) applyPolicy(policy commitment.Policy) {
	if c.generation != policy.GetGeneration() {
		c.generation = policy.GetGeneration()
		maps.DeleteFunc(c.runs, func(_ index.RunID, run *savedRun) bool {
			return policy.VerifyRunRoot(run.root) != nil
		})
		c.recordChange()
	}
}

func (c *catalog) recordChange() {
	c.largest = c.selectRuns(index.MaxStoredLevel, 0, commitment.MaxSize)
	c.changeCount++
}

func (c *catalog) selectRuns(maxLevel uint8, first, end uint64) []*commitment.RunRoot {
	var roots []*commitment.RunRoot
	for id, run := range c.runs {
		if id.Level <= maxLevel {
			roots = append(roots, run.root)
		}
	}
	return index.SelectRuns(roots, first, end)
}

// listAncestors returns the saved runs that contain id.
func (c *catalog) listAncestors(id index.RunID) (ancestors []*savedRun) {
	for id.Level < index.MaxStoredLevel {
		if id = id.GetParent(); c.runs[id] != nil {
			ancestors = append(ancestors, c.runs[id])
		}
	}
	return ancestors
}

func (c *catalog) isExpired(id index.RunID) bool {
	return slices.ContainsFunc(c.listAncestors(id), func(run *savedRun) bool { return run.isConfirmed })
}

// lacksRun reports whether a root of id would be an addition.
func (c *catalog) lacksRun(id index.RunID) bool {
	if c.runs[id] != nil || c.isExpired(id) {
		return false
	}
	return len(c.listAncestors(id)) == 0 || id.FirstNumber+maxContainedDepth > c.largest[len(c.largest)-1].FirstNumber
}

// addRoot adds a verified root, and reports whether it was an addition.
func (c *catalog) addRoot(root *commitment.RunRoot, now time.Time) bool {
	isNew := c.lacksRun(index.GetRunID(root))
	if isNew {
		c.runs[index.GetRunID(root)] = &savedRun{root: root, announceTime: now}
		c.recordChange()
	}
	return isNew
}

// listDueRuns returns the unconfirmed runs that have contained one of the catalog, or of held, for ExpiryDelay.
func (c *catalog) listDueRuns(held []index.RunID, now time.Time) (due []*commitment.RunRoot) {
	for _, id := range slices.AppendSeq(slices.Clone(held), maps.Keys(c.runs)) {
		for _, run := range c.listAncestors(id) {
			if !c.isExpired(id) && now.Sub(run.announceTime) >= ExpiryDelay && !slices.Contains(due, run.root) {
				due = append(due, run.root)
			}
		}
	}
	return due
}

// confirmRun lets the runs expire that the run of root contains.
func (c *catalog) confirmRun(root *commitment.RunRoot) {
	if run := c.runs[index.GetRunID(root)]; run != nil && run.root == root {
		run.isConfirmed = true
		maps.DeleteFunc(c.runs, func(id index.RunID, _ *savedRun) bool { return c.isExpired(id) })
		c.recordChange()
	}
}

func (c *catalog) getProgress() uint64 { return wire.ComputeRunProgress(c.largest) }

func (c *catalog) answerListRuns(request *wire.ListRuns) *wire.Runs {
	reply := &wire.Runs{Progress: c.getProgress()}
	if reply.Progress <= request.KnownProgress {
		return reply
	}
	for _, root := range slices.Backward(c.selectRuns(request.MaxLevel, request.FirstNumber, request.EndNumber)) {
		if reply.Encoded = append(reply.Encoded, root.Encode()); len(reply.Encoded) == wire.MaxRootReplyCount {
			break
		}
	}
	return reply
}

// storedRun is an element of the RLP list in which a catalog is stored.
type storedRun struct {
	Root        []byte
	UnixTime    uint64
	IsConfirmed bool
}

func (c *catalog) encodeRuns() []byte {
	var stored []storedRun
	for _, run := range c.runs {
		stored = append(stored, storedRun{run.root.Encode(), uint64(run.announceTime.Unix()), run.isConfirmed})
	}
	encoded, _ := rlp.EncodeToBytes(stored) // RLP can encode every value of these field types.
	return encoded
}

// decodeCatalog returns those runs of a result of encodeRuns that policy accepts. Peers supply all others.
func decodeCatalog(encoded []byte, policy commitment.Policy) catalog {
	decoded := catalog{generation: policy.GetGeneration(), runs: map[index.RunID]*savedRun{}}
	var stored []storedRun
	_ = rlpcodec.DecodeKnown(encoded, &stored)
	for _, run := range stored {
		if root, err := index.DecodeStoredRoot(policy, run.Root); err == nil {
			decoded.runs[index.GetRunID(root)] = &savedRun{root, time.Unix(int64(run.UnixTime), 0), run.IsConfirmed}
		}
	}
	decoded.largest = decoded.selectRuns(index.MaxStoredLevel, 0, commitment.MaxSize)
	return decoded
}
