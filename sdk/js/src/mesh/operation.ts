import { describeError, OutsideAnchorError, RetiredSignersError, UnavailableError, UnknownSignersError, VerificationError } from '../errors.js';
import { Attempt } from './attempt.js';
import { type GatewayResponse, REPLY_STATUSES, STATUS_NOT_FOUND, STATUS_OK, type Transport } from './connection.js';
import type { Peer } from './peer.js';
import { type Pool, SILENCE_TIMEOUT_MS } from './pool.js';
import type { RotationFollower } from './rotations.js';
import type { Progress } from './verdict.js';

/** With 30% of nodes down, both peers of a hedge are down in 9% of cases. */
const HEDGE_WIDTH = 2;
/** The spare peers that are probed beside a request, and their number if none is known to be near or live. */
const PROBE_WIDTH = 2;
const WIDE_PROBE_WIDTH = 3;
/** Each hedge waits longer than the last, so that a slow mesh is not asked ever more. */
const HEDGE_BACKOFF = 1.25;
const MAX_HEDGE_DELAY_MS = 2000;
/** A response restarts the timeout each time that it has grown by this much. At the default, that is 13 kbit/s. */
const MIN_PROGRESS_SIZE = 16 << 10;
/** A timer that is this late shows that the page was suspended. */
const SUSPENSION_MS = 2000;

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

/** A valid response that may come from a cache and is too old to decide anything. */
export class StaleResponseError extends Error {}

/** A question that any peer can answer. */
export interface Query<T> {
  description: string;
  path: string;
  sizeLimit: number;
  /** Ends the query after this long without progress. Time in suspension does not count. */
  timeoutMs: number;
  /** The number of peers to ask at once, before and after the first inconclusive answer. */
  initialWidth: number;
  witnessCount: number;
  /** Makes the query a long poll, whose answer is due after this long. It waits at no more than `witnessCount` live peers. */
  holdMs?: number;
  /** Returns the number of leading segments that the peer at `url` need not send. */
  findFirstMissing?: (url: string) => number;
  /** Reads, verifies and records a response. It calls `onVerified` after each part of a payload. */
  acceptResponse: (url: string, response: GatewayResponse, firstIndex: number, onVerified: (replySize: number) => void) => Promise<void>;
  rotations: RotationFollower;
  /** Returns the result, throws the final error, or returns undefined to continue. */
  decideResult: (progress: Progress) => T | undefined;
  onTrace: ((event: TraceEvent) => void) | undefined;
}

/**
 * Runs one query. It asks one peer and probes the next ones, so that a live one replaces
 * a dead one after a round trip, and the downlink still carries one copy of the payload.
 */
export class Operation<T> {
  readonly #startTime = performance.now();
  readonly #attempts = new Map<Peer, Attempt>();
  /** The peers asked in this round. */
  readonly #asked = new Set<Peer>();
  readonly #probed = new Set<Peer>();
  /** The peers that have answered or failed in any round. */
  readonly #finished = new Set<Peer>();
  /** The peers that have searched the mesh without finding the hash. They are not asked again. */
  readonly #exhausted = new Set<Peer>();
  /** The peers whose response failed verification, and those of them that have no cache to blame. The latter are not asked again. */
  readonly #suspected = new Set<Peer>();
  readonly #rejected = new Set<Peer>();
  /** The peers whose first response did not end the query. Further requests bypass their caches. */
  readonly #retried = new Set<Peer>();
  /** By the index of the first segment: the size of a response when it last restarted the timeout. */
  readonly #progressSizes = new Map<number, number>();
  readonly #events: TraceEvent[] = [];
  #roundCount = 0;
  #answerCount = 0;
  #hedgeCount = 0;
  /** When the answer is expected: at the start, unless the query is a long poll. */
  readonly #dueTime: number;
  #deadline: number;
  #suspendedMs = 0;
  /** When the next round may start. */
  #nextRoundTime = 0;
  #failureReason = 'no node answered';
  #resume: (() => void) | undefined;

  constructor(readonly pool: Pool, readonly query: Query<T>, readonly signal: AbortSignal) {
    this.#dueTime = this.#startTime + (query.holdMs ?? 0);
    this.#deadline = this.#startTime + query.timeoutMs;
  }

  /** Rejects with `UnavailableError` at the timeout, or when the signal aborts. */
  async run(): Promise<T> {
    const resume = (): void => this.#resume?.();
    this.signal.addEventListener('abort', resume);
    this.pool.listeners.add(resume);
    let result: T | undefined;
    try {
      for (;;) {
        result = this.#decideResult(performance.now());
        if (result !== undefined) return result;
        const resumed = new Promise<void>((resolve) => (this.#resume = resolve));
        const now = performance.now();
        this.#advanceRequests(now);
        this.#flushTrace();
        const [delayMs, wallTime] = [Math.ceil(this.#findNextCheckTime(now) - now), Date.now()];
        const timer = setTimeout(resume, delayMs);
        await resumed;
        clearTimeout(timer);
        // On some systems only the wall clock advances while the device sleeps.
        const latenessMs = performance.now() - now - delayMs;
        if (Math.max(latenessMs, Date.now() - wallTime - delayMs) >= SUSPENSION_MS) this.#recoverFromSuspension(latenessMs);
      }
    } finally {
      this.signal.removeEventListener('abort', resume);
      this.pool.listeners.delete(resume);
      for (const attempt of this.#attempts.values()) {
        // A long poll was late only if another peer had the answer.
        attempt.isOverdue &&= result !== undefined || this.query.holdMs === undefined;
        this.#cancelAttempt(attempt);
      }
      this.pool.sessions.isDiscoveryAllowed = true;
      this.pool.sessions.maintainSessions();
      this.#flushTrace();
    }
  }

  #decideResult(now: number): T | undefined {
    const isRoundComplete = [...this.pool.rankPeers(), ...this.#attempts.keys()].every((peer) => this.#finished.has(peer));
    const result = this.query.decideResult({ roundCount: this.#roundCount, isRoundComplete, elapsedMs: now - this.#startTime - this.#suspendedMs });
    if (result !== undefined) return result;
    const isExhausted = this.pool.isExhausted(this.#rejected);
    if (isExhausted) this.#failureReason = `every known node is banned for forgery or sent a reply that cannot be verified: ${this.#failureReason}`;
    if (this.signal.aborted || now >= this.#deadline || isExhausted) throw new UnavailableError(`${this.query.description}: unavailable: ${this.#failureReason}`);
    return undefined;
  }

  /** The connections may be gone, and no peer is to blame for the silence. */
  #recoverFromSuspension(latenessMs: number): void {
    this.#deadline += Math.max(latenessMs, 0);
    this.#suspendedMs += Math.max(latenessMs, 0);
    for (const attempt of this.#attempts.values()) {
      if (attempt.peer.isLive(performance.now())) continue; // A hidden tab has late timers, but receives data.
      attempt.isOverdue = false;
      attempt.peer.lastReceiveTime = -Infinity;
      this.#cancelAttempt(attempt);
    }
    this.#probed.clear();
  }

  #findNextCheckTime(now: number): number {
    const checkTimes = [...this.#attempts.values()].map((attempt) => attempt.getCheckTime());
    const probeDeadlines = [...this.#probed].map((peer) => peer.probeDeadline ?? 0);
    return Math.min(this.#deadline, now + MAX_HEDGE_DELAY_MS, ...[this.#dueTime, this.#nextRoundTime, ...checkTimes, ...probeDeadlines].filter((time) => time > now));
  }

  #advanceRequests(now: number): void {
    this.pool.sessions.maintainSessions();
    this.#reviewAttempts(now);
    const { initialWidth, witnessCount, holdMs } = this.query;
    const attempts = [...this.#attempts.values()];
    const overdueCount = attempts.filter(({ isOverdue }) => isOverdue).length;
    const width = this.#answerCount === 0 ? Math.max(initialWidth, Math.min(overdueCount, HEDGE_WIDTH)) : Math.max(this.pool.countDesiredWitnesses(witnessCount) - this.#answerCount, HEDGE_WIDTH);
    // A late checkpoint must not send every tab to the entry nodes.
    const freeCount = holdMs === undefined ? Infinity : witnessCount - attempts.filter(({ isOverdue, peer }) => !isOverdue || peer.isLive(this.#dueTime)).length;
    const missingCount = Math.min(width + overdueCount - attempts.length, freeCount);
    if (missingCount <= 0) return;
    const isRoundDue = now >= this.#nextRoundTime;
    if (isRoundDue && this.#asked.size > 0 && this.#listCandidates().length === 0) {
      this.#roundCount++;
      this.#asked.clear();
    }
    const selected = this.#selectPeers(overdueCount > 0, now).slice(0, missingCount);
    if (selected.length > 0 && (overdueCount > 0 || (isRoundDue && this.#roundCount > 0))) this.#hedgeCount++;
    const dueTime = Math.max(now, this.#dueTime);
    for (const peer of selected) void this.#askPeer(peer, dueTime);
    if (selected.length > 0 || isRoundDue) this.#nextRoundTime = now + this.#getHedgeDelayMs();
    const spares = this.#listCandidates();
    if (selected.length < missingCount) this.#probeSpares(spares, WIDE_PROBE_WIDTH, now);
    else if (width === 1 && dueTime === now) this.#probeSpares(spares, spares[0]?.roundTripMs === undefined ? WIDE_PROBE_WIDTH : PROBE_WIDTH, now);
  }

  /** Returns the candidates that may be asked now. A hedge prefers live ones, and for a payload it waits for the probe of a peer that may be dead or far. */
  #selectPeers(isHedge: boolean, now: number): Peer[] {
    const candidates = this.#listCandidates();
    const confirmed = candidates.filter((peer) => !peer.isSilent(now) && (peer.isLive(this.#dueTime) || !isHedge));
    return [...new Set([...confirmed, ...candidates.filter((peer) => !this.#expectsPayload() || (this.#probed.has(peer) && peer.probeDeadline === undefined))])];
  }

  #reviewAttempts(now: number): void {
    const hasLiveAlternative = this.#listCandidates().some((peer) => peer.lastReceiveTime > this.#startTime);
    for (const attempt of this.#attempts.values()) {
      const { peer, startTime } = attempt;
      if (now >= startTime) this.#probePeer(peer, startTime);
      const isOutrun = hasLiveAlternative && now >= startTime && peer.roundTripMs === undefined && !peer.isLive(startTime);
      attempt.checkProgress(now, isOutrun);
      // The connection may have broken, for example with a change of address. The next round makes a new one.
      const isBroken = attempt.getSilenceMs(now) >= SILENCE_TIMEOUT_MS && (this.query.holdMs === undefined || !peer.isLive(startTime));
      if (attempt.isOverdue && (isBroken || (isOutrun && this.#expectsPayload()))) this.#cancelAttempt(attempt);
    }
    for (const attempt of Attempt.selectDuplicates([...this.#attempts.values()])) this.#cancelAttempt(attempt);
  }

  /** Probes up to `count` of `spares`, unless one is live or can still answer in time. */
  #probeSpares(spares: Peer[], count: number, now: number): void {
    const unfailed = spares.filter((peer) => !peer.isSilent(now));
    if (unfailed.some((peer) => peer.isLive(this.#startTime) || (this.#probed.has(peer) && peer.probeDeadline !== undefined))) return;
    for (const peer of unfailed.filter((spare) => !this.#probed.has(spare)).slice(0, count)) this.#probePeer(peer, this.#startTime);
  }

  #probePeer(peer: Peer, startTime: number): void {
    if (!this.#probed.has(peer)) this.pool.probePeer(peer, startTime);
    this.#probed.add(peer);
  }

  #expectsPayload(): boolean {
    return this.query.findFirstMissing !== undefined && this.#answerCount === 0;
  }

  #getHedgeDelayMs(): number {
    return Math.min(this.pool.downlink.getHedgeDelayMs() * HEDGE_BACKOFF ** this.#hedgeCount, MAX_HEDGE_DELAY_MS);
  }

  #listCandidates(): Peer[] {
    return this.pool.rankPeers().filter((peer) => ![this.#asked, this.#attempts, this.#exhausted, this.#rejected].some((peers) => peers.has(peer)));
  }

  async #askPeer(peer: Peer, dueTime: number): Promise<void> {
    const attempt = new Attempt(peer, dueTime, this.#getHedgeDelayMs(), this.pool.downlink);
    this.#asked.add(peer);
    this.#attempts.set(peer, attempt);
    if (this.query.holdMs === undefined) peer.activeCount++;
    this.pool.stats.requestCount[peer.connection.transport]++;
    this.#traceStep(peer, 'asked');
    const firstIndex = this.query.findFirstMissing?.(peer.connection.url) ?? 0;
    let response: GatewayResponse | undefined;
    try {
      const sent = this.#sendRequest(attempt, firstIndex);
      if (dueTime <= performance.now()) this.pool.probePeer(peer, dueTime);
      response = await sent;
      await this.query.acceptResponse(peer.connection.url, response, firstIndex, (replySize) => {
        attempt.recordVerification(replySize, performance.now());
        this.#resume?.();
      });
      if (this.#endAttempt(attempt)) this.#handleAnswer(attempt, response.status);
    } catch (error) {
      if (error instanceof UnknownSignersError && await this.query.rotations.fetchRotations(peer.connection, error.setId, attempt.controller.signal)) {
        if (this.#endAttempt(attempt)) void this.#askPeer(peer, performance.now());
      } else {
        this.#handleError(attempt, error instanceof RetiredSignersError ? new StaleResponseError(error.message) : error, response);
      }
    }
    this.#resume?.();
  }

  async #sendRequest(attempt: Attempt, firstIndex: number): Promise<GatewayResponse> {
    const { peer, controller: { signal } } = attempt;
    const onProgress = (byteCount: number): void => {
      const now = (peer.lastReceiveTime = performance.now());
      attempt.recordBytes(byteCount, now);
      this.pool.stats.receivedBytes += byteCount;
      // Sending the same bytes again is no progress.
      if (attempt.receivedSize < (this.#progressSizes.get(firstIndex) ?? 0) + MIN_PROGRESS_SIZE) return;
      this.#progressSizes.set(firstIndex, attempt.receivedSize);
      this.#deadline = now + this.query.timeoutMs;
    };
    const path = firstIndex > 0 ? `${this.query.path}/from/${firstIndex}` : this.query.path;
    const response = await peer.connection.sendRequest({ path, sizeLimit: this.query.sizeLimit, signal, bypassesCaches: this.#retried.has(peer), onProgress });
    if (!REPLY_STATUSES.includes(response.status)) throw new Error(`status ${response.status}`);
    return response;
  }

  /** Returns false if the attempt has already ended. */
  #endAttempt({ peer, controller, firstByteTime }: Attempt): boolean {
    if (controller.signal.aborted) return false;
    controller.abort();
    this.#attempts.delete(peer);
    if (this.query.holdMs === undefined) peer.activeCount--;
    if (firstByteTime !== undefined) this.pool.downlink.streamCount--;
    return true;
  }

  #cancelAttempt(attempt: Attempt): void {
    const { peer, isOverdue, startTime } = attempt;
    this.#endAttempt(attempt);
    // A peer that has not answered its probe may only be far away. The probe's timeout judges it.
    if (!isOverdue) this.#asked.delete(peer);
    else if (peer.isLive(startTime) || peer.probeDeadline === undefined) peer.recordFailure();
    this.#traceStep(peer, 'canceled');
  }

  #handleAnswer({ peer, startTime, firstByteTime = startTime }: Attempt, status: number): void {
    if (status === STATUS_NOT_FOUND) this.#exhausted.add(peer);
    if (status === STATUS_OK && this.query.findFirstMissing) this.pool.downlink.recordLatency(firstByteTime - startTime);
    this.#finished.add(peer);
    this.#retried.add(peer);
    this.#answerCount++;
    this.#failureReason = `${this.#answerCount} valid answers did not include a current result`;
    peer.recordAnswer();
    this.#traceStep(peer, status === STATUS_OK ? 'verified' : 'answered');
  }

  /** Only proof of forgery from the peer itself bans it. Any other failure demotes it. */
  #handleError(attempt: Attempt, error: unknown, response: GatewayResponse | undefined): void {
    const { peer } = attempt;
    const isRejected = error instanceof VerificationError;
    if (isRejected && !this.#suspected.has(peer)) {
      this.#suspected.add(peer);
      this.pool.stats.rejectedCount++;
    }
    if (isRejected && !response?.mayBeCached) {
      this.#rejected.add(peer);
      if (error.isForged) this.pool.banPeer(peer);
    }
    if (!this.#endAttempt(attempt)) return;
    if (!(error instanceof OutsideAnchorError || error instanceof StaleResponseError)) peer.recordFailure();
    this.#failureReason = `${peer.connection.url}: ${describeError(error)}`;
    this.#traceStep(peer, isRejected ? 'rejected' : 'failed', describeError(error));
    // The cause may be a cache, or a holder that failed while the node was relaying its segments.
    const shouldRetry = response && (response.mayBeCached || (!isRejected && attempt.hasManifest())) && !this.#retried.has(peer);
    this.#retried.add(peer);
    if (shouldRetry) void this.#askPeer(peer, Math.max(performance.now(), attempt.startTime));
    else this.#finished.add(peer);
  }

  #traceStep({ connection: { url, transport } }: Peer, step: TraceEvent['step'], detail?: string): void {
    this.#events.push({ elapsedMs: performance.now() - this.#startTime, path: this.query.path, url, transport, step, detail });
  }

  /** Only `run` calls the observer, so that its exceptions reach the caller and are not blamed on a peer. */
  #flushTrace(): void {
    for (const event of this.#events.splice(0)) this.query.onTrace?.(event);
  }
}
