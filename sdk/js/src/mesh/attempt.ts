// Judges the progress of requests. It does no I/O, and times are values of `performance.now()`.
//
// A request is overdue after its deadline. Received bytes extend that by a multiple of their time on
// the downlink, up to one pause from now. One rule thus covers stalls, slow peers and the client's own queue.
// While other responses arrive, a probe must first show that the connection still delivers.
import { type Downlink, MAX_DEFERRAL_MS, MIN_HEDGE_DELAY_MS } from './downlink.js';
import { isEntry, NEW_CONNECTION_ROUND_TRIPS, type Peer } from './peer.js';

/** A response stays in time while it gets a quarter of its share of the downlink, or while those ahead of it use a quarter of the whole. */
const SLOWNESS_FACTOR = 4;
/** The recovery of a lost packet takes up to this many timeouts. */
const PAUSE_TIMEOUT_COUNT = 2;
/** A peer that takes at most this many times as long as the fastest is equally near. */
const OUTRUN_FACTOR = 1.1;
/** A node searches this long for a piece whose owners are silent. */
const MAX_LOOKUP_MS = 3000;
const TYPICAL_RESPONSE_SIZE = 128 << 10;
/** About one initial congestion window. Less is no progress, and a shorter rest of a response is already in flight. */
export const FLIGHT_SIZE = 16 << 10;
/** Slow start doubles the received bytes in each round trip, so a response of this multiple needs two more. */
const SLOW_START_FACTOR = 4;
/** A session takes over from an entry node whose round trip is this much longer. That pays for its own lookup. */
const MIN_TAKEOVER_GAIN_MS = 100;

/** One request of a query. */
export class Attempt {
  isOverdue = false;
  /** Whether the response comes from holders that the peer has named. */
  isReferred = false;
  receivedSize = 0;
  /** The bytes since the newest response of the query began. */
  raceSize = 0;
  firstByteTime: number | undefined;

  /** `answerDeadline` applies until the peer is live. Received bytes move `extendedDeadline`. */
  #answerDeadline: number;
  #extendedDeadline = 0;
  #lastByteTime: number | undefined;
  /** The peer's claim, once its manifest has verified. */
  #size = Infinity;
  #verifiedTime = 0;
  #backoff = 1;

  /** No answer is expected before `startTime`, which is in the future for a long poll. */
  constructor(readonly peer: Peer, readonly startTime: number, private readonly downlink: Downlink) {
    this.#answerDeadline = startTime + peer.getTimeoutMs(startTime);
  }

  /** `others` are the attempts of the queries that can wait behind this one. */
  recordBytes(byteCount: number, others: Attempt[], now: number): void {
    const { downlink } = this;
    downlink.recordBytes(byteCount, this.firstByteTime !== undefined, now);
    this.receivedSize += byteCount;
    this.raceSize += byteCount;
    this.#lastByteTime = this.peer.lastReceiveTime = now;
    if (this.firstByteTime === undefined) {
      downlink.streamCount++;
      this.firstByteTime = now;
      this.#restartDeadline(now);
    }
    this.#extendDeadline(this, SLOWNESS_FACTOR * downlink.streamCount * byteCount, now);
    for (const other of others) {
      // A later request explains a delay only if its own response lasts, as on a full link.
      if (!other.isOverdue && (downlink.canWaitBehind(other.startTime, this.startTime) || this.#hasShownRate(now))) other.#extendDeadline(this, SLOWNESS_FACTOR * byteCount, now);
    }
  }

  recordVerification(size: number, now: number): void {
    this.#size = size;
    this.#verifiedTime = now;
  }

  /** Records a delay or an error of the response against its peer. `busyMs` is as in `Peer.recordFailure`. */
  recordFailure(now: number, busyMs?: number): void {
    if (this.isReferred) this.peer.recordReferralFailure(now);
    else this.peer.recordFailure(now, busyMs);
  }

  /** Restarts the wait for a live peer's response. */
  deferFirstByte(now: number): void {
    if (this.isOverdue || this.firstByteTime !== undefined || !this.peer.isLive(this.startTime)) return;
    this.#extendedDeadline = Math.max(this.#extendedDeadline, now + this.downlink.getHedgeDelayMs());
  }

  /** Assumes the mean rate since the first byte. */
  estimateRemainingMs(now: number): number {
    const elapsedMs = now - (this.firstByteTime ?? now);
    return elapsedMs > 0 ? (elapsedMs * (this.#size - this.receivedSize)) / this.receivedSize : Infinity;
  }

  /** Credits time in which the client did not read. */
  recordLocalDelay(durationMs: number, now: number): void {
    if (this.isOverdue || !this.peer.isLive(this.startTime)) return;
    this.#extendedDeadline = Math.max(this.#extendedDeadline, Math.min(this.getDeadline() + durationMs, now + this.#getPauseMs(now)));
    this.#verifiedTime = Math.min(this.#verifiedTime + durationMs, now);
    this.#lastByteTime &&= Math.min(this.#lastByteTime + durationMs, now);
  }

  isDistanceUnknown(): boolean {
    return this.peer.roundTripMs === undefined && !this.peer.isLive(this.startTime);
  }

  /** Reports whether `session` would finish sooner than a far entry node, which has most of TCP's slow start ahead. */
  isSlowerThan(session: Peer, now: number): boolean {
    const { peer, startTime, firstByteTime = startTime } = this;
    // The answer to the peer's first probe may be queued behind the payload.
    const roundTripMs = peer.roundTripMs ?? (firstByteTime - startTime) / NEW_CONNECTION_ROUND_TRIPS;
    const isNearer = session.isLive(now) && (session.roundTripMs ?? Infinity) + MIN_TAKEOVER_GAIN_MS <= roundTripMs;
    const isInSlowStart = this.#size < Infinity && this.#size >= SLOW_START_FACTOR * Math.max(this.receivedSize, FLIGHT_SIZE);
    return isEntry(peer) && !isEntry(session) && isNearer && (this.firstByteTime === undefined || isInSlowStart);
  }

  /** Returns the time without bytes that neither the peer's fetch nor verification explains. */
  getSilenceMs(now: number): number {
    if (this.#lastByteTime === undefined) return now - this.startTime - (this.peer.isLive(this.startTime) ? MAX_LOOKUP_MS : 0);
    return this.receivedSize < this.#size ? now - this.#lastByteTime : 0;
  }

  getDeadline(): number {
    const { peer, startTime } = this;
    if (this.firstByteTime !== undefined) return this.#extendedDeadline;
    const lookupTime = Math.min(Math.max(startTime + (peer.roundTripMs ?? 0), peer.lastReceiveTime), startTime + MAX_DEFERRAL_MS);
    return Math.max(peer.isLive(startTime) ? lookupTime + this.downlink.getHedgeDelayMs() : this.#answerDeadline, this.#extendedDeadline);
  }

  /** Returns when the attempt is overdue. A silent connection may only be waiting behind the other responses. */
  getOverdueTime(): number {
    const [deadline, otherCount] = [this.getDeadline(), this.downlink.streamCount - Number(this.firstByteTime !== undefined)];
    return this.isOverdue || this.peer.lastReceiveTime > deadline ? deadline : deadline + (otherCount * TYPICAL_RESPONSE_SIZE) / this.downlink.rate;
  }

  /** Updates `isOverdue`, and reports whether that has just become true. `isOutrun` means that another peer has answered since the request. */
  checkProgress(now: number, isOutrun: boolean): boolean {
    if (isOutrun && this.isDistanceUnknown()) this.#answerDeadline = Math.min(this.#answerDeadline, this.startTime + OUTRUN_FACTOR * (now - this.startTime));
    const wasOverdue = this.isOverdue;
    this.isOverdue = now >= this.getOverdueTime();
    return this.isOverdue && !wasOverdue;
  }

  /**
   * Returns the attempts that would only duplicate the bytes of the one that is expected to finish first.
   * Several responses first race for a few round trips, and an overdue one keeps its hedges until they have raced.
   */
  static selectDuplicates(attempts: Attempt[], now: number): Attempt[] {
    const estimateDuration = (attempt: Attempt): number => Math.max(attempt.#size - attempt.receivedSize, 1) / attempt.raceSize;
    const racers = attempts.filter((attempt) => attempt.#size < Infinity).sort((a, b) => estimateDuration(a) - estimateDuration(b));
    const [leader] = racers;
    if (!leader || (racers.length > 1 && !racers.every((racer) => racer.#hasShownRate(now)))) return [];
    if (leader.isOverdue && leader.raceSize > 0 && racers.some(({ startTime }) => startTime > (leader.firstByteTime ?? 0))) {
      // The hedge was no faster, so the downlink is the limit.
      leader.#backoff *= 2;
      leader.#restartDeadline(now);
    }
    return leader.isOverdue || leader.#size - leader.receivedSize <= FLIGHT_SIZE ? [] : attempts.filter((attempt) => attempt !== leader);
  }

  #getPauseMs(now: number): number {
    return PAUSE_TIMEOUT_COUNT * Math.max(this.peer.getTimeoutMs(now), MIN_HEDGE_DELAY_MS);
  }

  #hasShownRate(now: number): boolean {
    return now - (this.firstByteTime ?? now) >= this.#getPauseMs(now);
  }

  #restartDeadline(now: number): void {
    this.isOverdue = false;
    this.#verifiedTime = now;
    this.#extendedDeadline = now + this.#backoff * this.#getPauseMs(now);
  }

  /** Credits bytes of `source`, unless its segments have stopped verifying. */
  #extendDeadline(source: Attempt, byteCount: number, now: number): void {
    if (!this.peer.isLive(this.startTime)) return; // The answer to a probe passes any queue soon.
    const verificationDeadline = source.#verifiedTime + source.#backoff * this.downlink.streamCount * MAX_DEFERRAL_MS;
    const startTime = Math.max(this.#extendedDeadline, Math.min(now, this.getDeadline()));
    this.#extendedDeadline = Math.max(startTime, Math.min(startTime + byteCount / this.downlink.rate, now + this.#getPauseMs(now), verificationDeadline));
  }
}
