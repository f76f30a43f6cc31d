import { SAMPLE_GAIN } from './peer.js';

/** The time to the first byte until a peer has answered: about three round trips. */
const INITIAL_LATENCY_MS = 200;
/** A live peer gets twice the mean latency to fetch, and at least this long. */
export const MIN_HEDGE_DELAY_MS = 150;
/** Bounds the delay that a peer can cause with bytes that do not verify, or with answers to other requests. */
export const MAX_DEFERRAL_MS = 1200;
/** In bytes per millisecond: a weak cellular link. */
const INITIAL_RATE = 200;
/** A slower sample lowers the rate by at most this factor, because its peers may be the bottleneck. */
const RATE_DECAY = 0.75;

/** What the fetches of one client have measured. Times are values of `performance.now()`. */
export class Downlink {
  /** The recent peak of all `streamCount` arriving responses together, in bytes per millisecond. */
  rate = INITIAL_RATE;
  streamCount = 0;
  #latencyMs = INITIAL_LATENCY_MS;
  #window = { startTime: -Infinity, size: 0 };

  getHedgeDelayMs(): number {
    return Math.max(2 * this.#latencyMs, MIN_HEDGE_DELAY_MS);
  }

  /** Reports whether a request of `startTime` can wait behind another. A much earlier one cannot, or steady traffic would defer it forever. */
  canWaitBehind(startTime: number, otherStartTime: number): boolean {
    return otherStartTime - startTime <= this.getHedgeDelayMs();
  }

  recordLatency(sampleMs: number): void {
    this.#latencyMs += SAMPLE_GAIN * (Math.min(sampleMs, MAX_DEFERRAL_MS / 2) - this.#latencyMs);
  }

  /** Lowers the rate only while a response continues, because an idle link shows nothing. */
  recordBytes(byteCount: number, isContinued: boolean, now: number): void {
    if (now - this.#window.startTime >= this.getHedgeDelayMs()) {
      this.#window = { startTime: now, size: 0 };
      if (isContinued) this.rate *= RATE_DECAY;
    }
    this.#window.size += byteCount;
    this.rate = Math.max(this.rate, this.#window.size / this.getHedgeDelayMs());
  }
}
