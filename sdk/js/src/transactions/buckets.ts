// Reads one bucket of each block of a range, as client/buckets.go does.
import pLimit from 'p-limit';

import type { Hex } from '../bytes.js';
import type { FetchOptions, NuvolaClient } from '../client.js';
import { NotFoundError, NotYetAvailableError, OutsideIndexError, UnavailableError } from '../errors.js';
import type { Key, PieceType } from '../key.js';
import type { Query } from '../mesh/operation.js';
import { waitForDelay } from '../mesh/timeout.js';
import type { View } from '../mesh/view.js';
import { type Bucket, encodeBucketQuery, RUN_STRIDE, type RunRoot } from '../verify/bucket.js';
import { type Checkpoint, countBlocks } from '../verify/checkpoint.js';
import type { Piece } from '../verify/reply.js';
import type { StoredBucket } from '../verify/stored-bucket.js';
import type { QueryContext } from './stored-queries.js';

/** The number of newest blocks that have a run of their own. */
export const RECENT_BLOCK_COUNT = 512;
/** The number of newest committed blocks that the slots keep. */
const SLOT_DEPTH = 256;
/** A repeated query for one of 8 keys then reads only the new blocks. */
const MAX_CACHED_COUNT = 8 * RECENT_BLOCK_COUNT;
/** About the time from a checkpoint until its last block and that block's root have arrived. */
const NEW_BLOCK_RETRY_DELAY_MS = 500;
const MAX_NEW_BLOCK_WAIT_MS = 10_000;
/** More reorganizations during one query than a live ledger has. */
const MAX_REORGANIZATION_COUNT = 3;

/** What the index needs of a client beside its public methods. */
export interface IndexSource {
  client: NuvolaClient;
  getView: () => View | undefined;
  /** Waits for the check of the lease, if one is due. */
  confirmSigners: (signal: AbortSignal) => Promise<void>;
  fetchKey: (key: Key, options: FetchOptions) => Promise<Piece>;
  runQuery: <T>(buildQuery: (context: QueryContext) => Query<T>, options: FetchOptions) => Promise<T>;
}

export type ScopedOptions = FetchOptions & { signal: AbortSignal };

export interface BucketRange {
  fingerprint: Uint8Array;
  first: number;
  last: number;
  /** That of block `last`. Without it, the block is the canonical one. */
  lastHash: Hex | undefined;
  /** Sees each bucket as it arrives. Its block may have been replaced. Running reads then outlast a failure. */
  inspect?: (bucket: Bucket) => Promise<void>;
}

/** A block of a query has left the chain, so the query should start again. */
export class ReplacedError extends UnavailableError {
  constructor() {
    super('unavailable: a reorganization has replaced a block during the query');
  }
}

/** Returns the first result of `query` that is no `ReplacedError`. */
export async function repeatAfterReorganization<T>(query: () => Promise<T>): Promise<T> {
  for (let count = 0; ; count++) {
    try {
      return await query();
    } catch (error) {
      if (!(error instanceof ReplacedError) || count === MAX_REORGANIZATION_COUNT) throw error;
    }
  }
}

/** Runs `task` with a signal that also aborts once it has settled, which cancels the fetches that it left running. */
export async function runScoped<T>(options: FetchOptions, task: (options: ScopedOptions) => Promise<T>): Promise<T> {
  const controller = new AbortController();
  const signal = AbortSignal.any([controller.signal, options.signal ?? controller.signal]);
  try {
    return await task({ ...options, signal });
  } finally {
    controller.abort();
  }
}

/** Keeps the `MAX_CACHED_COUNT` values that were set last. */
class BucketCache<Value> extends Map<string, Value> {
  override set(key: string, value: Value): this {
    this.delete(key);
    const [oldestKey = ''] = this.keys();
    if (this.size >= MAX_CACHED_COUNT) this.delete(oldestKey);
    return super.set(key, value);
  }
}

export class BucketReader {
  /** The largest stored runs that the signers of one generation have signed. */
  roots = { signerGeneration: 0, list: [] as RunRoot[] };
  /** The first bucket that each query has read of a stored run, by its path. */
  readonly pageCache = new BucketCache<StoredBucket>();
  /** By signer generation, prefix and number. Some may be of replaced blocks. */
  readonly #cache = new BucketCache<Bucket>();

  constructor(readonly source: IndexSource) {}

  /** Returns the first block of the network's index, or throws if the client cannot use one. */
  requireIndex(): number {
    const { network, pinnedSize } = this.source.client;
    if (pinnedSize !== undefined) throw new OutsideIndexError('a client with pinnedRoot trusts no signer');
    if (network.indexFromBlock === undefined) throw new OutsideIndexError('the network file has no transaction_index');
    return network.indexFromBlock;
  }

  getCheckpoint(): Checkpoint {
    const checkpoint = this.source.getView()?.checkpoint;
    if (!checkpoint) throw new UnavailableError('unavailable: the index needs a checkpoint of leased signers');
    return checkpoint;
  }

  /** Returns the oldest block that has a run of its own under the newest known checkpoint. */
  getRecentStart(): number {
    return Math.max(this.requireIndex(), countBlocks(this.getCheckpoint()) - RECENT_BLOCK_COUNT);
  }

  getSlotStart(): number {
    return this.getCheckpoint().committedCount - SLOT_DEPTH;
  }

  /** Fetches a piece of a block that a checkpoint has listed. It waits for a new block to reach its holders. */
  async fetchOfBlock(type: PieceType, block: number | Hex, options: ScopedOptions): Promise<Piece> {
    for (const deadline = performance.now() + MAX_NEW_BLOCK_WAIT_MS; ; ) {
      try {
        return await this.source.fetchKey({ ...type, block }, options);
      } catch (error) {
        if (error instanceof NotFoundError) throw new ReplacedError();
        if (!(error instanceof NotYetAvailableError)) throw error;
        if (performance.now() > deadline) throw new UnavailableError(error.message);
      }
      await waitForDelay(NEW_BLOCK_RETRY_DELAY_MS, options.signal);
    }
  }

  /** Returns the buckets of all blocks of a range that is not empty, in order. Those blocks are one chain. */
  readBuckets(range: BucketRange, callerOptions: FetchOptions): Promise<Bucket[]> {
    const { fingerprint, first, last, lastHash, inspect } = range;
    return runScoped(callerOptions, async (options) => {
      const { signerGeneration, committedCount, unconfirmed } = this.getCheckpoint();
      const getCacheKey = (number: number): string => [signerGeneration, fingerprint[0], number].join();
      const buckets: Bucket[] = [];
      const tasks: Promise<void>[] = [];
      const fetchStride = async (block: number | Hex, count: number): Promise<void> => {
        const type = { kind: 'bucket', index: encodeBucketQuery(fingerprint, count) } as const;
        const { buckets: received = [] } = await this.fetchOfBlock(type, block, options);
        for (const bucket of received) {
          buckets[bucket.number - first] = bucket;
          this.#cache.set(getCacheKey(bucket.number), bucket);
        }
        const oldest = received.at(-1);
        const restCount = count - received.length;
        const rest = oldest && restCount > 0 ? fetchStride(oldest.strideHash, restCount) : undefined;
        await Promise.all([rest, ...(inspect ? received.map(inspect) : [])]);
      };
      // The newest block and the length of each group of missing blocks that one holder has.
      const strides: { number: number; count: number }[] = [];
      const openStrides: (typeof strides[number] | undefined)[] = [];
      for (let number = last; number >= first; number--) {
        const cached = this.#cache.get(getCacheKey(number));
        const open = openStrides[number % RUN_STRIDE];
        // Only a hash shows that a cached last block is the requested one.
        if (cached && (number < last || cached.hash === lastHash)) {
          buckets[number - first] = cached;
          openStrides[number % RUN_STRIDE] = undefined;
          if (inspect) tasks.push(inspect(cached));
        } else if (open && number >= this.getSlotStart()) {
          open.count++;
        } else {
          strides.push((openStrides[number % RUN_STRIDE] = { number, count: 1 }));
        }
      }
      // The client's other slots stay free for the reads of `inspect`.
      // After a failure, each further read would take a timeout.
      const limitConcurrency = pLimit(RUN_STRIDE);
      let failed: Promise<void> | undefined;
      for (const { number, count } of strides) {
        const block = (number === last ? lastHash : unconfirmed[number - committedCount]) ?? number;
        tasks.push(limitConcurrency(() => {
          const read = failed ?? fetchStride(block, count);
          return read.catch(() => (failed = read));
        }));
      }
      if (inspect) await Promise.allSettled(tasks);
      await Promise.all(tasks);
      for (let offset = last - first; offset > 0; offset--) {
        const parentHash = buckets[offset]?.parentHash;
        if (parentHash && buckets[offset - 1]?.hash !== parentHash) await fetchStride(parentHash, 1);
      }
      const isComplete = Object.keys(buckets).length === last - first + 1 && buckets.length === last - first + 1;
      if (!isComplete || this.getCheckpoint().signerGeneration !== signerGeneration) throw new ReplacedError();
      return buckets;
    });
  }
}
