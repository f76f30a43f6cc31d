package ethjson

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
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

// LogFilter is the address and the topics of an argument of eth_getLogs.
type LogFilter struct {
	addresses alternatives
	topics    []alternatives
}

// MatchBloom reports whether a block with that bloom can have a matching log.
func (f *LogFilter) MatchBloom(bloom *types.Bloom) bool {
	return *bloom != types.Bloom{} && f.addresses.matchBloom(bloom) &&
		!slices.ContainsFunc(f.topics, func(topic alternatives) bool { return !topic.matchBloom(bloom) })
}

// MatchLog reports whether log passes the filter.
func (f *LogFilter) MatchLog(log *types.Log) bool {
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

// CountLogs returns the number of matching logs in receipts.
func (f *LogFilter) CountLogs(receipts types.Receipts) (count int) {
	for _, receipt := range receipts {
		for _, log := range receipt.Logs {
			if f.MatchLog(log) {
				count++
			}
		}
	}
	return count
}

// CheckAlternativeCounts applies geth's limit on the values for one position.
func (f *LogFilter) CheckAlternativeCounts() error {
	for _, values := range append([]alternatives{f.addresses}, f.topics...) {
		if len(values) > maxAlternativeCount {
			return errors.New("exceed max addresses or topics per search position")
		}
	}
	return nil
}

// ParseLogFilter takes the two fields as encoding/json decodes them.
func ParseLogFilter(address any, topics []any) (f LogFilter, err error) {
	if f.addresses, err = parseAddresses(address); err != nil {
		return f, err
	}
	if len(topics) > maxTopicCount {
		return f, errTooManyTopics
	}
	f.topics = make([]alternatives, len(topics))
	for i, topic := range topics {
		if f.topics[i], err = parseTopic(topic); err != nil {
			return f, err
		}
	}
	return f, nil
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
