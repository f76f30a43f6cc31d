import type { Hex } from '../bytes.js';
import { InvalidInputError, UnavailableError } from '../errors.js';
import { Body } from '../mesh/body.js';
import { runWithTimeout } from '../mesh/timeout.js';
import { parseQuantity } from './parameters.js';

/** Leaves time for an error before the 10 s after which wallet libraries end a call. */
const HINT_TIMEOUT_MS = 5000;
/** Holds the largest transaction that EIP-7825 allows, 1.7 MB, in hexadecimal. */
const MAX_HINT_SIZE = 4 << 20;

/** The endpoint gave no position, which proves nothing about the transaction. */
export class NoHintError extends UnavailableError {
  constructor(reason: string, readonly isPending = false) {
    super(`the hint endpoint gave no position: ${reason}`);
  }
}

/** A claim about where a transaction is. */
export interface Hint {
  number: number;
  index: number;
}

interface HintReply {
  result?: { blockNumber?: unknown; transactionIndex?: unknown } | null;
  error?: { code?: unknown } | null;
}

/** Reads the position from the text of a reply. Throws only `NoHintError`, without any of the endpoint's text. */
export function parseHint(text: string): Hint {
  try {
    const { result, error } = JSON.parse(text) as HintReply;
    if (error) throw new NoHintError(`it answered with error code ${Number(error.code)}`);
    if (result === null) throw new NoHintError('it does not know the transaction');
    if (result?.blockNumber === null || result?.transactionIndex === null) {
      throw new NoHintError('it reports the transaction as pending', true);
    }
    return {
      number: parseQuantity('blockNumber', result?.blockNumber),
      index: parseQuantity('transactionIndex', result?.transactionIndex),
    };
  } catch (error) {
    throw error instanceof NoHintError ? error : new NoHintError('its reply is no transaction');
  }
}

/** Asks an untrusted JSON-RPC endpoint where transactions are. Its errors omit the URL, which may hold a key. */
export class HintSource {
  readonly #url: URL;
  readonly #headers: Record<string, string> = { 'Content-Type': 'application/json' };

  constructor(url: string) {
    try {
      this.#url = new URL(url);
      if (!['http:', 'https:'].includes(this.#url.protocol)) throw new TypeError('the scheme is not HTTP');
      const { username, password } = this.#url;
      // `fetch` refuses a URL with credentials.
      const credentials = decodeURIComponent(`${username}:${password}`);
      if (username || password) this.#headers.Authorization = `Basic ${btoa(credentials)}`;
      Object.assign(this.#url, { username: '', password: '' });
    } catch {
      throw new InvalidInputError(
        'hintUrl is invalid (not shown, since it may contain credentials), expected http[s]://HOST[:PORT][/PATH]',
      );
    }
  }

  /** Returns the endpoint's claim, or rejects with `NoHintError`. */
  async findPosition(hash: Hex): Promise<Hint> {
    const body = JSON.stringify({ jsonrpc: '2.0', id: 1, method: 'eth_getTransactionByHash', params: [hash] });
    return parseHint(await runWithTimeout(HINT_TIMEOUT_MS, [], (signal) => this.#postRequest(body, signal)));
  }

  async #postRequest(body: string, signal: AbortSignal): Promise<string> {
    // A redirect would let the endpoint aim requests at other hosts.
    const response = await fetch(this.#url, {
      method: 'POST', headers: this.#headers, body, signal, redirect: 'error', credentials: 'omit',
    }).catch(() => {
      throw new NoHintError(signal.aborted ? `it has not answered within ${HINT_TIMEOUT_MS} ms` : 'the request failed');
    });
    if (!response.ok || !response.body) throw new NoHintError(`its reply has HTTP status ${response.status}`);
    const bytes = await new Body(response.body, MAX_HINT_SIZE, signal).peekBytes().catch(() => {
      throw new NoHintError(`its reply is incomplete, or exceeds ${MAX_HINT_SIZE} bytes`);
    });
    return new TextDecoder().decode(bytes);
  }
}
