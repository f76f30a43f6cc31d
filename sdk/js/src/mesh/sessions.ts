import { decodeReferrals, encodeReferral, fetchReferrals, type Referral } from './directory.js';
import { rankReferrals } from './nearness.js';
import { Peer } from './peer.js';
import type { Pool } from './pool.js';
import { Session } from './session.js';
import { runWithTimeout } from './timeout.js';

/** Enough sessions to compare checkpoints without HTTP. */
const SESSION_COUNT = 3;
/** A session is replaced after this many consecutive failures. */
const MAX_FAILURE_COUNT = 3;
/** Covers the node's pings, and a download that is queued ahead of the answer. */
const DISCOVERY_TIMEOUT_MS = 4000;
/** A node caches its list of peers for this long. */
const DISCOVERY_INTERVAL_MS = 5000;
/** Chrome delays new handshakes for 5 minutes after each failed one, so only a few may fail in that time. */
const HANDSHAKE_PENALTY_MS = 5 * 60_000;
const MAX_FAILED_HANDSHAKE_COUNT = 4;
/** A saved referral is dialed at once while 9 in 10 such nodes are still up. An older one is only for when no referrer answers. */
const MAX_REFERRAL_AGE_MS = 30 * 60_000;
/** Bounds the saved state at a few kilobytes. */
const MAX_SAVED_COUNT = 12;
const REFERRAL_SLOT = 'sessions';

/** Keeps WebTransport sessions in a pool. */
export class SessionSet {
  #isDiscoveryAllowed: boolean;
  #hasEndedFetch = false;
  /** The URLs of sessions that are opening, open or retired but not closed yet. */
  readonly #urls = new Set<string>();
  #handshakeFailureTimes: number[] = [];
  /** The nodes that have accepted a session, newest first, and those of them that only an earlier client has dialed. */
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

  /** Lists and handshakes cost 30 kB. They neither compete with a page's first fetch, nor follow it if it has yielded nothing. */
  recordFetchEnd(isSuccess: boolean): void {
    this.#isDiscoveryAllowed ||= isSuccess || this.#hasEndedFetch;
    this.#hasEndedFetch = true;
    this.pool.maintainSessions?.();
  }

  /** Closes idle sessions that are due for replacement, and starts to open the missing ones. */
  #maintainSessions(): void {
    if (this.pool.lifetime.signal.aborted) return;
    const now = performance.now();
    const retired = [...this.pool.sessions].filter((peer) => peer.connection.needsRotation() || peer.failureCount >= MAX_FAILURE_COUNT);
    this.#handshakeFailureTimes = this.#handshakeFailureTimes.filter((time) => now - time < HANDSHAKE_PENALTY_MS);
    const maxOpeningCount = Math.min(SESSION_COUNT - (this.pool.sessions.size - retired.length), MAX_FAILED_HANDSHAKE_COUNT - this.#handshakeFailureTimes.length);
    // A retired session serves until its replacement is open.
    for (const peer of retired.slice(0, Math.max(0, this.pool.sessions.size - SESSION_COUNT))) {
      this.pool.sessions.delete(peer);
      peer.connection.closeWhenIdle();
    }
    while (this.pool.openingSessionCount < maxOpeningCount) {
      const opening = this.#startOpening(now);
      if (!opening) break;
      this.pool.openingSessionCount++;
      void opening.finally(() => this.pool.openingSessionCount--);
    }
    // Without requests over HTTP, nothing else shows which entry nodes are live.
    if (this.pool.transport === 'webtransport' && this.pool.openingSessionCount < maxOpeningCount) {
      for (const peer of this.pool.rankAll()) if (now >= Math.max(peer.nextDiscoveryTime, peer.nextProbeTime)) this.#probeReferrer(peer, now);
    }
  }

  #probeReferrer(peer: Peer, now: number): void {
    peer.nextProbeTime = now + DISCOVERY_INTERVAL_MS;
    this.pool.probePeer(peer, now);
  }

  #startOpening(now: number): Promise<unknown> | undefined {
    const [peers, [restored]] = [this.pool.rankAll(), this.#restored];
    const isRecent = restored && this.#handshakeFailureTimes.length === 0 && Math.abs(Date.now() - restored.time) <= MAX_REFERRAL_AGE_MS;
    if (restored && (isRecent || peers.every((peer) => peer.isSilent(now) || peer.failureCount > 0))) {
      this.#restored.shift();
      return this.#isAvailable(restored) ? this.#dialReferral(restored) : this.#startOpening(now);
    }
    // Each session comes from a different referrer, so one node cannot choose all of them. Its connection must be open.
    const referrer = peers.find((peer) => this.#isDiscoveryAllowed && peer.countRoundTrips(now) === 1 && !peer.isSilent(now) && now >= peer.nextDiscoveryTime);
    if (referrer) referrer.nextDiscoveryTime = now + DISCOVERY_INTERVAL_MS;
    return referrer && this.#askReferrer(referrer, now).catch(() => referrer.recordFailure());
  }

  #isAvailable({ url }: Referral): boolean {
    return !this.#urls.has(url) && !this.pool.isBanned(url);
  }

  /** If the list has no near node, it passes on to a referrer that has not been asked since `startTime`, if there is one. */
  async #askReferrer(referrer: Peer, startTime: number): Promise<unknown> {
    const listed = await runWithTimeout(DISCOVERY_TIMEOUT_MS, [this.pool.lifetime.signal], (signal) => fetchReferrals(referrer.connection, signal));
    const measuredMs = this.pool.rankAll().flatMap(({ roundTripMs }) => roundTripMs ?? []);
    const nearest = rankReferrals(listed, referrer.roundTripMs ?? 0, measuredMs).find(({ referral }) => this.#isAvailable(referral));
    const alternative = !nearest?.isNear && this.#startOpening(startTime);
    if (alternative) return alternative;
    // One node's bad referrals must not use up the handshakes that may fail.
    if (nearest && !(await this.#dialReferral(nearest.referral))) referrer.nextDiscoveryTime = performance.now() + HANDSHAKE_PENALTY_MS;
    return undefined;
  }

  /** Returns whether the handshake succeeded. */
  async #dialReferral(referral: Referral): Promise<boolean> {
    this.#urls.add(referral.url);
    const session = await Session.open(referral);
    this.#replaceSaved(referral.url, session ? [referral] : []);
    if (!session) {
      this.#urls.delete(referral.url);
      this.pool.stats.failedHandshakeCount++;
      this.#handshakeFailureTimes.push(performance.now());
    } else if (this.pool.lifetime.signal.aborted) {
      session.close();
    } else {
      this.#addPeer(new Peer(session));
    }
    return session !== undefined;
  }

  #addPeer(peer: Peer<Session>): void {
    const { url, closed } = peer.connection;
    void closed.then(() => {
      this.pool.sessions.delete(peer);
      this.#urls.delete(url);
      if (this.pool.isBanned(url) || (peer.failureCount > 0 && !this.pool.lifetime.signal.aborted)) this.#replaceSaved(url, []);
    });
    this.pool.stats.openedSessionCount++;
    this.pool.sessions.add(peer);
    // A session refers only after the other entry nodes have had their turn.
    peer.nextDiscoveryTime = performance.now() + DISCOVERY_INTERVAL_MS;
    this.pool.probePeer(peer, performance.now());
    this.pool.resumeQueries();
  }

  #replaceSaved(url: string, replacements: Referral[]): void {
    this.#saved = [...replacements, ...this.#saved.filter((referral) => referral.url !== url)].slice(0, MAX_SAVED_COUNT);
    this.pool.state.writeSlot(REFERRAL_SLOT, this.#saved.map(encodeReferral));
  }
}
