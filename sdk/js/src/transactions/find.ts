// Finds a transaction by its hash, as client/find_transaction.go does.
import type { Hex } from '../bytes.js';
import type { FetchOptions } from '../client.js';
import type { ItemPiece } from '../decode/item.js';
import { NotFoundError, NotYetAvailableError, OutsideIndexError, UnavailableError } from '../errors.js';
import { countBlocks } from '../verify/checkpoint.js';
import { type BucketReader, RECENT_BLOCK_COUNT, repeatAfterReorganization, runScoped } from './buckets.js';
import { followHeads } from './follow.js';
import { formatRange, isEmpty, type Range } from './read-plan.js';
import { searchIndex } from './search.js';
import { IndexView, throwIfGaps } from './stored-runs.js';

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

export async function findTransaction(reader: BucketReader, hash: Hex, options: FetchOptions): Promise<ItemPiece> {
  const first = reader.requireIndex();
  return repeatAfterReorganization(async () => {
    await reader.source.client.fetchCheckpoint(options);
    const view = new IndexView(reader);
    // A result shows its own freshness, and only an absence needs that of the checkpoint.
    const newest = reader.source.getView();
    const staleness = newest?.isFresh() ? undefined : newest?.explainStaleness();
    const blocks = { first, end: countBlocks(view.checkpoint) };
    if (isEmpty(blocks)) throw new OutsideIndexError(`it starts at block ${first}`);
    // No other block can be returned, and each read of one would make a gateway seek a fresh checkpoint in vain.
    if (staleness) blocks.end = view.checkpoint.size;
    const lastHash = staleness ? undefined : view.checkpoint.unconfirmed.at(-1);
    const result = isEmpty(blocks) ? [] : await searchIndex(view, hash, blocks, lastHash, options);
    if (!Array.isArray(result)) return result;
    if (staleness) throw new UnavailableError(`transaction ${hash}: unavailable: ${staleness}`);
    throwIfGaps(result);
    if (first > 0) {
      const searched = `blocks ${formatRange(blocks)}`;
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
    /** Whether the blocks before that have been searched. */
    let hasSearched = false;
    for await (const { number, hash: lastHash, checkpoint } of followHeads(reader.source.client, options.signal)) {
      const blocks = { first: Math.max(firstBlock, fromBlock), end: number + 1 };
      const oldestRequired = blocks.end - MAX_REQUIRED_DEPTH;
      requiredBlock ??= Math.max(oldestRequired, fromBlock);
      let result: ItemPiece | Range[];
      try {
        const view = new IndexView(reader);
        if (hasSearched) blocks.first = Math.max(blocks.first, Math.min(requiredBlock, view.recentStart));
        if (isEmpty(blocks)) continue;
        result = await searchIndex(view, hash, blocks, lastHash, options);
      } catch (error) {
        if (error instanceof UnavailableError || error instanceof NotYetAvailableError) continue;
        throw error;
      }
      if (!Array.isArray(result)) return result;
      const unsearched = { first: requiredBlock, end: result.at(-1)?.end ?? blocks.first };
      if (!isEmpty(unsearched)) {
        const gap = `no run covers all of blocks ${formatRange(unsearched)}`;
        throw new OutsideIndexError(`transaction ${hash} is not in blocks ${unsearched.end} to ${number}, and ${gap}`);
      }
      hasSearched = true;
      // A reorganization can put the transaction in a block that is not final.
      requiredBlock = Math.max(requiredBlock, oldestRequired, Math.min(blocks.end, checkpoint?.size ?? 0));
    }
    throw options.signal.reason;
  });
}
