// Lets verification share the page's thread.

/** Half a frame at 60 Hz. */
const SLICE_MS = 8;

/** A computation that yields wherever it can be paused. */
export type Task<T = void> = Generator<undefined, T>;

/** All tasks share one slice, because they may run in one turn of the event loop. */
let sliceStartTime = 0;

/** Uses a message, because a hidden tab's timers fire only once per second or minute. */
export async function yieldToEventLoop(): Promise<void> {
  const { port1, port2 } = new MessageChannel();
  await new Promise((resolve) => {
    port1.onmessage = resolve;
    port2.postMessage(undefined);
  });
  port1.close();
}

export async function runInSlices<T>(task: Task<T>, signal?: AbortSignal): Promise<T> {
  for (;;) {
    if (performance.now() - sliceStartTime >= SLICE_MS) {
      await yieldToEventLoop();
      signal?.throwIfAborted();
      sliceStartTime = performance.now();
    }
    const step = task.next();
    if (step.done) return step.value;
  }
}

export function runToEnd<T>(task: Task<T>): T {
  for (;;) {
    const step = task.next();
    if (step.done) return step.value;
  }
}

/** Runs one task for each element, in order, and can be paused between them. */
export function* mapTasks<T, R>(elements: readonly T[], createTask: (element: T, index: number) => Task<R>): Task<R[]> {
  const results: R[] = [];
  for (const [index, element] of elements.entries()) {
    results.push(yield* createTask(element, index));
    yield;
  }
  return results;
}
