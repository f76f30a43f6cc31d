// Lists the blocks in which the index has an address, as client/candidates.go does.
import pLimit from 'p-limit';

import { decodeHex, type Hex } from '../bytes.js';
import type { FetchOptions } from '../client.js';
import { NotYetAvailableError, OutsideIndexError } from '../errors.js';
import type { BlockReference } from '../key.js';
import { type Bucket, computeFingerprint, listCandidates } from '../verify/bucket.js';
import type { Piece } from '../verify/reply.js';
import { type BucketReader, repeatAfterReorganization, runScoped } from './buckets.js';

/** Two queries use all of a client's concurrent fetches. */
const MAX_CONCURRENT_ADDRESS_COUNT = 2;

/** A block in which the index lists the fingerprint of an address. Fingerprints can collide. */
export interface CandidateBlock {
  number: number;
  /** Selects the block even after a reorganization: its hash, or its number if it is final. */
  reference: Hex | number;
}

/** `indexes` are those of the block's transactions that have the fingerprint, in order. */
export type Candidate = CandidateBlock & { indexes: number[] };

/** Calls `query` with the header of `lastReference`, and again if a reorganization has replaced a block meanwhile. */
export function queryRange<T>(
  reader: BucketReader, first: number, lastReference: BlockReference, options: FetchOptions,
  query: (last: Piece) => Promise<T>,
): Promise<T> {
  reader.requireIndex();
  return repeatAfterReorganization(async () => {
    const last = await reader.source.client.fetchPiece('header', lastReference, options);
    if (first > last.number) throw new NotYetAvailableError(`not yet available: block ${first} is after the last`);
    return query(last);
  });
}

export function readAddressBuckets(
  reader: BucketReader, address: Hex, first: number, last: Piece, options: FetchOptions,
): Promise<Bucket[]> {
  const start = reader.getStart();
  if (first < start) throw new OutsideIndexError(`the range starts at block ${first}, and the index at block ${start}`);
  const fingerprint = computeFingerprint(decodeHex(address));
  return reader.readBuckets({ fingerprint, first, last: last.number, lastHash: last.hash }, options);
}

/** Returns one element for each of `buckets`, which are those of single blocks. */
export function convertBuckets(buckets: Bucket[], address: Hex): Candidate[] {
  const fingerprint = computeFingerprint(decodeHex(address));
  return buckets.map((bucket) => (
    { number: bucket.number, reference: bucket.hash, indexes: listCandidates(bucket, fingerprint) }
  ));
}

/** Returns the candidates of `address` from block `first` up to `last`, in order. */
export async function readCandidates(
  reader: BucketReader, address: Hex, first: number, last: Piece, options: FetchOptions,
): Promise<Candidate[]> {
  const buckets = await readAddressBuckets(reader, address, first, last, options);
  return convertBuckets(buckets, address).filter(({ indexes }) => indexes.length > 0);
}

export async function listCandidateBlocks(
  reader: BucketReader, addresses: Hex[], first: number, lastReference: BlockReference, callerOptions: FetchOptions,
): Promise<CandidateBlock[]> {
  const lists = await queryRange(reader, first, lastReference, callerOptions, (last) => runScoped(
    callerOptions,
    (options) => pLimit(MAX_CONCURRENT_ADDRESS_COUNT)
      .map(addresses, (address) => readCandidates(reader, address, first, last, options)),
  ));
  const byNumber = new Map(lists.flat().map(({ number, reference }) => [number, { number, reference }]));
  return [...byNumber.values()].sort((a, b) => a.number - b.number);
}
