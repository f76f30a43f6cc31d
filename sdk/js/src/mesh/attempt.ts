// Judges the progress of requests. It does no I/O, and times are values of `performance.now()`.
import type { Peer } from './peer.js';

/** The time to the first byte until a peer has answered: about three round trips. */
const INITIAL_LATENCY_MS = 200;
/** A live peer gets twice the mean latency to fetch. The upper bound leaves time for two hedges within 2 s. */
const MIN_HEDGE_DELAY_MS = 150;
const MAX_HEDGE_DELAY_MS = 600;
/** The weight of a latency sample, as in RFC 6298. */
const LATENCY_GAIN = 1 / 8;
/** In bytes per millisecond: a weak cellular link. */
const INITIAL_RATE = 200;
/** A slower sample lowers the rate by at most this factor, because its peer may be the bottleneck. */
const RATE_DECAY = 0.75;
/** A response is slow below this fraction of its share of the downlink. */
const MIN_RATE_FRACTION = 1 / 4;
/** A rate is measured over at least this many timeouts, which outlasts the recovery of a lost packet. */
const WINDOW_TIMEOUT_COUNT = 2;
/** Bounds the delay that a peer can cause with bytes that do not verify, or with answers to other requests. */
const MAX_DEFERRAL_MS = 1200;
/** A peer that takes at most this many times as long as the fastest is equally near. */
const OUTRUN_FACTOR = 1.1;
/** A node searches this long for an unknown hash. */
const MAX_LOOKUP_MS = 3000;
/** The rest of a response this short is already in flight, so canceling its duplicates saves nothing. */
const IN_FLIGHT_SIZE = 16 << 10;

/** What the fetches of one client have measured. */
export class Downlink {
  /** The recent peak of all responses together, in bytes per millisecond. */
  rate = INITIAL_RATE;
  /** The number of responses that are arriving. */
  streamCount = 0;
  #latencyMs = INITIAL_LATENCY_MS;

  getHedgeDelayMs(): number {
    return Math.min(Math.max(2 * this.#latencyMs, MIN_HEDGE_DELAY_MS), MAX_HEDGE_DELAY_MS);
  }

  recordLatency(sampleMs: number): void {
    this.#latencyMs += LATENCY_GAIN * (Math.min(sampleMs, MAX_HEDGE_DELAY_MS) - this.#latencyMs);
  }

  recordStreamRate(rate: number): void {
    this.rate = Math.max(rate * this.streamCount, this.rate * RATE_DECAY);
  }
}

/** One request of a query. */
export class Attempt {
  readonly controller = new AbortController();
  isOverdue = false;
  receivedSize = 0;
  firstByteTime: number | undefined;

  #answerDeadline: number;
  #lastByteTime: number | undefined;
  /** The peer's claim, once its manifest has verified. */
  #size = Infinity;
  #verifiedTime = 0;
  /** The rate in the last window. */
  #rate: number | undefined;
  #window = { startTime: 0, startSize: 0 };
  #backoff = 1;
  /** True from an overdue window until the attempt beats another. */
  #isChallenged = false;

  /** No answer is expected before `startTime`, which is in the future for a long poll. */
  constructor(readonly peer: Peer, readonly startTime: number, private readonly hedgeDelayMs: number, private readonly downlink: Downlink) {
    this.#answerDeadline = startTime + peer.getTimeoutMs(startTime);
  }

  recordBytes(byteCount: number, now: number): void {
    this.receivedSize += byteCount;
    this.#lastByteTime = now;
    if (this.firstByteTime !== undefined) return;
    this.firstByteTime = this.#verifiedTime = now;
    this.#window = { startTime: now, startSize: this.receivedSize };
    this.isOverdue = false;
    this.downlink.streamCount++;
  }

  recordVerification(size: number, now: number): void {
    this.#size = size;
    this.#verifiedTime = now;
  }

  hasManifest(): boolean {
    return this.#size < Infinity;
  }

  /** Returns the time without bytes that neither the peer's fetch nor verification explains. */
  getSilenceMs(now: number): number {
    if (this.#lastByteTime === undefined) return now - this.startTime - (this.peer.isLive(this.startTime) ? MAX_LOOKUP_MS : 0);
    return this.receivedSize < this.#size ? now - this.#lastByteTime : 0;
  }

  /** Returns when `checkProgress` is due. */
  getCheckTime(): number {
    const { peer, startTime, hedgeDelayMs } = this;
    if (this.firstByteTime !== undefined) {
      return this.#window.startTime + this.#backoff * Math.max(hedgeDelayMs, WINDOW_TIMEOUT_COUNT * peer.getTimeoutMs(this.firstByteTime));
    }
    if (!peer.isLive(startTime)) return this.#answerDeadline;
    return Math.min(Math.max(startTime + (peer.roundTripMs ?? 0), peer.lastReceiveTime), startTime + MAX_DEFERRAL_MS) + hedgeDelayMs;
  }

  /** Updates `isOverdue`. `isOutrun` means that another peer has answered before this one of unknown distance. */
  checkProgress(now: number, isOutrun: boolean): void {
    const { downlink } = this;
    if (isOutrun) this.#answerDeadline = Math.min(this.#answerDeadline, this.startTime + OUTRUN_FACTOR * (now - this.startTime));
    if (this.firstByteTime === undefined) {
      this.isOverdue = now >= this.getCheckTime();
    } else if (now >= this.getCheckTime()) {
      const windowSize = this.receivedSize - this.#window.startSize;
      this.#rate = windowSize / (now - this.#window.startTime);
      this.#window = { startTime: now, startSize: this.receivedSize };
      const isSlow = this.#rate * downlink.streamCount < MIN_RATE_FRACTION * downlink.rate && this.#size - this.receivedSize > windowSize;
      this.isOverdue = isSlow || Math.min(now - this.#verifiedTime, this.#estimateRemainingMs()) >= this.#backoff * downlink.streamCount * MAX_DEFERRAL_MS;
      this.#isChallenged ||= this.isOverdue;
      if (windowSize > 0) downlink.recordStreamRate(this.#rate);
    }
  }

  /** Returns the attempts that would only duplicate the bytes of the one that is expected to finish first. */
  static selectDuplicates(attempts: Attempt[]): Attempt[] {
    const [leader] = attempts.filter((attempt) => attempt.hasManifest()).sort((a, b) => a.#estimateRemainingMs() - b.#estimateRemainingMs());
    if (!leader || leader.#size - leader.receivedSize <= IN_FLIGHT_SIZE) return [];
    // An assumed rate does not beat a measured one, and an overdue attempt beats only measured ones.
    const duplicates = attempts.filter((attempt) => attempt !== leader && (attempt.#rate === undefined ? !leader.isOverdue : leader.#rate !== undefined));
    if (leader.#isChallenged && duplicates.length > 0 && leader.#rate) {
      // The hedge was no faster, so the downlink is the limit.
      leader.isOverdue = leader.#isChallenged = false;
      leader.#backoff *= 2;
      leader.downlink.rate = leader.#rate * leader.downlink.streamCount;
    }
    return duplicates;
  }

  #estimateRemainingMs(): number {
    return Math.max(this.#size - this.receivedSize, 1) / (this.#rate ?? this.downlink.rate);
  }
}
