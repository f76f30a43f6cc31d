import type { Connection } from './connection.js';

/** A failed peer is asked last for this long, which is about the QUIC idle timeout. */
const DEMOTION_MS = 30_000;
/** A peer that has sent anything this shortly before a request counts as live, and is not probed. */
export const LIVENESS_MS = 1000;
/** TCP, TLS and the request take one round trip each. */
export const NEW_CONNECTION_ROUND_TRIPS = 3;
/** Proxies close an idle connection after 60 to 75 s. */
const KEEP_ALIVE_MS = 60_000;
/** An answer is late after this many round trips, plus the jitter of a radio link and of the event loop. */
const TIMEOUT_FACTOR = 1.25;
const TIMEOUT_MARGIN_MS = 30;
/** The timeout of a peer whose round-trip time is unknown. It admits a new connection across the world. */
const INITIAL_TIMEOUT_MS = 1000;
/** A connection that delivers nothing for this long is broken. It covers a full queue of 1 s and two retransmissions. */
export const SILENCE_TIMEOUT_MS = 4000;
/** The weight of a sample in a mean, as in RFC 6298. */
export const SAMPLE_GAIN = 1 / 8;

export const isEntry = ({ connection }: Peer): boolean => connection.transport === 'http';

/** A connection and its recent behavior. Times are values of `performance.now()`. */
export class Peer<C extends Connection = Connection> {
  activeCount = 0;
  failureCount = 0;
  answeredProbeCount = 0;
  /** Whether its last reply failed verification. */
  isSuspect = false;
  demotionEndTime = 0;
  busyEndTime = 0;
  /** The peer relays payloads until then, because the holders that it has named failed. */
  relayEndTime = 0;
  /** When the peer may next be asked for referrals, and be probed for that purpose. */
  nextDiscoveryTime = 0;
  nextProbeTime = 0;
  lastReceiveTime = -Infinity;
  roundTripMs: number | undefined;
  /** The probe in progress, which is late after `deadline`. */
  probe: { startTime: number; deadline: number; roundTripCount: number } | undefined;

  constructor(readonly connection: C) {}

  /** Reports whether the peer has shown that it can answer a request of `startTime`. */
  isLive(startTime: number): boolean {
    return this.lastReceiveTime >= startTime - LIVENESS_MS;
  }

  isSilent(now: number): boolean {
    return now >= (this.probe?.deadline ?? Infinity);
  }

  /** Returns the round trips that a request takes. */
  countRoundTrips(now: number): number {
    return this.connection.transport === 'http' && now - this.lastReceiveTime > KEEP_ALIVE_MS ? NEW_CONNECTION_ROUND_TRIPS : 1;
  }

  /** Returns the time after which the answer to a probe is late. */
  getTimeoutMs(now: number): number {
    return this.roundTripMs === undefined ? INITIAL_TIMEOUT_MS : TIMEOUT_FACTOR * this.roundTripMs * this.countRoundTrips(now) + TIMEOUT_MARGIN_MS;
  }

  /** A longer sample is mostly queueing or loss, so only a shorter one replaces the estimate. */
  recordRoundTrip(sampleMs: number): void {
    const previousMs = this.roundTripMs ?? sampleMs;
    this.roundTripMs = Math.min(sampleMs, previousMs + SAMPLE_GAIN * (sampleMs - previousMs));
  }

  recordAnswer(): void {
    this.failureCount = this.demotionEndTime = 0;
    this.isSuspect = false;
  }

  /** The peer may be honest and keeps its rank. If not, it can repeat the delay only as often as a demoted one. */
  recordReferralFailure(now: number): void {
    this.relayEndTime = now + DEMOTION_MS;
  }

  /** `busyMs` is the time for which the peer refuses requests. */
  recordFailure(now: number, busyMs?: number): void {
    if (busyMs !== undefined) this.busyEndTime = now + Math.min(busyMs, DEMOTION_MS);
    // Concurrent requests that fail together count once.
    if (this.demotionEndTime <= now) this.failureCount++;
    this.demotionEndTime = now + DEMOTION_MS;
  }
}
