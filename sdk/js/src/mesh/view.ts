// Judges the age of checkpoints, by the rules of view.go in the Go package fetch.
import { type Checkpoint, isNewer } from '../verify/checkpoint.js';

/** The age of the oldest block that a checkpoint can omit at its own time: 60 s until it is pending, and 14 s of signer lag. */
const MAX_OMITTED_AGE_MS = 74_000;
/** The age up to which a checkpoint omits only blocks under 2 minutes old. */
const MAX_CHECKPOINT_AGE_MS = 120_000 - MAX_OMITTED_AGE_MS;
/** How far a checkpoint may be dated after the wall clock: 30 s for a slow clock, and 10 s by which signers let a bridge postdate it. */
const MAX_CLOCK_LAG_MS = 40_000;
/** The monotonic clock may run this much faster than the signers' clocks. */
const MAX_CLOCK_RATE = 1.01;
/** This many peers, the latest to answer, determine the median clock. */
const MAX_CLOCK_COUNT = 16;
/** Keeps the drift of the monotonic clock out of a reading. */
const CLOCK_LIFETIME_MS = 60 * 60_000;

const formatSeconds = (durationMs: number): string => `${Math.round(durationMs / 1000)} s`;

/** The newest checkpoint that a client has seen, with the evidence of its age at one instant. */
export class View {
  /** `minAgeMs` is a lower bound of the age that does not depend on the wall clock. `peerAgeMs` is the age by the median of the peers' clocks, or 0. */
  constructor(readonly checkpoint: Checkpoint, readonly wallClockAgeMs: number, readonly minAgeMs: number, readonly peerAgeMs: number) {}

  /** Returns how long before the newest checkpoint another was signed. */
  getLagMs({ time }: Checkpoint): number {
    return this.checkpoint.time - time;
  }

  /** Reports whether `checkpoint` is known to be at most `maxAgeMs` old. */
  isWithinAge(checkpoint: Checkpoint, maxAgeMs: number): boolean {
    return this.wallClockAgeMs >= -MAX_CLOCK_LAG_MS && Math.max(this.wallClockAgeMs, this.minAgeMs, this.peerAgeMs) + this.getLagMs(checkpoint) <= maxAgeMs;
  }

  /** Reports whether `checkpoint` can tell which blocks exist. */
  isFresh(checkpoint = this.checkpoint): boolean {
    return this.isWithinAge(checkpoint, MAX_CHECKPOINT_AGE_MS);
  }

  /** Says why the view is not fresh. */
  explainStaleness(): string {
    if (this.wallClockAgeMs < -MAX_CLOCK_LAG_MS) {
      return `this device's clock is slow: the newest checkpoint is dated ${formatSeconds(-this.wallClockAgeMs)} after it, so its age is unknown`;
    }
    const age = formatSeconds(Math.max(this.wallClockAgeMs, this.minAgeMs, this.peerAgeMs));
    const alternative = Math.max(this.minAgeMs, this.peerAgeMs) > MAX_CHECKPOINT_AGE_MS ? '' : ", or this device's clock is fast";
    return `the newest checkpoint is ${age} old, above the limit of ${formatSeconds(MAX_CHECKPOINT_AGE_MS)}: `
      + `publishing has stopped after ${this.checkpoint.committedCount} blocks${alternative}`;
  }
}

/** Keeps the newest valid checkpoint of all fetches. */
export class CheckpointTracker {
  /** `signedBy` is an instant of the monotonic clock by which `checkpoint` had been signed. */
  #newest: { checkpoint: Checkpoint; signedBy: number } | undefined;
  /** One reading for each peer, oldest first. */
  #clocks: { url: string; clock: number; receiveTime: number }[] = [];

  /** `now` is the wall clock, in Unix milliseconds. */
  constructor(readonly now: () => number, private readonly signers: Pick<Checkpoint, 'signerGeneration'>) {}

  observeCheckpoint(checkpoint: Checkpoint): void {
    const previous = this.#newest;
    if (previous && !isNewer(checkpoint, previous.checkpoint)) return;
    const inherited = previous?.checkpoint.signerGeneration === checkpoint.signerGeneration ? previous.signedBy + (checkpoint.time - previous.checkpoint.time) * MAX_CLOCK_RATE : Infinity;
    this.#newest = { checkpoint, signedBy: Math.min(performance.now(), inherited) };
  }

  /** Notes the wall clock that a peer reports. It exposes a stale checkpoint to a device whose own is slow, and never lowers an age. */
  observeClock(url: string, clock: number | undefined): void {
    if (clock) this.#clocks = [...this.#clocks.filter((reading) => reading.url !== url), { url, clock, receiveTime: performance.now() }].slice(-MAX_CLOCK_COUNT);
  }

  /** Returns undefined until the current signers have shown a checkpoint. */
  getView(): View | undefined {
    const newest = this.#newest;
    if (newest?.checkpoint.signerGeneration !== this.signers.signerGeneration) return undefined;
    const [now, { time }] = [performance.now(), newest.checkpoint];
    const peerAges = this.#clocks.filter(({ receiveTime }) => now - receiveTime <= CLOCK_LIFETIME_MS).map(({ clock, receiveTime }) => clock + now - receiveTime - time).sort((a, b) => a - b);
    return new View(newest.checkpoint, this.now() - time, now - newest.signedBy, peerAges[(peerAges.length - 1) >> 1] ?? 0);
  }
}
