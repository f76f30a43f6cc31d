import { formatQuantity, type Hex } from '../bytes.js';
import type { NuvolaClient } from '../client.js';
import { quoteValue } from '../errors.js';
import { parseArray, rejectValue } from '../network.js';
import type { Header } from '../verify/header.js';
import { Backend } from './backend.js';
import { parseChainConfig } from './config.js';
import { convertError, ERROR_CODES, ProviderRpcError } from './errors.js';
import { HintSource } from './hints.js';
import { createHashMethods } from './items.js';
import { METHODS, OPTIONAL_PARAMETER_METHODS } from './methods.js';
import { createSubscriptionMethods } from './subscriptions.js';

/** Configures a `NuvolaProvider`. */
export interface ProviderOptions {
  /** A parsed geth genesis file or its `config`. The default is the network file's, or else that of a public chain with the same block 0. */
  chainConfig?: unknown;
  /**
   * An untrusted JSON-RPC endpoint, which is asked only for the block number and the index of a transaction.
   * It extends the methods that take a transaction's hash beyond the network's transaction index.
   */
  hintUrl?: string;
}

/** The argument of the `message` event. */
export interface ProviderMessage {
  type: 'eth_subscription';
  data: { subscription: Hex; result: Header };
}

type Listener<Event> = (value: Event extends 'message' ? ProviderMessage : { chainId: string }) => void;

/** An EIP-1193 provider for the history methods. Every result is derived from verified pieces. */
export class NuvolaProvider {
  readonly #backend: Backend;
  readonly #methods: typeof METHODS;
  readonly #listeners = new Map<string, Set<(value: never) => void>>([['connect', new Set()], ['message', new Set()]]);
  #isAnnouncementStarted = false;

  constructor(client: NuvolaClient, { chainConfig = client.network.chainConfig, hintUrl }: ProviderOptions = {}) {
    this.#backend = new Backend(client, chainConfig == null ? undefined : parseChainConfig(chainConfig));
    this.#methods = new Map([
      ...METHODS,
      ...createHashMethods(hintUrl === undefined ? undefined : new HintSource(hintUrl)),
      ...createSubscriptionMethods(client, (data) => this.#emitEvent('message', { type: 'eth_subscription', data })),
    ]);
  }

  /** Runs one JSON-RPC method. Rejects with `ProviderRpcError`. */
  async request({ method, params }: { method: string; params?: unknown }): Promise<unknown> {
    const runMethod = this.#methods.get(method);
    if (!runMethod) {
      // ethers ignores the code. It replaces filters by polling only if the message matches "the method .* does not exist".
      const message = `the method ${quoteValue(method)} does not exist here: Nuvola serves block history only, without account state; use a full node`;
      throw new ProviderRpcError(ERROR_CODES.methodNotFound, message);
    }
    try {
      const values = parseArray('params', params ?? [], (_, value) => value);
      const maxCount = Math.max(runMethod.length - 1, 0);
      const omitsOptional = OPTIONAL_PARAMETER_METHODS.has(method) && values.length === maxCount - 1;
      if (values.length !== maxCount && !omitsOptional) rejectValue('params.length', values.length, `${maxCount}`);
      const result = await runMethod(this.#backend, values[0], values[1], values[2]);
      this.#announceConnection();
      return result;
    } catch (error) {
      throw convertError(error);
    }
  }

  /**
   * `connect` follows the first successful request once the chain is known, and `message` carries the
   * results of `eth_subscribe`. The chain and accounts never change, so no other event occurs.
   */
  on<Event extends string>(event: Event, listener: Listener<Event>): this {
    this.#listeners.get(event)?.add(listener);
    return this;
  }

  /** Removes a listener that `on` added. */
  removeListener<Event extends string>(event: Event, listener: Listener<Event>): this {
    this.#listeners.get(event)?.delete(listener);
    return this;
  }

  #emitEvent<Event extends string>(event: Event, value: Parameters<Listener<Event>>[0]): void {
    for (const listener of this.#listeners.get(event) ?? []) queueMicrotask(() => listener(value as never));
  }

  #announceConnection(): void {
    if (this.#isAnnouncementStarted || !this.#backend.chain) return;
    this.#isAnnouncementStarted = true;
    this.#backend.findChainId().then(
      (chainId) => this.#emitEvent('connect', { chainId: formatQuantity(chainId) }),
      // Only a failed fetch is worth another attempt. eth_chainId reports a mismatch.
      (error: unknown) => (this.#isAnnouncementStarted = convertError(error).code !== ERROR_CODES.internal),
    );
  }
}
