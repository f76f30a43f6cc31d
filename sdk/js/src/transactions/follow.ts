import type { NuvolaClient } from '../client.js';
import type { Piece } from '../verify/reply.js';

/** Yields the newest head whenever the consumer is ready and there is a new one, until `signal` aborts. */
export async function* followHeads(
  client: NuvolaClient, signal: AbortSignal, onError?: (error: unknown) => void,
): AsyncGenerator<Piece> {
  const pending: Piece[] = [];
  let wake = (): void => undefined;
  const unsubscribe = client.subscribeHeads((head) => {
    pending[0] = head;
    wake();
  }, { onError });
  signal.addEventListener('abort', () => wake());
  try {
    while (!signal.aborted) {
      const head = pending.pop();
      if (head) yield head;
      else await new Promise<void>((resolve) => (wake = resolve));
    }
  } finally {
    unsubscribe();
  }
}
