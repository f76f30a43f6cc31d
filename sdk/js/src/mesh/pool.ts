import type { SavedState } from '../storage.js';
import { Downlink, SILENCE_TIMEOUT_MS } from './attempt.js';
import { Budget } from './budget.js';
import { type Connection, createHttpConnection, MAX_CONTROL_SIZE, type Transport } from './connection.js';
import { Peer } from './peer.js';
import { SessionSet } from './sessions.js';
import { runWithTimeout } from './timeout.js';

/** Outlasts a page's visit, and still lets a repaired entry node return. */
const BAN_MS = 60 * 60_000;
/** With 30% of the entry nodes down, 3 of 6 are up in 93% of cases. */
const SPARE_WITNESS_COUNT = 3;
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

/** The entry nodes and sessions of one client. It has no timers: fetches drive its maintenance. */
export class Pool {
  readonly stats: Stats = { rejectedCount: 0, requestCount: { http: 0, webtransport: 0 }, receivedBytes: 0, openedSessionCount: 0, failedHandshakeCount: 0 };
  /** Called when a session has opened or a probe has ended. */
  readonly listeners = new Set<() => void>();
  readonly downlink = new Downlink();
  readonly budget = new Budget();
  readonly sessions: SessionSet;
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
    this.sessions = new SessionSet(this);
  }

  async restoreState(): Promise<void> {
    const roundTrips = new Map<string, unknown>(Object.entries((await this.state.readSlot(ROUND_TRIP_SLOT)) ?? {}));
    for (const entry of this.#entries) {
      const savedMs = roundTrips.get(entry.connection.url);
      if (typeof savedMs === 'number' && savedMs >= 0 && savedMs <= SILENCE_TIMEOUT_MS) entry.roundTripMs = savedMs;
    }
    await this.sessions.restoreState();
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
    return [...this.sessions.peers, ...this.#entries]
      .filter(({ connection }) => !this.isBanned(connection.url))
      .sort((a, b) => criteria.reduce((order, getValue) => order || getValue(a) - getValue(b), 0));
  }

  /** Returns the number of sessions that are asked before any entry node. */
  countLeadingSessions(): number {
    const peers = this.rankPeers();
    const entryIndex = peers.findIndex(({ connection }) => connection.transport === 'http');
    return entryIndex < 0 ? peers.length : entryIndex;
  }

  /** Returns the number of peers to ask for `witnessCount` answers. Enough healthy sessions need no spare entry nodes. */
  countDesiredWitnesses(witnessCount: number): number {
    return witnessCount + (this.countLeadingSessions() < witnessCount ? SPARE_WITNESS_COUNT : 0);
  }

  /** Reports whether every known peer is banned or in `rejected`, so that waiting cannot help. */
  isExhausted(rejected: ReadonlySet<Peer>): boolean {
    return this.sessions.openingCount === 0 && this.rankAll().every((peer) => rejected.has(peer));
  }

  isBanned(url: string): boolean {
    return (this.#banEndTimes.get(url) ?? 0) > performance.now();
  }

  banPeer(peer: Peer): void {
    for (const url of this.#banEndTimes.keys()) if (!this.isBanned(url)) this.#banEndTimes.delete(url);
    this.#banEndTimes.set(peer.connection.url, performance.now() + BAN_MS);
    this.sessions.dropPeer(peer);
  }

  /** Measures the round trip to `peer`, unless it is known to be live at `startTime`. That tells a dead peer from one that is fetching. */
  probePeer(peer: Peer, startTime: number): void {
    if (peer.probeDeadline === undefined && !peer.isLive(startTime)) void this.#runProbe(peer, performance.now());
  }

  notifyListeners(): void {
    for (const notifyListener of this.listeners) notifyListener();
  }

  close(): void {
    this.lifetime.abort();
    for (const { connection } of this.sessions.peers) connection.close();
  }

  async #runProbe(peer: Peer, startTime: number): Promise<void> {
    const [roundTripCount, isFirstSample] = [peer.countRoundTrips(startTime), peer.roundTripMs === undefined];
    peer.probeDeadline = startTime + peer.getTimeoutMs(startTime);
    try {
      await runWithTimeout(SILENCE_TIMEOUT_MS, [this.lifetime.signal], (signal) => this.sendProbe(peer.connection, signal));
      peer.lastReceiveTime = performance.now();
      peer.recordRoundTrip((peer.lastReceiveTime - startTime) / roundTripCount);
      if (peer.connection.transport === 'http' && (isFirstSample || startTime >= this.#nextSaveTime)) this.#saveRoundTrips();
    } catch (error) {
      peer.recordFailure(error);
      if (!this.lifetime.signal.aborted && peer.busyEndTime < startTime && !peer.isLive(startTime)) this.sessions.dropPeer(peer);
    }
    peer.probeDeadline = undefined;
    this.sessions.maintainSessions();
    this.notifyListeners();
  }

  #saveRoundTrips(): void {
    this.#nextSaveTime = performance.now() + SAVE_INTERVAL_MS;
    this.state.writeSlot(ROUND_TRIP_SLOT, Object.fromEntries(this.#entries.map(({ connection, roundTripMs }) => [connection.url, roundTripMs])));
  }
}
