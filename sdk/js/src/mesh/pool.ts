import type { SavedState } from '../storage.js';
import { BusyError, type Connection, createHttpConnection, MAX_CONTROL_SIZE, type Transport } from './connection.js';
import { Dialer } from './dialer.js';
import type { Action, Event } from './events.js';
import { Peer, SILENCE_TIMEOUT_MS } from './peer.js';
import { PeerTable } from './peer-table.js';
import { runWithRenewableTimeout } from './renewable-timer.js';
import { Scheduler } from './scheduler.js';
import type { Session } from './session.js';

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
  /** Sessions with gateways, and those with holders that a gateway has named for one piece. */
  openedSessionCount: number;
  holderSessionCount: number;
  failedHandshakeCount: number;
}

/** The connections of one client, and their scheduler. It has no timers: fetches drive its maintenance. */
export class Pool {
  readonly stats: Stats = {
    rejectedCount: 0,
    requestCount: { http: 0, webtransport: 0 },
    receivedBytes: 0,
    openedSessionCount: 0,
    holderSessionCount: 0,
    failedHandshakeCount: 0,
  };
  readonly dialer: Dialer;
  readonly scheduler: Scheduler;
  readonly sessions = new Set<Peer<Session>>();
  /** Each running query has one. */
  readonly wakeFunctions = new Set<() => void>();
  openingSessionCount = 0;
  /** Called at each step of a query, and after each probe. */
  maintainSessions: (() => void) | undefined;
  readonly lifetime = new AbortController();
  /** Sends the request of a probe. It may be replaced. */
  sendProbe = async (connection: Connection, signal: AbortSignal): Promise<void> => {
    await (await connection.sendRequest({ path: '/v1/ping', sizeLimit: MAX_CONTROL_SIZE, signal })).body.peekBytes();
  };

  readonly #peers: PeerTable;
  #nextSaveTime = 0;

  constructor(entryUrls: string[], readonly transport: Transport | 'auto', readonly state: SavedState) {
    const shuffled = entryUrls.map((url) => ({ url, rank: Math.random() })).sort((a, b) => a.rank - b.rank);
    const entries = shuffled.map(({ url }) => new Peer(createHttpConnection(url)));
    this.#peers = new PeerTable(entries, this.sessions, transport !== 'webtransport');
    this.scheduler = new Scheduler(this.#peers);
    this.dialer = new Dialer(this.stats);
  }

  async restoreState(): Promise<void> {
    const roundTrips = new Map<string, unknown>(Object.entries((await this.state.readSlot(ROUND_TRIP_SLOT)) ?? {}));
    for (const entry of this.#peers.entries) {
      const savedMs = roundTrips.get(entry.connection.url);
      if (typeof savedMs === 'number' && savedMs >= 0 && savedMs <= SILENCE_TIMEOUT_MS) entry.roundTripMs = savedMs;
    }
  }

  /** Returns the peers that may serve content, best first. */
  rankPeers(): Peer[] {
    return this.#peers.rankPeers(performance.now());
  }

  /** Returns the peers that are not banned, best first. */
  rankAll(): Peer[] {
    return this.#peers.rankAll(performance.now());
  }

  /** Returns up to `count` entry nodes, in an order that no peer can influence. */
  sampleEntries(count: number): Peer[] {
    return this.#peers.entries.slice(0, count);
  }

  /** Returns the number of sessions that are asked before any entry node. */
  countLeadingSessions(): number {
    const peers = this.rankPeers();
    const entryIndex = peers.findIndex(({ connection }) => connection.transport === 'http');
    return entryIndex < 0 ? peers.length : entryIndex;
  }

  isBanned(url: string): boolean {
    return this.#peers.isBanned(url, performance.now());
  }

  /** Bans the entry node or session at `url`. A session that has ended needs no ban. */
  banUrl(url: string): void {
    for (const peer of this.rankAll()) {
      if (peer.connection.url === url) this.#applyEvent({ type: 'forgeryProven', peer });
    }
  }

  /** Measures the round trip to `peer`, unless it is known to be live at `startTime`. */
  probePeer(peer: Peer, startTime: number): void {
    this.#applyEvent({ type: 'probeRequested', peer, startTime });
  }

  /** Performs an action that belongs to no request. */
  performAction(action: Action): void {
    if (action.type === 'sendProbe') void this.#runProbe(action.peer);
    else if (action.type === 'dropPeer') this.#dropSession(action.peer);
    else if (action.type === 'countRejection') this.stats.rejectedCount++;
  }

  wakeQueries(): void {
    for (const wakeQuery of this.wakeFunctions) wakeQuery();
  }

  close(): void {
    this.lifetime.abort();
    for (const { connection } of this.sessions) connection.close();
  }

  #applyEvent(event: Event): void {
    for (const action of this.scheduler.step(performance.now(), event)) this.performAction(action);
  }

  async #runProbe(peer: Peer): Promise<void> {
    const isSaveDue = peer.roundTripMs === undefined || performance.now() >= this.#nextSaveTime;
    try {
      const sendProbe = (signal: AbortSignal): Promise<void> => this.sendProbe(peer.connection, signal);
      await runWithRenewableTimeout(SILENCE_TIMEOUT_MS, [this.lifetime.signal], sendProbe);
      this.#applyEvent({ type: 'probeAnswered', peer });
      if (peer.connection.transport === 'http' && isSaveDue) this.#saveRoundTrips();
    } catch (error) {
      this.#applyEvent({ type: 'probeFailed', peer, busyMs: error instanceof BusyError ? error.delayMs : undefined });
    }
    this.maintainSessions?.();
    this.wakeQueries();
  }

  /** Does nothing if `peer` is an entry node. */
  #dropSession(peer: Peer): void {
    if (this.lifetime.signal.aborted) return;
    for (const session of this.sessions) if (session === peer && this.sessions.delete(session)) session.connection.close();
  }

  #saveRoundTrips(): void {
    this.#nextSaveTime = performance.now() + SAVE_INTERVAL_MS;
    const roundTrips = this.#peers.entries.map(({ connection, roundTripMs }) => [connection.url, roundTripMs]);
    this.state.writeSlot(ROUND_TRIP_SLOT, Object.fromEntries(roundTrips));
  }
}
