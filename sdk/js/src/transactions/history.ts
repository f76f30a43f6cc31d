// Lists the transactions of an address, as client/history.go does.
import pLimit from 'p-limit';

import type { Hex } from '../bytes.js';
import type { FetchOptions } from '../client.js';
import { formatItems } from '../decode/block.js';
import { formatItem } from '../decode/item.js';
import type { Receipt } from '../decode/receipt.js';
import type { Transaction } from '../decode/transaction.js';
import { UnavailableError } from '../errors.js';
import type { BlockReference } from '../key.js';
import type { Piece } from '../verify/reply.js';
import { mapTasks, runInSlices } from '../verify/task.js';
import { type BucketReader, runScoped, type ScopedOptions } from './buckets.js';
import { type Candidate, queryRange, readCandidates } from './candidates.js';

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

/** The complete list of an address's transactions in a range of blocks. */
export interface History {
  /** The header of the range's last block, from which the others descend. */
  last: Piece;
  /** In order. Each has a transaction. */
  blocks: AddressBlock[];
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

export function readAddressBlocks(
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
