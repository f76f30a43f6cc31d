package ledger

import (
	"fmt"

	"github.com/nuvola-mesh/nuvola/internal/base/rlpcodec"
	"github.com/nuvola-mesh/nuvola/ledger/internal/keccak"
)

// leafBatchSize is a multiple of 128, so that the first batch contains both
// index 0 and the 127 indexes that precede it in key order.
const leafBatchSize = 128

// splitFunc checks the first of the concatenated RLP values in items, and returns
// its trie value and the other items. The value must not be a single byte below
// 0x80, whose RLP string has no prefix.
type splitFunc func(items []byte) (value keccak.Message, rest []byte, err error)

// leafBatch holds the leaf nodes of consecutive items, which are hashed together.
type leafBatch struct {
	nodes   []keccak.Message
	digests []Hash
	// valuePrefixes and nodePrefixes back the Prefix fields of values and nodes.
	valuePrefixes, nodePrefixes []byte
}

func (b *leafBatch) resetBatch() {
	clear(b.nodes)
	b.nodes, b.valuePrefixes, b.nodePrefixes = b.nodes[:0], b.valuePrefixes[:0], b.nodePrefixes[:0]
}

// hashNextLeaves replaces t.leaves with the next batch.
func (t *listTrie) hashNextLeaves() error {
	batch, first := &t.leaves, t.readCount
	batch.resetBatch()
	for ; t.readCount < min(first+leafBatchSize, t.itemCount-t.omittedCount); t.readCount++ {
		value, rest, err := t.split(t.unreadItems)
		if err != nil {
			return fmt.Errorf("item %d: %w", t.readCount, err)
		}
		batch.nodes, t.unreadItems = append(batch.nodes, value), rest
	}
	t.flushBlooms() // Completes the values of receipts.
	for offset, value := range batch.nodes {
		batch.nodes[offset] = batch.encodeLeaf(encodeKey(first+offset), t.getLeafDepth(first+offset), value)
	}
	batch.digests = append(batch.digests[:0], t.keccak.HashMessages(batch.nodes)...)
	return nil
}

// encodeLeaf returns the node [path, value], where path is key from depth on.
func (b *leafBatch) encodeLeaf(key trieKey, depth int, value keccak.Message) keccak.Message {
	framing := key.appendPath(make([]byte, 0, 16), leafFlag, depth, key.nibbleCount)
	framing = rlpcodec.AppendPrefix(framing, stringTag, value.Size())
	start := len(b.nodePrefixes)
	b.nodePrefixes = rlpcodec.AppendPrefix(b.nodePrefixes, listTag, len(framing)+value.Size())
	b.nodePrefixes = append(append(b.nodePrefixes, framing...), value.Prefix...)
	return keccak.Message{Prefix: b.nodePrefixes[start:], Suffix: value.Suffix}
}
