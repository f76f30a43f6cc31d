import { ADDRESS_SIZE, decodeHex, EMPTY_BYTES, formatQuantity, HASH_SIZE, type Hex } from '../bytes.js';
import { formatLogs } from '../decode/block.js';
import { decodeLogKeys, type Log, type LogContent, splitPieceReceipt } from '../decode/receipt.js';
import { InvalidInputError } from '../errors.js';
import { parseArray, parseInteger, parseObject } from '../network.js';
import { type BloomBits, computeBloomBits, hasBloomBits } from '../verify/bloom.js';
import { decodeHeader, type Header } from '../verify/header.js';
import { splitReceipts } from '../verify/ledger.js';
import type { Piece } from '../verify/reply.js';
import { iterateList } from '../verify/rlp.js';
import { runInSlices, type Task } from '../verify/task.js';
import type { Backend } from './backend.js';
import { findCandidateBlocks, selectIndexedAddresses } from './indexed-logs.js';
import { type NumberOrTag, parseBlockHash, parseData, parseNumberOrTag } from './parameters.js';
import { listNumbers, scanBlocks, scanHeaders } from './scan.js';

/** Each block costs one request, and a node accepts 50 per second from one address. */
const MAX_LOG_RANGE = 1000;
/** geth's limits. */
const MAX_TOPIC_COUNT = 4;
const MAX_ALTERNATIVE_COUNT = 1000;
/** Bounds the memory of one result. A log counts as LOG_JSON_SIZE plus its data. */
const MAX_RESULT_SIZE = 100_000_000;
const LOG_JSON_SIZE = 640;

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
  #range: [number, number] = [0, 0];
  /** The blocks of the range whose logs are not yet in the result, in order. */
  #incompleteNumbers = new Set<number>();

  /** `positions` constrains the address and then each topic. */
  constructor(readonly backend: Backend, readonly positions: Alternatives[], readonly signal: AbortSignal) {}

  async scanHash(hash: Hex): Promise<Log[]> {
    const piece = await this.backend.findPiece('header', hash);
    if (!piece) throw new Error('unknown block');
    return this.#scanBlock(decodeHeader(piece.header));
  }

  async scanRange(from: NumberOrTag, to: NumberOrTag): Promise<Log[]> {
    const range = await this.#resolveRange(from, to);
    const [first, last] = range;
    const [emitters = [], ...topics] = this.positions.map((accepted) => [...accepted.keys()]);
    const candidates = await findCandidateBlocks(
      this.backend.client, selectIndexedAddresses(emitters, topics), range, last - first < MAX_LOG_RANGE, this.signal,
    );
    if ((candidates?.length ?? last - first + 1) > MAX_LOG_RANGE) {
      const suggestion = suggestRange(first, first + MAX_LOG_RANGE - 1);
      throw new InvalidInputError(`block range ${first}-${last} exceeds the limit of ${MAX_LOG_RANGE} blocks. ${suggestion}`);
    }
    const numbers = candidates?.map(({ number }) => number) ?? listNumbers(first, last);
    this.#range = range;
    this.#incompleteNumbers = new Set(numbers);
    const scanBlock = async (header: Header): Promise<Log[]> => {
      const logs = await this.#scanBlock(header);
      this.#incompleteNumbers.delete(Number(header.number));
      return logs;
    };
    const lists = await (candidates
      ? scanBlocks(this.backend, candidates.map(({ reference }) => reference), this.signal, scanBlock)
      : scanHeaders(this.backend, numbers, this.signal, scanBlock));
    return lists.flat();
  }

  async #resolveRange(from: NumberOrTag, to: NumberOrTag): Promise<[number, number]> {
    if (from === 'pending' || to === 'pending') throw new InvalidInputError('pending logs are not supported');
    const head = typeof from === 'number' && typeof to === 'number' ? undefined : await this.backend.client.fetchPiece('header', 'latest');
    const first = await this.backend.resolveTag(from, head);
    const last = await this.backend.resolveTag(to, head);
    if (first > last || (from === 'latest' && to !== from)) throw new InvalidInputError('invalid block range params');
    if (last > (head?.number ?? (await this.backend.clampToHead(last)))) throw new InvalidInputError('block range extends beyond current head block');
    return [first, last];
  }

  async #scanBlock(header: Header): Promise<Log[]> {
    if (!this.#matchBloom(decodeHex(header.logsBloom))) return [];
    const { pieces } = this.backend;
    // A bloom has false positives, and only a match needs the body, for its transaction's hash.
    const isMatchCertain = this.positions.length === 1 && this.positions[0]?.size === 0;
    const piece = await pieces.fetchPiece(isMatchCertain ? 'block' : 'receipts', header.hash, this.signal);
    const indexes = await runInSlices(this.#findMatchingReceipts(piece), this.signal);
    if (indexes.size === 0) return [];
    const block = { ...piece, body: piece.body ?? (await pieces.fetchPiece('body', header.hash, this.signal)).body };
    const logs = (await runInSlices(formatLogs(block, indexes), this.signal)).filter((log) => this.#matchLog(log));
    for (const { data } of logs) this.#resultSize += LOG_JSON_SIZE + data.length;
    if (this.#resultSize > MAX_RESULT_SIZE) {
      throw new InvalidInputError(`the logs exceed the limit of ${MAX_RESULT_SIZE} bytes: narrow the block range or the filter.${this.#suggestPrefix()}`);
    }
    return logs;
  }

  *#findMatchingReceipts({ receipts = EMPTY_BYTES }: Piece): Task<Set<number>> {
    const indexes = new Set<number>();
    for (const [index, receipt] of splitReceipts(receipts).entries()) {
      for (const log of iterateList(splitPieceReceipt(receipt).logs)) {
        if (this.#matchLog(decodeLogKeys(log))) indexes.add(index);
        yield;
      }
    }
    return indexes;
  }

  /** Suggests the leading blocks that are complete, or else the first block. */
  #suggestPrefix(): string {
    const [first, last] = this.#range;
    const [end = first] = this.#incompleteNumbers;
    return first === last ? '' : ` ${suggestRange(first, Math.max(end - 1, first))}`;
  }

  #matchBloom(bloom: Uint8Array): boolean {
    return bloom.some(Boolean) && this.positions.every((accepted) => accepted.size === 0 || [...accepted.values()].some((bits) => hasBloomBits(bloom, bits)));
  }

  #matchLog({ address, topics }: Omit<LogContent, 'data'>): boolean {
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
