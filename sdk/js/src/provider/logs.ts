import pLimit, { type LimitFunction } from 'p-limit';

import { ADDRESS_SIZE, decodeHex, formatQuantity, HASH_SIZE, type Hex } from '../bytes.js';
import { MAX_CONCURRENT_FETCHES } from '../client.js';
import { InvalidInputError, UnavailableError } from '../errors.js';
import { parseArray, parseInteger, parseObject } from '../network.js';
import { type BloomBits, computeBloomBits, hasBloomBits } from '../verify/bloom.js';
import { decodeHeader, type Header } from '../verify/header.js';
import type { Backend } from './backend.js';
import { formatLogs, type Log } from './block.js';
import { type NumberOrTag, parseBlockHash, parseData, parseNumberOrTag } from './parameters.js';

/** Each block costs one request, and a node accepts 50 per second from one address. */
const MAX_LOG_RANGE = 1000;
/** geth's limits. */
const MAX_TOPIC_COUNT = 4;
const MAX_ALTERNATIVE_COUNT = 1000;
/** Bounds the memory of one result. A log counts as LOG_JSON_SIZE plus its data. */
const MAX_RESULT_SIZE = 100_000_000;
const LOG_JSON_SIZE = 640;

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

/** The accepted values of one position. An empty map accepts all. */
type Alternatives = Map<Hex, BloomBits>;

function parseAlternatives(name: string, value: unknown, size: number): Alternatives {
  const elements = [value ?? []].flat();
  parseInteger(`${name}.length`, elements.length, 0, MAX_ALTERNATIVE_COUNT);
  const values = parseArray(name, elements, (elementName, element) => parseData(elementName, element, size));
  return new Map(values.map((accepted) => [accepted, computeBloomBits(decodeHex(accepted))]));
}

function parseTopic(name: string, value: unknown): Alternatives {
  return parseAlternatives(name, Array.isArray(value) && value.includes(null) ? null : value, HASH_SIZE);
}

/** Indexers match this sentence, and split their query by its range. */
function suggestRange(first: number, last: number): string {
  return `Try with this block range [${formatQuantity(first)}, ${formatQuantity(last)}].`;
}

/** Any failure fails the whole query, so a result is never incomplete. */
class LogQuery {
  #resultSize = 0;
  /** The blocks of a range, and those whose logs are within the limit of the result. */
  #numbers: number[] = [];
  readonly #completeNumbers = new Set<number>();

  /** `positions` constrains the address and then each topic. */
  constructor(readonly backend: Backend, readonly positions: Alternatives[], readonly signal: AbortSignal) {}

  async scanHash(hash: Hex): Promise<Log[]> {
    const piece = await this.backend.findPiece('header', hash);
    if (!piece) throw new Error('unknown block');
    return this.#scanBlock(decodeHeader(piece.header));
  }

  async scanRange(from: NumberOrTag, to: NumberOrTag): Promise<Log[]> {
    const numbers = await this.#listNumbers(from, to);
    this.#numbers = numbers;
    const blocks = await getScanQueue(this.backend, numbers.length).map(numbers, async (number) => {
      const header = decodeHeader((await this.backend.client.fetchPiece('header', number, { signal: this.signal })).header);
      const logs = await this.#scanBlock(header);
      this.#completeNumbers.add(number);
      return { header, logs };
    });
    const unlinked = blocks.slice(1).find(({ header }, index) => header.parentHash !== blocks[index]?.header.hash);
    if (unlinked) throw new UnavailableError(`the chain was reorganized at block ${Number(unlinked.header.number)} during the query`);
    return blocks.flatMap(({ logs }) => logs);
  }

  async #listNumbers(from: NumberOrTag, to: NumberOrTag): Promise<number[]> {
    if (from === 'pending' || to === 'pending') throw new InvalidInputError('pending logs are not supported');
    const head = typeof from === 'number' && typeof to === 'number' ? undefined : await this.backend.client.fetchPiece('header', 'latest');
    const first = await this.backend.resolveTag(from, head);
    const last = await this.backend.resolveTag(to, head);
    if (first > last || (from === 'latest' && to !== from)) throw new InvalidInputError('invalid block range params');
    if (last > (head?.number ?? (await this.backend.clampToHead(last)))) throw new InvalidInputError('block range extends beyond current head block');
    if (last - first >= MAX_LOG_RANGE) {
      const suggestion = suggestRange(first, first + MAX_LOG_RANGE - 1);
      throw new InvalidInputError(`block range ${first}-${last} exceeds the limit of ${MAX_LOG_RANGE} blocks. ${suggestion}`);
    }
    return Array.from({ length: last - first + 1 }, (_, index) => first + index);
  }

  async #scanBlock(header: Header): Promise<Log[]> {
    if (!this.#matchBloom(decodeHex(header.logsBloom))) return [];
    const block = await this.backend.client.fetchPiece('block', header.hash, { signal: this.signal });
    const logs = formatLogs(block).filter((log) => this.#matchLog(log));
    for (const { data } of logs) this.#resultSize += LOG_JSON_SIZE + data.length;
    if (this.#resultSize > MAX_RESULT_SIZE) {
      throw new InvalidInputError(`the logs exceed the limit of ${MAX_RESULT_SIZE} bytes: narrow the block range or the filter.${this.#suggestPrefix()}`);
    }
    return logs;
  }

  /** Suggests the leading blocks that are complete, or else the first block. */
  #suggestPrefix(): string {
    const [first = 0, second] = this.#numbers;
    const count = Math.max(this.#numbers.findIndex((number) => !this.#completeNumbers.has(number)), 1);
    return second === undefined ? '' : ` ${suggestRange(first, first + count - 1)}`;
  }

  #matchBloom(bloom: Uint8Array): boolean {
    return bloom.some(Boolean) && this.positions.every((accepted) => accepted.size === 0 || [...accepted.values()].some((bits) => hasBloomBits(bloom, bits)));
  }

  #matchLog({ address, topics }: Log): boolean {
    const values = [address, ...topics];
    return this.positions.every((accepted, index) => values[index] !== undefined && (accepted.size === 0 || accepted.has(values[index])));
  }
}

/** Returns the result of `eth_getLogs`. */
export async function queryLogs(backend: Backend, filter: unknown): Promise<Log[]> {
  const { address, topics, blockhash: hash, fromblock: from, toblock: to } = parseObject('filter', filter);
  if (hash != null && (from ?? to) != null) {
    throw new InvalidInputError('invalid argument 0: cannot specify both BlockHash and FromBlock/ToBlock, choose one or the other');
  }
  if (Array.isArray(topics)) parseInteger('topics.length', topics.length, 0, MAX_TOPIC_COUNT);
  const positions = [parseAlternatives('address', address, ADDRESS_SIZE), ...parseArray('topics', topics ?? [], parseTopic)];
  const controller = new AbortController();
  const query = new LogQuery(backend, positions, controller.signal);
  try {
    return await (hash == null ? query.scanRange(parseNumberOrTag(from ?? 'latest'), parseNumberOrTag(to ?? 'latest')) : query.scanHash(parseBlockHash(hash)));
  } finally {
    controller.abort();
  }
}
