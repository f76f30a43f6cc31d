import { type Connection, createHttpConnection, type Transport } from './connection.js';
import { fetchReferrals } from './directory.js';
import { Session } from './session.js';
import { runWithTimeout } from './timeout.js';

/** Enough sessions to compare checkpoints without HTTP. */
const SESSION_COUNT = 3;
/** A failed peer is asked last for this long, which is about the QUIC idle timeout. */
const DEMOTION_MS = 30_000;
/** Outlasts a page's visit, and still lets a repaired entry node return. */
const BAN_MS = 60 * 60_000;
/** A session is replaced after this many consecutive failures. */
const MAX_FAILURE_COUNT = 3;
/** Covers a new HTTPS connection and the node's pings. */
const DISCOVERY_TIMEOUT_MS = 2000;
/** A node caches its list of peers for this long. */
const DISCOVERY_INTERVAL_MS = 5000;
/** Chrome delays new handshakes for 5 minutes after each failed one, so only a few may fail in that time. */
const HANDSHAKE_PENALTY_MS = 5 * 60_000;
const MAX_FAILED_HANDSHAKE_COUNT = 4;

/** A client's cumulative counters. */
export interface Stats {
  /** Replies that failed verification. */
  rejectedCount: number;
  /** Requests for pieces and checkpoints, hedges included. */
  requestCount: Record<Transport, number>;
  receivedBytes: number;
  openedSessionCount: number;
  failedHandshakeCount: number;
}

/** A connection and its recent behavior. Times are values of `performance.now()`. */
export class Peer<C extends Connection = Connection> {
  activeCount = 0;
  failureCount = 0;
  hasAnswered = false;
  demotionEndTime = 0;
  nextDiscoveryTime = 0;

  constructor(readonly connection: C) {}

  recordAnswer(): void {
    this.hasAnswered = true;
    this.failureCount = this.demotionEndTime = 0;
  }

  recordFailure(): void {
    // Concurrent requests that fail together count once.
    if (this.demotionEndTime <= performance.now()) this.failureCount++;
    this.demotionEndTime = performance.now() + DEMOTION_MS;
  }
}

function shuffleArray<T>(values: T[]): T[] {
  return values.map((value) => ({ value, rank: Math.random() })).sort((a, b) => a.rank - b.rank).map(({ value }) => value);
}

/** The entry nodes and sessions of one client. It has no timers: fetches drive its maintenance. */
export class Pool {
  readonly stats: Stats = { rejectedCount: 0, requestCount: { http: 0, webtransport: 0 }, receivedBytes: 0, openedSessionCount: 0, failedHandshakeCount: 0 };
  /** Called when a session has opened. */
  readonly sessionListeners = new Set<() => void>();

  readonly #entries: Peer[];
  readonly #sessions = new Set<Peer<Session>>();
  /** The URLs of sessions that are opening, open or retired but not closed yet. */
  readonly #sessionUrls = new Set<string>();
  readonly #banEndTimes = new Map<string, number>();
  readonly #lifetime = new AbortController();
  #handshakeFailureTimes: number[] = [];
  #openingCount = 0;

  constructor(entryUrls: string[], readonly transport: Transport | 'auto') {
    this.#entries = shuffleArray(entryUrls).map((url) => new Peer(createHttpConnection(url)));
  }

  /** Returns the peers that may serve content, best first. */
  rankPeers(): Peer[] {
    return this.#rankAll().filter(({ connection }) => this.transport === 'auto' || connection.transport === this.transport);
  }

  /** Reports whether every known peer is banned or in `rejected`, so that waiting cannot help. */
  isExhausted(rejected: ReadonlySet<Peer>): boolean {
    return this.#openingCount === 0 && this.#rankAll().every((peer) => rejected.has(peer));
  }

  banPeer({ connection }: Peer): void {
    for (const url of this.#banEndTimes.keys()) if (!this.#isBanned(url)) this.#banEndTimes.delete(url);
    this.#banEndTimes.set(connection.url, performance.now() + BAN_MS);
    if (connection instanceof Session) connection.close();
  }

  /** Closes idle sessions that are due for replacement, and starts to open the missing ones. */
  maintainSessions(): void {
    if (this.transport === 'http') return;
    const now = performance.now();
    const retired = [...this.#sessions].filter((peer) => peer.connection.needsRotation() || peer.failureCount >= MAX_FAILURE_COUNT);
    const missingCount = SESSION_COUNT - (this.#sessions.size - retired.length) - this.#openingCount;
    // A retired session serves until its replacement is open.
    for (const peer of retired.slice(0, Math.max(0, this.#sessions.size - SESSION_COUNT))) {
      this.#sessions.delete(peer);
      peer.connection.closeWhenIdle();
    }
    this.#handshakeFailureTimes = this.#handshakeFailureTimes.filter((time) => now - time < HANDSHAKE_PENALTY_MS);
    const allowedCount = MAX_FAILED_HANDSHAKE_COUNT - this.#handshakeFailureTimes.length - this.#openingCount;
    // Each session comes from a different referrer, so one node cannot choose all of them.
    const referrers = this.#rankAll().filter((peer) => peer.nextDiscoveryTime <= now);
    for (const referrer of referrers.slice(0, Math.max(0, Math.min(missingCount, allowedCount)))) {
      referrer.nextDiscoveryTime = now + DISCOVERY_INTERVAL_MS;
      this.#openingCount++;
      void this.#openSession(referrer).catch(() => referrer.recordFailure()).finally(() => this.#openingCount--);
    }
  }

  close(): void {
    this.#lifetime.abort();
    for (const { connection } of this.#sessions) connection.close();
  }

  #isBanned(url: string): boolean {
    return (this.#banEndTimes.get(url) ?? 0) > performance.now();
  }

  /** Sessions precede entry nodes, which all browsers share. */
  #rankAll(): Peer[] {
    const now = performance.now();
    const getTier = (peer: Peer): number => (peer.connection.transport === 'webtransport' ? 0 : peer.hasAnswered ? 1 : 2);
    return [...this.#sessions, ...this.#entries]
      .filter(({ connection }) => !this.#isBanned(connection.url))
      .sort((a, b) => Math.max(a.demotionEndTime, now) - Math.max(b.demotionEndTime, now) || getTier(a) - getTier(b) || a.activeCount - b.activeCount);
  }

  async #openSession(referrer: Peer): Promise<void> {
    const referrals = await runWithTimeout(DISCOVERY_TIMEOUT_MS, [this.#lifetime.signal], (signal) => fetchReferrals(referrer.connection, signal));
    const referral = shuffleArray(referrals).find(({ url }) => !this.#sessionUrls.has(url) && !this.#isBanned(url));
    if (!referral) return;
    const session = new Session(referral);
    const peer = new Peer(session);
    this.#sessionUrls.add(session.url);
    const isOpen = await session.ready;
    void session.closed.then(() => {
      this.#sessions.delete(peer);
      this.#sessionUrls.delete(session.url);
    });
    if (!isOpen) {
      this.stats.failedHandshakeCount++;
      this.#handshakeFailureTimes.push(performance.now());
      // One node's bad referrals must not use up the handshakes that may fail.
      referrer.nextDiscoveryTime = performance.now() + HANDSHAKE_PENALTY_MS;
    } else if (this.#lifetime.signal.aborted) {
      session.close();
    } else {
      this.stats.openedSessionCount++;
      this.#sessions.add(peer);
      for (const notifyListener of this.sessionListeners) notifyListener();
    }
  }
}
