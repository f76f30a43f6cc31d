package routing

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/base/timing"
	"github.com/nuvola-mesh/nuvola/internal/p2p/wire"
	"github.com/nuvola-mesh/nuvola/internal/storage/placement"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// ContactsPerPrefix nodes are kept for each prefix, 1,024 in all.
	ContactsPerPrefix = 4
	// CachePrefixBits is the length of those prefixes.
	CachePrefixBits = 8
	// silenceDuration is how long a client doubts a node that did not answer.
	silenceDuration = 2 * time.Minute
	// An overload silences live nodes, so lookups skip one for only as long as it has been silent, and at least minSkipDuration.
	minSkipDuration = 5 * time.Second
	// maxAvoidedCount bounds the sets of silent and banned nodes.
	maxAvoidedCount = 4096
	// A contact is recent for maxRecentAge after it answered or was named. With 20% hourly churn, 64% are then still live.
	maxRecentAge = 2 * time.Hour
	// minRecentCount recent contacts fill the first two waves of a lookup.
	minRecentCount = 8
	// LiveShareDivisor sets the share of a list that must answer for the list to be worth asking.
	LiveShareDivisor = 4
	// oldContactHalfLife is the memory of the share of old contacts that answer.
	// The 4 answers to one lookup decay to minOldAnswerCount in maxRecentAge.
	oldContactHalfLife = maxRecentAge / 3
	minOldAnswerCount  = 0.5
	// maxReferralCount contacts of one reply are kept, which bounds what a liar adds.
	maxReferralCount = 10
)

// The results of rankContact.
const (
	rankDoubtful = iota
	rankReferred
	rankAnswered
)

// ConvertBootnodes returns the contacts of a network's bootnodes, in ascending order of position.
func ConvertBootnodes(bootnodes []network.Bootnode) []wire.Contact {
	contacts := make([]wire.Contact, len(bootnodes))
	for index, bootnode := range bootnodes {
		contacts[index] = wire.NewContact(bootnode.PublicKey, bootnode.Address)
	}
	SortByDistance(contacts, 0)
	return contacts
}

// LearnedContact is a node that has answered a client, or that a referral has named.
type LearnedContact struct {
	wire.Contact
	// SeenTime is the latest such event in Unix seconds. The wall clock, unlike the monotonic one, advances during a suspension.
	SeenTime    uint32
	HasAnswered bool
}

// IsRecent reports whether the node is probably still live.
func (l LearnedContact) IsRecent(now time.Time) bool {
	age := now.Unix() - int64(l.SeenTime)
	return max(age, -age) < int64(maxRecentAge/time.Second)
}

// ContactCache is a client's routing state. It sends no traffic of its own, and is safe for concurrent use.
//
// The bootnodes, and learned contacts that are not recent, are old: they may all
// have left. The cache offers them only while it measures that they answer, or has too few others.
type ContactCache struct {
	mutex     sync.Mutex
	bootnodes []wire.Contact   // The array is shared and never modified.
	learned   []LearnedContact // In ascending order of position.
	// seeds are not learned, so that only clients without live contacts load them.
	seeds  []network.Seed
	silent expiringSet
	banned expiringSet
	// skipped are the silent nodes that FindClosest omits, and silenceStarts has the times of their first silence.
	skipped, silenceStarts expiringSet
	// oldAnswers and oldSilences count the outcomes of requests to old contacts.
	oldAnswers, oldSilences timing.DecayingSum
}

// NewContactCache returns a cache that starts with the result of ConvertBootnodes.
func NewContactCache(bootnodes []wire.Contact, seeds ...network.Seed) *ContactCache {
	c := &ContactCache{seeds: seeds, silent: expiringSet{}, banned: expiringSet{}, skipped: expiringSet{}, silenceStarts: expiringSet{}}
	c.SetBootnodes(bootnodes)
	return c
}

// SetBootnodes replaces the bootnodes with a result of ConvertBootnodes.
func (c *ContactCache) SetBootnodes(bootnodes []wire.Contact) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.bootnodes = bootnodes
	c.oldAnswers = timing.DecayingSum{HalfLife: oldContactHalfLife}
	c.oldSilences = c.oldAnswers
}

// NeedsSeeds reports whether the cache lacks evidence that its contacts are live.
func (c *ContactCache) NeedsSeeds() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := readWallClock()
	return !c.areOldLive(now) && !c.hasEnoughRecent(now)
}

func readWallClock() time.Time { return time.Now().Round(0) }

func (c *ContactCache) areOldLive(now time.Time) bool {
	answerCount := c.oldAnswers.GetValue(now)
	return answerCount > minOldAnswerCount && answerCount*LiveShareDivisor > answerCount+c.oldSilences.GetValue(now)
}

func (c *ContactCache) hasEnoughRecent(now time.Time) bool {
	count := 0
	for index := 0; index < len(c.learned) && count < minRecentCount; index++ {
		if c.learned[index].IsRecent(now) && !c.silent.hasPosition(c.learned[index].Position, now) {
			count++
		}
	}
	return count == minRecentCount
}

// FindClosest returns up to count contacts, closest to target first. It omits silent nodes.
func (c *ContactCache) FindClosest(target uint64, count int) []wire.Contact {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := readWallClock()
	closest, offersOld := make([]wire.Contact, 0, 2*count), c.areOldLive(now) || !c.hasEnoughRecent(now)
	collectClosest := func(length int, getContact func(index int) LearnedContact) {
		limit := len(closest) + count
		for index := range placement.WalkClosest(length, func(index int) uint64 { return getContact(index).Position }, target) {
			if len(closest) == limit {
				break
			}
			if next := getContact(index); (offersOld || next.IsRecent(now)) && !c.skipped.hasPosition(next.Position, now) {
				closest = append(closest, next.Contact)
			}
		}
	}
	collectClosest(len(c.learned), func(index int) LearnedContact { return c.learned[index] })
	if offersOld {
		collectClosest(len(c.bootnodes), func(index int) LearnedContact { return LearnedContact{Contact: c.bootnodes[index]} })
	}
	SortByDistance(closest, target)
	closest = slices.Compact(closest)
	return closest[:min(count, len(closest))]
}

// SampleContacts returns count random contacts, with repetition. It includes
// silent nodes, so that a client whose own link was down recovers. Unless old
// contacts are known to be live, they only fill what the recent ones leave.
func (c *ContactCache) SampleContacts(count int) []wire.Contact {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var sample []wire.Contact
	if now := readWallClock(); !c.areOldLive(now) {
		for _, index := range rand.Perm(len(c.learned)) {
			if len(sample) < count && c.learned[index].IsRecent(now) {
				sample = append(sample, c.learned[index].Contact)
			}
		}
	}
	for total := len(c.bootnodes) + len(c.learned); total > 0 && len(sample) < count; {
		if index := rand.IntN(total); index < len(c.bootnodes) {
			sample = append(sample, c.bootnodes[index])
		} else {
			sample = append(sample, c.learned[index-len(c.bootnodes)].Contact)
		}
	}
	return sample
}

// ReportAnswer remembers a node that answered.
func (c *ContactCache) ReportAnswer(contact wire.Contact) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := readWallClock()
	delete(c.silent, contact.Position)
	delete(c.skipped, contact.Position)
	if c.isOld(contact, now) {
		c.oldAnswers.AddValue(1, now)
	}
	c.addContact(LearnedContact{contact, uint32(now.Unix()), true}, now)
}

// ReportReferral remembers nodes that a peer has named as live.
func (c *ContactCache) ReportReferral(contacts []wire.Contact) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := readWallClock()
	for _, contact := range contacts[:min(len(contacts), maxReferralCount)] {
		if !c.silent.hasPosition(contact.Position, now) {
			c.addContact(LearnedContact{contact, uint32(now.Unix()), false}, now)
		}
	}
}

// RestoreContact adds an element of an earlier run's ListLearned.
func (c *ContactCache) RestoreContact(contact LearnedContact) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addContact(contact, readWallClock())
}

// rankContact orders contacts by the evidence that they are live.
func (c *ContactCache) rankContact(contact LearnedContact, now time.Time) int {
	switch {
	case !contact.IsRecent(now) || c.silent.hasPosition(contact.Position, now):
		return rankDoubtful
	case contact.HasAnswered:
		return rankAnswered
	default:
		return rankReferred
	}
}

// addContact replaces the entry of the same key, or in a full prefix a random one of
// the lowest rank. A referral, which may be false, replaces only a doubtful entry.
func (c *ContactCache) addContact(added LearnedContact, now time.Time) {
	if c.isSeed(added.Contact) {
		return
	}
	start, isKnown := c.searchLearned(added.Position)
	end := start + 1
	if !isKnown {
		start, end = findPrefixRange(len(c.learned), func(index int) uint64 { return c.learned[index].Position }, added.Position, CachePrefixBits)
	}
	if isKnown || end-start >= ContactsPerPrefix {
		replaced := start + rand.IntN(end-start)
		for index := start; index < end; index++ {
			if c.rankContact(c.learned[index], now) < c.rankContact(c.learned[replaced], now) {
				replaced = index
			}
		}
		if !added.HasAnswered && c.rankContact(c.learned[replaced], now) != rankDoubtful {
			return
		}
		c.learned = slices.Delete(c.learned, replaced, replaced+1)
	}
	index, _ := c.searchLearned(added.Position)
	c.learned = slices.Insert(c.learned, index, added)
}

func (c *ContactCache) searchLearned(position uint64) (int, bool) {
	return slices.BinarySearchFunc(c.learned, position, func(contact LearnedContact, position uint64) int {
		return cmp.Compare(contact.Position, position)
	})
}

// findLearned requires the address to match, because a referral may have paired a known key with a wrong one.
func (c *ContactCache) findLearned(contact wire.Contact) (index int, isLearned bool) {
	index, isLearned = c.searchLearned(contact.Position)
	return index, isLearned && c.learned[index].Contact == contact
}

func (c *ContactCache) isBootnode(contact wire.Contact) bool {
	index, isListed := slices.BinarySearchFunc(c.bootnodes, contact, func(a, b wire.Contact) int { return cmp.Compare(a.Position, b.Position) })
	return isListed && c.bootnodes[index] == contact
}

func (c *ContactCache) isSeed(contact wire.Contact) bool {
	return slices.ContainsFunc(c.seeds, func(seed network.Seed) bool { return seed.PublicKey == contact.PublicKey })
}

func (c *ContactCache) isOld(contact wire.Contact, now time.Time) bool {
	if index, isLearned := c.findLearned(contact); isLearned {
		return !c.learned[index].IsRecent(now)
	}
	return c.isBootnode(contact) && !c.isSeed(contact)
}

// ReportSilence avoids a node that did not answer, for up to silenceDuration. One that has never answered is forgotten.
func (c *ContactCache) ReportSilence(contact wire.Contact) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := readWallClock()
	if c.isOld(contact, now) {
		c.oldSilences.AddValue(1, now)
	}
	index, isLearned := c.findLearned(contact)
	if isLearned || c.isBootnode(contact) {
		start, isKnown := c.silenceStarts[contact.Position]
		if !isKnown || !c.silent.hasPosition(contact.Position, now) {
			start = now
		}
		c.silenceStarts.addPosition(contact.Position, start)
		c.skipped.addPosition(contact.Position, now.Add(min(max(now.Sub(start), minSkipDuration), silenceDuration)))
		c.silent.addPosition(contact.Position, now.Add(silenceDuration))
	}
	if isLearned && !c.learned[index].HasAnswered {
		c.learned = slices.Delete(c.learned, index, index+1)
	}
}

// ReportRejection avoids a node whose reply was invalid, for all of silenceDuration.
func (c *ContactCache) ReportRejection(contact wire.Contact) {
	c.ReportSilence(contact)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := readWallClock()
	c.silenceStarts.addPosition(contact.Position, now.Add(-silenceDuration))
	c.skipped.addPosition(contact.Position, now.Add(silenceDuration))
}

// Ban excludes a node that sent forged data, for banDuration.
func (c *ContactCache) Ban(contact wire.Contact) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.banned.addPosition(contact.Position, time.Now().Add(banDuration))
}

// IsBanned reports whether the node is excluded.
func (c *ContactCache) IsBanned(contact wire.Contact) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.banned) > 0 && c.banned.hasPosition(contact.Position, time.Now())
}

// ListLearned returns the learned contacts, for the client's state file.
func (c *ContactCache) ListLearned() []LearnedContact {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Clone(c.learned)
}

// expiringSet maps node positions to expiry times. When it is full, it drops an arbitrary entry.
type expiringSet map[uint64]time.Time

func (s expiringSet) addPosition(position uint64, expiry time.Time) {
	for evicted := range s {
		if len(s) < maxAvoidedCount {
			break
		}
		delete(s, evicted)
	}
	s[position] = expiry
}

func (s expiringSet) hasPosition(position uint64, now time.Time) bool {
	return now.Before(s[position])
}
