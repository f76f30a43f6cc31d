// Decides which entry nodes are asked for rotations, and how long outcomes wait for them. Only the nodes of the network file
// count, because a forger can supply any number of others. Times are values of `performance.now()`.
import type { Peer } from './peer.js';
import type { Pool } from './pool.js';
import { RenewableTimer } from './renewable-timer.js';

const MAX_CANDIDATE_COUNT = 16;
const ROUND_INTERVAL_MS = 60 * 60_000;
/** The longest wait after the first reply, unless a pause renews it. It keeps a fetch under 2 s while most entry nodes are down. */
export const MAX_HOLD_MS = 1500;
/** Until a majority has answered, the others are asked again at an interval that doubles between these bounds. */
const MIN_RETRY_INTERVAL_MS = 4000;
const MAX_RETRY_INTERVAL_MS = 60_000;
/** After that, one node is asked at this interval, so that the only peer of a subscription cannot hide a later rotation. */
const SAMPLE_INTERVAL_MS = 30_000;

/** One attempt to have a majority of the entry nodes vouch for the signers. */
export class WitnessRound {
  /** The URLs whose probe in progress asks for rotations. */
  readonly pendingUrls = new Set<string>();

  /** By the wall clock, which advances while a device sleeps. */
  readonly #startWallTime = Date.now();
  readonly #candidates: Peer[];
  readonly #witnesses = new Set<Peer>();
  #holdTimer: RenewableTimer | undefined;
  #lastRequestTime = -Infinity;
  #retryIntervalMs = MIN_RETRY_INTERVAL_MS / 2;
  #sampleCount = 0;

  constructor(private readonly pool: Pool) {
    this.#candidates = pool.sampleEntries(MAX_CANDIDATE_COUNT);
  }

  isExpired(): boolean {
    return Math.abs(Date.now() - this.#startWallTime) > ROUND_INTERVAL_MS;
  }

  /** Sends the requests that are due. */
  advanceRequests(now: number): void {
    const hasMajority = this.#hasMajority();
    if (now < this.#lastRequestTime + (hasMajority ? SAMPLE_INTERVAL_MS : this.#retryIntervalMs)) return;
    this.#lastRequestTime = now;
    this.#retryIntervalMs = Math.min(2 * this.#retryIntervalMs, MAX_RETRY_INTERVAL_MS);
    if (hasMajority) this.#askPeers(this.#candidates.slice(this.#sampleCount++ % this.#candidates.length).slice(0, 1));
    else this.#askMissing();
  }

  /** Notes a valid reply. `witnessUrl` is its sender, if it answers a request for rotations. */
  recordReply(witnessUrl: string | undefined): void {
    const witness = this.#candidates.find(({ connection }) => connection.url === witnessUrl);
    if (witness) this.#witnesses.add(witness);
    if (this.#holdTimer) return;
    this.#holdTimer = new RenewableTimer(MAX_HOLD_MS);
    // The device may have been offline when the earlier requests failed.
    if (!this.#hasMajority()) this.#askMissing();
    this.#stopIdleTimer();
  }

  /** Notes that the probe of `url` has ended, with or without a reply. */
  finishRequest(url: string): void {
    this.pendingUrls.delete(url);
    this.#stopIdleTimer();
  }

  /** Returns when outcomes stop waiting for witnesses. */
  getHoldEndTime(): number {
    return this.#hasMajority() || this.pendingUrls.size === 0 ? 0 : (this.#holdTimer?.getEndTime() ?? Infinity);
  }

  /** A running timer would delay the exit of a Node.js process. */
  #stopIdleTimer(): void {
    if (this.pendingUrls.size === 0) this.#holdTimer?.stop();
  }

  #hasMajority(): boolean {
    return 2 * this.#witnesses.size > this.#candidates.length;
  }

  #askMissing(): void {
    this.#askPeers(this.#candidates.filter((peer) => !this.#witnesses.has(peer)));
  }

  #askPeers(peers: Peer[]): void {
    for (const peer of peers) {
      const { url } = peer.connection;
      if (peer.probeDeadline !== undefined || performance.now() < peer.busyEndTime || this.pool.isBanned(url)) continue;
      this.pendingUrls.add(url);
      this.pool.probePeer(peer, Infinity);
    }
  }
}
