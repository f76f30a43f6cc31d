import { type Input, RLP } from '@ethereumjs/rlp';
import { keccak_256 } from '@noble/hashes/sha3.js';

import { decodeHex, EMPTY_BYTES, encodeHex, HASH_SIZE, type Hex } from '../bytes.js';

// The first nibble of a hex-prefix path (Yellow Paper, appendix C).
const EXTENSION_FLAG = 0;
const LEAF_FLAG = 2;

interface Leaf {
  /** One hexadecimal digit per nibble. */
  key: string;
  getValue: () => Uint8Array;
}

/** Returns the root of the Merkle Patricia trie that maps the RLP of each index to `encodeValue(item)`. */
export function computeListRoot<T>(items: T[], encodeValue: (item: T) => Uint8Array): Hex {
  const leaves = items.map((item, index) => ({ key: encodeHex(RLP.encode(index)).slice(2), getValue: () => encodeValue(item) }));
  return encodeHex(keccak_256(RLP.encode(buildNode(leaves, 0))));
}

/** Builds the node above `leaves`, whose keys share `depth` nibbles. No key is a prefix of another. */
function buildNode(leaves: Leaf[], depth: number): Input {
  const [first] = leaves;
  if (!first) return EMPTY_BYTES;
  if (leaves.length === 1) return [encodePath(LEAF_FLAG, first.key.slice(depth)), first.getValue()];
  let branchDepth = depth;
  while (leaves.every((leaf) => leaf.key[branchDepth] === first.key[branchDepth])) branchDepth++;
  if (branchDepth > depth) return [encodePath(EXTENSION_FLAG, first.key.slice(depth, branchDepth)), buildReference(leaves, branchDepth)];
  const children = Array.from({ length: 16 }, (): Leaf[] => []);
  for (const leaf of leaves) children[parseInt(leaf.key.charAt(depth), 16)]?.push(leaf);
  return [...children.map((child) => buildReference(child, depth + 1)), EMPTY_BYTES];
}

function buildReference(leaves: Leaf[], depth: number): Input {
  const node = buildNode(leaves, depth);
  const encoded = RLP.encode(node);
  return encoded.length < HASH_SIZE ? node : keccak_256(encoded);
}

function encodePath(flag: number, nibbles: string): Uint8Array {
  return decodeHex(nibbles.length % 2 ? `0x${flag + 1}${nibbles}` : `0x${flag}0${nibbles}`);
}
