import type { Hex } from './bytes.js';
import { HeadChain } from './head-chain.js';
import type { Kind } from './key.js';
import { waitForDelay } from './mesh/timeout.js';
import { MAX_PENDING_LAG_MS, refreshPiece } from './mesh/verdict.js';
import type { View } from './mesh/view.js';
import { countEligibleBlocks, isNewer } from './verify/checkpoint.js';
import { hasConfirmations, type Piece } from './verify/reply.js';

/** Requests for the latest block that are at most this far apart are polling, which costs more than following the head. */
const MAX_POLL_INTERVAL_MS = 15_000;
/** Closer requests belong to one poll. */
const MIN_POLL_INTERVAL_MS = 100;
/** The client stops following once a poll is this late. Until then its long poll keeps a Node.js process alive. */
const MAX_POLL_DELAY_MS = 2000;
/** Failing attempts start at an interval that doubles between these bounds. A random addition keeps tabs from retrying together. */
const MIN_RETRY_INTERVAL_MS = 1000;
const MAX_RETRY_INTERVAL_MS = 12_000;

/** Configures a head subscription. */
export interface SubscriptionOptions {
  /** Called when the head cannot be determined. The subscription continues. */
  onError?: (error: unknown) => void;
}

/** The verified fetches that a `HeadFollower` runs. */
export interface HeadSource {
  /** The client option of that name. */
  confirmations: number;
  getView: () => View | undefined;
  fetchHeader: (block: Hex | number | 'latest', signal: AbortSignal) => Promise<Piece>;
  /** Returns the last header of a fresh checkpoint that is dated after `knownTime`. */
  waitForHead: (knownTime: number, signal: AbortSignal) => Promise<Piece>;
}

interface Subscriber extends SubscriptionOptions {
  onHead: (head: Piece) => void;
}

/** Follows the latest block while it has subscribers or the app polls for it. */
export class HeadFollower {
  readonly #subscribers = new Map<Subscriber, HeadChain>();
  #head: Piece | undefined;
  /** The pieces of the head that polls have fetched. */
  readonly #pieces = new Map<Kind, Piece>();
  /** Set while the follower runs. */
  #controller: AbortController | undefined;
  #lastPollTime = -Infinity;
  #polling: { endTime: number; timer: ReturnType<typeof setTimeout> } | undefined;

  constructor(private readonly source: HeadSource) {}

  addSubscriber(subscriber: Subscriber): () => void {
    const head = this.#getCurrentHead();
    this.#subscribers.set(subscriber, new HeadChain());
    if (head) {
      this.#deliverHead(subscriber, head);
    } else {
      // A new run starts with a fetch of the latest block, which gives the subscriber a head or an error.
      this.#controller?.abort();
      this.#controller = undefined;
    }
    this.#updateActivity();
    return () => {
      this.#subscribers.delete(subscriber);
      this.#updateActivity();
    };
  }

  /** Notes a request for the latest block. Returns the header that answers it, if the follower is up to date. */
  recordPoll(): Piece | undefined {
    const now = performance.now();
    const intervalMs = now - this.#lastPollTime;
    if (intervalMs >= MIN_POLL_INTERVAL_MS) {
      this.#lastPollTime = now;
      if (intervalMs <= MAX_POLL_INTERVAL_MS) this.#extendPolling(now, intervalMs + MAX_POLL_DELAY_MS);
    }
    return structuredClone(this.#getCurrentHead());
  }

  #getCurrentHead(): Piece | undefined {
    const [view, checkpoint] = [this.source.getView(), this.#head?.checkpoint];
    return checkpoint && view?.isFresh() && view.minAgeMs <= MAX_PENDING_LAG_MS && !isNewer(view.checkpoint, checkpoint) ? this.#head : undefined;
  }

  /** Returns a piece of `head`, and calls `fetchPiece` only for the first poll of each block. */
  async getPiece(kind: Kind, head: Piece, fetchPiece: () => Promise<Piece>): Promise<Piece> {
    const cached = this.#pieces.get(kind);
    if (cached?.hash === head.hash) return { ...structuredClone(cached), ...head };
    const piece = await fetchPiece();
    if (this.#controller) this.#pieces.set(kind, structuredClone(piece));
    return piece;
  }

  close(): void {
    this.#subscribers.clear();
    this.#endPolling();
  }

  #extendPolling(now: number, durationMs: number): void {
    if (now + durationMs <= (this.#polling?.endTime ?? 0)) return;
    clearTimeout(this.#polling?.timer);
    this.#polling = { endTime: now + durationMs, timer: setTimeout(() => this.#endPolling(), durationMs) };
    this.#updateActivity();
  }

  #endPolling(): void {
    clearTimeout(this.#polling?.timer);
    this.#polling = undefined;
    this.#updateActivity();
  }

  #updateActivity(): void {
    if (this.#subscribers.size === 0 && !this.#polling) {
      this.#controller?.abort();
      this.#controller = this.#head = undefined;
      this.#pieces.clear();
    } else if (!this.#controller) {
      this.#controller = new AbortController();
      void this.#followHeads(this.#controller.signal);
    }
  }

  /** When a long poll brings nothing, all peers are asked for the latest block, which also explains the failure. */
  async #followHeads(signal: AbortSignal): Promise<void> {
    const reportError = (error: unknown): void => {
      if (!signal.aborted) this.#notifySubscribers(this.#subscribers.keys(), ({ onError }) => onError?.(error));
    };
    for (let intervalMs = MIN_RETRY_INTERVAL_MS; !signal.aborted; intervalMs = Math.min(2 * intervalMs, MAX_RETRY_INTERVAL_MS)) {
      const retryTime = performance.now() + intervalMs * (1 + Math.random());
      await this.source.fetchHeader('latest', signal).then((head) => this.#adoptHead(head, signal)).catch(reportError);
      for (;;) {
        const knownTime = this.#getKnownTime();
        const head = await this.source.waitForHead(knownTime, signal).catch(() => undefined);
        if (!head) break;
        intervalMs = MIN_RETRY_INTERVAL_MS;
        await this.#adoptHead(head, signal).catch(reportError);
        // While an unconfirmed block has not reached its owners, every long poll returns at once.
        if (this.#getKnownTime() <= knownTime) await waitForDelay(MIN_RETRY_INTERVAL_MS, signal);
      }
      await waitForDelay(Math.max(retryTime - performance.now(), 0), signal);
    }
  }

  /** Returns the time of the newest checkpoint whose last header is known. */
  #getKnownTime(): number {
    const { checkpoint, number } = this.#head ?? {};
    return checkpoint ? checkpoint.time - Number(number !== countEligibleBlocks(checkpoint, this.source.confirmations) - 1) : 0;
  }

  /** Delivers `head`, after those of its ancestors that the subscribers lack. */
  async #adoptHead(head: Piece, signal: AbortSignal): Promise<void> {
    signal.throwIfAborted();
    this.#head = head;
    const ancestors = new Map<Hex, Piece>();
    for (const [subscriber, chain] of this.#subscribers) {
      const branch = chain.isNewHead(head) ? await this.#fetchBranch(head, chain, ancestors, signal) : [];
      signal.throwIfAborted();
      for (const block of branch) this.#deliverHead(subscriber, block);
    }
  }

  /** Returns `head` after the ancestors that `chain` lacks, or nothing if a reorganization has replaced it meanwhile. It keeps fetched headers in `ancestors`. */
  async #fetchBranch(head: Piece, chain: HeadChain, ancestors: Map<Hex, Piece>, signal: AbortSignal): Promise<Piece[]> {
    const { confirmations, fetchHeader, getView } = this.source;
    const branch = [head];
    for (let hash = chain.findMissingParent(head); hash; ) {
      const parent = ancestors.get(hash) ?? await fetchHeader(hash, signal);
      if (!hasConfirmations(parent, confirmations)) return [];
      ancestors.set(hash, parent);
      branch.unshift(parent);
      hash = chain.findMissingParent(parent);
    }
    const current = refreshPiece({ kind: 'header', block: head.number }, head, getView()) ?? await fetchHeader(head.number, signal);
    return current.hash === head.hash ? branch : [];
  }

  #deliverHead(subscriber: Subscriber, head: Piece): void {
    this.#subscribers.get(subscriber)?.addHead(head);
    this.#notifySubscribers([subscriber], ({ onHead }) => onHead(structuredClone(head)));
  }

  /** An exception of one subscriber is reported like that of an event listener, and affects no other. */
  #notifySubscribers(subscribers: Iterable<Subscriber>, notify: (subscriber: Subscriber) => void): void {
    for (const subscriber of subscribers) {
      queueMicrotask(() => {
        if (this.#subscribers.has(subscriber)) notify(subscriber);
      });
    }
  }
}
