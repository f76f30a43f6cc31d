// A bucket is the entries of one block's transaction index that start with one byte. A segment is the RLP of
// [[signed root, proof], ...]. docs/transaction-index.md has the formats.
import { sha256 } from '@noble/hashes/sha2.js';
import { utf8ToBytes } from '@noble/hashes/utils.js';

import { concatBytes, decodeInteger, encodeHex, equalBytes, HASH_SIZE, type Hex, splitBytes } from '../bytes.js';
import { assertValid, convertFailure, InconclusiveError } from '../errors.js';
import { MAX_TREE_SIZE } from '../network.js';
import type { SigningPolicy } from './checkpoint.js';
import type { Header } from './header.js';
import { iterateList, parseItem, readList, readString } from './rlp.js';
import { FieldReader, type Signed, verifyThreshold } from './signed.js';
import type { Task } from './task.js';

const FORMAT_VERSION = 1;
const SIGNATURE_DOMAIN = 'nuvola run root\n';
export const FINGERPRINT_SIZE = 6;
export const ENTRY_SIZE = 14;
export const TRANSACTION_INDEX_SIZE = 3;
const PREFIX_LENGTH = 8;
const MAX_LEAF_LENGTH = 16;
const LEAF_DOMAIN = 3;
const INTERIOR_DOMAIN = 4;
const MAX_BUCKET_COUNT = 32;
/** The distance between the blocks of one reply. */
export const RUN_STRIDE = 16;

/** The signers' commitment to the index of `2 ** level` blocks. It does not show that a single block is canonical. */
export interface RunRoot extends Signed, Record<'parentHash' | 'hash' | 'strideHash', Hex> {
  level: number;
  /** That of the first block, whereas `hash` is that of the last. */
  number: number;
  trieRoot: Uint8Array;
  /** Determines the pages of a stored run. It is 0 for a single block. */
  entryCount: number;
}

/** Locates a transaction by the number of its block and its index. */
export type Position = Record<'number' | 'index', number>;

/** All entries of a block that start with one byte, in order. */
export interface Bucket extends RunRoot {
  entries: Uint8Array[];
}

/** Returns the fingerprint of a transaction hash or an address. Its first byte selects the bucket. */
export function computeFingerprint(key: Uint8Array): Uint8Array {
  return sha256(key).subarray(0, FINGERPRINT_SIZE);
}

/** Returns the `Key.index` that asks for the bucket of a block, and of up to `count - 1` earlier blocks of its slot. */
export function encodeBucketQuery([prefix = 0]: Uint8Array, count: number): number {
  return ((Math.min(count, MAX_BUCKET_COUNT) - 1) << PREFIX_LENGTH) | prefix;
}

/** Returns the positions of those `entries` that have `fingerprint`. */
export function selectPositions(entries: Uint8Array[], fingerprint: Uint8Array): Position[] {
  return entries.filter((entry) => equalBytes(entry.subarray(0, FINGERPRINT_SIZE), fingerprint)).map((entry) => ({
    number: Number(decodeInteger(entry.subarray(FINGERPRINT_SIZE, -TRANSACTION_INDEX_SIZE))),
    index: Number(decodeInteger(entry.subarray(-TRANSACTION_INDEX_SIZE))),
  }));
}

/** Returns the indexes of the block's transactions that have `fingerprint`. */
export function listCandidates({ entries }: Bucket, fingerprint: Uint8Array): number[] {
  return selectPositions(entries, fingerprint).map(({ index }) => index);
}

/** Invalid signatures prove no forgery: while the signers change, an honest node can send a root of the other set. */
export function checkRunRoot({ id, signerSets }: SigningPolicy, root: RunRoot): void {
  convertFailure(() => {
    const set = signerSets.findLast(({ fromSize }) => fromSize <= root.number + 2 ** root.level);
    assertValid(set !== undefined, `no signer set covers block ${root.number}`);
    verifyThreshold(set, concatBytes(utf8ToBytes(SIGNATURE_DOMAIN), id), root);
  }, ({ message }) => new InconclusiveError(`root of block ${root.number}: ${message}`));
}

export function decodeRunRoot(encoded: Uint8Array, maxLevel: number): RunRoot {
  const reader = new FieldReader(encoded, FORMAT_VERSION);
  const level = reader.readNumber('level', 1, maxLevel);
  const readHash = (): Hex => encodeHex(reader.readBytes(HASH_SIZE));
  const root = {
    level,
    number: reader.readNumber('first number', 8, MAX_TREE_SIZE),
    parentHash: readHash(),
    hash: readHash(),
    strideHash: readHash(),
    trieRoot: reader.readBytes(HASH_SIZE),
    entryCount: level > 0 ? reader.readNumber('entry count', 8, Number.MAX_SAFE_INTEGER) : 0,
    ...reader.readSignatures(),
  };
  reader.requireEnd();
  return root;
}

function getBit(bytes: Uint8Array, depth: number): number {
  return ((bytes[depth >> 3] ?? 0) >> (7 - (depth % 8))) & 1;
}

export function hashInterior(children: Uint8Array[]): Uint8Array {
  return sha256(concatBytes(Uint8Array.of(INTERIOR_DOMAIN), ...children));
}

/** `entries` are sorted and distinct, and share `depth` bits. */
export function* hashSubtree(entries: Uint8Array[], depth: number): Task<Uint8Array> {
  if (entries.length <= MAX_LEAF_LENGTH) return sha256(concatBytes(Uint8Array.of(LEAF_DOMAIN), ...entries));
  yield;
  const left = entries.filter((entry) => getBit(entry, depth) === 0);
  return hashInterior([yield* hashSubtree(left, depth + 1), yield* hashSubtree(entries.slice(left.length), depth + 1)]);
}

function* checkProof(trieRoot: Uint8Array, prefix: number, proof: Uint8Array): Task<Uint8Array[]> {
  const depth = proof[0] ?? Infinity;
  const entriesOffset = 1 + depth * HASH_SIZE;
  const entryCount = (proof.length - entriesOffset) / ENTRY_SIZE;
  const isBucket = depth === PREFIX_LENGTH || (depth < PREFIX_LENGTH && entryCount <= MAX_LEAF_LENGTH);
  assertValid(isBucket && Number.isInteger(entryCount) && entryCount >= 0, 'the bucket proof is malformed');
  const entries = splitBytes(proof.subarray(entriesOffset), ENTRY_SIZE);
  let previous = '';
  for (const entry of entries) {
    const text = encodeHex(entry);
    const hasPrefix = ((entry[0] ?? 0) ^ prefix) >> (PREFIX_LENGTH - depth) === 0;
    assertValid(hasPrefix && text > previous, `entry ${text} is out of order or lacks the prefix`);
    previous = text;
    yield;
  }
  const computed = splitBytes(proof.subarray(1, entriesOffset), HASH_SIZE).reduceRight(
    (node, sibling, level) => hashInterior(getBit(Uint8Array.of(prefix), level) ? [sibling, node] : [node, sibling]),
    yield* hashSubtree(entries, depth),
  );
  assertValid(equalBytes(computed, trieRoot), 'the bucket does not match the signed root');
  return entries.filter((entry) => entry[0] === prefix);
}

/** Returns the buckets of the block of `header` and of its ancestors. `checkRoot` verifies the signatures. */
export function* verifyBucketSegment(
  header: Header, query: number, data: Uint8Array, checkRoot: (root: RunRoot) => void,
): Task<Bucket[]> {
  const buckets: Bucket[] = [];
  for (const element of readList(parseItem(data), ((query >> PREFIX_LENGTH) % MAX_BUCKET_COUNT) + 1)) {
    const [encodedRoot, proof] = iterateList(element);
    const root = decodeRunRoot(readString(encodedRoot), 0);
    const number = Number(header.number) - RUN_STRIDE * buckets.length;
    const hash = buckets.at(-1)?.strideHash ?? header.hash;
    assertValid(root.number === number && root.hash === hash, `the run is not that of block ${number}, ${hash}`);
    const entries = yield* checkProof(root.trieRoot, query % (1 << PREFIX_LENGTH), readString(proof));
    buckets.push({ ...root, entries });
  }
  assertValid(buckets.length > 0, 'bucket count is 0');
  for (const bucket of buckets) {
    checkRoot(bucket);
    yield;
  }
  return buckets;
}
