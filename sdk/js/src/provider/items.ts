// The methods that take a transaction's hash.
import { encodeHex, HASH_SIZE, type Hex } from '../bytes.js';
import { decodeTransaction, type ItemPiece } from '../decode/item.js';
import { NotYetAvailableError, OutsideIndexError } from '../errors.js';
import type { Backend } from './backend.js';
import { ERROR_CODES, ProviderRpcError } from './errors.js';
import { type HintSource, NoHintError } from './hints.js';
import type { Method } from './methods.js';
import { parseData } from './parameters.js';
import { formatItemReceipt } from './receipts.js';

/**
 * A hint cannot justify null, and viem's `waitForTransactionReceipt` rejects after 28 errors in a row. So a call for
 * a transaction that is reported as pending waits this long. The 28 calls then outlast viem's own limit of 3 minutes.
 */
const MAX_HINT_WAIT_MS = 7000;
/** Short beside the time between blocks. */
const HINT_POLL_INTERVAL_MS = 1000;

/** Converts an item to the result of a method. */
type ItemFormat = (piece: ItemPiece, backend: Backend) => unknown;

const formatEncoding: ItemFormat = ({ item }) => encodeHex(item.transaction);

/** Returns the verified transaction at the position that `source` claims, or rejects. */
async function fetchByHint(backend: Backend, source: HintSource, hash: Hex): Promise<ItemPiece> {
  const deadline = performance.now() + MAX_HINT_WAIT_MS;
  for (;;) {
    try {
      const { number, index } = await source.findPosition(hash);
      return await backend.fetchTransaction(hash, number, index);
    } catch (error) {
      const isTooNew = error instanceof NotYetAvailableError || (error instanceof NoHintError && error.isPending);
      if (!isTooNew || deadline - performance.now() < HINT_POLL_INTERVAL_MS) throw error;
    }
    await new Promise((resolve) => setTimeout(resolve, HINT_POLL_INTERVAL_MS));
  }
}

/**
 * Returns null if the transaction is provably in no block up to the latest. One that the index lacks may be older than
 * the index or still on its way, so the call waits for it for `waitMs`.
 */
async function fetchByIndex(backend: Backend, hash: Hex, waitMs: number): Promise<ItemPiece | null> {
  const deadline = performance.now() + waitMs;
  for (;;) {
    try {
      return await backend.findTransaction(hash);
    } catch (error) {
      if (error instanceof NotYetAvailableError) return null;
      if (!(error instanceof OutsideIndexError) || deadline - performance.now() < HINT_POLL_INTERVAL_MS) throw error;
    }
    await new Promise((resolve) => setTimeout(resolve, HINT_POLL_INTERVAL_MS));
  }
}

/** Asks `source` first, which is cheaper. Its error says more about a transaction that the index lacks too. */
async function fetchByHash(backend: Backend, source: HintSource | undefined, hash: unknown): Promise<ItemPiece | null> {
  const hasIndex = backend.client.network.indexFromBlock !== undefined && backend.client.pinnedSize === undefined;
  if (!source && !hasIndex) {
    const message = 'the method by transaction hash does not exist here: pass hintUrl to the provider';
    throw new ProviderRpcError(ERROR_CODES.methodNotFound, message);
  }
  const parsed = parseData('transaction hash', hash, HASH_SIZE);
  if (!source) return fetchByIndex(backend, parsed, MAX_HINT_WAIT_MS);
  const hinted = fetchByHint(backend, source, parsed);
  return hasIndex ? hinted.catch(() => fetchByIndex(backend, parsed, 0).catch(() => hinted)) : hinted;
}

/** Returns the methods that take a transaction's hash. */
export function createHashMethods(source: HintSource | undefined): [string, Method][] {
  const createMethod = (format: ItemFormat, absentResult: Hex | null = null): Method => async (backend, hash) => {
    const piece = await fetchByHash(backend, source, hash);
    return piece ? format(piece, backend) : absentResult;
  };
  return Object.entries({
    eth_getTransactionByHash: createMethod(decodeTransaction),
    eth_getTransactionReceipt: createMethod(formatItemReceipt),
    eth_getRawTransactionByHash: createMethod(formatEncoding, '0x'),
    debug_getRawTransaction: createMethod(formatEncoding, '0x'),
  });
}
