package rpc

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	gethrpc "github.com/ethereum/go-ethereum/rpc"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/ledger"
)

const (
	// maxLogRange bounds the headers that one query fetches. It is the limit
	// that tools know from hosted providers.
	maxLogRange = 10_000
	// logQueryTimeout ends a query before the HTTP server's write timeout does.
	logQueryTimeout = 4 * time.Minute
	// RangeSuggestionPrefix starts the sentence by which indexers split a log query.
	RangeSuggestionPrefix = "Try with this block range"
)

var errInvalidRange = codedError{codeInvalidParams, "invalid block range params"}

// logAPI has eth_getLogs.
type logAPI struct{ backend *backend }

func (a *logAPI) GetLogs(ctx context.Context, filter logFilter) (json.RawMessage, error) {
	if err := filter.CheckAlternativeCounts(); err != nil {
		return nil, err
	}
	// A deadline in ctx would replace the progress timeout of each fetch.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(logQueryTimeout, cancel)
	query := &logQuery{backend: a.backend, filter: &filter, account: createReservation(ctx).account, logsByNumber: map[uint64][]byte{}}
	query.group, ctx = errgroup.WithContext(ctx)
	query.group.SetLimit(1 + maxConcurrentFetches)
	query.group.Go(func() error {
		if filter.blockHash != nil {
			return query.scanHash(ctx)
		}
		return query.scanRange(ctx)
	})
	err := query.group.Wait()
	if err != nil {
		query.discardLogs()
	}
	if !timer.Stop() && err != nil {
		return nil, query.suggestRange(codeInternalError, fmt.Sprintf("the log query exceeded its timeout of %s", logQueryTimeout))
	} else if err != nil {
		return nil, err
	}
	var arrays [][]byte
	for _, number := range slices.Sorted(maps.Keys(query.logsByNumber)) {
		arrays = append(arrays, query.logsByNumber[number])
	}
	return slices.Concat(joinArrays(arrays)...), nil
}

// logQuery scans headers in one goroutine of group, which starts another for
// each block whose bloom matches. Any failure fails the whole query, so a
// result is never incomplete.
type logQuery struct {
	backend *backend
	filter  *logFilter
	group   *errgroup.Group
	account *memoryAccount

	mutex sync.Mutex
	// logsByNumber holds the matching logs of each block as a JSON array.
	logsByNumber map[uint64][]byte
	// responseSize is the size of logsByNumber, and is counted in account.
	responseSize int
	limitError   error
	progress     scanProgress
}

func (q *logQuery) scanHash(ctx context.Context) error {
	header, err := fetchAndFormat(ctx, q.backend, content.KindHeader, selectHash(*q.filter.blockHash),
		func(block ledger.Block) (*types.Header, error) { return ledger.DecodeHeader(block.Header) })
	if header == nil {
		return cmp.Or(err, errors.New("unknown block"))
	}
	q.scanBlock(ctx, *q.filter.blockHash, header)
	return nil
}

func (q *logQuery) scanRange(ctx context.Context) error {
	first, last, err := q.resolveRange(ctx)
	if err != nil {
		return err
	}
	if err := q.scanCandidates(ctx, first, last); !errors.Is(err, errNeedsScan) {
		return err
	}
	if err := CheckLogRangeSize(first, last); err != nil {
		return err
	}
	q.progress.startRange(first, last)
	var previousHash ledger.Hash
	for piece, err := range q.backend.fetcher.FetchRange(ctx, content.KindHeader, first, last) {
		if err != nil {
			return wrapFetchError(err)
		}
		header, err := ledger.DecodeHeader(piece.Header)
		if err != nil {
			return err
		}
		if piece.Number > first && header.ParentHash != previousHash {
			return wrapFetchError(fmt.Errorf("the chain was reorganized at block %d during the query", piece.Number))
		}
		previousHash = piece.Hash
		q.scanBlock(ctx, piece.Hash, header)
	}
	return wrapFetchError(ctx.Err())
}

// resolveRange checks the range in the order that gives geth's errors.
func (q *logQuery) resolveRange(ctx context.Context) (first, last uint64, err error) {
	from, to := q.filter.fromBlock, q.filter.toBlock
	if from == gethrpc.PendingBlockNumber || to == gethrpc.PendingBlockNumber {
		return 0, 0, codedError{codeInvalidParams, "pending logs are not supported"}
	}
	if from == gethrpc.LatestBlockNumber && to != from {
		return 0, 0, errInvalidRange
	}
	// Each distinct tag is resolved once, so that the bounds are consistent.
	numbers := map[gethrpc.BlockNumber]uint64{}
	for _, tag := range []gethrpc.BlockNumber{from, to} {
		if _, ok := numbers[tag]; !ok {
			if numbers[tag], err = q.backend.resolveTag(ctx, tag); err != nil {
				return 0, 0, err
			}
		}
	}
	first, last = numbers[from], numbers[to]
	head := last
	if to >= 0 && first <= last {
		if head, err = q.backend.clampToHead(ctx, last); err != nil {
			return 0, 0, err
		}
	}
	return first, last, checkLogRange(first, last, head)
}

func checkLogRange(first, last, head uint64) error {
	switch {
	case first > last:
		return errInvalidRange
	case last > head:
		return codedError{codeInvalidParams, "block range extends beyond current head block"}
	}
	return nil
}

// CheckLogRangeSize fails if one log query may not scan the blocks from first to last.
func CheckLogRangeSize(first, last uint64) error {
	if last >= first+maxLogRange {
		message := fmt.Sprintf("block range %d-%d exceeds the limit of %d blocks", first, last, maxLogRange)
		return codedError{codeInvalidParams, AppendRangeSuggestion(message, first, first+maxLogRange-1)}
	}
	return nil
}

// AppendRangeSuggestion ends message with the sentence that suggests the blocks from first to last.
func AppendRangeSuggestion(message string, first, last uint64) string {
	return fmt.Sprintf("%s. %s [%#x, %#x].", strings.TrimRight(message, ". "), RangeSuggestionPrefix, first, last)
}

// suggestRange returns the error of a query that has exceeded a limit, with the blocks that were within it.
func (q *logQuery) suggestRange(code int, message string) error {
	if first, last, exists := q.progress.findCompletePrefix(); exists {
		message = AppendRangeSuggestion(message, first, last)
	}
	return codedError{code, message}
}

func (q *logQuery) scanBlock(ctx context.Context, hash ledger.Hash, header *types.Header) {
	if !q.filter.MatchBloom(&header.Bloom) {
		q.progress.markComplete(header.Number.Uint64())
		return
	}
	q.group.Go(func() error { return q.readLogs(ctx, hash, header.Number.Uint64()) })
}

func (q *logQuery) readLogs(ctx context.Context, hash ledger.Hash, number uint64) error {
	fetchBlock := func() (*content.Piece, error) {
		return q.backend.requirePiece(ctx, content.KindBlock, content.ByHash(hash))
	}
	encoded, err := fetchAndEncode(ctx, fetchBlock, q.selectLogs)
	if err != nil {
		return err
	}
	return q.addLogs(number, encoded)
}

func (q *logQuery) selectLogs(block ledger.Block) ([]*types.Log, error) {
	logs, err := ethjson.DecodeLogs(block)
	return append([]*types.Log{}, slices.DeleteFunc(logs, func(log *types.Log) bool { return !q.filter.MatchLog(log) })...), err
}

func (q *logQuery) addLogs(number uint64, encoded []byte) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.limitError != nil {
		return q.limitError
	}
	q.logsByNumber[number] = encoded
	q.responseSize += len(encoded)
	// The calls of a batch run concurrently, so their results are counted together while they grow.
	if q.account.replySize.Add(int64(len(encoded))) <= maxResponseSize {
		q.progress.markComplete(number)
		return nil
	}
	limit := errBatchTooLarge
	if q.responseSize > maxResponseSize {
		const format = "the logs exceed the limit of %d bytes: narrow the block range or the filter"
		limit = codedError{codeInvalidParams, fmt.Sprintf(format, maxResponseSize)}
	}
	q.limitError = q.suggestRange(limit.code, limit.message)
	q.discardLogs()
	return q.limitError
}

// discardLogs makes room for the other calls of a batch.
func (q *logQuery) discardLogs() {
	q.account.replySize.Add(-int64(q.responseSize))
	q.logsByNumber, q.responseSize = nil, 0
}
