// Ranks, probes and bans the peers of one client. It does no I/O, and times are values of `performance.now()`.
import type { PeerAction } from './events.js';
import { isEntry, type Peer, SILENCE_TIMEOUT_MS } from './peer.js';

/** Outlasts a page's visit, and still lets a repaired entry node return. */
const BAN_MS = 60 * 60_000;
/** A peer whose round trip exceeds another's by this much is in another region. It exceeds the jitter of a link. */
export const FAR_MARGIN_MS = 50;

/** The entry nodes and sessions of one client. */
export class PeerTable {
  readonly #banEndTimes = new Map<string, number>();

  /** The caller changes `sessions`. Unless `entriesServeContent`, entry nodes only name other nodes. */
  constructor(
    readonly entries: readonly Peer[],
    private readonly sessions: ReadonlySet<Peer>,
    private readonly entriesServeContent: boolean,
  ) {}

  /** Returns the peers that may serve content, best first. */
  rankPeers(now: number): Peer[] {
    return this.rankAll(now).filter((peer) => this.entriesServeContent || !isEntry(peer));
  }

  /** Returns the peers that are not banned, best first. Near sessions precede entry nodes, which all pages share. */
  rankAll(now: number): Peer[] {
    const usableEntries = this.entries.filter((peer) => !peer.isSilent(now) && peer.demotionEndTime <= now);
    const entryDelaysMs = usableEntries.map((peer) => (peer.roundTripMs ?? Infinity) * peer.countRoundTrips(now));
    const maxNearMs = Math.min(...entryDelaysMs) + FAR_MARGIN_MS;
    const criteria: ((peer: Peer) => number)[] = [
      (peer) => Number(peer.isSilent(now)),
      (peer) => Math.max(peer.demotionEndTime, now),
      (peer) => Number(isEntry(peer) || (peer.roundTripMs ?? 0) > maxNearMs),
      (peer) => (peer.roundTripMs ?? SILENCE_TIMEOUT_MS) * (1 + peer.activeCount),
    ];
    return [...this.sessions, ...this.entries]
      .filter(({ connection }) => !this.isBanned(connection.url, now))
      .sort((a, b) => criteria.reduce((order, getValue) => order || getValue(a) - getValue(b), 0));
  }

  isBanned(url: string, now: number): boolean {
    return (this.#banEndTimes.get(url) ?? 0) > now;
  }

  banPeer(peer: Peer, now: number): PeerAction[] {
    for (const url of this.#banEndTimes.keys()) if (!this.isBanned(url, now)) this.#banEndTimes.delete(url);
    this.#banEndTimes.set(peer.connection.url, now + BAN_MS);
    return [{ type: 'dropPeer', peer }];
  }

  /** Does nothing if `peer` is known to be live at `startTime`. A probe tells a dead peer from one that is fetching. */
  startProbe(peer: Peer, startTime: number, now: number): PeerAction[] {
    if (peer.probe || peer.isLive(startTime)) return [];
    peer.probe = { startTime: now, deadline: now + peer.getTimeoutMs(now), roundTripCount: peer.countRoundTrips(now) };
    return [{ type: 'sendProbe', peer }];
  }

  recordProbeAnswer(peer: Peer, now: number): void {
    peer.lastReceiveTime = now;
    peer.answeredProbeCount++;
    if (peer.probe) peer.recordRoundTrip((now - peer.probe.startTime) / peer.probe.roundTripCount);
    peer.probe = undefined;
  }

  recordProbeFailure(peer: Peer, now: number, busyMs?: number): PeerAction[] {
    const startTime = peer.probe?.startTime ?? now;
    peer.probe = undefined;
    peer.recordFailure(now, busyMs);
    return peer.busyEndTime < startTime && !peer.isLive(startTime) ? [{ type: 'dropPeer', peer }] : [];
  }
}
