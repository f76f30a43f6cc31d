// The methods that take a transaction's hash.
import { encodeHex, HASH_SIZE, type Hex } from '../bytes.js';
import { decodeTransaction, type ItemPiece } from '../decode/item.js';
import { NotYetAvailableError } from '../errors.js';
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

/** Returns the methods that take a transaction's hash. None of them returns null. */
export function createHashMethods(source: HintSource | undefined): [string, Method][] {
  const createMethod = (format: ItemFormat): Method => async (backend, hash) => {
    if (!source) {
      const message = 'the method by transaction hash does not exist here: pass hintUrl to the provider';
      throw new ProviderRpcError(ERROR_CODES.methodNotFound, message);
    }
    return format(await fetchByHint(backend, source, parseData('transaction hash', hash, HASH_SIZE)), backend);
  };
  return Object.entries({
    eth_getTransactionByHash: createMethod(decodeTransaction),
    eth_getTransactionReceipt: createMethod(formatItemReceipt),
    eth_getRawTransactionByHash: createMethod(formatEncoding),
    debug_getRawTransaction: createMethod(formatEncoding),
  });
}
