package ledger

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/ledger/internal/keccak"
)

// bloomBatchSize is the number of addresses and topics that are hashed together.
const bloomBatchSize = 1024

// bloomBatch holds the bloom insertions whose values are not hashed yet.
type bloomBatch struct {
	values     []keccak.Message
	insertions []bloomInsertion
	// valueIndexes is a direct-mapped cache that finds repeated values by their
	// last bytes. A hit is compared in full, so stale entries are harmless.
	valueIndexes [2 * bloomBatchSize]uint16
	// union accumulates the logs bloom of the block across batches.
	union types.Bloom
}

type bloomInsertion struct {
	bloom      *types.Bloom
	valueIndex uint16
}

func (b *bloomBatch) resetBatch() {
	clear(b.values)
	b.values, b.insertions = b.values[:0], b.insertions[:0]
}

// addLogsToBloom checks an encoded log list and adds its addresses and topics.
func (h *hasher) addLogsToBloom(bloom *types.Bloom, encoded []byte) error {
	logs, err := unwrapList(encoded)
	if err != nil {
		return fmt.Errorf("logs: %w", err)
	}
	for index := 0; len(logs) > 0; index++ {
		if logs, err = h.addLogToBloom(bloom, logs); err != nil {
			return fmt.Errorf("log %d: %w", index, err)
		}
	}
	return nil
}

// addLogToBloom consumes the first log of logs and returns the others.
func (h *hasher) addLogToBloom(bloom *types.Bloom, logs []byte) ([]byte, error) {
	fields, rest, err := rlp.SplitList(logs)
	if err != nil {
		return nil, err
	}
	address, fields, err := splitFixedString(fields, common.AddressLength)
	if err != nil {
		return nil, fmt.Errorf("address: %w", err)
	}
	h.addToBloom(bloom, address)
	topics, fields, err := rlp.SplitList(fields)
	if err != nil {
		return nil, fmt.Errorf("topics: %w", err)
	}
	for len(topics) > 0 {
		var topic []byte
		if topic, topics, err = splitFixedString(topics, common.HashLength); err != nil {
			return nil, fmt.Errorf("topic: %w", err)
		}
		h.addToBloom(bloom, topic)
	}
	if _, fields, err = rlp.SplitString(fields); err != nil {
		return nil, fmt.Errorf("data: %w", err)
	}
	if len(fields) > 0 {
		return nil, fmt.Errorf("%d trailing bytes after the data", len(fields))
	}
	return rest, nil
}

// addToBloom queues the insertion of an address or a topic.
func (h *hasher) addToBloom(bloom *types.Bloom, value []byte) {
	batch := &h.blooms
	index := &batch.valueIndexes[int(binary.BigEndian.Uint16(value[len(value)-2:]))%len(batch.valueIndexes)]
	if int(*index) >= len(batch.values) || !bytes.Equal(batch.values[*index].Suffix, value) {
		*index = uint16(len(batch.values))
		batch.values = append(batch.values, keccak.Message{Suffix: value})
	}
	batch.insertions = append(batch.insertions, bloomInsertion{bloom, *index})
	if len(batch.insertions) == bloomBatchSize {
		h.flushBlooms()
	}
}

// flushBlooms sets the three bits of each queued insertion.
func (h *hasher) flushBlooms() {
	digests := h.keccak.HashMessages(h.blooms.values)
	for _, insertion := range h.blooms.insertions {
		digest := &digests[insertion.valueIndex]
		for index := range 3 {
			bit := binary.BigEndian.Uint16(digest[2*index:]) % types.BloomBitLength
			byteIndex, mask := types.BloomByteLength-1-bit/8, byte(1)<<(bit%8)
			insertion.bloom[byteIndex] |= mask
			h.blooms.union[byteIndex] |= mask
		}
	}
	h.blooms.resetBatch()
}
