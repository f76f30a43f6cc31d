import type { Key } from '../key.js';
import type { Anchor } from '../verify/anchor.js';
import type { Piece } from '../verify/reply.js';
import type { Query } from './operation.js';
import { MAX_WITNESS_AGE_MS, type QueryBuilder } from './query.js';
import { runWithRenewableTimeout } from './renewable-timer.js';
import { raceSignal } from './timeout.js';
import type { CheckpointTracker } from './view.js';

/** Witnesses are asked this long before a download is expected to end. They still count if it takes twice as long. */
const LEAD_TIME_MS = MAX_WITNESS_AGE_MS / 2;

type Observer = Query<unknown>['onTrace'];

/** The parts of a client that a `WitnessCollector` works with. */
interface ClientParts {
  anchor: Anchor;
  queries: QueryBuilder;
  checkpoints: CheckpointTracker;
  entryCount: number;
  runQuery: (query: Query<true>, signal: AbortSignal) => Promise<true>;
}

/** Asks for the checkpoints that one fetch needs. They count only if they are recent when its piece has arrived. */
class WitnessRequest {
  /** When the piece has arrived, or is expected to. */
  #arrivalTime = -Infinity;
  #running: { startTime: number; ended: Promise<true>; controller: AbortController } | undefined;

  constructor(
    private readonly client: ClientParts, private readonly signal: AbortSignal, private readonly onTrace: Observer,
  ) {}

  /** Returns undefined if there are enough witnesses for a piece of `arrivalTime`. The result need not be awaited. */
  askWitnesses(arrivalTime: number): Promise<true> | undefined {
    this.#arrivalTime = arrivalTime;
    if (this.#hasWitnesses()) return undefined;
    if (this.#running && this.#running.startTime >= arrivalTime - MAX_WITNESS_AGE_MS) return this.#running.ended;
    this.cancel();
    const { anchor, queries, runQuery } = this.client;
    const startTime = performance.now();
    const controller = new AbortController();
    const query = queries.buildCheckpointQuery(anchor, () => this.#hasWitnesses() || undefined, this.onTrace);
    // The client's own timeout may be shorter, and would discard the verified block.
    const ended = runQuery({ ...query, timeoutMs: Infinity }, AbortSignal.any([this.signal, controller.signal]));
    this.#running = { startTime, ended, controller };
    // A query that has failed keeps its error for the fetch. One that has succeeded may have counted older witnesses.
    void ended.then(() => this.#running?.ended === ended && (this.#running = undefined), () => undefined);
    return ended;
  }

  cancel(): void {
    this.#running?.controller.abort();
    this.#running = undefined;
  }

  #hasWitnesses(): boolean {
    return this.client.queries.hasRecentWitnesses(this.#arrivalTime, this.client.entryCount);
  }
}

/** A holder may withhold the checkpoint that has replaced its block, so other peers get the time to show theirs. */
export class WitnessCollector {
  /** Whether a fetch asks for checkpoints beside its piece. The replies of concurrent fetches witness each other. */
  #isAskingEarly = false;

  constructor(private readonly client: ClientParts) {}

  /**
   * Returns the result of `fetchPiece`, and waits for witnesses if that is a non-final block by number.
   * If the newest known checkpoint predicts such a block, they are asked at once, and again shortly
   * before a long download ends. That saves a round trip.
   */
  async fetchWithWitnesses(
    block: Key['block'], fetchPiece: (onEstimate?: Query<unknown>['onEstimate']) => Promise<Piece>,
    signal: AbortSignal, onTrace: Observer,
  ): Promise<Piece> {
    if (typeof block !== 'number') return fetchPiece();
    const request = new WitnessRequest(this.client, signal, onTrace);
    const askEarly = (remainingMs: number): void => {
      const mayBePending = block >= (this.client.checkpoints.getView()?.checkpoint.size ?? Infinity);
      if (!mayBePending || this.#isAskingEarly || remainingMs > LEAD_TIME_MS) return;
      const asking = request.askWitnesses(performance.now() + remainingMs);
      this.#isAskingEarly = asking !== undefined;
      void Promise.allSettled([asking]).then(() => asking && (this.#isAskingEarly = false));
    };
    const fetching = fetchPiece(askEarly); // It starts first, so that it gets the best peer.
    askEarly(0);
    try {
      const piece = await fetching;
      const asking = piece.finalized ? undefined : request.askWitnesses(performance.now());
      if (asking) await this.#waitForWitnesses(asking, signal);
      return piece;
    } finally {
      request.cancel();
    }
  }

  /** After the timeout, the holder's word suffices. */
  async #waitForWitnesses(asking: Promise<true>, signal: AbortSignal): Promise<void> {
    await runWithRenewableTimeout(this.client.queries.getWitnessTimeoutMs(), [signal], (waitSignal) =>
      raceSignal(asking, waitSignal).catch((error: unknown) => {
        if (signal.aborted || !waitSignal.aborted) throw error;
      }));
  }
}
