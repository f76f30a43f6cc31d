// A bucket of a stored run is proven by a partial trie, as in index/partial_trie.go and index/stored_bucket.go.
import { sha256 } from '@noble/hashes/sha2.js';
import { numberToBytesBE } from '@noble/curves/utils.js';

import { concatBytes, decodeInteger, equalBytes, HASH_SIZE } from '../bytes.js';
import { assertValid } from '../errors.js';
import { MAX_TREE_SIZE } from '../network.js';
import {
  ENTRY_SIZE, FINGERPRINT_SIZE, hashInterior, hashSubtree, type RunRoot, TRANSACTION_INDEX_SIZE,
} from './bucket.js';
import type { Task } from './task.js';

const KIND_OMITTED = 0;
const KIND_BRANCH = 1;
const KIND_ENTRIES = 2;
const KIND_PAGE = 3;
const PAGE_DOMAIN = 5;
const MAX_PROOF_SIZE = 12 << 10;
/** At most this many entries share a page, and a first request, on average. */
const MEAN_PAGE_WEIGHT = 8192;
const MEAN_BUCKET_WEIGHT = 32;
const MAX_MEAN_DEPTH = 40;
const MAX_PREFIX_LENGTH = 8 * ENTRY_SIZE;
const FINGERPRINT_LIMIT = 2 ** (8 * FINGERPRINT_SIZE);
const TRANSACTION_INDEX_LIMIT = 2 ** (8 * TRANSACTION_INDEX_SIZE);
const BLOCK_NUMBER_SIZE = ENTRY_SIZE - FINGERPRINT_SIZE - TRANSACTION_INDEX_SIZE;
/** A varint of this many bytes holds a fingerprint. */
const MAX_VARINT_SIZE = 7;

/** The leading bits of an entry, as binary digits. */
export type Prefix = string;

/** Names the entries of a stored run that start with `prefix`, and the page to ask for them. */
export type BucketRequest = Record<'page' | 'prefix', Prefix>;

/** Every entry with the prefix of the request is in `entries`, or in exactly one bucket of `remaining`. */
export interface StoredBucket {
  entries: Uint8Array[];
  remaining: BucketRequest[];
}

export function formatBits(bytes: Uint8Array): Prefix {
  return decodeInteger(bytes).toString(2).padStart(8 * bytes.length, '0');
}

/** Returns the length in bits, and the bytes that hold those bits. */
export function encodePrefix(prefix: Prefix): Uint8Array {
  const bytes = prefix.match(/.{1,8}/g) ?? [];
  return Uint8Array.from([prefix.length, ...bytes.map((bits) => parseInt(bits.padEnd(8, '0'), 2))]);
}

function encodeEntry(fingerprint: Uint8Array, number: number, index: number): Uint8Array {
  return concatBytes(
    fingerprint, numberToBytesBE(number, BLOCK_NUMBER_SIZE), numberToBytesBE(index, TRANSACTION_INDEX_SIZE),
  );
}

/** Returns the first request for the entries of `fingerprint`. */
export function createBucketRequest({ entryCount }: RunRoot, fingerprint: Uint8Array): BucketRequest {
  const selectPrefix = (meanCount: number): Prefix => {
    let depth = 0;
    while (depth < MAX_MEAN_DEPTH && entryCount > meanCount * 2 ** depth) depth++;
    return formatBits(fingerprint).slice(0, depth);
  };
  return { page: selectPrefix(MEAN_PAGE_WEIGHT), prefix: selectPrefix(MEAN_BUCKET_WEIGHT) };
}

/** Reports whether the bucket can have an entry of `fingerprint` in the blocks from `first` to `last`. */
export function canContain({ prefix }: BucketRequest, fingerprint: Uint8Array, first: number, last: number): boolean {
  const getBound = (number: number, index: number): Prefix =>
    formatBits(encodeEntry(fingerprint, number, index)).slice(0, prefix.length);
  return getBound(first, 0) <= prefix && prefix <= getBound(last, TRANSACTION_INDEX_LIMIT - 1);
}

/** Parses and hashes a proof in one pass, and collects what starts with the prefix of the request. */
class ProofChecker {
  readonly bucket: StoredBucket = { entries: [], remaining: [] };
  offset = 0;

  constructor(readonly root: RunRoot, readonly request: BucketRequest, readonly proof: Uint8Array) {}

  /** Returns the hash of the node at `prefix`, whose nearest page is `page`. */
  *checkNode({ page, prefix }: BucketRequest, isPageContent = false): Task<Uint8Array> {
    const kind = this.#readNumber(KIND_PAGE + 1);
    const { prefix: bucketPrefix } = this.request;
    if (kind === KIND_OMITTED) {
      if (bucketPrefix.startsWith(prefix)) this.bucket.remaining.push({ page, prefix: bucketPrefix });
      else if (prefix.startsWith(bucketPrefix)) this.bucket.remaining.push({ page, prefix });
      assertValid(this.offset + HASH_SIZE <= this.proof.length, 'the proof ends within a hash');
      return this.proof.subarray(this.offset, (this.offset += HASH_SIZE));
    }
    if (kind === KIND_ENTRIES) return yield* hashSubtree(this.#readEntries(prefix), prefix.length);
    if (kind === KIND_BRANCH) {
      assertValid(prefix.length < MAX_PREFIX_LENGTH, 'a branch is below a whole entry');
      const left = yield* this.checkNode({ page, prefix: `${prefix}0` });
      return hashInterior([left, yield* this.checkNode({ page, prefix: `${prefix}1` })]);
    }
    assertValid(!isPageContent, 'two pages start at one prefix');
    return sha256(concatBytes(Uint8Array.of(PAGE_DOMAIN), yield* this.checkNode({ page: prefix, prefix }, true)));
  }

  /** Reads a minimal varint below `limit`. */
  #readNumber(limit: number): number {
    const bytes = this.proof.subarray(this.offset, this.offset + MAX_VARINT_SIZE);
    const size = bytes.findIndex((byte) => byte < 0x80) + 1;
    const number = bytes.subarray(0, size).reduceRight((sum, byte) => sum * 0x80 + (byte & 0x7f), 0);
    const isMinimal = size === 1 || (size > 1 && bytes[size - 1] !== 0);
    assertValid(isMinimal && number < limit, `offset ${this.offset}: expected a minimal varint below ${limit}`);
    this.offset += size;
    return number;
  }

  #readEntries(prefix: Prefix): Uint8Array[] {
    let fingerprint = 0;
    let number = this.root.number;
    let previousBits = '';
    return Array.from({ length: this.#readNumber(this.proof.length) }, () => {
      const increase = this.#readNumber(FINGERPRINT_LIMIT - fingerprint);
      fingerprint += increase;
      if (increase > 0) number = this.root.number;
      number += this.#readNumber(MAX_TREE_SIZE - number);
      const index = this.#readNumber(TRANSACTION_INDEX_LIMIT);
      const entry = encodeEntry(numberToBytesBE(fingerprint, FINGERPRINT_SIZE), number, index);
      const bits = formatBits(entry);
      assertValid(bits > previousBits && bits.startsWith(prefix), 'an entry is out of order or lacks its prefix');
      previousBits = bits;
      if (bits.startsWith(this.request.prefix)) this.bucket.entries.push(entry);
      return entry;
    });
  }
}

/** Verifies `proof` against `root`, whose signatures the caller has verified. No honest node sends one that fails. */
export function* checkStoredBucket(root: RunRoot, request: BucketRequest, proof: Uint8Array): Task<StoredBucket> {
  assertValid(proof.length <= MAX_PROOF_SIZE, `the proof has ${proof.length} bytes, limit is ${MAX_PROOF_SIZE}`);
  const checker = new ProofChecker(root, request, proof);
  const hash = yield* checker.checkNode({ page: '', prefix: '' });
  assertValid(checker.offset === proof.length, 'bytes follow the trie');
  assertValid(equalBytes(hash, root.trieRoot), 'the bucket does not match the signed root');
  for (const { page, prefix } of checker.bucket.remaining) {
    const isDeeper = page !== request.page || prefix !== request.prefix;
    assertValid(isDeeper && page.startsWith(request.page), 'the proof omits the requested prefix');
  }
  return checker.bucket;
}
