import {
  describeError, LeaseExpiredError, OutsideAnchorError, RetiredSignersError, UnavailableError, VerificationError,
} from '../errors.js';
import type { Kind } from '../key.js';
import type { Attempt } from './attempt.js';
import { BusyError, type GatewayResponse, REPLY_STATUSES, STATUS_REFERRAL, type Transport } from './connection.js';
import { ManifestMismatchError, type PayloadObserver } from './download.js';
import type { Action, AttemptOutcome, Failure, QueryEvent } from './events.js';
import { FetchClock } from './fetch-clock.js';
import type { LeaseFollower } from './leases.js';
import type { Pool } from './pool.js';
import { type QueryLimits, QueryState, SUSPENSION_MS } from './query-state.js';
import { followReferral, HolderError, ResponseFault } from './referral.js';
import type { Progress } from './verdict.js';

/** One step of a fetch. */
export interface TraceEvent {
  /** The time since the request for `path` started. */
  elapsedMs: number;
  path: string;
  url: string;
  transport: Transport;
  /** `answered` is a valid response without the piece, and `rejected` one that failed verification. */
  step: 'asked' | AttemptOutcome;
  /** The reason of `rejected` and `failed`. Treat it as untrusted text. */
  detail?: string;
}

/** A valid response that may come from a cache and is too old to decide anything. */
export class StaleResponseError extends Error {}

/** A question that any peer can answer. */
export interface Query<T> extends QueryLimits {
  description: string;
  path: string;
  sizeLimit: number;
  /** Set if holders can send the payload in stripes. */
  stripedKind?: Kind;
  /** Returns the number of leading segments that the peer at `url` need not send. */
  findFirstMissing?: (url: string) => number;
  /** Reads, verifies and records a response. */
  acceptResponse: (
    url: string, response: GatewayResponse, firstIndex: number, observer: PayloadObserver,
  ) => Promise<void>;
  /** Set if the anchor trusts signers. */
  leases: LeaseFollower | undefined;
  /** Returns the result, throws the final error, or returns undefined to continue. */
  decideResult: (progress: Progress) => T | undefined;
  /** Returns the error with which the query ends without a result, if that is not `error`. */
  explainFailure?: (error: UnavailableError) => Error;
  /** Reports whether a result only leads to the next query of its fetch, which is no progress. */
  isIntermediate?: (result: T) => boolean;
  /** Gets an estimate of the time that a payload still needs, after each verified segment. */
  onEstimate?: (remainingMs: number) => void;
  onTrace: ((event: TraceEvent) => void) | undefined;
}

type RequestAction = Extract<Action, { type: 'sendRequest' }>;

function classifyError(error: unknown): Failure['kind'] {
  if (error instanceof RetiredSignersError) return 'outdated';
  if (error instanceof VerificationError) return error.isForged ? 'forged' : 'rejected';
  if (error instanceof OutsideAnchorError || error instanceof StaleResponseError) return 'outdated';
  return error instanceof ManifestMismatchError ? 'mismatch' : 'error';
}

function describeFailure(error: unknown, response: GatewayResponse | undefined): Failure {
  const kind = classifyError(error);
  return {
    kind,
    isIndirect: error instanceof HolderError || (response?.mayBeCached && kind !== 'error' && kind !== 'mismatch'),
    hasRetiredSigners: error instanceof LeaseExpiredError || error instanceof RetiredSignersError,
    busyMs: error instanceof BusyError ? error.delayMs : undefined,
    detail: describeError(error),
  };
}

function findFault({ isOverdue }: Attempt, outcome: AttemptOutcome): ResponseFault | undefined {
  if (outcome === 'rejected') return new ResponseFault('invalid');
  return outcome === 'canceled' && isOverdue ? new ResponseFault('overdue') : undefined;
}

/** Runs one query: it reports events to the scheduler, and performs its actions. */
export class Operation<T> {
  readonly #state: QueryState;
  readonly #controllers = new Map<Attempt, AbortController>();
  readonly #traceEvents: TraceEvent[] = [];
  #resolveWait: (() => void) | undefined;
  readonly #wake = (): void => this.#resolveWait?.();

  constructor(
    private readonly pool: Pool,
    private readonly query: Query<T>,
    private readonly signal: AbortSignal,
    clock = new FetchClock(performance.now()),
  ) {
    this.#state = new QueryState(pool.scheduler, query, clock, performance.now());
  }

  /** Rejects with `UnavailableError` at the timeout, or when the signal aborts. */
  async run(): Promise<T> {
    this.signal.addEventListener('abort', this.#wake);
    this.pool.wakeFunctions.add(this.#wake);
    this.#applyEvent({ type: 'started' });
    let outcome: 'result' | 'intermediate' | 'failure' = 'failure';
    try {
      for (;;) {
        const result = this.#decideResult(performance.now());
        if (result !== undefined) {
          outcome = this.query.isIntermediate?.(result) ? 'intermediate' : 'result';
          return result;
        }
        await this.#advanceAndWait();
      }
    } finally {
      this.signal.removeEventListener('abort', this.#wake);
      this.pool.wakeFunctions.delete(this.#wake);
      this.#applyEvent({ type: 'ended', outcome });
      this.#flushTrace();
    }
  }

  #decideResult(now: number): T | undefined {
    const result = this.query.decideResult(this.#state.getProgress(now));
    if (result !== undefined) return result;
    const isExhausted = this.pool.openingSessionCount === 0 && this.#state.isExhausted(now);
    if (!this.signal.aborted && !this.#state.isTimedOut(now) && !isExhausted) return undefined;
    const cause = isExhausted ? 'every known node is banned for forgery or sent a reply that cannot be verified: ' : '';
    const error = new UnavailableError(`${this.query.description}: unavailable: ${cause}${this.#state.failureReason}`);
    throw this.query.explainFailure?.(error) ?? error;
  }

  async #advanceAndWait(): Promise<void> {
    const woken = new Promise<void>((resolve) => (this.#resolveWait = resolve));
    this.pool.maintainSessions?.();
    const now = performance.now();
    const wallTime = Date.now();
    this.#applyEvent({ type: 'woken' }, now);
    this.#flushTrace();
    const delayMs = Math.ceil(this.#state.findWakeTime(now) - now);
    const timer = setTimeout(this.#wake, delayMs);
    await woken;
    clearTimeout(timer);
    // On some systems only the wall clock advances while the device sleeps.
    const latenessMs = performance.now() - now - delayMs;
    if (Math.max(latenessMs, Date.now() - wallTime - delayMs) < SUSPENSION_MS) return;
    this.#applyEvent({ type: 'paused', durationMs: Math.max(latenessMs, 0) });
  }

  #applyEvent(event: QueryEvent, now = performance.now()): void {
    for (const action of this.pool.scheduler.step(now, { ...event, query: this.#state })) {
      if (action.type === 'sendRequest') {
        void this.#runRequest(action);
      } else if (action.type === 'closeRequest') {
        this.#controllers.get(action.attempt)?.abort(findFault(action.attempt, action.outcome));
        this.#controllers.delete(action.attempt);
        this.#traceStep(action.attempt, action.outcome, action.detail);
      } else {
        this.pool.performAction(action);
      }
    }
  }

  async #runRequest(action: RequestAction): Promise<void> {
    const { attempt } = action;
    const { connection } = attempt.peer;
    this.pool.stats.requestCount[connection.transport]++;
    this.#traceStep(attempt, 'asked');
    const firstIndex = this.query.findFirstMissing?.(connection.url) ?? 0;
    let response: GatewayResponse | undefined;
    try {
      response = await this.#sendRequest(action, firstIndex);
      await this.query.acceptResponse(connection.url, response, firstIndex, this.#createObserver(attempt));
      this.#applyEvent({ type: 'answered', attempt, status: response.status });
    } catch (error) {
      this.#applyEvent({ type: 'failed', attempt, failure: describeFailure(error, response) });
    }
    this.#wake();
  }

  async #sendRequest(action: RequestAction, firstIndex: number): Promise<GatewayResponse> {
    const { attempt, bypassesCaches } = action;
    const { connection } = attempt.peer;
    const { path, sizeLimit, stripedKind } = this.query;
    const controller = new AbortController();
    this.#controllers.set(attempt, controller);
    const mayRefer = action.acceptsReferral && firstIndex === 0 && stripedKind !== undefined;
    const acceptsReferral = mayRefer && this.pool.dialer.reserveHandshakes(this);
    const request = {
      path: firstIndex > 0 ? `${path}/from/${firstIndex}` : path,
      sizeLimit,
      signal: controller.signal,
      bypassesCaches,
      acceptsReferral,
      onProgress: (byteCount: number): void => {
        this.pool.stats.receivedBytes += byteCount;
        this.#applyEvent({ type: 'received', attempt, byteCount, firstIndex });
      },
    };
    try {
      const response = await connection.sendRequest(request);
      if (REPLY_STATUSES.includes(response.status)) return response;
      if (!acceptsReferral || response.status !== STATUS_REFERRAL) throw new Error(`status ${response.status}`);
      this.#applyEvent({ type: 'referred', attempt });
      return await followReferral(this.pool.dialer, connection.url, stripedKind, request, response);
    } finally {
      if (acceptsReferral) this.pool.dialer.releaseHandshakes(this);
    }
  }

  #createObserver(attempt: Attempt): PayloadObserver {
    return {
      followClaim: async (version) => this.query.leases?.followClaim(attempt.peer.connection, version),
      onVerified: (replySize) => {
        this.#applyEvent({ type: 'verified', attempt, replySize });
        this.query.onEstimate?.(attempt.estimateRemainingMs(performance.now()));
        this.#wake();
      },
      runVerification: async (verifySegment) => {
        const startTime = performance.now();
        this.#applyEvent({ type: 'verificationStarted' });
        try {
          await verifySegment();
        } finally {
          this.#applyEvent({ type: 'verificationEnded', durationMs: performance.now() - startTime });
        }
      },
    };
  }

  #traceStep({ peer }: Attempt, step: TraceEvent['step'], detail?: string): void {
    const { url, transport } = peer.connection;
    const elapsedMs = performance.now() - this.#state.startTime;
    this.#traceEvents.push({ elapsedMs, path: this.query.path, url, transport, step, detail });
  }

  /** Only `run` calls the observer, so that its exceptions reach the caller and are not blamed on a peer. */
  #flushTrace(): void {
    for (const event of this.#traceEvents.splice(0)) this.query.onTrace?.(event);
  }
}
