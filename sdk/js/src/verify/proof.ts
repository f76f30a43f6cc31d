// A proof of some transactions or receipts is the RLP list of the trie nodes on the paths to their indexes.
import { encodeHex, HASH_SIZE, type Hex } from '../bytes.js';
import { addErrorContext, assertValid, InvalidInputError, markForged, quoteValue } from '../errors.js';
import type { Header } from './header.js';
import { getListRoot, type PartName } from './layout.js';
import { MAX_ITEM_COUNT } from './ledger.js';
import { MAX_PIECE_SIZE } from './manifest.js';
import { type Item, parseItem, readList, readString, requireList } from './rlp.js';
import { runToEnd } from './task.js';
import { BRANCH_WIDTH, computeListRoot, decodePath, encodeKey, hashNode } from './trie.js';

/** Bounds the nodes from the root to a leaf: a key has at most 8 nibbles. */
const MAX_PATH_LENGTH = 9;
const EMPTY_ROOT = runToEnd(computeListRoot<Uint8Array>([], (value) => value));

/**
 * Checks `proof` against an authenticated header. For each index it returns the consensus
 * encoding of the transaction or receipt, or undefined if the block has no such index.
 */
export function verifyItemProof(header: Header, kind: PartName, indexes: number[], proof: Uint8Array): (Uint8Array | undefined)[] {
  for (const index of indexes) {
    if (!Number.isInteger(index) || index < 0) throw new InvalidInputError(`item index is ${quoteValue(index)}, expected a non-negative integer`);
  }
  return markForged(() => addErrorContext(`invalid item proof of block ${BigInt(header.number)}`, () => {
    assertValid(proof.length <= MAX_PIECE_SIZE, `size is ${proof.length} bytes, limit is ${MAX_PIECE_SIZE}`);
    const nodes = new Map(readList(parseItem(proof), indexes.length * MAX_PATH_LENGTH).map((node) => [hashNode(requireList(node).encoded), node]));
    return indexes.map((index) => {
      // A list has no gaps, so the absence of MAX_ITEM_COUNT proves that of every larger index.
      const value = findValue(nodes, getListRoot(header, kind), encodeKey(Math.min(index, MAX_ITEM_COUNT)));
      assertValid(!value || index < MAX_ITEM_COUNT, `item count exceeds the limit of ${MAX_ITEM_COUNT}`);
      return value;
    });
  }));
}

function findValue(nodes: Map<Hex, Item>, root: Hex, key: string): Uint8Array | undefined {
  const getNode = (hash: Hex): Item => {
    const node = nodes.get(hash);
    assertValid(node !== undefined, `node ${hash} is missing`);
    return node;
  };
  const followReference = (reference: Item | undefined, path: string): Uint8Array | undefined => {
    if (reference?.content.length === 0) return undefined;
    const fields = readList(reference?.isList ? reference : getNode(encodeHex(readString(reference, HASH_SIZE))), BRANCH_WIDTH + 1);
    if (fields.length > BRANCH_WIDTH && path) return followReference(fields[parseInt(path.charAt(0), 16)], path.slice(1));
    assertValid(fields.length === 2, `node has ${fields.length} fields`);
    const { isLeaf, nibbles } = decodePath(readString(fields[0]));
    if (isLeaf) return nibbles === path ? readString(fields[1]) : undefined;
    return path.startsWith(nibbles) ? followReference(fields[1], path.slice(nibbles.length)) : undefined;
  };
  return root === EMPTY_ROOT ? undefined : followReference(getNode(root), key);
}
