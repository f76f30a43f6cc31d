import { describeError, OutsideAnchorError, UnavailableError, VerificationError } from '../errors.js';
import { type GatewayResponse, REPLY_STATUSES, STATUS_NOT_FOUND, STATUS_OK, type Transport } from './connection.js';
import type { Peer, Pool } from './pool.js';
import type { Progress } from './verdict.js';

/** With 30% of nodes down, both peers of a hedge are down in 9% of cases. */
const HEDGE_WIDTH = 2;
/** Each hedge waits longer than the last, so that a slow mesh is not asked ever more. */
const HEDGE_BACKOFF = 1.25;
const MAX_WAVE_INTERVAL_MS = 2000;
/** A response that delivers this much between two hedge times defers the hedge. */
const MIN_PROGRESS_BYTES = 16 << 10;
/** Bounds the delay that a peer can cause by sending an endless response. */
const MAX_DEFERRAL_MS = 1500;

/** One step of a fetch. */
export interface TraceEvent {
  /** The time since the request for `path` started. */
  elapsedMs: number;
  path: string;
  url: string;
  transport: Transport;
  /** `answered` is a valid response without the piece, and `rejected` one that failed verification. */
  step: 'asked' | 'verified' | 'answered' | 'rejected' | 'failed' | 'canceled';
  /** The reason of `rejected` and `failed`. Treat it as untrusted text. */
  detail?: string;
}

/** A question that any peer can answer. */
export interface Query<T> {
  description: string;
  path: string;
  sizeLimit: number;
  /** The number of peers to ask at once, before and after the first inconclusive answer. */
  initialWidth: number;
  witnessCount: number;
  hedgeDelayMs: number;
  /** Verifies and records a response, whose first byte took `latencyMs`. */
  acceptResponse: (url: string, response: GatewayResponse, latencyMs: number) => Promise<void>;
  /** Returns the result, throws the final error, or returns undefined to continue. */
  decideResult: (progress: Progress) => T | undefined;
  onTrace: ((event: TraceEvent) => void) | undefined;
}

interface Attempt {
  startTime: number;
  firstByteTime?: number;
  /** The bytes received since the last hedge time. */
  recentBytes: number;
  isOverdue: boolean;
}

/** Runs one query. It asks more peers while answers are overdue, so it never waits for a dead one. */
export class Operation<T> {
  readonly #startTime = performance.now();
  readonly #attempts = new Map<Peer, Attempt>();
  /** The peers asked in this round. */
  readonly #asked = new Set<Peer>();
  /** The peers that have answered or failed in any round. */
  readonly #finished = new Set<Peer>();
  /** The peers that have searched the mesh without finding the hash. They are not asked again. */
  readonly #exhausted = new Set<Peer>();
  /** The peers whose response failed verification. They are not asked again. */
  readonly #rejected = new Set<Peer>();
  readonly #events: TraceEvent[] = [];
  #roundCount = 0;
  #answerCount = 0;
  #waveCount = 0;
  #lastWaveTime = this.#startTime;
  #nextWaveTime: number;
  #failureReason = 'no node answered';
  #resume: (() => void) | undefined;

  constructor(readonly pool: Pool, readonly query: Query<T>, readonly signal: AbortSignal) {
    this.#nextWaveTime = this.#startTime + query.hedgeDelayMs;
  }

  /** Rejects with `UnavailableError` when the signal aborts. The caller aborts it afterward in any case. */
  async run(): Promise<T> {
    const resume = (): void => this.#resume?.();
    this.signal.addEventListener('abort', resume, { once: true });
    this.pool.sessionListeners.add(resume);
    try {
      for (;;) {
        const isRoundComplete = [...this.pool.rankPeers(), ...this.#attempts.keys()].every((peer) => this.#finished.has(peer));
        const result = this.query.decideResult({ roundCount: this.#roundCount, isRoundComplete, elapsedMs: performance.now() - this.#startTime });
        if (result !== undefined) return result;
        const isExhausted = this.pool.isExhausted(this.#rejected);
        if (isExhausted) this.#failureReason = `every known node is banned for forgery or sent a reply that cannot be verified: ${this.#failureReason}`;
        if (this.signal.aborted || isExhausted) throw new UnavailableError(`${this.query.description}: unavailable: ${this.#failureReason}`);
        const resumed = new Promise<void>((resolve) => (this.#resume = resolve));
        this.#advanceRequests(performance.now());
        this.#flushTrace();
        const timer = setTimeout(resume, Math.ceil(this.#nextWaveTime - performance.now()));
        await resumed;
        clearTimeout(timer);
      }
    } finally {
      this.pool.sessionListeners.delete(resume);
      for (const [peer, attempt] of this.#attempts) {
        if (attempt.isOverdue) peer.recordFailure();
        this.#traceStep(peer, 'canceled');
      }
      this.#flushTrace();
    }
  }

  #advanceRequests(now: number): void {
    this.pool.maintainSessions();
    if (now >= this.#nextWaveTime) this.#startWave(now);
    const width = this.#answerCount === 0 ? this.query.initialWidth : Math.max(this.query.witnessCount - this.#answerCount, HEDGE_WIDTH);
    this.#askPeers(width - [...this.#attempts.values()].filter(({ isOverdue }) => !isOverdue).length);
  }

  #startWave(now: number): void {
    const attempts = [...this.#attempts.values()];
    const isDeferred = now - this.#lastWaveTime < MAX_DEFERRAL_MS && attempts.some(({ recentBytes }) => recentBytes >= MIN_PROGRESS_BYTES);
    for (const attempt of attempts) {
      attempt.recentBytes = 0;
      attempt.isOverdue ||= !isDeferred && now - attempt.startTime >= this.query.hedgeDelayMs / 2;
    }
    if (!isDeferred) {
      if (this.#asked.size > 0 && this.#listCandidates().length === 0) {
        this.#roundCount++;
        this.#asked.clear();
      }
      if (this.#askPeers(HEDGE_WIDTH) > 0) this.#waveCount++;
      this.#lastWaveTime = now;
    }
    this.#nextWaveTime = now + Math.min(this.query.hedgeDelayMs * HEDGE_BACKOFF ** this.#waveCount, MAX_WAVE_INTERVAL_MS);
  }

  #listCandidates(): Peer[] {
    return this.pool.rankPeers().filter((peer) => ![this.#asked, this.#attempts, this.#exhausted, this.#rejected].some((peers) => peers.has(peer)));
  }

  /** Returns the number of peers asked. */
  #askPeers(maxCount: number): number {
    const peers = this.#listCandidates().slice(0, Math.max(0, maxCount));
    for (const peer of peers) void this.#askPeer(peer);
    return peers.length;
  }

  async #askPeer(peer: Peer): Promise<void> {
    const attempt: Attempt = { startTime: performance.now(), recentBytes: 0, isOverdue: false };
    this.#asked.add(peer);
    this.#attempts.set(peer, attempt);
    peer.activeCount++;
    this.pool.stats.requestCount[peer.connection.transport]++;
    this.#traceStep(peer, 'asked');
    try {
      await this.#exchangeMessages(peer, attempt);
    } catch (error) {
      this.#handleError(peer, error);
    }
    peer.activeCount--;
    this.#attempts.delete(peer);
    this.#finished.add(peer);
    this.#resume?.();
  }

  async #exchangeMessages(peer: Peer, attempt: Attempt): Promise<void> {
    const onProgress = (byteCount: number): void => {
      attempt.firstByteTime ??= performance.now();
      attempt.recentBytes += byteCount;
      this.pool.stats.receivedBytes += byteCount;
    };
    const response = await peer.connection.sendRequest({ path: this.query.path, sizeLimit: this.query.sizeLimit, signal: this.signal, onProgress });
    if (!REPLY_STATUSES.includes(response.status)) throw new Error(`status ${response.status}`);
    await this.query.acceptResponse(peer.connection.url, response, (attempt.firstByteTime ?? performance.now()) - attempt.startTime);
    if (response.status === STATUS_NOT_FOUND) this.#exhausted.add(peer);
    this.#answerCount++;
    this.#failureReason = `${this.#answerCount} valid answers did not include a current result`;
    peer.recordAnswer();
    this.#traceStep(peer, response.status === STATUS_OK ? 'verified' : 'answered');
  }

  /** Only proof of forgery bans a peer. Any other failure demotes it. */
  #handleError(peer: Peer, error: unknown): void {
    const isRejected = error instanceof VerificationError;
    if (isRejected) {
      this.pool.stats.rejectedCount++;
      this.#rejected.add(peer);
    }
    if (isRejected && error.isForged) this.pool.banPeer(peer);
    else if (this.signal.aborted) return;
    else if (!(error instanceof OutsideAnchorError)) peer.recordFailure();
    this.#failureReason = `${peer.connection.url}: ${describeError(error)}`;
    this.#traceStep(peer, isRejected ? 'rejected' : 'failed', describeError(error));
  }

  #traceStep({ connection: { url, transport } }: Peer, step: TraceEvent['step'], detail?: string): void {
    this.#events.push({ elapsedMs: performance.now() - this.#startTime, path: this.query.path, url, transport, step, detail });
  }

  /** Only `run` calls the observer, so that its exceptions reach the caller and are not blamed on a peer. */
  #flushTrace(): void {
    for (const event of this.#events.splice(0)) this.query.onTrace?.(event);
  }
}
