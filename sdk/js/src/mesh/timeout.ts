/**
 * Runs `task` with a signal that aborts with any of `parents`, after `timeoutMs`,
 * or when `task` has settled, which cancels the requests that it left running.
 */
export async function runWithTimeout<T>(timeoutMs: number, parents: (AbortSignal | undefined)[], task: (signal: AbortSignal) => Promise<T>): Promise<T> {
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), timeoutMs);
  try {
    return await task(AbortSignal.any([controller.signal, ...parents.filter((parent) => parent !== undefined)]));
  } finally {
    clearTimeout(timer);
    controller.abort();
  }
}

/** Resolves after `delayMs`, or when `signal` aborts. */
export async function waitForDelay(delayMs: number, signal: AbortSignal): Promise<void> {
  await runWithTimeout(delayMs, [signal], async (ended) => ended.aborted || new Promise((resolve) => ended.addEventListener('abort', resolve, { once: true })));
}

/** Settles like `promise`, unless `signal` aborts first. */
export function raceSignal<T>(promise: Promise<T>, signal: AbortSignal): Promise<T> {
  return new Promise((resolve, reject) => {
    const rejectWithReason = (): void => reject(signal.reason as Error);
    if (signal.aborted) rejectWithReason();
    signal.addEventListener('abort', rejectWithReason);
    void promise.then(resolve, reject).finally(() => signal.removeEventListener('abort', rejectWithReason));
  });
}
