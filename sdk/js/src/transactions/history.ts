// Lists the transactions of an address, as client/history.go does.
import pLimit from 'p-limit';

import type { Hex } from '../bytes.js';
import type { FetchOptions } from '../client.js';
import { formatItems } from '../decode/block.js';
import { formatItem } from '../decode/item.js';
import type { Receipt } from '../decode/receipt.js';
import type { Transaction } from '../decode/transaction.js';
import { OutsideIndexError, UnavailableError } from '../errors.js';
import type { SubscriptionOptions } from '../heads.js';
import type { BlockReference } from '../key.js';
import type { Bucket } from '../verify/bucket.js';
import type { Piece } from '../verify/reply.js';
import { mapTasks, runInSlices } from '../verify/task.js';
import { type BucketReader, RECENT_BLOCK_COUNT, ReplacedError, runScoped, type ScopedOptions } from './buckets.js';
import { type Candidate, convertBuckets, queryRange, readAddressBuckets, readCandidates } from './candidates.js';
import { followHeads } from './follow.js';

/** Keeps the client's concurrent fetches busy while blocks are decoded, and bounds the whole blocks in memory. */
const MAX_CONCURRENT_BLOCK_COUNT = 32;
/** Beyond this many item reads, the whole block is faster. */
const MAX_ITEMS_PER_BLOCK = 32;

/** A verified transaction, and the fields of its receipt that `decodeReceipt` can prove. */
export interface AddressTransaction {
  transaction: Transaction;
  receipt: Receipt;
}

/** All transactions of one block that have an address as sender, recipient, created contract, log emitter or topic. */
export interface AddressBlock {
  number: number;
  hash: Hex;
  transactions: AddressTransaction[];
}

/** A block of a subscription. */
export interface WatchedBlock extends AddressBlock {
  /** The `firstBlock` of a later subscription: the oldest block that a reorganization can still replace, or the next. */
  resumeNumber: number;
}

/** The complete list of an address's transactions in a range of blocks. */
export interface History {
  /** The header of the range's last block, from which the others descend. */
  last: Piece;
  /** In order. Each has a transaction. */
  blocks: AddressBlock[];
}

/** Configures the subscription to an address. */
export interface AddressSubscriptionOptions extends SubscriptionOptions {
  /** The first block to report. The default is the latest. */
  firstBlock?: number;
}

function touchesAddress({ from, to, contractAddress, logs }: Receipt, address: Hex): boolean {
  const topic = `0x${address.slice(2).padStart(64, '0')}` as const;
  return [from, to, contractAddress].includes(address)
    || logs.some((log) => log.address === address || log.topics.includes(topic));
}

async function readAddressBlock(
  reader: BucketReader, address: Hex, { number, reference, indexes }: Candidate, options: ScopedOptions,
): Promise<AddressBlock> {
  let items: AddressTransaction[];
  let pieces: Piece[];
  if (indexes.length > MAX_ITEMS_PER_BLOCK) {
    const block = await reader.fetchOfBlock({ kind: 'block' }, reference, options);
    pieces = [block];
    items = await runInSlices(formatItems(block, indexes), options.signal);
  } else {
    pieces = await Promise.all(indexes.map((index) => reader.fetchOfBlock({ kind: 'item', index }, reference, options)));
    const existing = pieces.flatMap(({ header, item }) => (item ? { header, item } : []));
    items = await runInSlices(mapTasks(existing, formatItem), options.signal);
  }
  const hash = typeof reference === 'string' ? reference : pieces[0]?.hash;
  if (items.length < indexes.length || !hash) {
    throw new UnavailableError(`unavailable: block ${number} lacks a transaction that the signed index lists`);
  }
  // Another key can have the same fingerprint.
  return { number, hash, transactions: items.filter(({ receipt }) => touchesAddress(receipt, address)) };
}

function readAddressBlocks(
  reader: BucketReader, address: Hex, candidates: Candidate[], callerOptions: FetchOptions,
): Promise<AddressBlock[]> {
  return runScoped(callerOptions, (options) => pLimit(MAX_CONCURRENT_BLOCK_COUNT)
    .map(candidates, (candidate) => readAddressBlock(reader, address, candidate, options)));
}

export function fetchHistory(
  reader: BucketReader, address: Hex, first: number, lastReference: BlockReference, options: FetchOptions,
): Promise<History> {
  return queryRange(reader, first, lastReference, options, async (last) => {
    const candidates = await readCandidates(reader, address, first, last, options);
    const blocks = await readAddressBlocks(reader, address, candidates, options);
    return { last, blocks: blocks.filter(({ transactions }) => transactions.length > 0) };
  });
}

/** Calls `onBlock` until `signal` aborts, or the next block is outside the index. */
export async function followAddress(
  reader: BucketReader, address: Hex, onBlock: (block: WatchedBlock) => void,
  { firstBlock, onError }: AddressSubscriptionOptions, signal: AbortSignal,
): Promise<void> {
  /** The newest of the blocks that were reported. */
  const hashes = new Map<number, Hex>();
  let next = firstBlock;
  for await (const head of followHeads(reader.source.client, signal, onError)) {
    firstBlock ??= head.number;
    next ??= head.number;
    if (head.number < firstBlock || hashes.get(head.number) === head.hash) continue;
    try {
      let buckets: Bucket[];
      let first = Math.min(next, head.number) + 1;
      // Each pass adds one ancestor, and finds the other buckets in the cache.
      do buckets = await readAddressBuckets(reader, address, --first, head, { signal });
      while (first > firstBlock && buckets[0]?.parentHash !== hashes.get(first - 1));
      for (const block of await readAddressBlocks(reader, address, convertBuckets(buckets, address), { signal })) {
        for (const number of hashes.keys()) {
          if (number > block.number || number + RECENT_BLOCK_COUNT < block.number) hashes.delete(number);
        }
        hashes.set(block.number, block.hash);
        next = block.number + 1;
        const resumeNumber = Math.max(firstBlock, Math.min(next, head.checkpoint?.size ?? 0));
        // An exception of the subscriber is reported like that of an event listener.
        queueMicrotask(() => signal.aborted || onBlock({ ...block, resumeNumber }));
      }
    } catch (error) {
      if (!signal.aborted && !(error instanceof ReplacedError)) queueMicrotask(() => onError?.(error));
      if (error instanceof OutsideIndexError) return;
    }
  }
}
