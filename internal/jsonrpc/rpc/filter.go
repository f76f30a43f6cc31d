package rpc

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	gethrpc "github.com/ethereum/go-ethereum/rpc"
)

const (
	// maxTopicCount is the number of topics of the LOG4 instruction.
	maxTopicCount = 4
	// maxAlternativeCount is geth's limit on the values for one position.
	maxAlternativeCount = 1000
)

// The messages in this file are geth's, which tools match on.
var errTooManyTopics = errors.New("exceed max topics")

// alternatives lists the accepted values of an address or topic. An empty list
// accepts every value.
type alternatives [][]byte

func (a alternatives) matchValue(value []byte) bool {
	return len(a) == 0 || slices.ContainsFunc(a, func(accepted []byte) bool { return slices.Equal(accepted, value) })
}

func (a alternatives) matchBloom(bloom *types.Bloom) bool {
	return len(a) == 0 || slices.ContainsFunc(a, bloom.Test)
}

// logFilter is the argument of eth_getLogs.
type logFilter struct {
	blockHash          *common.Hash
	fromBlock, toBlock gethrpc.BlockNumber
	addresses          alternatives
	topics             []alternatives
}

// matchBloom reports whether a block with that bloom can have a matching log.
func (f *logFilter) matchBloom(bloom *types.Bloom) bool {
	return *bloom != types.Bloom{} && f.addresses.matchBloom(bloom) &&
		!slices.ContainsFunc(f.topics, func(topic alternatives) bool { return !topic.matchBloom(bloom) })
}

func (f *logFilter) matchLog(log *types.Log) bool {
	if len(log.Topics) < len(f.topics) {
		return false
	}
	for i, topic := range f.topics {
		if !topic.matchValue(log.Topics[i][:]) {
			return false
		}
	}
	return f.addresses.matchValue(log.Address[:])
}

// LogMatcher applies the address and topics of an argument of eth_getLogs, from whose JSON it is decoded.
type LogMatcher struct{ logFilter }

// MatchBloom reports whether a block with that bloom can have a matching log.
func (m *LogMatcher) MatchBloom(bloom *types.Bloom) bool { return m.matchBloom(bloom) }

// CountLogs returns the number of matching logs in receipts.
func (m *LogMatcher) CountLogs(receipts types.Receipts) (count int) {
	for _, receipt := range receipts {
		for _, log := range receipt.Logs {
			if m.matchLog(log) {
				count++
			}
		}
	}
	return count
}

func (f *logFilter) checkAlternativeCounts() error {
	for _, values := range append([]alternatives{f.addresses}, f.topics...) {
		if len(values) > maxAlternativeCount {
			return errors.New("exceed max addresses or topics per search position")
		}
	}
	return nil
}

func (f *logFilter) UnmarshalJSON(data []byte) (err error) {
	// The type's name appears in the errors of encoding/json.
	type input struct {
		Address   any                  `json:"address"`
		BlockHash *common.Hash         `json:"blockHash"`
		FromBlock *gethrpc.BlockNumber `json:"fromBlock"`
		ToBlock   *gethrpc.BlockNumber `json:"toBlock"`
		Topics    []any                `json:"topics"`
	}
	var fields input
	if err := json.Unmarshal(data, &fields); err != nil {
		return err
	}
	if fields.BlockHash != nil && cmp.Or(fields.FromBlock, fields.ToBlock) != nil {
		return errors.New("cannot specify both BlockHash and FromBlock/ToBlock, choose one or the other")
	}
	latest := new(gethrpc.LatestBlockNumber)
	*f = logFilter{blockHash: fields.BlockHash, fromBlock: *cmp.Or(fields.FromBlock, latest), toBlock: *cmp.Or(fields.ToBlock, latest)}
	if f.addresses, err = parseAddresses(fields.Address); err != nil {
		return err
	}
	if len(fields.Topics) > maxTopicCount {
		return errTooManyTopics
	}
	f.topics = make([]alternatives, len(fields.Topics))
	for i, topic := range fields.Topics {
		if f.topics[i], err = parseTopic(topic); err != nil {
			return err
		}
	}
	return nil
}

func parseAddresses(field any) (alternatives, error) {
	if text, ok := field.(string); ok {
		address, err := decodeHex(text, common.AddressLength, "address")
		if err != nil {
			return nil, fmt.Errorf("invalid address: %w", err)
		}
		return alternatives{address}, nil
	}
	elements, ok := field.([]any)
	if !ok && field != nil {
		return nil, errors.New("invalid addresses in query")
	}
	addresses := make(alternatives, len(elements))
	for i, element := range elements {
		text, ok := element.(string)
		if !ok {
			return nil, fmt.Errorf("non-string address at index %d", i)
		}
		var err error
		if addresses[i], err = decodeHex(text, common.AddressLength, "address"); err != nil {
			return nil, fmt.Errorf("invalid address at index %d: %w", i, err)
		}
	}
	return addresses, nil
}

// parseTopic parses one position: a value or a list, where null is a wildcard.
func parseTopic(field any) (values alternatives, err error) {
	elements, ok := field.([]any)
	if !ok {
		elements = []any{field}
	}
	if len(elements) > maxAlternativeCount {
		return nil, errTooManyTopics
	}
	values = make(alternatives, len(elements))
	for i, element := range elements {
		if element == nil {
			return nil, nil
		}
		text, ok := element.(string)
		if !ok {
			return nil, errors.New("invalid topic(s)")
		}
		if values[i], err = decodeHex(text, common.HashLength, "topic"); err != nil {
			return nil, err
		}
	}
	return values, nil
}

func decodeHex(text string, expectedLength int, name string) ([]byte, error) {
	value, err := hexutil.Decode(text)
	if err != nil {
		return nil, err
	}
	if len(value) != expectedLength {
		return nil, fmt.Errorf("hex has invalid length %d after decoding; expected %d for %s", len(value), expectedLength, name)
	}
	return value, nil
}
