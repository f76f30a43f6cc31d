// Lists the transactions of an address, as client/history.go does.
import { decodeHex, type Hex } from '../bytes.js';
import type { FetchOptions } from '../client.js';
import { decodeReceipts, decodeTransactions } from '../decode/block.js';
import { decodeReceipt, decodeTransaction } from '../decode/item.js';
import type { Receipt } from '../decode/receipt.js';
import type { Transaction } from '../decode/transaction.js';
import { NotYetAvailableError, OutsideIndexError, UnavailableError } from '../errors.js';
import type { SubscriptionOptions } from '../heads.js';
import type { BlockReference } from '../key.js';
import { type Bucket, computeFingerprint, listCandidates } from '../verify/bucket.js';
import type { Piece } from '../verify/reply.js';
import {
  type BucketReader, RECENT_BLOCK_COUNT, repeatAfterReorganization, ReplacedError, runScoped,
} from './buckets.js';
import { followHeads } from './follow.js';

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

function readAddressBuckets(
  reader: BucketReader, address: Hex, first: number, last: Piece, options: FetchOptions,
): Promise<Bucket[]> {
  const start = reader.getStart();
  if (first < start) throw new OutsideIndexError(`the range starts at block ${first}, and the index at block ${start}`);
  const fingerprint = computeFingerprint(decodeHex(address));
  return reader.readBuckets({ fingerprint, first, last: last.number, lastHash: last.hash }, options);
}

/** `piece` is the item at `index`, or its whole block. */
async function decodeCandidate(piece: Piece, index: number): Promise<AddressTransaction> {
  const { header, item } = piece;
  if (item) {
    return { transaction: await decodeTransaction({ header, item }), receipt: await decodeReceipt({ header, item }) };
  }
  const [transaction] = piece.body ? await decodeTransactions(piece, index, index + 1) : [];
  const [receipt] = transaction ? await decodeReceipts(piece, index, index + 1) : [];
  if (transaction && receipt) return { transaction, receipt };
  throw new UnavailableError(`unavailable: block ${piece.number} lacks transaction ${index} of the signed index`);
}

function readAddressBlocks(
  reader: BucketReader, address: Hex, buckets: Bucket[], callerOptions: FetchOptions,
): Promise<AddressBlock[]> {
  const fingerprint = computeFingerprint(decodeHex(address));
  return runScoped(callerOptions, (options) => Promise.all(buckets.map(async (bucket) => {
    const { number, hash } = bucket;
    const indexes = listCandidates(bucket, fingerprint);
    const isBusy = indexes.length > MAX_ITEMS_PER_BLOCK;
    const whole = isBusy ? await reader.fetchOfBlock({ kind: 'block' }, hash, options) : undefined;
    const candidates = await Promise.all(indexes.map(async (index) => (
      decodeCandidate(whole ?? await reader.fetchOfBlock({ kind: 'item', index }, hash, options), index)
    )));
    // Another key can have the same fingerprint.
    return { number, hash, transactions: candidates.filter(({ receipt }) => touchesAddress(receipt, address)) };
  })));
}

export async function fetchHistory(
  reader: BucketReader, address: Hex, first: number, lastReference: BlockReference, options: FetchOptions,
): Promise<History> {
  reader.requireIndex();
  return repeatAfterReorganization(async () => {
    const last = await reader.source.client.fetchPiece('header', lastReference, options);
    if (first > last.number) throw new NotYetAvailableError(`not yet available: block ${first} is after the last`);
    const buckets = await readAddressBuckets(reader, address, first, last, options);
    const blocks = await readAddressBlocks(reader, address, buckets, options);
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
      for (const block of await readAddressBlocks(reader, address, buckets, { signal })) {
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
