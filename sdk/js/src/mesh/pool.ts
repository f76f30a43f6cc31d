import type { SavedState } from '../storage.js';
import type { Attempt } from './attempt.js';
import { Budget } from './budget.js';
import { type Connection, createHttpConnection, MAX_CONTROL_SIZE, type Transport } from './connection.js';
import { Downlink } from './downlink.js';
import type { FetchClock } from './fetch-clock.js';
import { Peer, SILENCE_TIMEOUT_MS } from './peer.js';
import { runWithRenewableTimeout } from './renewable-timer.js';
import type { Session } from './session.js';

/** Outlasts a page's visit, and still lets a repaired entry node return. */
const BAN_MS = 60 * 60_000;
const ROUND_TRIP_SLOT = 'round-trips';
/** Round-trip times change with the device's network, and not with each fetch. */
const SAVE_INTERVAL_MS = 60_000;

/** A client's cumulative counters. */
export interface Stats {
  /** Replies that failed verification, at most one for each node and fetch. */
  rejectedCount: number;
  /** Requests for pieces, checkpoints and heads, hedges included. */
  requestCount: Record<Transport, number>;
  receivedBytes: number;
  openedSessionCount: number;
  failedHandshakeCount: number;
}

/** What a running query shares with the others. */
interface RunningQuery {
  readonly clock: FetchClock;
  readonly verificationCount: number;
  readonly attempts: ReadonlyMap<Peer, Attempt>;
  resume: () => void;
}

/** The entry nodes and sessions of one client. It has no timers: fetches drive its maintenance. */
export class Pool {
  readonly stats: Stats = { rejectedCount: 0, requestCount: { http: 0, webtransport: 0 }, receivedBytes: 0, openedSessionCount: 0, failedHandshakeCount: 0 };
  readonly queries = new Set<RunningQuery>();
  readonly downlink = new Downlink();
  readonly budget = new Budget();
  readonly sessions = new Set<Peer<Session>>();
  openingSessionCount = 0;
  /** Called at each step of a query, and after each probe. */
  maintainSessions: (() => void) | undefined;
  readonly lifetime = new AbortController();
  /** Sends the request of a probe. It may be replaced. */
  sendProbe = async (connection: Connection, signal: AbortSignal): Promise<void> => {
    await (await connection.sendRequest({ path: '/v1/ping', sizeLimit: MAX_CONTROL_SIZE, signal })).body.peekBytes();
  };

  readonly #entries: Peer[];
  readonly #banEndTimes = new Map<string, number>();
  #nextSaveTime = 0;

  constructor(entryUrls: string[], readonly transport: Transport | 'auto', readonly state: SavedState) {
    this.#entries = entryUrls.map((url) => ({ url, rank: Math.random() })).sort((a, b) => a.rank - b.rank).map(({ url }) => new Peer(createHttpConnection(url)));
  }

  async restoreState(): Promise<void> {
    const roundTrips = new Map<string, unknown>(Object.entries((await this.state.readSlot(ROUND_TRIP_SLOT)) ?? {}));
    for (const entry of this.#entries) {
      const savedMs = roundTrips.get(entry.connection.url);
      if (typeof savedMs === 'number' && savedMs >= 0 && savedMs <= SILENCE_TIMEOUT_MS) entry.roundTripMs = savedMs;
    }
  }

  /** Returns the peers that may serve content, best first. */
  rankPeers(): Peer[] {
    return this.rankAll().filter(({ connection }) => this.transport === 'auto' || connection.transport === this.transport);
  }

  /** Returns the peers that are not banned, best first. Sessions precede entry nodes, which all browsers share. */
  rankAll(): Peer[] {
    const now = performance.now();
    const criteria: ((peer: Peer) => number)[] = [
      (peer) => Number(peer.isSilent(now)),
      (peer) => Math.max(peer.demotionEndTime, now),
      (peer) => Number(peer.connection.transport === 'http'),
      (peer) => (peer.roundTripMs ?? SILENCE_TIMEOUT_MS) * (1 + peer.activeCount),
    ];
    return [...this.sessions, ...this.#entries]
      .filter(({ connection }) => !this.isBanned(connection.url))
      .sort((a, b) => criteria.reduce((order, getValue) => order || getValue(a) - getValue(b), 0));
  }

  /** Returns up to `count` entry nodes, in an order that no peer can influence. */
  sampleEntries(count: number): Peer[] {
    return this.#entries.slice(0, count);
  }

  /** Returns the number of sessions that are asked before any entry node. */
  countLeadingSessions(): number {
    const peers = this.rankPeers();
    const entryIndex = peers.findIndex(({ connection }) => connection.transport === 'http');
    return entryIndex < 0 ? peers.length : entryIndex;
  }

  /** Reports whether every known peer is banned or in `rejected`, so that waiting cannot help. */
  isExhausted(rejected: ReadonlySet<Peer>): boolean {
    return this.openingSessionCount === 0 && this.rankAll().every((peer) => rejected.has(peer));
  }

  isBanned(url: string): boolean {
    return (this.#banEndTimes.get(url) ?? 0) > performance.now();
  }

  banPeer(peer: Peer): void {
    for (const url of this.#banEndTimes.keys()) if (!this.isBanned(url)) this.#banEndTimes.delete(url);
    this.#banEndTimes.set(peer.connection.url, performance.now() + BAN_MS);
    this.#dropSession(peer);
  }

  /** Bans the entry node or session at `url`. A session that has ended needs no ban. */
  banUrl(url: string): void {
    for (const peer of this.rankAll()) if (peer.connection.url === url) this.banPeer(peer);
  }

  /** Measures the round trip to `peer`, unless it is known to be live at `startTime`. That tells a dead peer from one that is fetching. */
  probePeer(peer: Peer, startTime: number): void {
    if (peer.probeDeadline === undefined && !peer.isLive(startTime)) void this.#runProbe(peer, performance.now());
  }

  /** Returns the queries that can wait behind one of `startTime`. */
  listFollowers(startTime: number): RunningQuery[] {
    return [...this.queries].filter((query) => this.downlink.canWaitBehind(query.clock.startTime, startTime));
  }

  resumeQueries(): void {
    for (const query of this.queries) query.resume();
  }

  close(): void {
    this.lifetime.abort();
    for (const { connection } of this.sessions) connection.close();
  }

  async #runProbe(peer: Peer, startTime: number): Promise<void> {
    const [roundTripCount, isFirstSample] = [peer.countRoundTrips(startTime), peer.roundTripMs === undefined];
    peer.probeDeadline = startTime + peer.getTimeoutMs(startTime);
    try {
      await runWithRenewableTimeout(SILENCE_TIMEOUT_MS, [this.lifetime.signal], (signal) => this.sendProbe(peer.connection, signal));
      peer.lastReceiveTime = performance.now();
      peer.recordRoundTrip((peer.lastReceiveTime - startTime) / roundTripCount);
      if (peer.connection.transport === 'http' && (isFirstSample || startTime >= this.#nextSaveTime)) this.#saveRoundTrips();
    } catch (error) {
      peer.recordFailure(error);
      if (!this.lifetime.signal.aborted && peer.busyEndTime < startTime && !peer.isLive(startTime)) this.#dropSession(peer);
    }
    peer.probeDeadline = undefined;
    this.maintainSessions?.();
    this.resumeQueries();
  }

  /** Does nothing if `peer` is an entry node. */
  #dropSession(peer: Peer): void {
    for (const session of this.sessions) if (session === peer && this.sessions.delete(session)) session.connection.close();
  }

  #saveRoundTrips(): void {
    this.#nextSaveTime = performance.now() + SAVE_INTERVAL_MS;
    this.state.writeSlot(ROUND_TRIP_SLOT, Object.fromEntries(this.#entries.map(({ connection, roundTripMs }) => [connection.url, roundTripMs])));
  }
}
