// The Merkle Patricia trie that maps the RLP of each index to a list item. Its shape
// follows from the list's length. No key is a prefix of another.
import { keccak_256 } from '@noble/hashes/sha3.js';

import { EMPTY_BYTES, encodeHex, HASH_SIZE, type Hex } from '../bytes.js';
import { encodeListPrefix, encodeString, encodeStringPrefix } from './rlp.js';
import { joinInScratch, sumSizes } from './scratch.js';
import type { Task } from './task.js';

// The first nibble of a hex-prefix path (Yellow Paper, appendix C).
const EXTENSION_FLAG = 0;
const ODD_LENGTH_FLAG = 1;
const LEAF_FLAG = 2;
export const BRANCH_WIDTH = 16;
/** The first index whose key has a length prefix. The key of index 0 sorts just before it. */
const FIRST_LONG_INDEX = 128;
const EMPTY_NODE = encodeString(EMPTY_BYTES);
/** Hashing this many bytes takes about a millisecond. */
const HASH_STEP_SIZE = 64 << 10;

/** The bytes of an item, or the task that computes them. */
export type Value = Uint8Array | Task<Uint8Array>;

/** Holds the items from `start` to before `end` in key order. Their keys share `depth` nibbles. */
export interface TrieNode {
  start: number;
  end: number;
  depth: number;
}

/** Returns the RLP of `index`, with one hexadecimal digit per nibble. */
export function encodeKey(index: number): string {
  const digits = index.toString(16);
  const padded = digits.length % 2 ? `0${digits}` : digits;
  if (index > 0 && index < FIRST_LONG_INDEX) return padded;
  return index === 0 ? '80' : `8${padded.length / 2}${padded}`;
}

function encodeScratchList(parts: Uint8Array[]): Uint8Array {
  return joinInScratch([encodeListPrefix(sumSizes(parts)), ...parts]);
}

export class ListTrie {
  constructor(private readonly length: number) {}

  /** Returns the index of the item at position `rank` in key order. */
  getIndex(rank: number): number {
    const shortKeyCount = Math.min(this.length, FIRST_LONG_INDEX);
    return rank < shortKeyCount ? (rank + 1) % shortKeyCount : rank;
  }

  /** Returns the RLP of `node`, computed from the values of its items. */
  *encodeNode(node: TrieNode, getValue: (index: number) => Value): Task<Uint8Array> {
    if (node.end - node.start > 1) return yield* this.encodeParent(node, (child) => this.encodeReference(child, getValue));
    const path = encodePath(LEAF_FLAG, this.getKey(node.start).slice(node.depth));
    const value = yield* resolveValue(getValue(this.getIndex(node.start)));
    return encodeScratchList([encodeStringPrefix(path), path, encodeStringPrefix(value), value]);
  }

  *encodeReference(node: TrieNode, getValue: (index: number) => Value): Task<Uint8Array> {
    return yield* encodeReference(yield* this.encodeNode(node, getValue));
  }

  /** Returns the RLP of a branch, or of an extension above a branch. It asks for the references to the children in key order. */
  *encodeParent(node: TrieNode, getReference: (child: TrieNode) => Task<Uint8Array>): Task<Uint8Array> {
    const [firstKey, lastKey] = [this.getKey(node.start), this.getKey(node.end - 1)];
    let depth = node.depth;
    while (firstKey[depth] === lastKey[depth]) depth++;
    const fields = Array<Uint8Array>(BRANCH_WIDTH + 1).fill(EMPTY_NODE);
    for (let start = node.start; start < node.end; ) {
      const path = this.getKey(start).slice(0, depth + 1);
      const end = this.findPathEnd(path, start, node.end);
      fields[parseInt(path.charAt(depth), 16)] = yield* getReference({ start, end, depth: depth + 1 });
      start = end;
    }
    const branch = encodeScratchList(fields);
    if (depth === node.depth) return branch;
    const path = encodePath(EXTENSION_FLAG, firstKey.slice(node.depth, depth));
    return encodeScratchList([encodeString(path), yield* encodeReference(branch)]);
  }

  private getKey(rank: number): string {
    return encodeKey(this.getIndex(rank));
  }

  /** Returns the first rank after `start` whose key does not begin with `path`, or `end`. */
  private findPathEnd(path: string, start: number, end: number): number {
    if (this.getKey(start) === path) return start + 1;
    while (end - start > 1) {
      const middle = (start + end) >> 1;
      if (this.getKey(middle).startsWith(path)) start = middle;
      else end = middle;
    }
    return end;
  }
}

/** Returns the root of the trie whose values are `encodeValue(item)`. */
export function* computeListRoot<T>(items: T[], encodeValue: (item: T) => Value): Task<Hex> {
  const root = { start: 0, end: items.length, depth: 0 };
  return encodeHex(yield* hashBytes(items.length > 0 ? yield* new ListTrie(items.length).encodeNode(root, (index) => encodeValue(items[index] as T)) : EMPTY_NODE));
}

function* resolveValue(value: Value): Task<Uint8Array> {
  return 'next' in value ? yield* value : value;
}

/** Returns Keccak-256 of `bytes`. */
export function* hashBytes(bytes: Uint8Array): Task<Uint8Array> {
  yield;
  if (bytes.length <= HASH_STEP_SIZE) return keccak_256(bytes);
  const hash = keccak_256.create();
  for (let offset = 0; offset < bytes.length; offset += HASH_STEP_SIZE) {
    hash.update(bytes.subarray(offset, offset + HASH_STEP_SIZE));
    yield;
  }
  return hash.digest();
}

export function hashNode(encoded: Uint8Array): Hex {
  return encodeHex(keccak_256(encoded));
}

/** Returns the RLP by which a parent refers to a node: the node itself if it is short, otherwise its hash. */
export function* encodeReference(encoded: Uint8Array): Task<Uint8Array> {
  return encoded.length < HASH_SIZE ? encoded : encodeString(yield* hashBytes(encoded));
}

function encodePath(flag: number, nibbles: string): Uint8Array {
  const digits = nibbles.length % 2 ? `${flag + ODD_LENGTH_FLAG}${nibbles}` : `${flag}0${nibbles}`;
  // Chromium's `Uint8Array.fromHex` takes several times as long for so few bytes.
  return new Uint8Array(digits.length / 2).map((_, index) => parseInt(digits.slice(2 * index, 2 * index + 2), 16));
}

export function decodePath(path: Uint8Array): { isLeaf: boolean; nibbles: string } {
  const flags = (path[0] ?? 0) >> 4;
  return { isLeaf: (flags & LEAF_FLAG) > 0, nibbles: encodeHex(path).slice(flags & ODD_LENGTH_FLAG ? 3 : 4) };
}
