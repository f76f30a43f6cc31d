import { encodeHex, formatQuantity } from '../bytes.js';
import { encodeBlock, encodeReceipts, formatBlock, formatUncle, splitBody } from '../decode/block.js';
import { decodeTransaction } from '../decode/item.js';
import type { Kind } from '../key.js';
import { rejectValue } from '../network.js';
import { decodeHeader } from '../verify/header.js';
import type { Piece } from '../verify/reply.js';
import { runInSlices } from '../verify/task.js';
import type { Backend } from './backend.js';
import { findBlobBaseFee, queryFeeHistory } from './fees.js';
import { queryLogs } from './logs.js';
import { isHash, parseBlockHash, parseNumberOrTag, parseQuantity, parseRequireCanonical, parseSelector, type Selector } from './parameters.js';
import { formatBlockReceipts } from './receipts.js';

/** A JSON-RPC method. The function's length after `backend` is its parameter count. */
export type Method = (backend: Backend, first: unknown, second: unknown, third: unknown) => unknown;

/** The methods whose last parameter may be omitted. */
export const OPTIONAL_PARAMETER_METHODS = new Set(['eth_feeHistory']);

type Formatter = (piece: Piece) => unknown;

async function formatPiece(backend: Backend, kind: Kind, selector: Selector, format: Formatter, requiresCanonical = false): Promise<unknown> {
  const piece = await backend.findPiece(kind, selector, requiresCanonical);
  return (piece && (await format(piece))) ?? null;
}

function selectBlock(hasFullTransactions: unknown): Formatter {
  if (typeof hasFullTransactions !== 'boolean') rejectValue('the full transactions flag', hasFullTransactions, 'true or false');
  return (piece) => runInSlices(formatBlock(piece, hasFullTransactions));
}

function selectUncle(index: number): Formatter {
  return (piece) => splitBody(piece).uncles.map(formatUncle)[index];
}

/** Returns the methods that exist once by number and once by hash. */
function createBlockMethods(by: 'Number' | 'Hash', parse: (value: unknown) => Selector): Record<string, Method> {
  const createCounter = (list: 'transactions' | 'uncles'): Method => (backend, block) =>
    formatPiece(backend, 'body', parse(block), (piece) => formatQuantity(splitBody(piece)[list].length));
  return {
    [`eth_getHeaderBy${by}`]: (backend, block) =>
      parse(block) === 'pending' ? null : formatPiece(backend, 'header', parse(block), ({ header }) => decodeHeader(header)),
    [`eth_getBlockBy${by}`]: (backend, block, hasFullTransactions) => formatPiece(backend, 'body', parse(block), selectBlock(hasFullTransactions)),
    [`eth_getBlockTransactionCountBy${by}`]: createCounter('transactions'),
    [`eth_getUncleCountByBlock${by}`]: createCounter('uncles'),
    [`eth_getTransactionByBlock${by}AndIndex`]: async (backend, block, index) => {
      const piece = await backend.findItem(parse(block), parseQuantity('index', index));
      return piece && decodeTransaction(piece);
    },
    [`eth_getUncleByBlock${by}AndIndex`]: (backend, block, index) =>
      formatPiece(backend, 'body', parse(block), selectUncle(parseQuantity('index', index))),
  };
}

/** As in geth, an absent block is an error by hash and empty by number. */
function createRawMethod(kind: Kind, encode: (piece: Piece) => Uint8Array): Method {
  return async (backend, block) => {
    const selector = parseSelector(block);
    const piece = await backend.findPiece(kind, selector, parseRequireCanonical(block));
    if (!piece && isHash(selector)) throw new Error(`block ${selector} not found`);
    return piece ? encodeHex(encode(piece)) : '0x';
  };
}

export const METHODS = new Map(Object.entries<Method>({
  ...createBlockMethods('Number', parseNumberOrTag),
  ...createBlockMethods('Hash', parseBlockHash),
  eth_getBlockReceipts: (backend, block) =>
    formatPiece(backend, 'block', parseSelector(block), (piece) => formatBlockReceipts(piece, backend), parseRequireCanonical(block)),
  eth_getLogs: queryLogs,
  eth_feeHistory: queryFeeHistory,
  eth_blobBaseFee: findBlobBaseFee,
  debug_getRawHeader: createRawMethod('header', ({ header }) => header),
  debug_getRawBlock: createRawMethod('body', encodeBlock),
  debug_getRawReceipts: async (backend, block) => {
    const selector = parseSelector(block);
    const piece = await backend.findPiece('receipts', selector, parseRequireCanonical(block));
    if (piece) return runInSlices(encodeReceipts(piece));
    return isHash(selector) ? [] : null;
  },
  eth_blockNumber: async (backend) => formatQuantity(await backend.resolveTag('latest')),
  eth_chainId: async (backend) => formatQuantity(await backend.findChainId()),
  net_version: async (backend) => String(await backend.findChainId()),
  // The provider holds no keys and no local chain.
  eth_accounts: () => [],
  eth_syncing: () => false,
  net_listening: () => true,
}));
