package pages

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/commitment"
	"github.com/nuvola-mesh/nuvola/index"
	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/store"
)

const (
	// A node passes an offered root to gossipFanout peers, which reaches 98% of the mesh.
	gossipFanout = 4
	// A node asks one peer every synchronizationInterval, or idleSynchronizationInterval while it knows no run.
	synchronizationInterval     = time.Minute
	idleSynchronizationInterval = 10 * time.Minute
	// firstSynchronizationCount peers are asked after a start, because some may have just started too.
	firstSynchronizationCount = 3
	// maxListRequestCount replies have the roots of 250 million blocks.
	maxListRequestCount = 128
)

// ServeListRuns answers message, which is that of request. A node that may lack recent roots answers "busy".
func (k *Keeper) ServeListRuns(request *transport.Request, message *wire.ListRuns) {
	if reply := k.AnswerListRuns(message); reply != nil {
		request.Reply(reply)
	} else {
		request.ReplyBusy()
	}
}

// AnswerListRuns returns nil while the node may lack recent roots.
func (k *Keeper) AnswerListRuns(message *wire.ListRuns) (reply *wire.Runs) {
	if k.isSynchronized.Load() {
		k.accessCatalog(func(runs *catalog) { reply = runs.answerListRuns(message) })
	}
	return reply
}

// ServeOfferRun answers message, which is that of request, and then passes a new root on.
func (k *Keeper) ServeOfferRun(ctx context.Context, request *transport.Request, message *wire.OfferRun) {
	isNew, _ := k.addRoot(message.Encoded)
	request.Reply(&wire.Runs{Progress: k.getProgress()})
	if !isNew {
		return
	}
	var offers sync.WaitGroup
	for _, peer := range k.samplePeers(gossipFanout) {
		offers.Go(func() { _ = k.node.Placer.Endpoint.Exchange(ctx, peer, message, new(wire.Runs)) })
	}
	offers.Wait()
}

func (k *Keeper) getProgress() (progress uint64) {
	k.accessCatalog(func(runs *catalog) { progress = runs.getProgress() })
	return progress
}

// addRoot verifies a root only if the catalog lacks its run. An invalid one may be that of other signers.
func (k *Keeper) addRoot(encoded []byte) (isNew bool, err error) {
	root, err := commitment.DecodeRunRoot(encoded)
	if err != nil {
		return false, err
	}
	k.accessCatalog(func(runs *catalog) { isNew = runs.lacksRun(index.GetRunID(root)) })
	if !isNew {
		return false, nil
	}
	policy := k.node.Signers.GetPolicy()
	if root, err = index.DecodeStoredRoot(policy, encoded); err != nil {
		return false, err
	}
	k.accessCatalog(func(runs *catalog) {
		isNew = runs.generation == policy.GetGeneration() && runs.addRoot(root, k.node.Now())
	})
	return isNew, nil
}

// samplePeers returns up to count random peers that know stored runs.
func (k *Keeper) samplePeers(count int) []wire.Contact {
	now := time.Now()
	return routing.SampleSlice(k.node.Table.ListContacts(func(peer *routing.Peer) bool {
		return peer.IsUsable(now) && peer.Status.PageEpoch != 0 && !peer.Status.Flags.Has(wire.FlagSyncing)
	}), count)
}

// synchronizeRoots asks peers for the roots that the node lacks, until ctx ends.
func (k *Keeper) synchronizeRoots(ctx context.Context) {
	var requests sync.WaitGroup
	for _, peer := range k.samplePeers(firstSynchronizationCount) {
		requests.Go(func() {
			if k.pullRoots(ctx, peer) {
				k.isSynchronized.Store(true)
			}
		})
	}
	requests.Wait()
	k.isSynchronized.Store(true)
	for {
		interval := synchronizationInterval
		if k.node.Network.TransactionIndex == nil && k.getProgress() == 0 && k.CountPages() == 0 {
			interval = idleSynchronizationInterval
		}
		if !timing.SleepAligned(ctx, interval) {
			return
		}
		for _, peer := range k.samplePeers(1) {
			k.pullRoots(ctx, peer)
		}
	}
}

// pullRoots reads the roots of peer, newest first, and reports whether the node has reached the peer's progress.
func (k *Keeper) pullRoots(ctx context.Context, peer wire.Contact) bool {
	request := &wire.ListRuns{EndNumber: commitment.MaxSize, MaxLevel: index.MaxStoredLevel}
	for range maxListRequestCount {
		request.KnownProgress = k.getProgress()
		var reply wire.Runs
		if k.node.Placer.Endpoint.Exchange(ctx, peer, request, &reply) != nil {
			return false
		}
		if slices.ContainsFunc(reply.Encoded, func(encoded []byte) bool {
			_, err := k.addRoot(encoded)
			return err != nil
		}) {
			return false
		}
		if isComplete := k.getProgress() >= reply.Progress; isComplete || len(reply.Encoded) < wire.MaxRootReplyCount {
			return isComplete
		}
		oldest, _ := commitment.DecodeRunRoot(reply.Encoded[len(reply.Encoded)-1]) // addRoot has decoded it.
		if oldest.FirstNumber >= request.EndNumber {
			return false
		}
		request.EndNumber = oldest.FirstNumber
	}
	return false
}

// storeCatalog writes the catalog unless it is at savedCount changes, and returns the new count.
// A node without space for pages keeps its roots only in memory.
func (k *Keeper) storeCatalog(savedCount uint64) (changeCount uint64) {
	stored := store.Record{ID: k.node.Store.NodeID()}
	k.accessCatalog(func(runs *catalog) {
		if changeCount = runs.changeCount; changeCount != savedCount && len(runs.runs) > 0 {
			stored.Data = runs.encodeRuns()
		}
	})
	if stored.Data != nil {
		isReplacement := k.node.Store.HasIndexPage(stored.ID)
		if k.node.Store.PutIndexPage(stored) == nil && isReplacement {
			k.expiredCount.Add(1)
		}
	}
	return changeCount
}
