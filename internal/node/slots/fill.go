package slots

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/fetch"
	"github.com/nuvola-mesh/nuvola/internal/node/cache"
	"github.com/nuvola-mesh/nuvola/internal/p2p/routing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/transport"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/ledger"
	"github.com/nuvola-mesh/nuvola/network"
)

// maxSourceCount exceeds the offers that one fill can use.
const maxSourceCount = 32

// sources is the fetch.Directory of one fill. It confines the fill to the peers that have offered the block, until
// it is opened. Referrals would otherwise lead every node of the slot to the owners. It is safe for concurrent use.
type sources struct {
	fetch.Directory
	// found delivers contacts to the fetch.
	found                         chan []wire.Contact
	offerCount, announcementCount atomic.Int64

	mutex    sync.Mutex
	contacts []wire.Contact
	isOpen   bool
}

// addContacts does not block. opens lets the fill follow referrals from then on.
func (s *sources) addContacts(opens bool, contacts ...wire.Contact) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isOpen = s.isOpen || opens
	s.contacts = append(s.contacts, contacts...)
	select {
	case s.found <- contacts:
	default:
	}
}

// FindClosest returns the latest contacts, whatever the target.
func (s *sources) FindClosest(_ uint64, count int) []wire.Contact {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.contacts[max(0, len(s.contacts)-count):])
}

func (*sources) SampleContacts(int) []wire.Contact { return nil }

func (s *sources) IsBanned(contact wire.Contact) bool {
	s.mutex.Lock()
	isAllowed := s.isOpen || slices.Contains(s.contacts, contact)
	s.mutex.Unlock()
	return !isAllowed || s.Directory.IsBanned(contact)
}

// fetchBlock runs one fill, and returns its entry or nil. Its holders give it as much of their uplinks as
// wallets, which would otherwise starve the fills that they wait for.
func (k *Keeper) fetchBlock(whileNeeded context.Context, hash ledger.Hash, fill *cache.Fill, known *sources) *cache.Entry {
	ctx, cancel := context.WithCancel(whileNeeded)
	defer cancel()
	var verifiedSize, receivedSize atomic.Uint64
	go func() {
		k.searchSources(ctx, hash, known, &verifiedSize)
		cancel()
	}()
	fetcher := &fetch.Fetcher{Directory: known, Anchor: content.TrustHash(hash), Now: time.Now}
	request := fetch.Request{
		Key:     content.Key{Kind: content.KindBlock, Reference: content.ByHash(hash)},
		Purpose: wire.PurposeCache, Cause: transport.CauseFill,
		LateSeeds: known.found, PayloadBytes: &receivedSize,
		OnSegment: func(segment fetch.Segment) {
			fill.AddSegment(segment)
			if size := uint64(len(segment.Compressed)); verifiedSize.Add(size) == size {
				k.blockAdded.Notify()
			}
		},
	}
	var result *fetch.Result
	select {
	case request.Seeds = <-known.found:
		result, _ = fetcher.Fetch(ctx, k.node.Endpoint, request)
	case <-ctx.Done():
	}
	cancel()
	k.ReceivedBytes.Add(receivedSize.Load())
	k.budget.ReserveN(time.Now(), int(min(receivedSize.Load(), fillBurst)))
	entry := fill.Finish(result)
	if entry == nil {
		if whileNeeded.Err() == nil {
			k.FailedFillCount.Add(1)
		}
		return nil
	}
	k.StoredBytes.Add(uint64(len(entry.Payload)))
	return entry
}

// searchSources adds contacts to known, as a search decides. It returns when that gives up or ctx ends.
func (k *Keeper) searchSources(ctx context.Context, hash ledger.Hash, known *sources, verifiedSize *atomic.Uint64) {
	table := k.node.Table
	planner := search{random: routing.SharedRandom}
	for {
		peers, memberCount := table.SampleSlotMembers(maxSourceCount, time.Now())
		peers = promoteNearPeers(peers, table.EncodeRoundTrips(peers))
		round := planner.planRound(verifiedSize.Load(), int(known.offerCount.Load()), peers, memberCount)
		if round.isAbandoned {
			return
		}
		if round.asksOwners {
			k.OwnerFillCount.Add(1)
			position := content.BlockID(hash).Position()
			const count = network.SavedCopies
			owners, _ := table.SelectReferral(position, count, count, routing.SharedRandom, time.Now())
			// The fetch asks a single contact at once, even while another source trickles.
			first := min(len(owners), 1)
			known.addContacts(true, owners[:first]...)
			known.addContacts(true, owners[first:]...)
		}
		for _, peer := range round.watched {
			go k.watchPeer(ctx, peer, hash, known)
		}
		select {
		case <-time.After(roundInterval):
		case <-ctx.Done():
			return
		}
	}
}

// watchPeer adds peer to known if it offers the block.
func (k *Keeper) watchPeer(ctx context.Context, peer wire.Contact, hash ledger.Hash, known *sources) {
	var offer wire.SlotOffer
	timeouts := []time.Duration{wire.MaxSlotWait + roundInterval}
	requester := k.node.Endpoint.WithCause(transport.CauseFill)
	err := requester.ExchangeWithTimeouts(ctx, peer, &wire.WatchSlot{Hash: hash}, &offer, 0, timeouts)
	if err == nil && offer.IsOffered {
		known.offerCount.Add(1)
		known.addContacts(false, peer)
	}
}
