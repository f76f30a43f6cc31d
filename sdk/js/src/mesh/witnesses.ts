import type { Key } from '../key.js';
import type { Anchor } from '../verify/anchor.js';
import type { Piece } from '../verify/reply.js';
import type { Query } from './operation.js';
import type { QueryBuilder } from './query.js';
import { runWithRenewableTimeout } from './renewable-timer.js';
import { raceSignal } from './timeout.js';
import type { CheckpointTracker } from './view.js';

type Observer = Query<unknown>['onTrace'];

/** The parts of a client that a `WitnessCollector` works with. */
interface ClientParts {
  anchor: Anchor;
  queries: QueryBuilder;
  checkpoints: CheckpointTracker;
  entryCount: number;
  runQuery: (query: Query<true>, signal: AbortSignal) => Promise<true>;
}

/** A holder may withhold the checkpoint that has replaced its block, so other peers get the time to show theirs. */
export class WitnessCollector {
  /** Whether a fetch asks for checkpoints beside its piece. The replies of concurrent fetches witness each other. */
  #isAskingEarly = false;

  constructor(private readonly client: ClientParts) {}

  /**
   * Returns the result of `fetchPiece`, and waits for witnesses if that is a non-final block by number.
   * They are asked at once if the newest known checkpoint predicts such a block, which saves a round trip.
   */
  async fetchWithWitnesses({ block }: Key, fetchPiece: () => Promise<Piece>, signal: AbortSignal, onTrace: Observer): Promise<Piece> {
    if (typeof block !== 'number') return fetchPiece();
    const { anchor, queries, checkpoints, entryCount, runQuery } = this.client;
    const startTime = performance.now();
    const controller = new AbortController();
    const hasWitnesses = (): true | undefined => queries.hasRecentWitnesses(startTime, entryCount) || undefined;
    const askWitnesses = (): Promise<true> => {
      // The client's own timeout may be shorter, and would discard the verified block.
      const query = { ...queries.buildCheckpointQuery(anchor, hasWitnesses, onTrace), timeoutMs: Infinity };
      return runQuery(query, AbortSignal.any([signal, controller.signal]));
    };
    const fetching = fetchPiece(); // It starts first, so that it gets the best peer.
    const mayBePending = block >= (checkpoints.getView()?.checkpoint.size ?? Infinity);
    const asking = mayBePending && !this.#isAskingEarly && !hasWitnesses() ? this.#askEarly(askWitnesses) : undefined;
    try {
      const piece = await fetching;
      if (!piece.finalized && !hasWitnesses()) await this.#waitForWitnesses(asking ?? askWitnesses(), signal);
      return piece;
    } finally {
      controller.abort();
    }
  }

  /** The result need not be awaited. */
  #askEarly(askWitnesses: () => Promise<true>): Promise<true> {
    this.#isAskingEarly = true;
    const asking = askWitnesses();
    void Promise.allSettled([asking]).then(() => (this.#isAskingEarly = false));
    return asking;
  }

  /** After the timeout, the holder's word suffices. */
  async #waitForWitnesses(asking: Promise<true>, signal: AbortSignal): Promise<void> {
    await runWithRenewableTimeout(this.client.queries.getWitnessTimeoutMs(), [signal], (waitSignal) =>
      raceSignal(asking, waitSignal).catch((error: unknown) => {
        if (signal.aborted || !waitSignal.aborted) throw error;
      }));
  }
}
