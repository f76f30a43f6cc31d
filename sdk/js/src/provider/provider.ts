import { formatQuantity } from '../bytes.js';
import type { NuvolaClient } from '../client.js';
import { quoteValue } from '../errors.js';
import { parseArray, rejectValue } from '../network.js';
import { Backend } from './backend.js';
import { parseChainConfig } from './config.js';
import { convertError, ERROR_CODES, ProviderRpcError } from './errors.js';
import { METHODS } from './methods.js';

/** Configures a `NuvolaProvider`. */
export interface ProviderOptions {
  /** A parsed geth genesis file or its `config`. The default is the network file's, or else that of a public chain with the same block 0. */
  chainConfig?: unknown;
}

type Listener = (info: { chainId: string }) => void;

/** An EIP-1193 provider for the history methods. Every result is derived from verified pieces. */
export class NuvolaProvider {
  readonly #backend: Backend;
  readonly #connectListeners = new Set<Listener>();
  #isConnected = false;

  constructor(client: NuvolaClient, { chainConfig = client.network.chainConfig }: ProviderOptions = {}) {
    this.#backend = new Backend(client, chainConfig == null ? undefined : parseChainConfig(chainConfig));
  }

  /** Runs one JSON-RPC method. Rejects with `ProviderRpcError`. */
  async request({ method, params }: { method: string; params?: unknown }): Promise<unknown> {
    const runMethod = METHODS.get(method);
    if (!runMethod) {
      // ethers ignores the code. It replaces filters by polling only if the message matches "the method .* does not exist".
      const message = `the method ${quoteValue(method)} does not exist here: Nuvola serves block history only, without account state or a transaction index; use a full node`;
      throw new ProviderRpcError(ERROR_CODES.methodNotFound, message);
    }
    try {
      const values = parseArray('params', params ?? [], (_, value) => value);
      if (values.length !== Math.max(runMethod.length - 1, 0)) rejectValue('params.length', values.length, `${Math.max(runMethod.length - 1, 0)}`);
      const result = await runMethod(this.#backend, values[0], values[1]);
      this.#announceConnection();
      return result;
    } catch (error) {
      throw convertError(error);
    }
  }

  /** `connect` follows the first successful request once the chain is known. The chain and accounts never change, so no other event occurs. */
  on(event: string, listener: Listener): this {
    if (event === 'connect') this.#connectListeners.add(listener);
    return this;
  }

  /** Removes a listener that `on` added. */
  removeListener(event: string, listener: Listener): this {
    if (event === 'connect') this.#connectListeners.delete(listener);
    return this;
  }

  #announceConnection(): void {
    if (this.#isConnected || !this.#backend.chain) return;
    this.#isConnected = true;
    const chainId = formatQuantity(this.#backend.chain.id);
    for (const listener of this.#connectListeners) queueMicrotask(() => listener({ chainId }));
  }
}
