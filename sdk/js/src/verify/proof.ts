// A proof of some transactions or receipts is the RLP list of the trie nodes on the paths to their indexes.
import { encodeHex, HASH_SIZE, type Hex } from '../bytes.js';
import { assertValid } from '../errors.js';
import type { Header } from './header.js';
import { getListRoot, type PartName } from './layout.js';
import { MAX_ITEM_COUNT } from './ledger.js';
import { type Item, parseItem, readList, readString, requireList } from './rlp.js';
import { runToEnd, type Task } from './task.js';
import { BRANCH_WIDTH, computeListRoot, decodePath, encodeKey, hashBytes } from './trie.js';

/** Bounds the nodes from the root to a leaf: a key has at most 8 nibbles. */
const MAX_PATH_LENGTH = 9;
const EMPTY_ROOT = runToEnd(computeListRoot<Uint8Array>([], (value) => value));

/**
 * Checks `proof` against an authenticated header. For each index it returns the consensus
 * encoding of the transaction or receipt, or undefined if the block has no such index.
 * `unusedCount` is the number of nodes that are repeated or on no path.
 */
export function* verifyItemProof(
  header: Header, part: PartName, indexes: number[], proof: Uint8Array,
): Task<{ values: (Uint8Array | undefined)[]; unusedCount: number }> {
  const nodeList = readList(parseItem(proof), indexes.length * MAX_PATH_LENGTH);
  const nodes = new Map<Hex, Item>();
  for (const node of nodeList) nodes.set(encodeHex(yield* hashBytes(requireList(node).encoded)), node);
  const usedHashes = new Set<Hex>();
  const getNode = (hash: Hex): Item => {
    const node = nodes.get(hash);
    assertValid(node !== undefined, `node ${hash} is missing`);
    usedHashes.add(hash);
    return node;
  };
  const values = indexes.map((index) => {
    // A list has no gaps, so the absence of MAX_ITEM_COUNT proves that of every larger index.
    const value = findValue(getNode, getListRoot(header, part), encodeKey(Math.min(index, MAX_ITEM_COUNT)));
    assertValid(!value || index < MAX_ITEM_COUNT, `item count exceeds the limit of ${MAX_ITEM_COUNT}`);
    return value;
  });
  return { values, unusedCount: nodeList.length - usedHashes.size };
}

function findValue(getNode: (hash: Hex) => Item, root: Hex, key: string): Uint8Array | undefined {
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
