package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"github.com/nuvola-mesh/nuvola/internal/base/rlpcodec"
	"github.com/nuvola-mesh/nuvola/ledger/internal/keccak"
)

// maxPathLength bounds the nodes from the root to a leaf: a key has at most 8 nibbles.
const maxPathLength = 9

// encodeProofKey returns the key that decides whether index exists. A list has no
// gaps, so the absence of MaxItemCount proves that of every larger index.
func encodeProofKey(index uint64) trieKey {
	return encodeKey(int(min(index, MaxItemCount)))
}

// proofBuilder collects the nodes on the paths to some keys.
type proofBuilder struct {
	// paths has every prefix of every key.
	paths map[trieKey]bool
	nodes []byte
	// added has the digests of nodes. Equal items at two indexes can have equal leaves.
	added map[Hash]bool
}

func newProofBuilder(indexes []uint64) *proofBuilder {
	builder := &proofBuilder{paths: make(map[trieKey]bool), added: make(map[Hash]bool)}
	for _, index := range indexes {
		key := encodeProofKey(index)
		for depth := range key.nibbleCount + 1 {
			builder.paths[key.getPrefix(depth)] = true
		}
	}
	return builder
}

// addNode adds the node at the first depth nibbles of key, if it is on a path and not embedded in its parent.
func (b *proofBuilder) addNode(key trieKey, depth int, encoded keccak.Message, digest Hash) {
	if b.paths[key.getPrefix(depth)] && (depth == 0 || encoded.Size() >= common.HashLength) && !b.added[digest] {
		b.added[digest] = true
		b.nodes = append(append(b.nodes, encoded.Prefix...), encoded.Suffix...)
	}
}

// ProveItems returns the RLP list of the trie nodes that prove the value or the
// absence of each index. It calls readSegment only for the segments on those paths.
func (l *Layout) ProveItems(indexes []uint64, readSegment func(index int) ([]byte, error)) ([]byte, error) {
	builder, collectNodes := newProofBuilder(indexes), l.collectSegmentNodes
	if l.spans[0].isWhole() {
		collectNodes = l.collectPieceNodes
	}
	h := hasherPool.Get().(*hasher)
	defer releaseHasher(h)
	if err := collectNodes(h, builder, readSegment); err != nil {
		return nil, err
	}
	return append(rlpcodec.AppendPrefix(nil, listTag, len(builder.nodes)), builder.nodes...), nil
}

func (l *Layout) collectPieceNodes(h *hasher, builder *proofBuilder, readSegment func(int) ([]byte, error)) error {
	piece, err := readSegment(0)
	if err != nil {
		return err
	}
	items, _, err := l.list.unwrapItems(piece)
	if err == nil {
		_, err = h.hashList(items, l.list.getSplitFunc(h), builder)
	}
	return err
}

func (l *Layout) collectSegmentNodes(h *hasher, builder *proofBuilder, readSegment func(int) ([]byte, error)) error {
	if _, _, err := l.hashReferences(builder); err != nil {
		return err
	}
	for _, index := range l.selectSegments(builder) {
		segment, err := readSegment(index)
		if err != nil {
			return err
		}
		for _, candidate := range l.subtrees[index] {
			if !l.isOnPath(builder, candidate) {
				continue
			}
			if err := l.collectSubtreeNodes(h, builder, l.spans[index], segment, candidate); err != nil {
				return err
			}
		}
	}
	return nil
}

// collectSubtreeNodes hashes only the items of one subtree, which are usually a third of their segment.
func (l *Layout) collectSubtreeNodes(h *hasher, builder *proofBuilder, span Span, segment []byte, expected subtree) error {
	trie := listTrie{hasher: h, split: l.list.getSplitFunc(h), itemCount: span.ListLength, proof: builder}
	trie.readCount = trie.getIndex(expected.node.start)
	trie.omittedCount = span.ListLength - trie.getIndex(expected.node.end-1) - 1
	trie.unreadItems = skipItems(segment, trie.readCount-span.First)
	if err := trie.pushNode(expected.node); err != nil {
		return wrapMalformed(l.list.getPieceName(), err)
	}
	if !bytes.Equal(h.popReference(), expected.reference) {
		return fmt.Errorf("%w: subtree at item %d differs from its reference", ErrMismatch, trie.getIndex(expected.node.start))
	}
	return nil
}

func (l *Layout) isOnPath(builder *proofBuilder, candidate subtree) bool {
	trie := listTrie{itemCount: l.spans[0].ListLength}
	return builder.paths[trie.getKey(candidate.node.start).getPrefix(candidate.node.depth)]
}

// ListProofSegments returns the segments that ProveItems reads for indexes, in ascending order.
func (l *Layout) ListProofSegments(indexes []uint64) []int {
	return l.selectSegments(newProofBuilder(indexes))
}

func (l *Layout) selectSegments(builder *proofBuilder) (selected []int) {
	if l.spans[0].isWhole() {
		return []int{0}
	}
	for index, subtrees := range l.subtrees {
		if slices.ContainsFunc(subtrees, func(candidate subtree) bool { return l.isOnPath(builder, candidate) }) {
			selected = append(selected, index)
		}
	}
	return selected
}

// VerifyItems checks a result of ProveItems against header. For each index it returns
// the consensus encoding of the transaction or receipt, which is a subslice of proof,
// or nil if the list has no such index. The error matches ErrMalformed or ErrMismatch.
func (l List) VerifyItems(header *types.Header, indexes []uint64, proof []byte) ([][]byte, error) {
	values, _, err := l.verifyProof(header, indexes, proof)
	return values, err
}

// VerifyMinimalProof is VerifyItems, but also rejects a proof with a node that no index
// needs. A peer could otherwise pad a proof that others pass on.
func (l List) VerifyMinimalProof(header *types.Header, indexes []uint64, proof []byte) ([][]byte, error) {
	values, unusedCount, err := l.verifyProof(header, indexes, proof)
	if unusedCount > 0 {
		return nil, wrapMalformed("proof", fmt.Errorf("%d nodes are on no path", unusedCount))
	}
	return values, err
}

func (l List) verifyProof(header *types.Header, indexes []uint64, proof []byte) (values [][]byte, unusedCount int, err error) {
	nodes, err := parseProof(proof, len(indexes)*maxPathLength)
	if err != nil {
		return nil, 0, wrapMalformed("proof", err)
	}
	values = make([][]byte, len(indexes))
	for position, index := range indexes {
		values[position], err = nodes.findValue(l.getRoot(header), encodeProofKey(index))
		if err == nil && index >= MaxItemCount && values[position] != nil {
			err = fmt.Errorf("item count exceeds the limit of %d", MaxItemCount)
		}
		if err != nil {
			return nil, 0, fmt.Errorf("%w: proof of item %d: %w", ErrMismatch, index, err)
		}
	}
	return values, nodes.count - len(nodes.isUsed), nil
}

// proofNodes is a parsed proof.
type proofNodes struct {
	// fields maps the hash of each node to its concatenated fields.
	fields map[Hash][]byte
	isUsed map[Hash]bool
	// count includes repeated nodes.
	count int
}

func parseProof(proof []byte, maxNodeCount int) (*proofNodes, error) {
	unread, err := unwrapPiece(proof, MaxPieceSize)
	if err != nil {
		return nil, err
	}
	nodes := &proofNodes{fields: make(map[Hash][]byte), isUsed: make(map[Hash]bool)}
	for ; len(unread) > 0; nodes.count++ {
		if nodes.count == maxNodeCount {
			return nil, fmt.Errorf("node count exceeds the limit of %d", maxNodeCount)
		}
		fields, rest, err := rlp.SplitList(unread)
		if err != nil {
			return nil, fmt.Errorf("node %d: %w", nodes.count, err)
		}
		nodes.fields[crypto.Keccak256Hash(unread[:len(unread)-len(rest)])] = fields
		unread = rest
	}
	return nodes, nil
}

// findValue returns the value at key, or nil if the nodes show that there is none.
func (n *proofNodes) findValue(root Hash, key trieKey) ([]byte, error) {
	if root == types.EmptyRootHash {
		return nil, nil
	}
	kind, content := rlp.String, root[:]
	for depth := 0; len(content) > 0; {
		fields, err := n.resolveNode(kind, content)
		if err != nil {
			return nil, err
		}
		child, isValue := rlp.EmptyString, false
		switch {
		case len(fields) == branchWidth+1 && depth < key.nibbleCount:
			child, depth = fields[key.getNibble(depth)], depth+1
		case len(fields) != 2:
			return nil, fmt.Errorf("node at depth %d has %d fields", depth, len(fields))
		case bytes.Equal(fields[0], key.appendPath(nil, leafFlag, depth, key.nibbleCount)):
			child, isValue = fields[1], true
		default:
			if end, isMatch := key.matchExtension(fields[0], depth); isMatch {
				child, depth = fields[1], end
			}
		}
		if kind, content, _, err = rlp.Split(child); err != nil || isValue {
			return content, err
		}
	}
	return nil, nil
}

// resolveNode returns the encoded fields of an embedded node, or of the node whose hash is content.
func (n *proofNodes) resolveNode(kind rlp.Kind, content []byte) (fields [][]byte, err error) {
	if kind != rlp.List {
		if len(content) != common.HashLength {
			return nil, errors.New("reference is neither a node nor a hash")
		}
		hash := Hash(content)
		if content = n.fields[hash]; content == nil {
			return nil, fmt.Errorf("node %s is missing", hash)
		}
		n.isUsed[hash] = true
	}
	for len(content) > 0 && len(fields) <= branchWidth+1 {
		_, _, rest, err := rlp.Split(content)
		if err != nil {
			return nil, err
		}
		fields, content = append(fields, content[:len(content)-len(rest)]), rest
	}
	return fields, nil
}

// matchExtension returns the depth after an extension whose path continues k from depth on.
func (k trieKey) matchExtension(path []byte, depth int) (end int, isMatch bool) {
	for end = depth + 1; end <= k.nibbleCount; end++ {
		if bytes.Equal(path, k.appendPath(nil, extensionFlag, depth, end)) {
			return end, true
		}
	}
	return 0, false
}

// getPrefix returns the first depth nibbles of k.
func (k trieKey) getPrefix(depth int) trieKey {
	return trieKey{k.nibbles &^ (^uint32(0) >> (4 * depth)), depth}
}
