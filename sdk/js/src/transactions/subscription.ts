// Follows an address, as client/address_subscription.go does.
import type { Hex } from '../bytes.js';
import type { FetchOptions } from '../client.js';
import { OutsideIndexError, TooManyTransactionsError } from '../errors.js';
import type { SubscriptionOptions } from '../heads.js';
import type { Piece } from '../verify/reply.js';
import { type BucketReader, RECENT_BLOCK_COUNT, ReplacedError } from './buckets.js';
import { convertBuckets, readAddressBuckets } from './candidates.js';
import { followHeads } from './follow.js';
import { type AddressBlock, fetchHistory, readAddressBlocks } from './history.js';
import { throwIfGaps } from './stored-runs.js';

/** A block of a subscription. */
export interface WatchedBlock extends AddressBlock {
  /** The `firstBlock` of a later subscription: the oldest block that a reorganization can still replace, or the next. */
  resumeNumber: number;
}

/** Configures the subscription to an address. */
export interface AddressSubscriptionOptions extends SubscriptionOptions {
  /** The first block to report. The default is the latest. */
  firstBlock?: number;
}

/** The blocks that a subscription has reported. */
class Cursor {
  next: number;
  /** That of the last one. */
  resumeNumber: number;
  /** Those of the newest ones. */
  readonly hashes = new Map<number, Hex>();

  constructor(readonly first: number) {
    this.next = first;
    this.resumeNumber = first;
  }

  addBlock(block: AddressBlock, finalCount: number): WatchedBlock {
    for (const number of this.hashes.keys()) {
      if (number > block.number || number + RECENT_BLOCK_COUNT < block.number) this.hashes.delete(number);
    }
    this.hashes.set(block.number, block.hash);
    this.next = block.number + 1;
    this.resumeNumber = Math.max(this.first, Math.min(this.next, finalCount));
    return { ...block, resumeNumber: this.resumeNumber };
  }
}

/** Returns `head`, after those of its ancestors that `cursor` lacks. */
async function readNewBlocks(
  reader: BucketReader, address: Hex, cursor: Cursor, head: Piece, options: FetchOptions,
): Promise<AddressBlock[]> {
  if (head.number < cursor.first || cursor.hashes.get(head.number) === head.hash) return [];
  const recentStart = reader.getRecentStart();
  // Each pass adds one ancestor, and finds the other buckets in the cache.
  for (let first = Math.min(cursor.next, head.number); first >= recentStart; first--) {
    const buckets = await readAddressBuckets(reader, address, first, head, options);
    if (first === cursor.first || buckets[0]?.parentHash === cursor.hashes.get(first - 1)) {
      return readAddressBlocks(reader, address, convertBuckets(buckets, address), options);
    }
  }
  const first = cursor.resumeNumber;
  const finalEnd = Math.min(reader.getCheckpoint().size, head.number);
  if (finalEnd < recentStart && first >= reader.requireIndex()) {
    if (head.number < recentStart) throw new ReplacedError(); // The device has slept since the head arrived.
    throwIfGaps([{ first: Math.max(first, finalEnd), end: recentStart }]);
  }
  return catchUp(reader, address, [first, finalEnd], head, options);
}

/**
 * Returns the blocks from `first` up to `head`. Before `finalEnd` it omits those without a transaction, except the last
 * one, and the first one, which replaces the subscriber's blocks that were not final.
 */
async function catchUp(
  reader: BucketReader, address: Hex, [first, finalEnd]: [number, number], head: Piece, options: FetchOptions,
): Promise<AddressBlock[]> {
  const { blocks, last } = await fetchHistory(reader, address, first, Math.max(finalEnd - 1, first), options);
  const { hash } = await reader.source.client.fetchPiece('header', first, options);
  const buckets = await readAddressBuckets(reader, address, finalEnd, head, options);
  if (buckets[0]?.parentHash !== last.hash) throw new ReplacedError();
  if (blocks[0]?.number !== first) blocks.unshift({ number: first, hash, transactions: [] });
  if (blocks.at(-1)?.number !== last.number) blocks.push({ number: last.number, hash: last.hash, transactions: [] });
  return [...blocks, ...await readAddressBlocks(reader, address, convertBuckets(buckets, address), options)];
}

/** Calls `onBlock` until `signal` aborts, or an error shows that the index cannot supply the next block. */
export async function followAddress(
  reader: BucketReader, address: Hex, onBlock: (block: WatchedBlock) => void,
  { firstBlock, onError }: AddressSubscriptionOptions, signal: AbortSignal,
): Promise<void> {
  let cursor: Cursor | undefined;
  for await (const head of followHeads(reader.source.client, signal, onError)) {
    cursor ??= new Cursor(firstBlock ?? head.number);
    try {
      for (const block of await readNewBlocks(reader, address, cursor, head, { signal })) {
        const watched = cursor.addBlock(block, head.checkpoint?.size ?? 0);
        // An exception of the subscriber is reported like that of an event listener.
        queueMicrotask(() => signal.aborted || onBlock(watched));
      }
    } catch (error) {
      if (!signal.aborted && !(error instanceof ReplacedError)) queueMicrotask(() => onError?.(error));
      if (error instanceof OutsideIndexError || error instanceof TooManyTransactionsError) return;
    }
  }
}
