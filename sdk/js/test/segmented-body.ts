// A body of 256 kB in several segments, for a client that trusts its block's hash.
import assert from 'node:assert/strict';
import { randomBytes } from 'node:crypto';

import { RLP } from '@ethereumjs/rlp';
import { keccak_256 } from '@noble/hashes/sha3.js';

import { decodeHex, encodeHex } from '../src/bytes.js';
import { runToEnd, type Task } from '../src/verify/task.js';
import { computeListRoot, encodeReference, ListTrie, type TrieNode } from '../src/verify/trie.js';
import { getReply } from './fixtures.js';
import { encodeFrame } from './zstd.js';

const TRANSACTIONS = Array.from({ length: 128 }, () => RLP.encode([randomBytes(2000)]));
const EMPTY_LIST = RLP.encode([]);
const HEADER = RLP.encode([
  new Uint8Array(32), keccak_256(EMPTY_LIST), new Uint8Array(20), new Uint8Array(32), decodeHex(runToEnd(computeListRoot(TRANSACTIONS, (value) => value))),
  new Uint8Array(32), new Uint8Array(256), 1, 1, 0, 0, 0, '', new Uint8Array(32), new Uint8Array(8),
]);
export const HASH = encodeHex(keccak_256(HEADER));
export const BODY = RLP.encode([TRANSACTIONS.map((encoded) => RLP.decode(encoded)), []]);
const [[CHECKPOINT]] = RLP.decode(getReply('block by hash')) as [[Uint8Array]];

/** Returns the reply for the body, in segments of `itemCount` transactions. */
export function encodeReply(firstIndex: number, itemCount = 16): Uint8Array {
  const runs = Array.from({ length: TRANSACTIONS.length / itemCount }, (_, index) =>
    Buffer.concat([...TRANSACTIONS, EMPTY_LIST].slice(index * itemCount, (index + 1) * itemCount % TRANSACTIONS.length || undefined)));
  const [trie, references] = [new ListTrie(TRANSACTIONS.length), [] as Uint8Array[]];
  function* collectReferences(node: TrieNode): Task<Uint8Array> {
    if (node.end - node.start > 16) return yield* encodeReference(yield* trie.encodeParent(node, collectReferences));
    const reference = yield* trie.encodeReference(node, (index) => TRANSACTIONS[index] ?? assert.fail());
    references.push(reference.subarray(1));
    return reference;
  }
  runToEnd(collectReferences({ start: 0, end: TRANSACTIONS.length, depth: 0 }));
  const manifest = RLP.encode([runs.map((run) => [encodeFrame(run).length, run.length, itemCount]), references]);
  return RLP.encode([[CHECKPOINT, 1, 1, '', '', HEADER], Buffer.concat([manifest, ...runs.slice(firstIndex).map(encodeFrame)])]);
}
