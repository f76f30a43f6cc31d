import {
  describeError, LeaseExpiredError, OutsideAnchorError, RetiredSignersError, UnavailableError, VerificationError,
} from '../errors.js';
import { Attempt, FLIGHT_SIZE } from './attempt.js';
import { Allowance } from './budget.js';
import { type GatewayResponse, REPLY_STATUSES, STATUS_OK, STATUS_UNAVAILABLE, type Transport } from './connection.js';
import { MAX_DEFERRAL_MS, MIN_HEDGE_DELAY_MS } from './downlink.js';
import { ManifestMismatchError, type PayloadObserver } from './download.js';
import { FetchClock } from './fetch-clock.js';
import type { LeaseFollower } from './leases.js';
import { LIVENESS_MS, type Peer, SILENCE_TIMEOUT_MS } from './peer.js';
import type { Pool } from './pool.js';
import type { Progress } from './verdict.js';

/** The spare peers that are probed beside a request, and the most that a hedge asks. With 30% of nodes down, both are down in 9% of cases. */
const SPARE_COUNT = 2;
/** The spare peers that are probed if no distance is known. With 30% down, they include a near one and three witnesses. */
const WIDE_PROBE_COUNT = 7;
/** A query checks its result at every multiple of this time. A timer that is this late shows that the page was suspended. */
const SUSPENSION_MS = 2000;
/** If no peer has sent anything for `SILENCE_TIMEOUT_MS`, a query sends a new request `LAST_ATTEMPT_MS` before its timeout. */
const LAST_ATTEMPT_MS = 800;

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
  /** Reads, verifies and records a response. */
  acceptResponse: (url: string, response: GatewayResponse, firstIndex: number, observer: PayloadObserver) => Promise<void>;
  /** Set if the anchor trusts signers. */
  leases: LeaseFollower | undefined;
  /** Returns the result, throws the final error, or returns undefined to continue. */
  decideResult: (progress: Progress) => T | undefined;
  /** Returns the error with which the query ends without a result, if that is not `error`. */
  explainFailure?: (error: UnavailableError) => Error;
  /** Reports whether a result only leads to the next query of its fetch, which is no progress. */
  isIntermediate?: (result: T) => boolean;
  onTrace: ((event: TraceEvent) => void) | undefined;
}

/**
 * Runs one query. It asks one peer and probes the next ones, so that a live one replaces
 * a dead one after a round trip, and the downlink still carries one copy of the payload.
 * The `Allowance` bounds the requests that follow delay, silence or an error.
 */
export class Operation<T> {
  readonly startTime = performance.now();
  /** The number of segments that are being verified. */
  verificationCount = 0;
  readonly attempts = new Map<Peer, Attempt>();
  readonly resume = (): void => this.#resume?.();

  readonly #allowance: Allowance;
  /** The peers asked in this round. */
  readonly #asked = new Set<Peer>();
  readonly #probed = new Set<Peer>();
  /** The peers that have answered or failed in any round. */
  readonly #finished = new Set<Peer>();
  /** The peers whose response failed verification, and those of them that have no cache to blame. The latter are not asked again. */
  readonly #suspected = new Set<Peer>();
  readonly #rejected = new Set<Peer>();
  /** The peers whose first response did not end the query. Further requests bypass their caches. */
  readonly #retried = new Set<Peer>();
  /** The peers that were asked again after a `ManifestMismatchError`, which is free once. */
  readonly #restarted = new Set<Peer>();
  readonly #events: TraceEvent[] = [];
  #roundCount = 0;
  #answerCount = 0;
  /** When the answer is expected: at the start, unless the query is a long poll. */
  readonly #dueTime: number;
  #suspendedMs = 0;
  #lastAttemptTime = this.startTime;
  #failureReason = 'no node answered';
  #resume: (() => void) | undefined;

  constructor(readonly pool: Pool, readonly query: Query<T>, readonly signal: AbortSignal, readonly clock = new FetchClock()) {
    this.#dueTime = this.startTime + (query.holdMs ?? 0);
    this.#allowance = new Allowance(pool.budget, query.initialWidth);
  }

  /** Rejects with `UnavailableError` at the timeout, or when the signal aborts. */
  async run(): Promise<T> {
    const { resume } = this;
    this.signal.addEventListener('abort', resume);
    this.pool.queries.add(this);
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
      this.pool.queries.delete(this);
      for (const attempt of this.attempts.values()) {
        // A long poll was late only if another peer had the answer.
        if (attempt.isOverdue && result !== undefined && this.query.holdMs !== undefined) attempt.peer.recordFailure();
        this.#cancelAttempt(attempt);
      }
      this.#flushTrace();
    }
  }

  #decideResult(now: number): T | undefined {
    const peers = this.pool.rankPeers();
    const isRoundComplete = [...peers, ...this.attempts.keys()].every((peer) => this.#finished.has(peer));
    const result = this.query.decideResult({ roundCount: this.#roundCount, isRoundComplete, peerCount: peers.length, elapsedMs: now - this.startTime - this.#suspendedMs });
    if (result !== undefined) {
      if (this.query.isIntermediate?.(result)) return result;
      this.pool.budget.recordSuccess();
      // The response may have been too short to count as progress, although other queries waited behind it.
      for (const { clock } of this.pool.listFollowers(this.clock.startTime)) clock.queueTime = now;
      return result;
    }
    const isExhausted = this.pool.isExhausted(this.#rejected);
    if (isExhausted) this.#failureReason = `every known node is banned for forgery or sent a reply that cannot be verified: ${this.#failureReason}`;
    const isTimedOut = now >= this.#getTimeoutTime() && !this.#isBehindVerification();
    if (!this.signal.aborted && !isTimedOut && !isExhausted) return undefined;
    const error = new UnavailableError(`${this.query.description}: unavailable: ${this.#failureReason}`);
    throw this.query.explainFailure?.(error) ?? error;
  }

  /** A query outlasts its timeout while those ahead of it keep finishing. */
  #getTimeoutTime(): number {
    const { timeoutMs } = this.query;
    return Math.max(this.clock.progressTime + timeoutMs, this.clock.queueTime + Math.min(timeoutMs, SILENCE_TIMEOUT_MS));
  }

  #restartTimeouts(now: number): void {
    for (const { clock } of this.pool.listFollowers(this.clock.startTime)) clock.progressTime = now;
  }

  /** Reports whether the thread is busy with a segment of this query, or of one that it can wait behind. */
  #isBehindVerification(): boolean {
    return [...this.pool.queries].some(({ verificationCount, clock }) => verificationCount > 0 && this.pool.downlink.canWaitBehind(this.clock.startTime, clock.startTime));
  }

  /** Responses are not read while the thread verifies, so that time counts against no peer and toward no timeout. */
  async #runVerification(verifySegment: () => Promise<void>): Promise<void> {
    const startTime = performance.now();
    this.verificationCount++;
    try {
      await verifySegment();
    } finally {
      this.verificationCount--;
      const now = performance.now();
      for (const { clock, attempts } of this.pool.listFollowers(this.clock.startTime)) {
        clock.progressTime = Math.min(clock.progressTime + now - startTime, now);
        for (const attempt of attempts.values()) attempt.recordLocalDelay(now - startTime, now);
      }
    }
  }

  /** The connections may be gone, and no peer is to blame for the silence. */
  #recoverFromSuspension(latenessMs: number): void {
    this.clock.progressTime += Math.max(latenessMs, 0);
    this.#suspendedMs += Math.max(latenessMs, 0);
    for (const attempt of this.attempts.values()) {
      if (attempt.peer.isLive(performance.now())) continue; // A hidden tab has late timers, but receives data.
      attempt.isOverdue = false;
      attempt.peer.lastReceiveTime = -Infinity;
      this.#cancelAttempt(attempt);
    }
    this.#probed.clear();
  }

  #findNextCheckTime(now: number): number {
    // Arriving responses change these times, and race each other.
    const checkTimes = [...this.attempts.values()].flatMap((attempt) =>
      [attempt.getDeadline(), attempt.getOverdueTime(), this.pool.downlink.streamCount > 0 ? now + this.pool.downlink.getHedgeDelayMs() : 0]);
    const peerTimes = this.pool.rankPeers().flatMap((peer) => [peer.probeDeadline ?? 0, peer.busyEndTime]);
    const timeoutTime = this.#getTimeoutTime();
    const times = [this.#dueTime, this.#allowance.backoffEndTime, timeoutTime - LAST_ATTEMPT_MS, ...checkTimes, ...peerTimes].filter((time) => time > now);
    return Math.min(this.#isBehindVerification() ? now + MIN_HEDGE_DELAY_MS : timeoutTime, now + SUSPENSION_MS - ((now - this.startTime) % SUSPENSION_MS), ...times);
  }

  #advanceRequests(now: number): void {
    this.pool.maintainSessions?.();
    this.#reviewAttempts(now);
    this.#allowLastAttempt(now);
    const attempts = [...this.attempts.values()];
    const overdueCount = attempts.filter(({ isOverdue }) => isOverdue).length;
    const unansweredCount = this.#allowance.neededCount - this.#answerCount;
    const width = unansweredCount > 0 ? Math.max(unansweredCount, Math.min(overdueCount, SPARE_COUNT)) : SPARE_COUNT;
    // A late checkpoint must not send every tab to the entry nodes.
    const maxCount = this.query.holdMs === undefined ? Infinity : this.query.witnessCount - attempts.filter(({ isOverdue, peer }) => !isOverdue || peer.isLive(this.#dueTime)).length;
    let missingCount = Math.min(width + overdueCount - attempts.length, maxCount);
    if (missingCount <= 0) return;
    if (this.#allowance.endBackoff(now) && this.#listCandidates(now).length === 0) {
      this.#roundCount++;
      this.#asked.clear();
    }
    for (const peer of this.#selectPeers(overdueCount > 0, now).slice(0, missingCount)) {
      if (!this.#allowance.takeRequest()) break;
      void this.#askPeer(peer, Math.max(now, this.#dueTime));
      missingCount--;
    }
    if (missingCount > 0 && this.pool.rankPeers().length > this.attempts.size) this.#allowance.startBackoff(this.pool.downlink.getHedgeDelayMs(), now);
    const isUnmeasured = this.pool.rankPeers().every(({ roundTripMs }) => roundTripMs === undefined);
    if (now >= this.#dueTime && (missingCount > 0 || width === 1 || isUnmeasured)) this.#probeSpares(now);
  }

  /** An outage may have ended during a backoff or on a hung connection, either of which can outlast the timeout. */
  #allowLastAttempt(now: number): void {
    if (this.query.holdMs !== undefined || now < this.#getTimeoutTime() - LAST_ATTEMPT_MS || this.#isBehindVerification()) return;
    if (now - Math.max(this.#lastAttemptTime, ...this.pool.rankPeers().map(({ lastReceiveTime }) => lastReceiveTime)) < SILENCE_TIMEOUT_MS) return;
    this.#lastAttemptTime = this.#allowance.backoffEndTime = now;
    for (const attempt of this.attempts.values()) if (!attempt.peer.isLive(attempt.startTime)) this.#cancelAttempt(attempt);
  }

  /** Returns the candidates that may be asked now. Tokens are few, so an extra request waits for the probe of a peer that may be dead. */
  #selectPeers(isHedge: boolean, now: number): Peer[] {
    const candidates = this.#listCandidates(now);
    // While one request tries a peer of unknown distance, concurrent ones wait for the probes. Otherwise most would be sent twice.
    const mustWait = candidates[0]?.roundTripMs === undefined && candidates.some(({ activeCount }) => activeCount > 0);
    if (now < this.#dueTime || (this.#allowance.freeCount > 0 && !isHedge && !mustWait)) return candidates;
    const live = candidates.filter((peer) => !peer.isSilent(now) && peer.isLive(this.#dueTime));
    return live.length === 0 && candidates.every((peer) => this.#probed.has(peer) && peer.probeDeadline === undefined) ? candidates : live;
  }

  #reviewAttempts(now: number): void {
    const otherAnswerTime = Math.max(...this.#listCandidates(now).map(({ lastReceiveTime }) => lastReceiveTime));
    const isBehindVerification = this.#isBehindVerification();
    for (const attempt of this.attempts.values()) {
      const { peer, startTime } = attempt;
      if (now >= startTime) this.#probePeer(peer, startTime);
      if (isBehindVerification && peer.isLive(startTime)) continue;
      if (now >= attempt.getDeadline() && now < attempt.getOverdueTime()) this.pool.probePeer(peer, attempt.getDeadline() + LIVENESS_MS);
      // The hedges of concurrent queries avoid a late peer too. One that has not answered may only be far away, so its probe judges it.
      if (attempt.checkProgress(now, otherAnswerTime > startTime) && peer.isLive(startTime) && this.query.holdMs === undefined) peer.recordFailure();
      // The connection may have broken, for example with a change of address. The next round makes a new one.
      const isBroken = attempt.getSilenceMs(now) >= SILENCE_TIMEOUT_MS && (this.query.holdMs === undefined || !peer.isLive(startTime));
      if (attempt.isOverdue && isBroken) this.#cancelAttempt(attempt);
    }
    for (const attempt of Attempt.selectDuplicates([...this.attempts.values()], now)) this.#cancelAttempt(attempt);
  }

  /** Probes some candidates, unless one is live or can still answer in time. */
  #probeSpares(now: number): void {
    const spares = this.#listCandidates(now).filter((peer) => !peer.isSilent(now));
    if (spares.some((peer) => peer.isLive(this.#dueTime) || (this.#probed.has(peer) && peer.probeDeadline !== undefined))) return;
    const count = spares[0]?.roundTripMs === undefined ? WIDE_PROBE_COUNT : SPARE_COUNT;
    for (const peer of spares.filter((spare) => !this.#probed.has(spare)).slice(0, count)) this.#probePeer(peer, this.#dueTime);
  }

  #probePeer(peer: Peer, startTime: number): void {
    if (!this.#probed.has(peer)) this.pool.probePeer(peer, startTime);
    this.#probed.add(peer);
  }

  #listCandidates(now: number): Peer[] {
    return this.pool.rankPeers().filter((peer) => now >= peer.busyEndTime && ![this.#asked, this.attempts, this.#rejected].some((peers) => peers.has(peer)));
  }

  async #askPeer(peer: Peer, dueTime: number): Promise<void> {
    const attempt = new Attempt(peer, dueTime, this.pool.downlink);
    this.#asked.add(peer);
    this.attempts.set(peer, attempt);
    if (this.query.holdMs === undefined) peer.activeCount++;
    this.pool.stats.requestCount[peer.connection.transport]++;
    this.#traceStep(peer, 'asked');
    const firstIndex = this.query.findFirstMissing?.(peer.connection.url) ?? 0;
    let response: GatewayResponse | undefined;
    try {
      const sent = this.#sendRequest(attempt, firstIndex);
      if (dueTime <= performance.now()) this.pool.probePeer(peer, dueTime);
      response = await sent;
      await this.query.acceptResponse(peer.connection.url, response, firstIndex, {
        followClaim: async (version) => this.query.leases?.followClaim(peer.connection, version),
        onVerified: (replySize) => {
          attempt.recordVerification(replySize, performance.now());
          this.#resume?.();
        },
        runVerification: (verifySegment) => this.#runVerification(verifySegment),
      });
      if (this.#endAttempt(attempt)) this.#handleAnswer(attempt, response.status);
    } catch (error) {
      // Load cannot cause a reply of outdated signers, whose keys may answer for most peers.
      const hasOutdatedSigners = error instanceof LeaseExpiredError || error instanceof RetiredSignersError;
      if (hasOutdatedSigners && !this.#finished.has(peer)) this.#allowance.freeCount++;
      this.#handleError(attempt, error instanceof RetiredSignersError ? new StaleResponseError(error.message) : error, response);
    }
    this.#resume?.();
  }

  async #sendRequest(attempt: Attempt, firstIndex: number): Promise<GatewayResponse> {
    const { peer, controller: { signal } } = attempt;
    const onProgress = (byteCount: number): void => {
      const now = performance.now();
      if (attempt.firstByteTime === undefined) for (const racer of this.attempts.values()) racer.raceSize = 0;
      attempt.recordBytes(byteCount, this.pool.listFollowers(this.clock.startTime).flatMap((query) => (query === this ? [] : [...query.attempts.values()])), now);
      this.pool.stats.receivedBytes += byteCount;
      // Sending the same bytes again is no progress.
      if (attempt.receivedSize < (this.clock.progressSizes.get(firstIndex) ?? 0) + FLIGHT_SIZE / this.pool.downlink.streamCount) return;
      this.clock.progressSizes.set(firstIndex, attempt.receivedSize);
      this.#restartTimeouts(now);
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
    this.attempts.delete(peer);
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
    if (status === STATUS_OK && this.query.findFirstMissing) this.pool.downlink.recordLatency(firstByteTime - startTime);
    // Load does not cause a prompt answer, so that earns a request.
    if (status !== STATUS_UNAVAILABLE && !this.#finished.has(peer)) this.#allowance.requireAnswers(this.query.witnessCount, Number(firstByteTime - startTime < MAX_DEFERRAL_MS));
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
      peer.isSuspect = true;
      this.#allowance.freeCount++; // Load cannot cause an invalid reply, and each peer sends only one.
      if (error.isForged) this.pool.banPeer(peer);
    }
    if (!this.#endAttempt(attempt)) return;
    const isOutdated = error instanceof OutsideAnchorError || error instanceof StaleResponseError;
    const shouldRestart = error instanceof ManifestMismatchError && !this.#restarted.has(peer);
    if (shouldRestart) this.#restarted.add(peer);
    else if (!isOutdated) peer.recordFailure(error);
    this.#failureReason = `${peer.connection.url}: ${describeError(error)}`;
    this.#traceStep(peer, isRejected ? 'rejected' : 'failed', describeError(error));
    const shouldRetry = response?.mayBeCached && (isRejected || isOutdated) && !this.#retried.has(peer);
    this.#retried.add(peer);
    if (shouldRetry || shouldRestart) void this.#askPeer(peer, Math.max(performance.now(), attempt.startTime));
    else this.#finished.add(peer);
  }

  #traceStep({ connection: { url, transport } }: Peer, step: TraceEvent['step'], detail?: string): void {
    this.#events.push({ elapsedMs: performance.now() - this.startTime, path: this.query.path, url, transport, step, detail });
  }

  /** Only `run` calls the observer, so that its exceptions reach the caller and are not blamed on a peer. */
  #flushTrace(): void {
    for (const event of this.#events.splice(0)) this.query.onTrace?.(event);
  }
}
