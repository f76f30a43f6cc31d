package cache

import (
	"net/netip"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
)

const (
	// demandWindow is about how long a recent block keeps its popularity rank.
	demandWindow = 90 * time.Second
	// A node caches a block that blockDemandThreshold hosts have asked it for. A
	// block costs as much to fetch as 4 reads of the reference mix.
	blockDemandThreshold = 8
	// A tile costs 8 kB, and saves a round trip for 256 blocks.
	tileDemandThreshold = 2
	// trackedCount bounds the records and the hosts that a node remembers.
	trackedCount = 2048
)

// vote is the latest request from one address.
type vote struct {
	address netip.AddrPort
	time    time.Time
}

// votes has one vote for each host, oldest first. No number of requests from one host therefore adds up to a threshold.
type votes []vote

// addVote keeps no more votes than reach threshold.
func (v *votes) addVote(requester netip.AddrPort, threshold int, now time.Time) {
	host := wire.GetSenderKey(requester)
	others := slices.DeleteFunc(*v, func(other vote) bool { return other.address == host })
	*v = append(slices.Delete(others, 0, max(0, len(others)+1-threshold)), vote{host, now})
}

func (v votes) hasReached(threshold int, now time.Time) bool {
	return len(v) == threshold && now.Sub(v[0].time) < demandWindow
}

// Miss is a wallet's request for a record that the node lacks.
type Miss struct {
	ID content.ID
	// Key fetches the whole record.
	Key       content.Key
	Requester netip.AddrPort
	// IsProven is true if the node's own state commits to the record.
	IsProven bool
	// IsInvitation is true if the requester is no wallet, but a holder that turns wallets away.
	IsInvitation bool
	// Seeds are asked before the owners. Their addresses must be validated, because a fill sends more than the amplification limit.
	Seeds []wire.Contact
}

type soleFillKey struct {
	host netip.AddrPort
	kind content.Kind
}

// demand decides which misses are worth a fill. It does no I/O, and is not safe for concurrent use.
type demand struct {
	records *simplelru.LRU[content.ID, votes]
	// soleFillTimes has the latest fill that each host alone has started. A host may be a
	// carrier's address with thousands of wallets, so it may start one per kind and demandWindow.
	soleFillTimes *simplelru.LRU[soleFillKey, time.Time]
}

func newDemand() (created demand) {
	created.records, _ = simplelru.NewLRU[content.ID, votes](trackedCount, nil)
	created.soleFillTimes, _ = simplelru.NewLRU[soleFillKey, time.Time](trackedCount, nil)
	return created
}

// addMiss reports whether to cache the record.
func (d demand) addMiss(miss Miss, now time.Time) bool {
	isTile, threshold := miss.Key.Kind == content.KindTile, blockDemandThreshold
	if isTile {
		threshold = tileDemandThreshold
	}
	if miss.IsProven {
		counted, _ := d.records.Get(miss.ID)
		if counted.addVote(miss.Requester, threshold, now); counted.hasReached(threshold, now) {
			d.records.Remove(miss.ID)
			return true
		}
		d.records.Add(miss.ID, counted)
	}
	key := soleFillKey{wire.GetSenderKey(miss.Requester), miss.Key.Kind}
	if fillTime, _ := d.soleFillTimes.Peek(key); !miss.IsInvitation && (!isTile || !miss.IsProven) || now.Sub(fillTime) < demandWindow {
		return false
	}
	d.soleFillTimes.Add(key, now)
	return true
}
