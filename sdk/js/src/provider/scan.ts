// Reads ranges of headers.
import pLimit, { type LimitFunction } from 'p-limit';

import { MAX_CONCURRENT_FETCHES } from '../client.js';
import { UnavailableError } from '../errors.js';
import { decodeHeader, type Header } from '../verify/header.js';
import type { Backend } from './backend.js';
import type { Reference } from './piece-cache.js';

/** Covers the 60 blocks that an ethers subscription polls. */
const MAX_SHORT_RANGE = 64;

const scanQueues = new WeakMap<Backend, Record<'short' | 'long', LimitFunction>>();

/**
 * The queries of a provider share a queue, so they finish in order and only those at its head hold partial results.
 * It also keeps them from filling the client's queue ahead of other requests. Short ones have their own, so that polling never waits for a long scan.
 */
function getScanQueue(backend: Backend, blockCount: number): LimitFunction {
  const queues = scanQueues.get(backend) ?? { short: pLimit(MAX_CONCURRENT_FETCHES), long: pLimit(MAX_CONCURRENT_FETCHES) };
  scanQueues.set(backend, queues);
  return blockCount <= MAX_SHORT_RANGE ? queues.short : queues.long;
}

export function listNumbers(first: number, last: number): number[] {
  return Array.from({ length: last - first + 1 }, (_, index) => first + index);
}

/** Returns the result of `scanBlock` for each of `references`. */
export function scanBlocks<T>(
  backend: Backend, references: Reference[], signal: AbortSignal, scanBlock: (header: Header) => T | Promise<T>,
): Promise<T[]> {
  return getScanQueue(backend, references.length).map(references, async (reference) => (
    scanBlock(decodeHeader((await backend.pieces.fetchPiece('header', reference, signal)).header))
  ));
}

/** Returns the result of `scanBlock` for each of the consecutive `numbers`. Their headers must form one chain. */
export async function scanHeaders<T>(
  backend: Backend, numbers: number[], signal: AbortSignal, scanBlock: (header: Header) => T | Promise<T>,
): Promise<T[]> {
  const blocks = await scanBlocks(backend, numbers, signal, async (header) => ({ header, result: await scanBlock(header) }));
  const unlinked = blocks.slice(1).find(({ header }, index) => header.parentHash !== blocks[index]?.header.hash);
  if (unlinked) throw new UnavailableError(`the chain was reorganized at block ${Number(unlinked.header.number)} during the query`);
  return blocks.map(({ result }) => result);
}
