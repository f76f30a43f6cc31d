// Derives fees from headers, by the rules of `nuvola rpc`. A value that the headers do not prove is omitted.
import { formatQuantity, type Hex } from '../bytes.js';
import { GAS_PER_BLOB } from '../decode/transaction.js';
import { InvalidInputError } from '../errors.js';
import { parseArray, rejectValue } from '../network.js';
import { decodeHeader, type Header } from '../verify/header.js';
import type { Backend } from './backend.js';
import {
  computeExcess, computePrice, findBlobGasPrice, findKnownEntry, findScheduleEntry, followsSchedule,
} from './blobs.js';
import type { Chain } from './chain.js';
import { parseNumberOrTag } from './parameters.js';
import { listNumbers, scanHeaders } from './scan.js';

/** geth's limit, to which it truncates a longer history. */
const MAX_HISTORY_COUNT = 1024;
// The constants of EIP-1559 and EIP-4844.
const INITIAL_BASE_FEE = 1_000_000_000n;
const ELASTICITY_MULTIPLIER = 2n;
const CHANGE_DENOMINATOR = 8n;
const MIN_GAS_LIMIT = 5000;
const MIN_BLOB_BASE_FEE = 1n;

/** The result of `eth_feeHistory` without percentiles. */
interface FeeHistory {
  oldestBlock: Hex;
  baseFeePerGas?: Hex[];
  gasUsedRatio: number[] | null;
  baseFeePerBlobGas?: Hex[];
  blobGasUsedRatio?: number[];
}

/** Returns undefined unless the config is that of the ledger. A header has no chain ID that would show it. */
function findVerifiedChain(backend: Backend): Promise<Chain | undefined> {
  return backend.findChainId().then(() => backend.chain, () => undefined);
}

/** Returns the result of `eth_blobBaseFee`, which is null before blobs existed. */
export async function findBlobBaseFee(backend: Backend): Promise<Hex | null> {
  const header = decodeHeader((await backend.fetchHead()).header);
  if (!header.excessBlobGas) return null;
  if (Number(header.excessBlobGas) === 0) return formatQuantity(MIN_BLOB_BASE_FEE);
  const chain = await findVerifiedChain(backend);
  const fee = chain && (await findBlobGasPrice(backend.client, header, chain.id, chain));
  if (fee !== undefined) return formatQuantity(fee);
  throw new Error('the blob base fee is not proven: no chain config, or one whose blob schedule may be outdated');
}

/** Like geth, accepts a number, or a decimal or hexadecimal string. */
function parseBlockCount(value: unknown): number {
  const text = typeof value === 'string' || typeof value === 'number' ? String(value) : '';
  const isValid = /^(0x[\da-f]{1,16}|\d{1,19})$/i.test(text);
  if (!isValid) rejectValue('block count', value, 'an unsigned 64-bit integer');
  return Math.min(Number(text), MAX_HISTORY_COUNT);
}

/** Returns the result of `eth_feeHistory`. */
export async function queryFeeHistory(
  backend: Backend, blockCount: unknown, newestBlock: unknown, percentiles: unknown,
): Promise<FeeHistory> {
  const tag = parseNumberOrTag(newestBlock);
  // Without a pending block, geth ends at the latest one too.
  const count = parseBlockCount(blockCount) - Number(tag === 'pending');
  const newest = tag === 'pending' ? 'latest' : tag;
  if (parseArray('percentiles', percentiles ?? [], String).length > 0) {
    throw new InvalidInputError('reward percentiles need whole blocks: pass an empty list, or use a full node');
  }
  if (count <= 0) return { oldestBlock: '0x0', gasUsedRatio: null };
  const last = await backend.resolveTag(newest);
  const end = newest === 'latest' ? last : await backend.clampToHead(Math.min(last + 1, Number.MAX_SAFE_INTEGER));
  if (end < last) throw new Error(`request beyond head block: requested ${last}, head ${end}`); // As in geth.
  const first = Math.max(last + 1 - count, 0);
  const controller = new AbortController();
  const [headers, chain] = await Promise.all([
    scanHeaders(backend, listNumbers(Math.max(first - 1, 0), end), controller.signal, (header) => header),
    findVerifiedChain(backend),
  ]).finally(() => controller.abort());
  return formatFeeHistory(headers, first, last, chain);
}

/** `known` has the headers from `first` to `last`, and the one before and after them if those exist. */
export function formatFeeHistory(known: Header[], first: number, last: number, chain: Chain | undefined): FeeHistory {
  const fromFirst = known.filter(({ number }) => Number(number) >= first);
  const headers = fromFirst.slice(0, last - first + 1);
  const head = fromFirst.length === headers.length ? headers.at(-1) : undefined;
  const blobChain = chain && followsBlobSchedule(known, chain) ? chain : undefined;
  const baseFees = fromFirst.map(({ baseFeePerGas }) => BigInt(baseFeePerGas ?? 0));
  const nextBaseFee = head && predictBaseFee(known.at(-2), head, chain);
  const blobHeaders = head ? [...headers, predictBlobHeader(head, blobChain)] : fromFirst;
  const blobFees = blobHeaders.map((header) => header && findBlobFee(header, blobChain));
  const blobRatios = headers.map((header) => findBlobRatio(header, blobChain));
  return {
    oldestBlock: formatQuantity(first),
    baseFeePerGas: (nextBaseFee === undefined ? baseFees : [...baseFees, nextBaseFee]).map(formatQuantity),
    gasUsedRatio: headers.map(({ gasUsed, gasLimit }) => Number(gasUsed) / Math.max(Number(gasLimit), 1)),
    ...(blobFees.every((fee) => fee !== undefined) && { baseFeePerBlobGas: blobFees.map(formatQuantity) }),
    ...(blobRatios.every((ratio) => ratio !== undefined) && { blobGasUsedRatio: blobRatios }),
  };
}

/** The formula of EIP-1559. */
function computeNextBaseFee({ baseFeePerGas, gasLimit, gasUsed }: Header): bigint | undefined {
  if (Number(gasLimit) < MIN_GAS_LIMIT) return undefined;
  const fee = BigInt(baseFeePerGas ?? 0);
  const target = BigInt(gasLimit) / ELASTICITY_MULTIPLIER;
  const excess = BigInt(gasUsed) - target;
  const change = (fee * excess) / target / CHANGE_DENOMINATOR; // The division rounds toward zero.
  const nextFee = fee + (excess > 0 && change === 0n ? 1n : change);
  return nextFee > 0 ? nextFee : 0n;
}

/** Returns undefined if the head's own fee breaks the rule of EIP-1559. */
function predictBaseFee(parent: Header | undefined, head: Header, chain: Chain | undefined): bigint | undefined {
  if (!head.baseFeePerGas) return chain && chain.londonBlock <= Number(head.number) + 1 ? INITIAL_BASE_FEE : 0n;
  if (parent?.baseFeePerGas && computeNextBaseFee(parent) !== BigInt(head.baseFeePerGas)) return undefined;
  return computeNextBaseFee(head);
}

function followsBlobSchedule(headers: Header[], chain: Chain): boolean {
  return headers.every((header, index) => {
    const parent = headers[index - 1];
    const entry = findScheduleEntry(header, chain);
    return !parent || !header.excessBlobGas || (entry !== undefined && followsSchedule(parent, header, entry, chain));
  });
}

/** Returns `head` with the excess blob gas of its child, or undefined if that is unknown. */
function predictBlobHeader(head: Header, chain: Chain | undefined): Header | undefined {
  if (Number(head.excessBlobGas ?? 0) === 0 && Number(head.blobGasUsed ?? 0) === 0) return head;
  const entry = findKnownEntry(head, chain);
  if (!chain || !entry) return undefined;
  const excess = computeExcess(head, entry, Number(head.timestamp) >= chain.osakaTime);
  return { ...head, excessBlobGas: formatQuantity(excess) };
}

function findBlobFee(header: Header, chain: Chain | undefined): bigint | undefined {
  if (!header.excessBlobGas) return 0n;
  if (Number(header.excessBlobGas) === 0) return MIN_BLOB_BASE_FEE;
  const entry = findKnownEntry(header, chain);
  return entry && computePrice(Number(header.excessBlobGas), entry);
}

function findBlobRatio(header: Header, chain: Chain | undefined): number | undefined {
  const blobGas = Number(header.blobGasUsed ?? 0);
  if (blobGas === 0) return 0;
  const entry = findKnownEntry(header, chain);
  return entry && blobGas / (entry.max * GAS_PER_BLOB);
}
