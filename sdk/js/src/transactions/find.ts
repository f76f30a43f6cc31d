// Finds a transaction by its hash, as client/find_transaction.go does.
import { decodeHex, type Hex } from '../bytes.js';
import type { FetchOptions } from '../client.js';
import { computeItemHash, type ItemPiece } from '../decode/item.js';
import {
  NotFoundError, NotYetAvailableError, OutsideIndexError, UnavailableError, WrongPositionError,
} from '../errors.js';
import { type Bucket, computeFingerprint, listCandidates } from '../verify/bucket.js';
import { countBlocks } from '../verify/checkpoint.js';
import {
  type BucketRange, type BucketReader, RECENT_BLOCK_COUNT, repeatAfterReorganization, ReplacedError, runScoped,
} from './buckets.js';
import { followHeads } from './follow.js';

/**
 * Bounds the blocks below the head that a wait needs in the index if they are not final, or if it has no first block.
 * The rest of the index is the time that the wait may lag without an error.
 */
const MAX_REQUIRED_DEPTH = RECENT_BLOCK_COUNT / 2;

/** Configures the wait for a transaction. */
export interface WaitOptions extends FetchOptions {
  /** A block from before the transaction was sent. The default searches the whole index. */
  firstBlock?: number;
}

type Range = Pick<BucketRange, 'first' | 'last' | 'lastHash'>;

export async function findTransaction(reader: BucketReader, hash: Hex, options: FetchOptions): Promise<ItemPiece> {
  reader.requireIndex();
  return repeatAfterReorganization(async () => {
    await reader.source.client.fetchCheckpoint(options);
    const checkpoint = reader.getCheckpoint();
    // A result shows its own freshness, and only an absence needs that of the checkpoint.
    const view = reader.source.getView();
    const staleness = view?.isFresh() ? undefined : view?.explainStaleness();
    const first = reader.getStart();
    const last = countBlocks(checkpoint) - 1;
    if (first > last) throw new OutsideIndexError(`it starts at block ${first}`);
    const piece = await searchRange(reader, hash, { first, last, lastHash: checkpoint.unconfirmed.at(-1) }, options);
    if (piece) return piece;
    if (staleness) throw new UnavailableError(`transaction ${hash}: unavailable: ${staleness}`);
    if (first > 0) {
      const searched = `blocks ${first} to ${last}`;
      throw new OutsideIndexError(`transaction ${hash} is not in ${searched}, and the index covers no earlier block`);
    }
    throw new NotFoundError(`no signed block has transaction ${hash}`);
  });
}

export async function waitForTransaction(
  reader: BucketReader, hash: Hex, firstBlock: number, callerOptions: FetchOptions,
): Promise<ItemPiece> {
  const fromBlock = reader.requireIndex();
  return runScoped(callerOptions, async (options) => {
    /** The oldest block that the wait still has to search. */
    let requiredBlock = firstBlock > 0 ? firstBlock : undefined;
    for await (const { number, hash: lastHash, checkpoint } of followHeads(reader.source.client, options.signal)) {
      const oldestRequired = number + 1 - MAX_REQUIRED_DEPTH;
      requiredBlock ??= Math.max(oldestRequired, fromBlock);
      let first: number;
      try {
        first = Math.max(firstBlock, reader.getStart());
        if (first > number) continue;
        const piece = await searchRange(reader, hash, { first, last: number, lastHash }, options);
        if (piece) return piece;
      } catch (error) {
        if (error instanceof UnavailableError || error instanceof NotYetAvailableError) continue;
        throw error;
      }
      if (requiredBlock < first) {
        const gap = `blocks ${requiredBlock} to ${first - 1} are unsearched`;
        throw new OutsideIndexError(`transaction ${hash} is not in blocks ${first} to ${number}, and ${gap}`);
      }
      // A reorganization can put the transaction in a block that is not final.
      requiredBlock = Math.max(requiredBlock, oldestRequired, Math.min(number + 1, checkpoint?.size ?? 0));
    }
    throw options.signal.reason;
  });
}

/** Searches the slots first, which are cheaper and likelier. Returns undefined only after a complete search. */
async function searchRange(
  reader: BucketReader, hash: Hex, range: Range, options: FetchOptions,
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
  reader: BucketReader, hash: Hex, range: Range, callerOptions: FetchOptions,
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
          const { item } = await reader.fetchOfBlock({ kind: 'item', index }, bucket.hash, options);
          if (!item || (await computeItemHash(item)) !== hash) continue;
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
