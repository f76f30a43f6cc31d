// RFC 6962 inclusion proofs. Indexes reach 2^40, so the code avoids 32-bit operators.
import { sha256 } from '@noble/hashes/sha2.js';

import { concatBytes, decodeHex, encodeHex, equalBytes, type Hex } from '../bytes.js';
import { assertValid } from '../errors.js';

const MISMATCH = 'does not match the commitment';

/** The claim that `hash` is leaf `index` of a tree of `size` leaves. */
export interface Inclusion {
  index: number;
  size: number;
  hash: Hex;
  proof: Uint8Array[];
}

/** A tree node above the leaves from `start` up to, but excluding, `end`. */
export interface Subtree {
  start: number;
  end: number;
  hash: Uint8Array;
}

export function hashChildren(left: Uint8Array, right: Uint8Array): Uint8Array {
  return sha256(concatBytes(Uint8Array.of(1), left, right));
}

function joinSubtrees(left: Subtree, right: Subtree): Subtree {
  return { start: left.start, end: right.end, hash: hashChildren(left.hash, right.hash) };
}

/** Returns the leaf's ancestors and their left siblings, both from the leaf upward. */
function tracePath({ index, size, hash, proof }: Inclusion): { ancestors: Subtree[]; leftSiblings: Subtree[]; root: Subtree } {
  assertValid(index < size, 'not committed by the checkpoint');
  let node: Subtree = { start: index, end: index + 1, hash: sha256(concatBytes(Uint8Array.of(0), decodeHex(hash))) };
  const ancestors = [node];
  const leftSiblings: Subtree[] = [];
  for (let width = 1; width < size; width *= 2) {
    const isRightChild = node.start % (2 * width) !== 0;
    if (!isRightChild && node.end === size) continue;
    const siblingHash = proof[ancestors.length - 1];
    assertValid(siblingHash !== undefined, MISMATCH);
    const start = isRightChild ? node.start - width : node.end;
    const sibling = { start, end: Math.min(start + width, size), hash: siblingHash };
    if (isRightChild) leftSiblings.push(sibling);
    node = isRightChild ? joinSubtrees(sibling, node) : joinSubtrees(node, sibling);
    ancestors.push(node);
  }
  assertValid(proof.length === ancestors.length - 1, MISMATCH);
  return { ancestors, leftSiblings, root: node };
}

export function checkInclusion(inclusion: Inclusion, root: Hex): void {
  assertValid(encodeHex(tracePath(inclusion).root.hash) === root, MISMATCH);
}

/**
 * Returns complete subtrees that partition the pinned tree with `root`, given the
 * inclusion of its last leaf in any larger tree. Every larger tree contains them.
 */
export function derivePinnedSubtrees(lastLeaf: Inclusion, root: Hex): Subtree[] {
  const { ancestors, leftSiblings } = tracePath(lastLeaf);
  const subtrees = [...ancestors.slice(0, 1), ...leftSiblings];
  assertValid(encodeHex(subtrees.reduce((right, left) => joinSubtrees(left, right)).hash) === root, MISMATCH);
  return subtrees;
}

/** Requires that the path of `inclusion` passes through one of the pinned `subtrees`. */
export function checkPinnedInclusion(inclusion: Inclusion, subtrees: Subtree[]): void {
  const isPinned = (node: Subtree): boolean =>
    subtrees.some(({ start, end, hash }) => start === node.start && end === node.end && equalBytes(hash, node.hash));
  assertValid(tracePath(inclusion).ancestors.some(isPinned), MISMATCH);
}
