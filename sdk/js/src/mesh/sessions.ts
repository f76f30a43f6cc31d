import { HANDSHAKE_PENALTY_MS } from './dialer.js';
import { decodeReferrals, encodeReferral, fetchReferrals, type Referral } from './directory.js';
import { HANDSHAKE_ERROR_SHARE, MAX_NEAR_ROUND_TRIP_MS, rankReferrals } from './nearness.js';
import { NEW_CONNECTION_ROUND_TRIPS, Peer } from './peer.js';
import { FAR_MARGIN_MS } from './peer-table.js';
import type { Pool } from './pool.js';
import type { Session } from './session.js';
import { runWithTimeout, waitForDelay } from './timeout.js';

/** Enough sessions to compare checkpoints without HTTP. */
const SESSION_COUNT = 3;
/** A session is replaced after this many consecutive failures. */
const MAX_FAILURE_COUNT = 3;
/** A client reads this many lists to replace far sessions. They nearly always have a near node, if there is any. */
const MAX_UPGRADE_COUNT = 4;
/** A session is far only after this many probes, because one can wait behind a download or a busy thread. */
const MIN_FAR_PROBE_COUNT = 3;
/** Covers the node's pings, and a download that is queued ahead of the answer. */
const DISCOVERY_TIMEOUT_MS = 4000;
/** A node caches its list of peers for this long. */
const DISCOVERY_INTERVAL_MS = 5000;
/** Each failed handshake delays new ones for `HANDSHAKE_PENALTY_MS`, so only a few may fail in that time. */
const MAX_FAILED_HANDSHAKE_COUNT = 4;
/** A client that no peer serves continues one handshake at a time, after a backoff that doubles between these bounds. */
const MIN_BACKOFF_MS = 500;
const MAX_BACKOFF_MS = 8000;
/** A node whose last reply failed verification is not dialed again for this long, so that others get its session. */
const SUSPECT_PENALTY_MS = 30_000;
/** A saved referral is dialed at once while 9 in 10 such nodes are still up. An older one is only for when no referrer answers. */
const MAX_REFERRAL_AGE_MS = 30 * 60_000;
/** Bounds the saved state at a few kilobytes. */
const MAX_SAVED_COUNT = 12;
/**
 * A near entry node has answered after this long, except over a weak link. A request that is sent now
 * still leaves with the end of a far one's handshakes, and is answered together with the first fetch.
 */
const EARLY_DISCOVERY_DELAY_MS = 400;
/** Two round trips to a near node over a cellular link, and the delays of the browser. */
const MAX_NEAR_HANDSHAKE_MS = 300;
const REFERRAL_SLOT = 'sessions';

const isUnresponsive = (peer: Peer, now: number): boolean => (peer.isSilent(now) || peer.failureCount > 0) && !peer.isLive(now);

/** Keeps WebTransport sessions in a pool. */
export class SessionSet {
  #isDiscoveryAllowed: boolean;
  #hasStartedFetch = false;
  #hasEndedFetch = false;
  #upgradeCount = 0;
  /** The URLs of sessions that are opening, open or retired but not closed yet. */
  readonly #urls = new Set<string>();
  /** By URL: when the session of a suspect node ended. */
  readonly #suspectTimes = new Map<string, number>();
  /** The nodes that have accepted a session, newest first and failed ones last, and those of them that only an earlier client has dialed. */
  #saved: Referral[] = [];
  #restored: Referral[] = [];

  constructor(private readonly pool: Pool) {
    this.#isDiscoveryAllowed = pool.transport === 'webtransport';
    if (pool.transport !== 'http') pool.maintainSessions = () => this.#maintainSessions();
  }

  async restoreState(): Promise<void> {
    this.#saved = await this.pool.state.readSlot(REFERRAL_SLOT).then(decodeReferrals).catch(() => []);
    this.#restored = this.#saved.slice(0, MAX_SAVED_COUNT);
  }

  /** Lists and handshakes cost 30 kB, so they wait for the end of the first fetch, or of the second if no node has answered the first. */
  recordFetchEnd(isAnswered: boolean): void {
    this.#isDiscoveryAllowed ||= isAnswered || this.#hasEndedFetch;
    this.#hasEndedFetch = true;
    this.pool.maintainSessions?.();
  }

  /** Closes idle sessions that are due for replacement, and starts to open the missing ones. */
  #maintainSessions(): void {
    if (this.pool.lifetime.signal.aborted) return;
    if (!this.#hasStartedFetch) void Promise.allSettled([this.#openEarlySession()]);
    this.#hasStartedFetch = true;
    const now = performance.now();
    const retired = [...this.pool.sessions].filter((peer) => peer.connection.needsRotation() || peer.failureCount >= MAX_FAILURE_COUNT || peer.isSuspect);
    for (const [url, time] of this.#suspectTimes) if (now - time >= SUSPECT_PENALTY_MS) this.#suspectTimes.delete(url);
    const ignoresPenalties = this.#ignoresPenalties(now);
    const allowedCount = Math.max(MAX_FAILED_HANDSHAKE_COUNT - this.pool.dialer.listFailures().length, Number(ignoresPenalties));
    const maxOpeningCount = Math.min(SESSION_COUNT - (this.pool.sessions.size - retired.length), allowedCount);
    // A retired session serves until its replacement is open.
    const farSessions = this.#listFarSessions().filter((peer) => !retired.includes(peer));
    for (const peer of [...retired, ...farSessions].slice(0, Math.max(0, this.pool.sessions.size - SESSION_COUNT))) {
      this.pool.sessions.delete(peer);
      peer.connection.closeWhenIdle();
    }
    while (this.pool.openingSessionCount < maxOpeningCount) {
      const opening = this.#startOpening(now);
      if (!opening) break;
      this.pool.openingSessionCount++;
      void opening.finally(() => this.pool.openingSessionCount--);
    }
    const isComplete = retired.length === 0 && this.pool.sessions.size === SESSION_COUNT;
    const [farthest] = farSessions;
    if (isComplete && allowedCount > 0 && farthest) this.#startUpgrade(farthest, now);
    // Without requests over HTTP, nothing else shows which entry nodes are live.
    if (this.pool.transport === 'webtransport' && this.pool.openingSessionCount < maxOpeningCount) {
      for (const peer of this.pool.rankAll()) if (now >= Math.max(ignoresPenalties ? 0 : peer.nextDiscoveryTime, peer.nextProbeTime)) this.#probeReferrer(peer, now);
    }
  }

  /**
   * Opens one near session during the first fetch, if all entry nodes seem far. It assumes a fast access link, and so
   * dials a node that is as far from the referrer as the client is. On a weak link, that session is far and is closed.
   */
  async #openEarlySession(): Promise<void> {
    const startTime = performance.now();
    await waitForDelay(EARLY_DISCOVERY_DELAY_MS, this.pool.lifetime.signal);
    const peers = this.pool.rankAll();
    if (this.pool.transport !== 'auto' || peers.some(({ lastReceiveTime }) => lastReceiveTime > -Infinity)) return;
    const [nearest, referrer] = await Promise.any(
      peers.slice(0, SESSION_COUNT).map(async (peer) => [await this.#findNodeAtOwnDistance(peer, startTime), peer] as const));
    if (!this.#isAvailable(nearest) || this.#isDiscoveryAllowed) return;
    referrer.nextDiscoveryTime = performance.now() + DISCOVERY_INTERVAL_MS;
    this.pool.openingSessionCount++;
    await this.#dialReferral(nearest, referrer, MAX_NEAR_HANDSHAKE_MS);
    this.pool.openingSessionCount--;
    this.#maintainSessions();
  }

  /** Throws if `referrer`, whose handshakes began at `startTime`, lists none. An overload can exceed every distance. */
  async #findNodeAtOwnDistance(referrer: Peer, startTime: number): Promise<Referral> {
    const listed = await this.#fetchList(referrer);
    // The list can precede the answer to the referrer's probe.
    const referrerMs = referrer.roundTripMs ?? (performance.now() - startTime) / NEW_CONNECTION_ROUND_TRIPS;
    const getErrorMs = ({ roundTripMs }: Referral): number => Math.abs((1 - HANDSHAKE_ERROR_SHARE) * referrerMs - roundTripMs);
    const [nearest] = listed.sort((a, b) => getErrorMs(a) - getErrorMs(b));
    if (nearest && getErrorMs(nearest) <= FAR_MARGIN_MS) return nearest;
    throw new Error('no listed node is near');
  }

  #fetchList({ connection }: Peer): Promise<Referral[]> {
    return runWithTimeout(DISCOVERY_TIMEOUT_MS, [this.pool.lifetime.signal], (signal) => fetchReferrals(connection, signal));
  }

  /** Returns the sessions that are far compared with the nearest peer, farthest first. */
  #listFarSessions(): Peer<Session>[] {
    const shortestMs = Math.min(...this.pool.rankAll().map(({ roundTripMs = Infinity }) => roundTripMs));
    return [...this.pool.sessions]
      .filter(({ roundTripMs = 0 }) => roundTripMs > Math.max(shortestMs + FAR_MARGIN_MS, MAX_NEAR_ROUND_TRIP_MS))
      .sort((a, b) => (b.roundTripMs ?? 0) - (a.roundTripMs ?? 0));
  }

  /** Asks one referrer for a near node, whose session then displaces the farthest. */
  #startUpgrade(farthest: Peer, now: number): void {
    if (this.pool.openingSessionCount > 0 || this.#upgradeCount >= MAX_UPGRADE_COUNT) return;
    if (farthest.answeredProbeCount < MIN_FAR_PROBE_COUNT) {
      if (farthest.failureCount === 0) this.pool.probePeer(farthest, Infinity);
      return;
    }
    const referrer = this.#listReferrers(now).find(({ nextDiscoveryTime }) => now >= nextDiscoveryTime);
    if (!referrer) return;
    this.#upgradeCount++;
    this.pool.openingSessionCount++;
    void this.#askReferrer(referrer, now, true).finally(() => this.pool.openingSessionCount--);
  }

  /** Each session comes from another referrer, so one node cannot choose all of them. Its connection must be open. */
  #listReferrers(now: number): Peer[] {
    if (!this.#isDiscoveryAllowed) return [];
    return this.pool.rankAll().filter((peer) => peer.countRoundTrips(now) === 1 && !peer.isSilent(now));
  }

  /** Reports whether no peer serves content, and the backoff after the last failed handshake has passed. */
  #ignoresPenalties(now: number): boolean {
    const failures = this.pool.dialer.listFailures();
    const backoffMs = Math.min(MIN_BACKOFF_MS * 2 ** Math.max(failures.length - MAX_FAILED_HANDSHAKE_COUNT, 0), MAX_BACKOFF_MS);
    return now >= (failures.at(-1)?.time ?? Infinity) + backoffMs && this.pool.rankPeers().every((peer) => peer.isSuspect || isUnresponsive(peer, now));
  }

  #probeReferrer(peer: Peer, now: number): void {
    peer.nextProbeTime = now + DISCOVERY_INTERVAL_MS;
    this.pool.probePeer(peer, now);
  }

  /** The result resolves to whether a node was dialed. */
  #startOpening(now: number): Promise<boolean> | undefined {
    const [peers, [restored]] = [this.pool.rankAll(), this.#restored];
    if (restored && this.pool.dialer.listFailures().length === 0 && Math.abs(Date.now() - restored.time) <= MAX_REFERRAL_AGE_MS) {
      this.#restored.shift();
      return this.#isAvailable(restored) ? this.#dialReferral(restored) : this.#startOpening(now);
    }
    if (peers.every((peer) => isUnresponsive(peer, now))) {
      const handshakes = this.pool.dialer.listHandshakes();
      const recentUrls = handshakes.filter(({ time }) => now - time < DISCOVERY_INTERVAL_MS).map(({ url }) => url);
      const saved = this.#saved.find((referral) => this.#isAvailable(referral) && !recentUrls.includes(referral.url));
      if (saved) return this.#dialReferral(saved);
    }
    const reachable = this.#listReferrers(now);
    const penalized = this.#ignoresPenalties(now) ? reachable.filter(({ nextDiscoveryTime }) => nextDiscoveryTime > performance.now() + DISCOVERY_INTERVAL_MS) : [];
    const referrer = reachable.find(({ nextDiscoveryTime }) => now >= nextDiscoveryTime) ?? penalized.sort((a, b) => a.nextDiscoveryTime - b.nextDiscoveryTime)[0];
    return referrer && this.#askReferrer(referrer, now, false);
  }

  /** Returns whether a node was dialed. */
  async #askReferrer(referrer: Peer, now: number, isUpgrade: boolean): Promise<boolean> {
    referrer.nextDiscoveryTime = now + DISCOVERY_INTERVAL_MS;
    return this.#dialListedNode(referrer, now, isUpgrade).catch(() => {
      referrer.recordFailure(performance.now());
      return false;
    });
  }

  #isAvailable({ url }: Referral): boolean {
    return !this.#urls.has(url) && !this.#suspectTimes.has(url) && !this.pool.isBanned(url);
  }

  /** If the list has no near node that has not failed, it first tries the referrers that have not been asked since `startTime`. */
  async #dialListedNode(referrer: Peer, startTime: number, isUpgrade: boolean): Promise<boolean> {
    const listed = await this.#fetchList(referrer);
    const measuredMs = this.pool.rankAll().flatMap(({ roundTripMs }) => roundTripMs ?? []);
    const available = rankReferrals(listed, referrer.roundTripMs ?? 0, measuredMs).filter(({ referral }) => this.#isAvailable(referral));
    const failedUrls = this.pool.dialer.listFailures().map(({ url }) => url);
    const nearest = available.find(({ referral }) => !failedUrls.includes(referral.url)) ?? available[0];
    // A client that no peer serves takes a node at any distance.
    const isAcceptable = nearest && !failedUrls.includes(nearest.referral.url) && (nearest.isNear || this.#ignoresPenalties(startTime));
    if (!isAcceptable && isUpgrade) return false;
    if (!isAcceptable && await this.#startOpening(startTime)) return true;
    if (!nearest || !this.#isAvailable(nearest.referral) || this.pool.lifetime.signal.aborted) return false;
    return this.#dialReferral(nearest.referral, referrer);
  }

  /** A saved referral has no `referrer`. It closes a session whose handshake has taken over `maxHandshakeMs`. */
  async #dialReferral(referral: Referral, referrer?: Peer, maxHandshakeMs = Infinity): Promise<true> {
    const deadline = performance.now() + maxHandshakeMs;
    this.#urls.add(referral.url);
    const session = await this.pool.dialer.openSession(referral);
    if (!session) {
      // One node's bad referrals must not use up the handshakes that may fail.
      if (referrer) referrer.nextDiscoveryTime = performance.now() + HANDSHAKE_PENALTY_MS;
      this.#demoteSaved(referral.url);
      this.#urls.delete(referral.url);
    } else if (this.pool.lifetime.signal.aborted || performance.now() > deadline) {
      session.close();
      this.#urls.delete(referral.url);
    } else {
      this.#replaceSaved(referral.url, [referral]);
      this.#addPeer(new Peer(session));
    }
    return true;
  }

  #addPeer(peer: Peer<Session>): void {
    const { url, closed } = peer.connection;
    void closed.then(() => {
      this.pool.sessions.delete(peer);
      this.#urls.delete(url);
      if (peer.isSuspect) this.#suspectTimes.set(url, performance.now());
      if (this.pool.isBanned(url)) this.#replaceSaved(url, []);
      else if (peer.failureCount > 0 && !this.pool.lifetime.signal.aborted) this.#demoteSaved(url);
    });
    this.pool.sessions.add(peer);
    // A session refers only after the other entry nodes have had their turn.
    peer.nextDiscoveryTime = performance.now() + DISCOVERY_INTERVAL_MS;
    this.pool.probePeer(peer, performance.now());
    this.pool.wakeQueries();
  }

  /** A failure may be the client's own, so the node stays until others replace it. Its time of 0 keeps a later client from dialing it at once. */
  #demoteSaved(url: string): void {
    const failed = this.#saved.filter((referral) => referral.url === url).map((referral) => ({ ...referral, time: 0 }));
    this.#replaceSaved(url, [], failed);
  }

  #replaceSaved(url: string, leading: Referral[], trailing: Referral[] = []): void {
    this.#saved = [...leading, ...this.#saved.filter((referral) => referral.url !== url), ...trailing].slice(0, MAX_SAVED_COUNT);
    this.pool.state.writeSlot(REFERRAL_SLOT, this.#saved.map(encodeReferral));
  }
}
