// Searches one range for one hash, as client/transaction_search.go does.
import { decodeHex, type Hex } from '../bytes.js';
import type { FetchOptions } from '../client.js';
import { computeItemHash, type ItemPiece } from '../decode/item.js';
import { UnavailableError, WrongPositionError } from '../errors.js';
import { waitForDelay } from '../mesh/timeout.js';
import { type Bucket, computeFingerprint, listCandidates } from '../verify/bucket.js';
import { type BucketRange, type BucketReader, ReplacedError, runScoped, type ScopedOptions } from './buckets.js';
import { PositionReader } from './positions.js';
import { intersectRanges, isEmpty, type Range } from './read-plan.js';
import type { IndexView, ListedPlan } from './stored-runs.js';

/** These newest blocks, a day on Ethereum, have most of the transactions that wallets look up. */
const LIKELY_BLOCK_COUNT = 7200;
/** About twice the time of a stage, so a slow page delays the search of the other blocks by no more. */
const MAX_STAGE_DELAY_MS = 1000;

type ChainRange = Pick<BucketRange, 'first' | 'last' | 'lastHash'>;

/** Searches some blocks, and returns undefined only if they do not have the transaction. */
type Stage = (options: ScopedOptions) => Promise<ItemPiece | undefined>;

/** Starts each stage when the previous ones have ended without a result, or after a delay. The first result wins. */
function runStages(stages: Stage[], callerOptions: FetchOptions): Promise<ItemPiece | undefined> {
  return runScoped(callerOptions, (options) => new Promise((resolve, reject) => {
    const running: Promise<unknown>[] = [];
    let failure: UnavailableError | undefined;
    const runAll = async (): Promise<undefined> => {
      for (const stage of stages) {
        options.signal.throwIfAborted();
        running.push(stage(options).then((piece) => {
          if (piece) resolve(piece);
          return piece && waitForDelay(MAX_STAGE_DELAY_MS, options.signal); // The scope's end aborts the signal.
        }, (error: unknown) => {
          if (!(error instanceof UnavailableError) || error instanceof ReplacedError) throw error;
          failure ??= error;
        }));
        await runScoped(options, ({ signal }) => (
          Promise.race([Promise.all(running), waitForDelay(MAX_STAGE_DELAY_MS, signal)])
        ));
      }
      await Promise.all(running);
      if (failure) throw failure;
      return undefined;
    };
    runAll().then(resolve, reject);
  }));
}

/**
 * Returns the transaction, or after a complete search of all runs the blocks that have none, oldest first.
 * `lastHash` is that of the last of `blocks`. The stages are in the order of their hits per byte.
 */
export async function searchIndex(
  view: IndexView, hash: Hex, blocks: Range, lastHash: Hex | undefined, callerOptions: FetchOptions,
): Promise<ItemPiece | Range[]> {
  const likely = intersectRanges(blocks, { first: blocks.end - LIKELY_BLOCK_COUNT, end: blocks.end });
  const older = { first: blocks.first, end: likely.first };
  const plans = new Map<Range, ListedPlan>();
  const searchStored = (range: Range): Stage => async (options) => {
    const plan = await view.planReads(range, options);
    plans.set(range, plan);
    return searchRuns(view, hash, plan, range, options);
  };
  const searchRecent: Stage = async (options) => {
    const recent = plans.get(likely)?.blocks ?? intersectRanges(blocks, { first: view.recentStart, end: blocks.end });
    const range = { first: recent.first, last: recent.end - 1, lastHash };
    return isEmpty(recent) ? undefined : searchRange(view.reader, hash, range, options);
  };
  const piece = await runStages([searchStored(likely), searchRecent, searchStored(older)], callerOptions);
  if (piece) return piece;
  view.checkSigners();
  return [older, likely].flatMap((range) => plans.get(range)?.gaps ?? range);
}

/** Returns undefined if only the fingerprint of the transaction at `index` matches. */
async function readCandidateItem(
  reader: BucketReader, hash: Hex, block: number | Hex, index: number, options: ScopedOptions,
): Promise<ItemPiece | undefined> {
  const piece = await reader.fetchOfBlock({ kind: 'item', index }, block, options);
  return piece.item && (await computeItemHash(piece.item)) === hash ? { ...piece, item: piece.item } : undefined;
}

function searchRuns(
  view: IndexView, hash: Hex, plan: ListedPlan, blocks: Range, options: ScopedOptions,
): Promise<ItemPiece | undefined> {
  return new Promise((resolve, reject) => {
    const reader = new PositionReader(view, computeFingerprint(decodeHex(hash)), options, (positions) => Promise.all(
      positions.map(async ({ number, index }) => {
        const piece = await readCandidateItem(view.reader, hash, number, index, options);
        if (piece) resolve(piece);
      }),
    ));
    reader.readRuns(plan.runs, blocks).then(() => (plan.listError ? reject(plan.listError) : resolve(undefined)), reject);
  });
}

/** Searches the slots first, which are cheaper and likelier. Returns undefined only after a complete search. */
async function searchRange(
  reader: BucketReader, hash: Hex, range: ChainRange, options: FetchOptions,
): Promise<ItemPiece | undefined> {
  const boundary = Math.min(Math.max(range.first, reader.getSlotStart()), range.last);
  let failure: UnavailableError | undefined;
  const newer = await searchBuckets(reader, hash, { ...range, first: boundary }, options).catch((error: unknown) => {
    if (!(error instanceof UnavailableError) || error instanceof ReplacedError) throw error;
    failure = error;
    return undefined;
  });
  let result = newer;
  if (typeof newer !== 'object' && boundary > range.first) {
    result = await searchBuckets(reader, hash, { first: range.first, last: boundary - 1, lastHash: newer }, options);
  }
  if (typeof result === 'object') return result;
  if (failure) throw failure;
  return undefined;
}

/** Returns the transaction as soon as a bucket has led to it, or else the parent hash of the first block. */
function searchBuckets(
  reader: BucketReader, hash: Hex, range: ChainRange, callerOptions: FetchOptions,
): Promise<ItemPiece | Hex | undefined> {
  const { client } = reader.source;
  const fingerprint = computeFingerprint(decodeHex(hash));
  return runScoped(callerOptions, (options) => new Promise((resolve, reject) => {
    const inspect = async (bucket: Bucket): Promise<void> => {
      for (const index of listCandidates(bucket, fingerprint)) {
        // A failure is repeated below, once the bucket is known to be of the chain.
        await client.fetchTransaction(hash, bucket.number, index, options).then(resolve, () => undefined);
      }
    };
    const searchChain = async (): Promise<ItemPiece | Hex | undefined> => {
      const buckets = await reader.readBuckets({ ...range, fingerprint, inspect }, options);
      for (const bucket of buckets) {
        for (const index of listCandidates(bucket, fingerprint)) {
          if (!(await readCandidateItem(reader, hash, bucket.hash, index, options))) continue;
          // Only a fetch by number shows that the block is canonical and has its confirmations.
          return client.fetchTransaction(hash, bucket.number, index, options).catch((error: unknown) => {
            throw error instanceof WrongPositionError ? new ReplacedError() : error;
          });
        }
      }
      return buckets[0]?.parentHash;
    };
    searchChain().then(resolve, reject);
  }));
}
