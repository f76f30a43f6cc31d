// Reads the positions of one fingerprint in final blocks, as client/positions.go does.
import pLimit from 'p-limit';

import { TooManyTransactionsError, UnavailableError } from '../errors.js';
import { type Position, type RunRoot, selectPositions } from '../verify/bucket.js';
import { type BucketRequest, canContain, createBucketRequest, type StoredBucket } from '../verify/stored-bucket.js';
import type { ScopedOptions } from './buckets.js';
import { formatRange, getRunRange, intersectRanges, isEmpty, type Range } from './read-plan.js';
import { buildBucketQuery, formatBucketPath } from './stored-queries.js';
import type { IndexView } from './stored-runs.js';

/** The most transactions that the index may list for one address in one query. */
export const MAX_HISTORY_LENGTH = 100_000;
/** Leaves some of the client's concurrent fetches to the transactions that are found. */
const MAX_CONCURRENT_READS = 20;

export function checkHistoryLength(transactionCount: number): void {
  if (transactionCount <= MAX_HISTORY_LENGTH) return;
  throw new TooManyTransactionsError(`the range has over ${MAX_HISTORY_LENGTH} transactions of the address: split it`);
}

/** Waits for all of `tasks`, and then rejects if one has. */
async function settleAll(tasks: Promise<unknown>[]): Promise<void> {
  await Promise.allSettled(tasks);
  await Promise.all(tasks);
}

export class PositionReader {
  readonly #limitConcurrency = pLimit(MAX_CONCURRENT_READS);
  /** Stops further reads, which would each take another timeout. */
  #failed: Promise<StoredBucket | null> | undefined;
  #positionCount = 0;

  /** `onPositions` gets those of each run as soon as it is complete. */
  constructor(
    readonly view: IndexView, readonly fingerprint: Uint8Array, readonly options: ScopedOptions,
    readonly onPositions: (positions: Position[]) => unknown,
  ) {}

  /** Reads the part of each of `roots` that is in `blocks`, newest first. A lost page does not stop the other runs. */
  readRuns(roots: RunRoot[], blocks: Range): Promise<void> {
    const newestFirst = [...roots].reverse();
    return settleAll(newestFirst.map((root) => this.#readRun(root, intersectRanges(getRunRange(root), blocks))));
  }

  /** Reads smaller runs in place of one that lacks a page. */
  async #readRun(root: RunRoot, blocks: Range): Promise<unknown> {
    const positions = await this.#readPages(root, blocks);
    if (positions) return this.onPositions(positions);
    const plan = await this.view.planSmallerReads(root.level, blocks, this.options);
    await settleAll([this.readRuns(plan.runs, blocks), this.#readFinalBlocks(plan.blocks)]);
    if (plan.gaps.length === 0) return undefined;
    throw new UnavailableError(`index of blocks ${formatRange(getRunRange(root))}: unavailable: no node has the page`);
  }

  async #readFinalBlocks(blocks: Range): Promise<void> {
    if (isEmpty(blocks)) return;
    const { fingerprint } = this;
    const range = { fingerprint, first: blocks.first, last: blocks.end - 1, lastHash: undefined };
    const buckets = await this.view.reader.readBuckets(range, this.options);
    await this.onPositions(buckets.flatMap(({ entries }) => selectPositions(entries, fingerprint)));
  }

  /** Follows the buckets of a busy address only where they can be in `blocks`. Returns undefined if a page is lost. */
  async #readPages(root: RunRoot, { first, end }: Range): Promise<Position[] | undefined> {
    const positions: Position[] = [];
    const requests = [createBucketRequest(root, this.fingerprint)];
    for (let isFirst = true; requests.length > 0; isFirst = false) {
      const batch = requests.splice(0, MAX_CONCURRENT_READS);
      for (const bucket of await Promise.all(batch.map((request) => this.#fetchBucket(root, request, isFirst)))) {
        if (!bucket) {
          this.#positionCount -= positions.length; // The smaller runs have them again.
          return undefined;
        }
        const found = selectPositions(bucket.entries, this.fingerprint)
          .filter(({ number }) => number >= first && number < end);
        positions.push(...found);
        checkHistoryLength((this.#positionCount += found.length));
        requests.push(...bucket.remaining.filter((request) => canContain(request, this.fingerprint, first, end - 1)));
      }
    }
    return positions;
  }

  /** Only the first bucket of a run is cached, because the further ones of a busy address would displace all others. */
  async #fetchBucket(root: RunRoot, request: BucketRequest, isFirst: boolean): Promise<StoredBucket | null> {
    const { pageCache, source } = this.view.reader;
    const path = formatBucketPath(root, request);
    const bucket = pageCache.get(path) ?? await this.#limitConcurrency(() => {
      checkHistoryLength(this.#positionCount);
      const read = this.#failed ?? source.runQuery((context) => buildBucketQuery(context, root, request), this.options);
      return read.catch(() => (this.#failed = read));
    });
    if (bucket && isFirst) pageCache.set(path, bucket);
    return bucket;
  }
}
