// Package ethrpc is the source that follows a full node's JSON-RPC endpoint.
//
// It reads RLP through the debug API where the endpoint has it, and otherwise
// rebuilds the RLP from the standard methods. Either way it verifies each body
// and receipt list against its header. The endpoint is trusted only to say
// which chain is canonical and final. Errors show the URL's scheme and host,
// never its userinfo, path or query.
package ethrpc

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/nuvola-mesh/nuvola/internal/history/source"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// Options configures a Source.
type Options struct {
	// Confirmations makes blocks at least that far below the head final. If it
	// is nil, the endpoint's "finalized" tag decides.
	Confirmations *uint64
}

// Source implements source.Source.
type Source struct {
	caller  *caller
	options Options
	// Optional methods, probed once by Open.
	hasDebugAPI, hasBlockReceipts, hasHeaderMethod bool
	hasUnknownFork                                 atomic.Bool

	extentMutex  sync.Mutex
	extent       source.Extent
	extentExpiry time.Time
	// wasSyncing is the result of the latest eth_syncing, and refusalTime the first refusal since then, or zero.
	wasSyncing  bool
	refusalTime time.Time
}

var _ source.Source = (*Source)(nil)

// Open connects to the HTTP or HTTPS endpoint at url. ctx applies only to Open.
func Open(ctx context.Context, url string, options Options) (*Source, error) {
	target, err := parseEndpoint(url)
	if err != nil {
		return nil, err
	}
	s := &Source{options: options}
	if s.caller, err = newCaller(ctx, target); err != nil {
		return nil, err
	}
	if _, err := s.GetExtent(ctx); err != nil {
		s.caller.closeConnections()
		return nil, err
	}
	s.hasDebugAPI = s.probeMethod(ctx, "debug_getRawBlock") && s.probeMethod(ctx, "debug_getRawReceipts")
	s.hasBlockReceipts = !s.hasDebugAPI && s.probeMethod(ctx, "eth_getBlockReceipts")
	s.hasHeaderMethod = s.probeMethod(ctx, "eth_getHeaderByNumber")
	s.caller.attemptCount = readAttemptCount
	return s, nil
}

// probeMethod calls method for the head, which even a pruned node has.
func (s *Source) probeMethod(ctx context.Context, method string) bool {
	return s.caller.executeCalls(ctx, newCall(new(any), method, hexutil.Uint64(s.extent.BlockCount-1))) == nil
}

// Close implements source.Source.
func (s *Source) Close() error {
	s.caller.closeConnections()
	return nil
}

// ReadHashes implements source.Source.
func (s *Source) ReadHashes(ctx context.Context, first uint64, count int) (parent ledger.Hash, hashes []ledger.Hash, err error) {
	if count < 1 {
		return ledger.Hash{}, nil, fmt.Errorf("hash count is %d, expected at least 1", count)
	}
	for len(hashes) < count {
		replies, err := s.readHeaders(ctx, first+uint64(len(hashes)), min(count-len(hashes), maxBatchSize))
		if err != nil {
			return ledger.Hash{}, nil, err
		}
		for _, reply := range replies {
			if len(hashes) == 0 {
				parent = reply.parentHash
			} else if previous := hashes[len(hashes)-1]; reply.parentHash != previous {
				return ledger.Hash{}, nil, s.wrapError(reply.number,
					fmt.Errorf("broken parent link: parent hash is %s, but the previous block's hash is %s", reply.parentHash, previous))
			}
			hashes = append(hashes, reply.hash)
		}
	}
	return parent, hashes, nil
}

// ReadBlockTime implements source.Source.
func (s *Source) ReadBlockTime(ctx context.Context, number uint64, hash ledger.Hash) (time.Time, error) {
	replies, err := s.readHeaders(ctx, number, 1)
	if err != nil {
		return time.Time{}, err
	}
	if replies[0].hash != hash {
		return time.Time{}, s.wrapError(number, fmt.Errorf("hash is %s, but an earlier reply had %s", replies[0].hash, hash))
	}
	return time.Unix(int64(replies[0].time), 0), nil
}

// readHeaders prefers eth_getHeaderByNumber, which geth answers without reading
// the body, and so also after the body is pruned. After a failover, the endpoint may lack it.
func (s *Source) readHeaders(ctx context.Context, first uint64, count int) ([]*headerReply, error) {
	replies, err := s.fetchHeaders(ctx, first, count, s.hasHeaderMethod)
	if errors.Is(err, source.ErrRefused) {
		if replies, otherErr := s.fetchHeaders(ctx, first, count, !s.hasHeaderMethod); otherErr == nil {
			return replies, s.confirmHeaders(ctx, replies...)
		}
	}
	if err != nil {
		return nil, err
	}
	return replies, s.confirmHeaders(ctx, replies...)
}

func (s *Source) fetchHeaders(ctx context.Context, first uint64, count int, usesHeaderMethod bool) ([]*headerReply, error) {
	replies := make([]*headerReply, count)
	calls := make([]*call, count)
	for i := range calls {
		replies[i] = new(headerReply)
		if number := hexutil.Uint64(first + uint64(i)); usesHeaderMethod {
			calls[i] = newCall(replies[i], "eth_getHeaderByNumber", number)
		} else {
			calls[i] = newCall(replies[i], "eth_getBlockByNumber", number, false)
		}
	}
	if err := s.caller.executeCalls(ctx, calls...); err != nil {
		return nil, err
	}
	for i := range replies {
		if err := checkNumber(replies[i].number, first+uint64(i)); err != nil {
			return nil, s.wrapError(first+uint64(i), err)
		}
	}
	return replies, nil
}

func (s *Source) wrapError(number uint64, err error) error {
	return fmt.Errorf("RPC source %s: block %d: %w", s.caller.endpoint.origin, number, err)
}
