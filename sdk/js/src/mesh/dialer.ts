import type { SessionAddress } from './directory.js';
import { Session } from './session.js';

/** Chromium counts a failed handshake as pending for this long. */
export const HANDSHAKE_PENALTY_MS = 5 * 60_000;
/** With n handshakes pending, Chromium delays the next by about 10 ms times 2^(n - 1). Three take 30 ms to start. */
const MAX_PENDING_COUNT = 3;
/** A holder that has failed or stalled is not dialed for this long. A gateway has many others to name. */
const HOLDER_PENALTY_MS = 5 * 60_000;

/** The counters that a dialer advances. */
interface DialerStats {
  openedSessionCount: number;
  holderSessionCount: number;
  failedHandshakeCount: number;
}

/** Opens the sessions of one client, and remembers the handshakes that delay further ones. */
export class Dialer {
  #pendingCount = 0;
  #reservingQuery: object | undefined;
  #handshakes: { url: string; time: number; isFailed: boolean }[] = [];
  /** By URL: the end of a holder's penalty. */
  readonly #penaltyEndTimes = new Map<string, number>();

  constructor(private readonly stats: DialerStats) {}

  /** Returns undefined if the handshake fails. `firstPath` is as in `Session.open`, and marks a holder's session. */
  async openSession(address: SessionAddress, firstPath?: string): Promise<Session | undefined> {
    this.#pendingCount++;
    const session = await Session.open(address, firstPath);
    this.#pendingCount--;
    this.#handshakes = [...this.listHandshakes(), { url: address.url, time: performance.now(), isFailed: !session }];
    if (!session) this.stats.failedHandshakeCount++;
    else if (firstPath) this.stats.holderSessionCount++;
    else this.stats.openedSessionCount++;
    return session;
  }

  /** Returns the handshakes that have ended within `HANDSHAKE_PENALTY_MS`, oldest first. */
  listHandshakes(): { url: string; time: number; isFailed: boolean }[] {
    return this.#handshakes.filter(({ time }) => performance.now() - time < HANDSHAKE_PENALTY_MS);
  }

  listFailures(): { url: string; time: number }[] {
    return this.listHandshakes().filter(({ isFailed }) => isFailed);
  }

  penalizeHolder(url: string): void {
    for (const other of this.#penaltyEndTimes.keys()) if (!this.isPenalized(other)) this.#penaltyEndTimes.delete(other);
    this.#penaltyEndTimes.set(url, performance.now() + HOLDER_PENALTY_MS);
  }

  isPenalized(url: string): boolean {
    return performance.now() < (this.#penaltyEndTimes.get(url) ?? 0);
  }

  /** Returns the number of holders that a fetch can dial without a long delay. */
  countSpareHandshakes(): number {
    return MAX_PENDING_COUNT - this.#pendingCount - this.listFailures().length;
  }

  /**
   * Reports whether a request of `query` may accept a referral. If so, no other query may until `releaseHandshakes`.
   * Concurrent fetches are relayed, and fill the downlink through several gateways.
   */
  reserveHandshakes(query: object): boolean {
    if ((this.#reservingQuery ?? query) !== query || this.countSpareHandshakes() <= 0) return false;
    this.#reservingQuery = query;
    return true;
  }

  releaseHandshakes(query: object): void {
    if (this.#reservingQuery === query) this.#reservingQuery = undefined;
  }
}
