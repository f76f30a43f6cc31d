// Lists the blocks in which the index has an address, as client/candidates.go does.
import pLimit from 'p-limit';

import { decodeHex, type Hex } from '../bytes.js';
import type { FetchOptions } from '../client.js';
import { NotYetAvailableError, OutsideIndexError } from '../errors.js';
import type { BlockReference } from '../key.js';
import { type Bucket, computeFingerprint, listCandidates, type Position, type RunRoot } from '../verify/bucket.js';
import type { Piece } from '../verify/reply.js';
import { type BucketReader, repeatAfterReorganization, ReplacedError, runScoped } from './buckets.js';
import { checkHistoryLength, PositionReader } from './positions.js';
import { isEmpty } from './read-plan.js';
import { IndexView, throwIfGaps } from './stored-runs.js';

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

/** Groups positions in final blocks. */
function groupPositions(positions: Position[]): Candidate[] {
  const candidates: Candidate[] = [];
  for (const { number, index } of positions.sort((a, b) => a.number - b.number || a.index - b.index)) {
    const previous = candidates.at(-1);
    if (previous?.number === number) previous.indexes.push(index);
    else candidates.push({ number, reference: number, indexes: [index] });
  }
  return candidates;
}

/** Reports whether `last`, which ends `buckets`, is of the chain of `runs`. Another chain has been replaced. */
function descendsFromRuns(last: Piece, buckets: Bucket[], runs: RunRoot[]): boolean {
  const newest = runs.at(-1);
  return !newest || last.finalized || [last.hash, buckets[0]?.parentHash].includes(newest.hash);
}

/** Returns the candidates of `address` from block `first` up to `last`, in order. */
export function readCandidates(
  reader: BucketReader, address: Hex, first: number, last: Piece, callerOptions: FetchOptions,
): Promise<Candidate[]> {
  const start = reader.requireIndex();
  if (first < start) throw new OutsideIndexError(`the range starts at block ${first}, and the index at block ${start}`);
  const view = new IndexView(reader);
  return runScoped(callerOptions, async (options) => {
    const blocks = { first, end: last.number + 1 };
    const plan = await view.planReads(blocks, options);
    if (plan.listError) throw plan.listError;
    throwIfGaps(plan.gaps);
    const lists: Position[][] = [];
    const stored = new PositionReader(view, computeFingerprint(decodeHex(address)), options, (list) => lists.push(list));
    const [buckets] = await Promise.all([
      isEmpty(plan.blocks) ? [] : readAddressBuckets(reader, address, plan.blocks.first, last, options),
      stored.readRuns(plan.runs, blocks),
    ]);
    // Neither a header under the lease's root nor a cached bucket has waited for that.
    await reader.source.confirmSigners(options.signal);
    view.checkSigners();
    if (!descendsFromRuns(last, buckets, plan.runs)) throw new ReplacedError();
    const candidates = [...groupPositions(lists.flat()), ...convertBuckets(buckets, address)];
    checkHistoryLength(candidates.reduce((sum, { indexes }) => sum + indexes.length, 0));
    return candidates.filter(({ indexes }) => indexes.length > 0);
  });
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
