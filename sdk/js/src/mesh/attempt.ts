// Judges the progress of requests. It does no I/O, and times are values of `performance.now()`.
import { type Peer, SAMPLE_GAIN } from './peer.js';

/** The time to the first byte until a peer has answered: about three round trips. */
const INITIAL_LATENCY_MS = 200;
/** A live peer gets twice the mean latency to fetch, and at least this long. */
const MIN_HEDGE_DELAY_MS = 150;
/** In bytes per millisecond: a weak cellular link. */
const INITIAL_RATE = 200;
/** A slower sample lowers the rate by at most this factor, because its peer may be the bottleneck. */
const RATE_DECAY = 0.75;
/** A response is slow below this fraction of its share of the downlink. */
const MIN_RATE_FRACTION = 1 / 4;
/** A rate is measured over at least this many timeouts, which outlasts the recovery of a lost packet. */
const WINDOW_TIMEOUT_COUNT = 2;
/** A loss pauses all responses of a connection, for up to this many timeouts if they fill the queue. */
const PAUSE_TIMEOUT_COUNT = 6;
/** Bounds the delay that a peer can cause with bytes that do not verify, or with answers to other requests. */
export const MAX_DEFERRAL_MS = 1200;
/** A peer that takes at most this many times as long as the fastest is equally near. */
const OUTRUN_FACTOR = 1.1;
/** A node searches this long for a piece whose owners are silent. */
const MAX_LOOKUP_MS = 3000;
/** A connection that delivers nothing for this long is broken. It covers a full queue of 1 s and two retransmissions. */
export const SILENCE_TIMEOUT_MS = 4000;
/** About one initial congestion window. Less is no progress, and a shorter rest of a response is already in flight. */
export const FLIGHT_SIZE = 16 << 10;

/** `queuedTime` is when a running fetch last waited behind another, and `progressTime` when its timeout last restarted. */
type FetchTimes = Record<'startTime' | 'queuedTime' | 'progressTime', number>;

/** What the fetches of one client have measured. */
export class Downlink {
  /** The recent peak of all responses together, in bytes per millisecond. */
  rate = INITIAL_RATE;
  /** The number of responses that are arriving. */
  streamCount = 0;
  receivedSize = 0;
  readonly fetches = new Set<FetchTimes>();
  #latencyMs = INITIAL_LATENCY_MS;

  getHedgeDelayMs(): number {
    return Math.max(2 * this.#latencyMs, MIN_HEDGE_DELAY_MS);
  }

  recordLatency(sampleMs: number): void {
    this.#latencyMs += SAMPLE_GAIN * (Math.min(sampleMs, MAX_DEFERRAL_MS / 2) - this.#latencyMs);
  }

  /** Returns the fetches that can wait behind one of `startTime`. A much earlier one cannot, or steady traffic would defer it forever. */
  listFollowers(startTime: number): FetchTimes[] {
    return [...this.fetches].filter((other) => other.startTime + this.getHedgeDelayMs() >= startTime);
  }
}

/** One request of a query. */
export class Attempt {
  readonly controller = new AbortController();
  /** `isSlow` judges the response alone. `isOverdue` adds that the client's other fetches do not explain it. */
  isSlow = false;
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
  /** The bytes that the attempt, its peer and the downlink had received at the start of the window. */
  #window = { time: 0, own: 0, peer: 0, link: 0 };
  #backoff = 1;

  /** No answer is expected before `startTime`, which is in the future for a long poll. */
  constructor(readonly peer: Peer, readonly startTime: number, private readonly downlink: Downlink) {
    this.#answerDeadline = startTime + peer.getTimeoutMs(startTime);
  }

  recordBytes(byteCount: number, now: number): void {
    this.receivedSize += byteCount;
    this.peer.receivedSize += byteCount;
    this.downlink.receivedSize += byteCount;
    this.#lastByteTime = now;
    if (this.firstByteTime !== undefined) return;
    this.firstByteTime = this.#verifiedTime = now;
    this.#startWindow(now);
    this.isSlow = this.isOverdue = false;
    this.downlink.streamCount++;
  }

  recordVerification(size: number, now: number): void {
    this.#size = size;
    this.#verifiedTime = now;
  }

  isDistanceUnknown(): boolean {
    return this.peer.roundTripMs === undefined && !this.peer.isLive(this.startTime);
  }

  /** Returns the time without bytes that neither the peer's fetch nor verification explains. */
  getSilenceMs(now: number): number {
    if (this.#lastByteTime === undefined) return now - this.startTime - (this.peer.isLive(this.startTime) ? MAX_LOOKUP_MS : 0);
    return this.receivedSize < this.#size ? now - this.#lastByteTime : 0;
  }

  /** Returns until when the bytes that another fetch received at `queuedTime` explain a delay. A probe's answer passes any queue soon. */
  getDeferralEndTime(queuedTime: number): number {
    const endTime = queuedTime + Math.max(this.peer.getTimeoutMs(this.startTime), MIN_HEDGE_DELAY_MS) * Math.min(1 + this.downlink.streamCount * this.peer.activeCount, PAUSE_TIMEOUT_COUNT);
    return this.peer.isLive(this.startTime) ? endTime : Math.min(endTime, this.#answerDeadline + this.downlink.streamCount * MAX_DEFERRAL_MS);
  }

  /** Returns when `checkProgress` is due. */
  getCheckTime(): number {
    const [{ peer, startTime }, hedgeDelayMs] = [this, this.downlink.getHedgeDelayMs()];
    if (this.firstByteTime !== undefined) return this.#window.time + this.#backoff * Math.max(hedgeDelayMs, WINDOW_TIMEOUT_COUNT * peer.getTimeoutMs(this.firstByteTime));
    if (!peer.isLive(startTime)) return this.#answerDeadline;
    return Math.min(Math.max(startTime + (peer.roundTripMs ?? 0), peer.lastReceiveTime), startTime + MAX_DEFERRAL_MS) + hedgeDelayMs;
  }

  /** Updates `isSlow` and `isOverdue`. `isOutrun` means that another peer has answered since the request. */
  checkProgress(now: number, isOutrun: boolean, queuedTime: number): void {
    const { downlink } = this;
    if (isOutrun && this.isDistanceUnknown()) this.#answerDeadline = Math.min(this.#answerDeadline, this.startTime + OUTRUN_FACTOR * (now - this.startTime));
    if (this.firstByteTime === undefined) {
      this.isSlow = now >= this.getCheckTime();
    } else if (now >= this.getCheckTime()) {
      const [start, durationMs] = [this.#window, now - this.#window.time];
      this.#startWindow(now);
      const windowSize = this.receivedSize - start.own;
      this.#rate = windowSize / durationMs;
      if (windowSize > 0) downlink.rate = Math.max((downlink.receivedSize - start.link) / durationMs, downlink.rate * RATE_DECAY);
      // A connection interleaves its responses in large frames, so the window of one may be empty.
      const meanSize = Math.max(windowSize, (this.peer.receivedSize - start.peer) / Math.min(this.peer.activeCount || 1, downlink.streamCount));
      const isBelowShare = (meanSize / durationMs) * downlink.streamCount < MIN_RATE_FRACTION * downlink.rate && this.#size - this.receivedSize > windowSize;
      this.isSlow = isBelowShare || Math.min(now - this.#verifiedTime, this.#estimateRemainingMs()) >= this.#backoff * downlink.streamCount * MAX_DEFERRAL_MS;
    }
    this.isOverdue = this.isSlow && (this.isOverdue || now >= this.getDeferralEndTime(queuedTime));
  }

  /** Returns the attempts that would only duplicate the bytes of the one that is expected to finish first. */
  static selectDuplicates(attempts: Attempt[]): Attempt[] {
    const [leader] = attempts.filter((attempt) => attempt.#size < Infinity).sort((a, b) => a.#estimateRemainingMs() - b.#estimateRemainingMs());
    if (!leader || leader.#size - leader.receivedSize <= FLIGHT_SIZE) return [];
    // An assumed rate does not beat a measured one, and an overdue attempt beats only measured ones.
    const duplicates = attempts.filter((attempt) => attempt !== leader && (attempt.#rate === undefined ? !leader.isOverdue : leader.#rate !== undefined));
    if (leader.#rate && duplicates.some(({ startTime }) => startTime > (leader.firstByteTime ?? 0))) {
      // The hedge was no faster, so the downlink is the limit.
      leader.isSlow = leader.isOverdue = false;
      leader.#backoff *= 2;
      leader.downlink.rate = leader.#rate * leader.downlink.streamCount;
    }
    return duplicates;
  }

  #startWindow(time: number): void {
    this.#window = { time, own: this.receivedSize, peer: this.peer.receivedSize, link: this.downlink.receivedSize };
  }

  #estimateRemainingMs(): number {
    return Math.max(this.#size - this.receivedSize, 1) / (this.#rate ?? this.downlink.rate);
  }
}
