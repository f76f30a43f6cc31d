package transport

import (
	"net/netip"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

const (
	// sourceLifetime outlasts an idle QUIC connection. After it, the routing
	// table selects the source again, because routes change.
	sourceLifetime = 2 * ConnectionIdleTimeout
	// maxSourceCount bounds memory. It exceeds the peers whose datagrams arrive
	// between a request and its reply.
	maxSourceCount = 4096
)

// sourceTable holds the local address to which each peer last sent, which is
// the source address that the peer's firewall admits. It is safe for concurrent use.
type sourceTable struct {
	mutex   sync.Mutex
	entries *simplelru.LRU[netip.AddrPort, sourceEntry]
}

type sourceEntry struct {
	source netip.Addr
	expiry time.Time
}

func newSourceTable() *sourceTable {
	return &sourceTable{entries: newLRU[netip.AddrPort, sourceEntry](maxSourceCount)}
}

func (t *sourceTable) setSource(peer netip.AddrPort, source netip.Addr, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.entries.Add(peer, sourceEntry{source, now.Add(sourceLifetime)})
	if _, oldest, _ := t.entries.GetOldest(); now.After(oldest.expiry) {
		t.entries.RemoveOldest()
	}
}

// getSource returns the zero address if peer has sent nothing recently.
func (t *sourceTable) getSource(peer netip.AddrPort, now time.Time) netip.Addr {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if entry, _ := t.entries.Peek(peer); now.Before(entry.expiry) {
		return entry.source
	}
	return netip.Addr{}
}
