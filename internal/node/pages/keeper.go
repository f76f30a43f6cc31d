// Package pages keeps the stored runs of the transaction index on a node: the signed roots of all saved runs, and the
// pages near the node's ID. It serves their buckets, repairs their copies, and deletes them when they expire.
//
// Roots and pages verify by their signatures, so a node needs no setting. See journal/stored-runs.md.
package pages

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/pagesync"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
	"github.com/nuvola-mesh/nuvola/network"
)

// Node is the parts of a node that a Keeper works with.
type Node struct {
	Self    wire.Contact
	Network *network.Config
	Store   *store.Store
	Table   *routing.Table
	Placer  *pagesync.Placer
	Signers *commitment.PolicyTracker
	Logger  *slog.Logger

	// Now is the wall clock, by which runs expire.
	Now              func() time.Time
	GetState         func() *commitment.State
	GetStatus        func() wire.Status
	HasSpareCapacity func() bool
	LookUpPeers      func(ctx context.Context, position uint64, count int) []wire.Contact
}

// Keeper has a node's stored runs. It is safe for concurrent use.
type Keeper struct {
	// ServedCount counts the proven buckets, and SentCount the pages that repair has sent.
	ServedCount, SentCount atomic.Uint64

	node      Node
	bootEpoch uint32
	// sampleSeed is secret, and selects the pages by which the node judges a run.
	sampleSeed uint64
	// expiredCount of the store's removed pages are no loss, because no peer should send them again.
	expiredCount atomic.Uint64
	// receivedCount advances with each new page.
	receivedCount atomic.Uint64
	// isSynchronized is set once the node has asked its peers for the roots that it lacks.
	isSynchronized atomic.Bool

	mutex   sync.Mutex
	catalog catalog
}

// New returns a keeper with the roots that the store has.
func New(node Node) *Keeper {
	encoded, _ := node.Store.GetIndexPage(node.Store.NodeID())
	return &Keeper{
		node:       node,
		bootEpoch:  rand.Uint32(),
		sampleSeed: rand.Uint64(),
		catalog:    decodeCatalog(encoded, node.Signers.GetPolicy()),
	}
}

// Run keeps the roots and the pages complete until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	tasks.Go(func() { k.synchronizeRoots(ctx) })
	tasks.Go(func() { k.scrubPages(ctx) })
	k.maintainPages(ctx)
	tasks.Wait()
}

// GetEpoch returns wire.Status.PageEpoch.
func (k *Keeper) GetEpoch() uint32 {
	return max(1, k.bootEpoch+uint32(k.node.Store.GetPageUsage().RemovedCount-k.expiredCount.Load()))
}

// accessCatalog calls access with the roots of the current signers.
func (k *Keeper) accessCatalog(access func(*catalog)) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.catalog.applyPolicy(k.node.Signers.GetPolicy())
	access(&k.catalog)
}

// CountCoveredBlocks returns the number of blocks in the saved runs that the node knows.
func (k *Keeper) CountCoveredBlocks() (blockCount uint64) {
	k.accessCatalog(func(runs *catalog) {
		for _, root := range runs.largest {
			blockCount += 1 << root.Level
		}
	})
	return blockCount
}

// A page's tag has the level of its run, the run's first tile, and the first bits of its trie root.
// The catalog is stored with the tag 0, under the node's own ID, so that the store deletes it last.
const (
	tagRootBitCount = 25
	tagTileBitCount = 32
)

func computeTag(root *commitment.RunRoot) uint64 {
	run := uint64(root.Level)<<tagTileBitCount | root.FirstNumber>>index.MinStoredLevel
	return run<<tagRootBitCount | binary.BigEndian.Uint64(root.TrieRoot[:])>>(64-tagRootBitCount)
}

func getTagRun(tag uint64) index.RunID {
	run := tag >> tagRootBitCount
	return index.RunID{
		Level:       uint8(run >> tagTileBitCount),
		FirstNumber: run % (1 << tagTileBitCount) << index.MinStoredLevel,
	}
}

// isObsolete reports whether the pages with tag have expired, or are of another trie than the saved run.
func (c *catalog) isObsolete(tag uint64) bool {
	saved := c.runs[getTagRun(tag)]
	return c.isExpired(getTagRun(tag)) || saved != nil && computeTag(saved.root) != tag
}

// listPages returns the stored pages, nearest first.
func (k *Keeper) listPages() []store.Entry {
	entries := k.node.Store.ListIndexPages()
	if len(entries) > 0 && entries[0].ID == k.node.Store.NodeID() {
		return entries[1:]
	}
	return entries
}

// CountPages returns the number of stored pages.
func (k *Keeper) CountPages() int {
	count := k.node.Store.GetPageUsage().Count
	if k.node.Store.HasIndexPage(k.node.Store.NodeID()) {
		count--
	}
	return count
}

// readPage returns nil unless the node has page id intact.
func (k *Keeper) readPage(id content.ID) *index.Page {
	encoded, err := k.node.Store.GetIndexPage(id)
	if err != nil {
		return nil
	}
	page, _ := index.DecodePage(encoded)
	return page
}

// AnswerGetBucket returns the proof of a bucket, or the peers that should have its page. It may read the disk.
func (k *Keeper) AnswerGetBucket(request *wire.GetBucket) *wire.BucketReply {
	prefix, _ := index.DecodePrefix(request.Prefix) // The message's decoder has checked it.
	if page := k.readPage(request.PageID); page != nil {
		if proof, err := page.ProveBucket(prefix); err == nil {
			k.ServedCount.Add(1)
			return &wire.BucketReply{Proof: proof}
		}
	}
	reply := new(wire.BucketReply)
	now := time.Now()
	for peer := range k.node.Table.WalkClosest(request.PageID.Position()) {
		if len(reply.Contacts) == int(request.ReferralCount) {
			break
		}
		if peer.IsUsable(now) && pagesync.CanStorePages(&peer.Status) {
			reply.Contacts = append(reply.Contacts, peer.Contact)
		}
	}
	return reply
}

func (k *Keeper) hasCapacity() bool {
	status := k.node.GetStatus()
	return pagesync.CanStorePages(&status) && !status.Flags.Has(wire.FlagFull) &&
		k.node.Store.GetPageUsage().FreeBytes >= k.node.Store.EstimateSize(index.MaxPageSize)
}

// AnswerInventory returns which of the requested pages the node holds.
func (k *Keeper) AnswerInventory(request *wire.PageInventory) *wire.HeldPages {
	reply := &wire.HeldPages{HasCapacity: k.hasCapacity()}
	for pageIndex, position := range request.Positions {
		if k.node.Store.HasIndexPageAt(position) {
			reply.Held.AddIndex(pageIndex)
		}
	}
	return reply
}

// ReceivePages stores those pages of an offer that the node can own, and writes the reply.
// The error matches content.ErrForged if a page contradicts its signed root.
func (k *Keeper) ReceivePages(offer *wire.OfferPages, stream io.ReadWriter) error {
	reply := new(wire.HeldPages)
	view := k.buildView(time.Now())
	for pageIndex := range int(offer.Count) {
		encoded, err := wire.ReadFrame(stream, index.MaxPageSize)
		if err != nil {
			return err
		}
		if err := k.storePage(view, encoded); err == nil {
			reply.Held.AddIndex(pageIndex)
		} else if errors.Is(err, content.ErrForged) {
			return err
		}
	}
	reply.HasCapacity = k.hasCapacity()
	return wire.WriteMessage(stream, reply)
}

var errDeclined = errors.New("the node has no capacity for the page, cannot own it, or knows it to be obsolete")

// storePage returns nil if the node then holds the page.
func (k *Keeper) storePage(view *pagesync.View, encoded []byte) error {
	// A page that does not decode may be of a later version, and invalid signatures those of later signers.
	page, err := index.DecodePage(encoded)
	if err != nil {
		return err
	}
	stored := store.Record{ID: content.PageID(page.Root, page.Prefix), Tag: computeTag(page.Root), Data: encoded}
	if k.node.Store.HasIndexPage(stored.ID) {
		return nil
	}
	var isObsolete bool
	k.accessCatalog(func(runs *catalog) { isObsolete = runs.isObsolete(stored.Tag) })
	if isObsolete || !k.hasCapacity() || !view.IsSelfCandidate(stored.ID) {
		return errDeclined
	}
	if err := k.node.Signers.GetPolicy().VerifyRunRoot(page.Root); err != nil {
		return err
	}
	if err := page.Verify(); err != nil {
		return fmt.Errorf("%w: index page: %w", content.ErrForged, err)
	}
	defer k.receivedCount.Add(1)
	return k.node.Store.PutIndexPage(stored)
}
