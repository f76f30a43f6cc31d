package replay

import (
	"context"
	"sync"

	"github.com/nuvola-mesh/nuvola/client"
	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/lab/history"
)

// Client is the part of *client.Client that a replay uses.
type Client interface {
	Fetch(context.Context, content.Kind, content.Reference) (*content.Piece, error)
	FetchItem(ctx context.Context, reference content.Reference, index uint64) (*content.Piece, error)
	GetStats() client.Stats
	Close() error
}

// clientState is one client from its first request to its last. It attributes
// each increase of the client's counters to exactly one request.
type clientState struct {
	mutex           sync.Mutex
	client          Client
	unfinishedCount int
	attributed      client.Stats
	// newest is the request that began last, until it finishes.
	newest *history.Entry
}

func (s *clientState) beginRequest(entry *history.Entry, newClient func(int64) (Client, error)) (Client, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.client == nil {
		created, err := newClient(entry.Client)
		if err != nil {
			return nil, err
		}
		s.client = created
	}
	if s.newest != nil {
		s.attributeCounters(s.newest)
	}
	s.newest = entry
	return s.client, nil
}

// finishRequest closes the client after its last request.
func (s *clientState) finishRequest(entry *history.Entry) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.newest == entry || s.newest == nil {
		s.attributeCounters(entry)
		s.newest = nil
	}
	s.unfinishedCount--
	if s.unfinishedCount > 0 {
		return nil
	}
	return s.closeClient()
}

func (s *clientState) attributeCounters(entry *history.Entry) {
	stats := s.client.GetStats()
	entry.RejectedCount += stats.RejectedCount - s.attributed.RejectedCount
	entry.TransferredBytes += stats.SentBytes + stats.ReceivedBytes - s.attributed.SentBytes - s.attributed.ReceivedBytes
	entry.SentRequestCount += stats.SentRequestCount - s.attributed.SentRequestCount
	if hasDownlink(s.client) {
		entry.InboundBytes += stats.ReceivedBytes - s.attributed.ReceivedBytes
	}
	s.attributed = stats
}

func (s *clientState) closeClient() error {
	if s.client == nil {
		return nil
	}
	return s.client.Close()
}
