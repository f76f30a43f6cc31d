/** A check that is late by `PAUSE_LATENESS_MS` shows a pause of the event loop, so every pause of 0.5 s is detected. */
const CHECK_INTERVAL_MS = 200;
const PAUSE_LATENESS_MS = 300;
/** Bounds the duration of a timer on a host that is always late. */
const MAX_RENEWAL_COUNT = 2;

/** A timeout for replies, which a paused event loop cannot handle. It restarts after a pause, up to `MAX_RENEWAL_COUNT` times. */
export class RenewableTimer {
  #endTime: number;
  #checkTime = performance.now();
  #renewalCount = 0;
  #isStopped = false;
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(private readonly durationMs: number, private readonly onExpiry?: () => void) {
    this.#endTime = this.#checkTime + durationMs;
    this.#checkExpiry();
  }

  /** Returns a value of `performance.now()`. It checks for a pause, because other callbacks may precede the late timer. */
  getEndTime(): number {
    this.#checkExpiry();
    return this.#endTime;
  }

  /** Cancels `onExpiry` and further renewals. */
  stop(): void {
    this.#isStopped = true;
    clearTimeout(this.#timer);
  }

  #checkExpiry(): void {
    if (this.#isStopped) return;
    clearTimeout(this.#timer);
    const now = performance.now();
    if (now - this.#checkTime >= PAUSE_LATENESS_MS && this.#renewalCount++ < MAX_RENEWAL_COUNT) this.#endTime = now + this.durationMs;
    this.#checkTime = Math.min(now + CHECK_INTERVAL_MS, this.#endTime);
    this.#isStopped = now >= this.#endTime;
    if (this.#isStopped) this.onExpiry?.();
    else this.#timer = setTimeout(() => this.#checkExpiry(), Math.ceil(this.#checkTime - now));
  }
}

/** Like `runWithTimeout`, but with a `RenewableTimer`. */
export async function runWithRenewableTimeout<T>(timeoutMs: number, parents: AbortSignal[], task: (signal: AbortSignal) => Promise<T>): Promise<T> {
  const controller = new AbortController();
  const timer = new RenewableTimer(timeoutMs, () => controller.abort());
  try {
    return await task(AbortSignal.any([controller.signal, ...parents]));
  } finally {
    timer.stop();
    controller.abort();
  }
}
