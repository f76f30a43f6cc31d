// Decides which peers the queries of one client ask, probe and cancel. It does no I/O and reads no clock:
// `step` takes the time and an event, and returns actions. Times are values of `performance.now()`.
import { type Attempt, FLIGHT_SIZE } from './attempt.js';
import { Budget } from './budget.js';
import { STATUS_OK } from './connection.js';
import { Downlink } from './downlink.js';
import type { Action, Event } from './events.js';
import type { PeerTable } from './peer-table.js';
import type { QueryState, SharedState } from './query-state.js';

/** The state machine of one client. It applies the events that affect several queries, which share one downlink. */
export class Scheduler implements SharedState {
  readonly downlink = new Downlink();
  readonly budget: Budget;
  readonly #queries = new Set<QueryState>();

  /** `drawRandom` returns a number from 0 to below 1. */
  constructor(readonly peers: PeerTable, drawRandom: () => number = Math.random) {
    this.budget = new Budget(drawRandom);
  }

  step(now: number, event: Event): Action[] {
    switch (event.type) {
      case 'probeRequested':
        return this.peers.startProbe(event.peer, event.startTime, now);
      case 'probeAnswered':
        this.peers.recordProbeAnswer(event.peer, now);
        return [];
      case 'probeFailed':
        return this.peers.recordProbeFailure(event.peer, now, event.busyMs);
      case 'forgeryProven':
        return this.peers.banPeer(event.peer, now);
      case 'started':
        this.#queries.add(event.query);
        break;
      case 'received':
        this.#recordBytes(now, event.query, event.attempt, event.byteCount, event.firstIndex);
        break;
      case 'answered':
        if (event.status === STATUS_OK) this.#deferLaterAttempts(now, event.query, event.attempt);
        break;
      case 'verificationEnded':
        this.#recordLocalDelay(now, event.query, event.durationMs);
        break;
      case 'ended':
        if (event.outcome === 'result') this.#recordSuccess(now, event.query);
        this.#queries.delete(event.query);
        break;
    }
    return event.query.step(now, event);
  }

  isBehindVerification({ clock }: QueryState): boolean {
    return [...this.#queries].some((other) =>
      other.verificationCount > 0 && this.downlink.canWaitBehind(clock.startTime, other.clock.startTime));
  }

  /** Returns the queries that can wait behind `query`, itself included. */
  #listFollowers(query: QueryState): QueryState[] {
    const { startTime } = query.clock;
    return [...this.#queries].filter(({ clock }) => this.downlink.canWaitBehind(clock.startTime, startTime));
  }

  #recordBytes(now: number, query: QueryState, attempt: Attempt, byteCount: number, firstIndex: number): void {
    const followers = this.#listFollowers(query);
    if (attempt.firstByteTime === undefined) for (const racer of query.attempts.values()) racer.raceSize = 0;
    const waiting = followers.filter((other) => other !== query).flatMap(({ attempts }) => [...attempts.values()]);
    attempt.recordBytes(byteCount, waiting, now);
    // Sending the same bytes again is no progress.
    const { progressSizes } = query.clock;
    if (attempt.receivedSize < (progressSizes.get(firstIndex) ?? 0) + FLIGHT_SIZE / this.downlink.streamCount) return;
    progressSizes.set(firstIndex, attempt.receivedSize);
    for (const { clock } of followers) clock.progressTime = now;
  }

  /** Later requests may wait behind `answered` on a slow link, where a hedge would only lengthen the queue. */
  #deferLaterAttempts(now: number, query: QueryState, answered: Attempt): void {
    for (const { attempts } of [...this.#queries].filter((other) => other !== query)) {
      for (const attempt of attempts.values()) if (attempt.startTime >= answered.startTime) attempt.deferFirstByte(now);
    }
  }

  /** Responses are not read while the thread verifies, so that time counts against no peer and toward no timeout. */
  #recordLocalDelay(now: number, query: QueryState, durationMs: number): void {
    for (const { clock, attempts } of this.#listFollowers(query)) {
      clock.progressTime = Math.min(clock.progressTime + durationMs, now);
      for (const attempt of attempts.values()) attempt.recordLocalDelay(durationMs, now);
    }
  }

  #recordSuccess(now: number, query: QueryState): void {
    this.budget.recordSuccess();
    // The response may have been too short to count as progress, although other queries waited behind it.
    for (const { clock } of this.#listFollowers(query)) clock.queueTime = now;
  }
}
