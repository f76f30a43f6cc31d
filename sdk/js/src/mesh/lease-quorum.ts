// Decides which entry nodes are asked for their lease versions. Only the nodes of the network file
// count, because a forger can supply any number of others. Ages are by the wall clock, which advances while a device sleeps.
import type { Peer } from './peer.js';
import type { Pool } from './pool.js';
import { MIN_WITNESS_COUNT } from './verdict.js';

/** How long a quorum confirms the lease. A client that fetches every minute waits in 2% of its fetches. */
const CHECK_INTERVAL_MS = 60 * 60_000;
/** Replaces it after a wait without a quorum, so that the fetches of one screen wait once. */
const RETRY_INTERVAL_MS = 10_000;
/** This many more entry nodes are asked than the quorum lacks. With 30% of them down, 3 of 5 answer in 84% of cases. */
const SPARE_PEER_COUNT = 2;
const MAX_CANDIDATE_COUNT = 16;

const isWithin = (time: number, durationMs: number): boolean => Math.abs(Date.now() - time) <= durationMs;

/** The entry nodes that have shown no higher lease than the client's. */
export class LeaseQuorum {
  /** The URLs whose probe in progress asks for the lease. */
  readonly pendingUrls = new Set<string>();

  /** In an order that no peer can influence. */
  readonly #candidates: Peer[];
  readonly #answerTimes = new Map<Peer, number>();
  /** The candidates that the current wait has asked. */
  readonly #asked = new Set<Peer>();
  #timeoutTime = -Infinity;
  #sampleCount = 0;

  constructor(private readonly pool: Pool) {
    this.#candidates = pool.sampleEntries(MAX_CANDIDATE_COUNT);
  }

  /** Reports whether outcomes must wait for more answers. */
  isDue(): boolean {
    return this.#countMissing() > 0 && !isWithin(this.#timeoutTime, RETRY_INTERVAL_MS);
  }

  recordAnswer(url: string): void {
    const peer = this.#candidates.find(({ connection }) => connection.url === url);
    if (peer) this.#answerTimes.set(peer, Date.now());
    if (this.#countMissing() <= 0) this.#asked.clear();
  }

  recordTimeout(): void {
    this.#timeoutTime = Date.now();
    this.#asked.clear();
  }

  /** Lets all candidates be asked again, unless a request is open. The device may have been offline when the earlier ones failed. */
  forgetFailures(): void {
    for (const peer of this.#asked) if (!this.pendingUrls.has(peer.connection.url)) this.#asked.delete(peer);
  }

  /** Asks the next candidates. Unless `replacesSilent`, the open requests count as answers. */
  askCandidates(replacesSilent: boolean): void {
    const unasked = this.#candidates.filter((peer) => !this.#asked.has(peer) && !this.#hasAnswered(peer) && this.#canAsk(peer));
    const count = this.#countMissing() + SPARE_PEER_COUNT - (replacesSilent ? 0 : this.pendingUrls.size);
    for (const peer of unasked.slice(0, Math.max(count, 0))) {
      this.#asked.add(peer);
      this.#askPeer(peer);
    }
  }

  /** Asks one candidate, each in turn. */
  askNextCandidate(): void {
    const peer = this.#candidates[this.#sampleCount++ % this.#candidates.length];
    if (peer && this.#canAsk(peer)) this.#askPeer(peer);
  }

  /** A majority suffices where there are too few entry nodes to lose one and keep `MIN_WITNESS_COUNT`. */
  #countMissing(): number {
    const quorumSize = Math.min(MIN_WITNESS_COUNT, Math.floor(this.#candidates.length / 2) + 1);
    return quorumSize - this.#candidates.filter((peer) => this.#hasAnswered(peer)).length;
  }

  #hasAnswered(peer: Peer): boolean {
    return isWithin(this.#answerTimes.get(peer) ?? -Infinity, CHECK_INTERVAL_MS);
  }

  #canAsk({ connection, probe, busyEndTime }: Peer): boolean {
    return !probe && performance.now() >= busyEndTime && !this.pool.isBanned(connection.url);
  }

  #askPeer(peer: Peer): void {
    this.pendingUrls.add(peer.connection.url);
    this.pool.probePeer(peer, Infinity);
  }
}
