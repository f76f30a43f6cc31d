package ledger

import (
	"encoding/binary"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rlp"
)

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

// addToBloom sets the three bits of value in bloom and in h.blockBloom.
func (h *hasher) addToBloom(bloom *types.Bloom, value []byte) {
	digest := h.hashBytes(nil, value)
	for index := range 3 {
		bit := binary.BigEndian.Uint16(digest[2*index:]) % types.BloomBitLength
		byteIndex, mask := types.BloomByteLength-1-bit/8, byte(1)<<(bit%8)
		bloom[byteIndex] |= mask
		h.blockBloom[byteIndex] |= mask
	}
}
