package mobile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/ethereum/go-ethereum/core/types"

	"github.com/nuvola-mesh/nuvola/content"
	"github.com/nuvola-mesh/nuvola/internal/jsonrpc/ethjson"
	"github.com/nuvola-mesh/nuvola/ledger"
)

// LogScan finds the logs of consecutive blocks that match a filter. Cancel it unless Next has returned "" or an error.
type LogScan struct {
	headers *Range
	filter  ethjson.LogFilter

	mutex sync.Mutex
	// err is the result of all calls after a failure, so that none skips a block.
	err error
}

// OpenLogScan prepares a scan of the blocks from first to last, inclusive. filterJSON is an object with the
// fields "address" and "topics" of eth_getLogs. The scan reads every header, and the receipts of each block whose
// bloom matches.
func (c *Client) OpenLogScan(filterJSON string, first, last int64) (*LogScan, error) {
	filter, err := parseLogFilter(filterJSON)
	if err != nil {
		return nil, fmt.Errorf("%s: filter: %w", CodeInvalidArgument, err)
	}
	headers, err := c.OpenRange(content.KindHeader.String(), first, last)
	if err != nil {
		return nil, err
	}
	return &LogScan{headers: headers, filter: filter}, nil
}

// parseLogFilter refuses other fields, because the scan would ignore a block range or a misspelled condition.
func parseLogFilter(filterJSON string) (filter ethjson.LogFilter, err error) {
	var fields struct {
		Address any
		Topics  []any
	}
	decoder := json.NewDecoder(strings.NewReader(filterJSON))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&fields); err != nil {
		return filter, err
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return filter, errors.New("text follows the object")
	}
	if filter, err = ethjson.ParseLogFilter(fields.Address, fields.Topics); err != nil {
		return filter, err
	}
	return filter, filter.CheckAlternativeCounts()
}

// Next returns the matching logs of the next block that has any, as the JSON result
// of eth_getLogs, or "" after the last block. After an error, it repeats that error.
func (s *LogScan) Next() (string, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.err == nil {
		header, err := s.headers.Next()
		if header == nil {
			return "", err
		}
		logs, err := s.findLogs(header.piece)
		if len(logs) > 0 {
			return encodeJSON(logs, nil)
		}
		s.err = addErrorCode(err)
	}
	s.Cancel()
	return "", s.err
}

// findLogs fetches the body, which has the transactions' hashes, only if the receipts have a match.
func (s *LogScan) findLogs(piece *content.Piece) ([]*types.Log, error) {
	header, err := ledger.DecodeHeader(piece.Header)
	if err != nil || !s.filter.MatchBloom(&header.Bloom) {
		return nil, err
	}
	mesh, reference := s.headers.owner.mesh, content.ByHash(piece.Hash)
	withReceipts, err := mesh.Fetch(s.headers.ctx, content.KindReceipts, reference)
	if err != nil {
		return nil, err
	}
	receipts, err := ledger.DecodeReceipts(withReceipts.Receipts)
	if err != nil || s.filter.CountLogs(receipts) == 0 {
		return nil, err
	}
	withBody, err := mesh.Fetch(s.headers.ctx, content.KindBody, reference)
	if err != nil {
		return nil, err
	}
	logs, err := ethjson.DecodeLogs(
		ledger.Block{Header: piece.Header, Body: withBody.Body, Receipts: withReceipts.Receipts},
	)
	return slices.DeleteFunc(logs, func(log *types.Log) bool { return !s.filter.MatchLog(log) }), err
}

// Cancel ends current and later calls of Next.
func (s *LogScan) Cancel() { s.headers.Cancel() }
