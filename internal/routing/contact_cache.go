package routing

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-mesh/nuvola/internal/placement"
	"github.com/nuvola-mesh/nuvola/internal/wire"
	"github.com/nuvola-mesh/nuvola/network"
)

const (
	// ContactsPerPrefix nodes are kept for each prefix, 1,024 in all.
	ContactsPerPrefix = 4
	// CachePrefixBits is the length of those prefixes.
	CachePrefixBits = 8
	// silenceDuration is how long a client avoids a node that did not answer.
	silenceDuration = 2 * time.Minute
	// maxAvoidedCount bounds the sets of silent and banned nodes.
	maxAvoidedCount = 4096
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

// ContactCache is a client's routing state: the bootnodes, and nodes that have
// answered it. It sends no traffic of its own, and is safe for concurrent use.
type ContactCache struct {
	mutex     sync.Mutex
	bootnodes []wire.Contact // The array is shared and never modified.
	learned   []wire.Contact // In ascending order of position.
	silent    expiringSet
	banned    expiringSet
}

// NewContactCache returns a cache that starts with the result of ConvertBootnodes.
func NewContactCache(bootnodes []wire.Contact) *ContactCache {
	return &ContactCache{bootnodes: bootnodes, silent: expiringSet{}, banned: expiringSet{}}
}

// SetBootnodes replaces the bootnodes with a result of ConvertBootnodes.
func (c *ContactCache) SetBootnodes(bootnodes []wire.Contact) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.bootnodes = bootnodes
}

// FindClosest returns up to count contacts, closest to target first. It omits silent nodes.
func (c *ContactCache) FindClosest(target uint64, count int) []wire.Contact {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	closest := make([]wire.Contact, 0, 2*count)
	for _, contacts := range [][]wire.Contact{c.learned, c.bootnodes} {
		limit := len(closest) + count
		for index := range placement.WalkClosest(len(contacts), func(index int) uint64 { return contacts[index].Position }, target) {
			if len(closest) == limit {
				break
			}
			if !c.silent.hasPosition(contacts[index].Position, now) {
				closest = append(closest, contacts[index])
			}
		}
	}
	SortByDistance(closest, target)
	closest = slices.Compact(closest)
	return closest[:min(count, len(closest))]
}

// SampleContacts returns count random contacts, with repetition. It includes
// silent nodes, so that a client whose own link was down recovers.
func (c *ContactCache) SampleContacts(count int) []wire.Contact {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var sample []wire.Contact
	for total := len(c.bootnodes) + len(c.learned); total > 0 && len(sample) < count; {
		if index := rand.IntN(total); index < len(c.bootnodes) {
			sample = append(sample, c.bootnodes[index])
		} else {
			sample = append(sample, c.learned[index-len(c.bootnodes)])
		}
	}
	return sample
}

// ReportAnswer remembers a node that answered. In a full prefix it replaces a
// silent node, or else a random one.
func (c *ContactCache) ReportAnswer(contact wire.Contact) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.silent, contact.Position)
	if index, isKnown := c.searchLearned(contact.Position); isKnown {
		c.learned[index] = contact
		return
	}
	start, end := findPrefixRange(len(c.learned), func(index int) uint64 { return c.learned[index].Position }, contact.Position, CachePrefixBits)
	if end-start >= ContactsPerPrefix {
		now := time.Now()
		offset := slices.IndexFunc(c.learned[start:end], func(known wire.Contact) bool { return c.silent.hasPosition(known.Position, now) })
		if offset < 0 {
			offset = rand.IntN(end - start)
		}
		c.learned = slices.Delete(c.learned, start+offset, start+offset+1)
	}
	index, _ := c.searchLearned(contact.Position)
	c.learned = slices.Insert(c.learned, index, contact)
}

func (c *ContactCache) searchLearned(position uint64) (int, bool) {
	return slices.BinarySearchFunc(c.learned, position, func(contact wire.Contact, position uint64) int {
		return cmp.Compare(contact.Position, position)
	})
}

// ReportSilence avoids a node that did not answer, for silenceDuration.
func (c *ContactCache) ReportSilence(contact wire.Contact) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// A referral may have paired a known key with a wrong address.
	if slices.Contains(c.learned, contact) || slices.Contains(c.bootnodes, contact) {
		c.silent.addPosition(contact.Position, time.Now().Add(silenceDuration))
	}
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

// ListLearned returns the nodes that have answered, for the client's state file.
func (c *ContactCache) ListLearned() []wire.Contact {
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
