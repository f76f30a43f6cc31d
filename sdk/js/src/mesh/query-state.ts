// The part of the scheduler that belongs to one query. It asks one peer and probes the next ones, so that a live one
// replaces a dead one after a round trip, and the downlink still carries one copy of the payload.
// The `Allowance` bounds the requests that follow delay, silence or an error.
import { Attempt } from './attempt.js';
import { Allowance, type Budget } from './budget.js';
import { STATUS_OK, STATUS_UNAVAILABLE } from './connection.js';
import { type Downlink, MAX_DEFERRAL_MS, MIN_HEDGE_DELAY_MS } from './downlink.js';
import type { Action, AttemptOutcome, Failure, QueryEvent } from './events.js';
import type { FetchClock } from './fetch-clock.js';
import { LIVENESS_MS, type Peer, SILENCE_TIMEOUT_MS } from './peer.js';
import type { PeerTable } from './peer-table.js';
import type { Progress } from './verdict.js';

/** The spare peers that are probed beside a request, and the most that a hedge asks. With 30% down, 9% of pairs are. */
const SPARE_COUNT = 2;
/** The spare peers that are probed if no distance is known. With 30% down, they include a near one and 3 witnesses. */
const WIDE_PROBE_COUNT = 7;
/** A query wakes at every multiple of this time. A timer that is this late shows that the page was suspended. */
export const SUSPENSION_MS = 2000;
/** If no peer has sent anything for `SILENCE_TIMEOUT_MS`, a query sends a new request this long before its timeout. */
const LAST_ATTEMPT_MS = 800;

/**
 * Holders are as far away as their gateway, and their sessions take two more round trips. Their uplinks make up for
 * that on wifi, but not on a cellular link. Entry nodes always relay, from caches that all pages share.
 */
const MAX_REFERRING_ROUND_TRIP_MS = 70;

/** What the scheduler knows about a question that any peer can answer. */
export interface QueryLimits {
  /** Ends the query after this long without progress. Time in suspension does not count. */
  timeoutMs: number;
  /** The number of peers to ask at once, before and after the first inconclusive answer. */
  initialWidth: number;
  witnessCount: number;
  /** Makes the query a long poll, whose answer is due after this long. It waits at up to `witnessCount` live peers. */
  holdMs?: number;
  hasPayload?: boolean;
  /** Set if a request costs its peer as little as a probe. A hedge then asks spare peers too, and awaits no probe. */
  startsNoLookup?: boolean;
}

/** The state that all queries of a client share. */
export interface SharedState {
  readonly peers: PeerTable;
  readonly downlink: Downlink;
  readonly budget: Budget;
  /** Reports whether the thread is busy with a segment of `query`, or of one that it can wait behind. */
  isBehindVerification: (query: QueryState) => boolean;
}

/** The requests of one query. Only the scheduler calls `step`. */
export class QueryState {
  readonly attempts = new Map<Peer, Attempt>();
  /** The number of segments that are being verified. */
  verificationCount = 0;
  failureReason = 'no node answered';

  readonly #allowance: Allowance;
  /** The peers asked in this round. */
  readonly #asked = new Set<Peer>();
  readonly #probed = new Set<Peer>();
  /** The peers that have answered or failed in any round. */
  readonly #finished = new Set<Peer>();
  /** The peers whose response failed verification, and those of them with nobody else to blame, which are excluded. */
  readonly #suspected = new Set<Peer>();
  readonly #rejected = new Set<Peer>();
  /** The peers whose first response did not end the query. Further requests bypass their caches. */
  readonly #retried = new Set<Peer>();
  /** The peers that were asked again after a `mismatch`, which is free once. */
  readonly #restarted = new Set<Peer>();
  /** The actions of the current step. */
  readonly #actions: Action[] = [];
  /** When the answer is expected: at the start, unless the query is a long poll. */
  readonly #dueTime: number;
  readonly #isLongPoll: boolean;
  #roundCount = 0;
  #answerCount = 0;
  #suspendedMs = 0;
  #lastAttemptTime: number;
  /** A query follows one referral. Later requests are its hedges, which their peers relay. */
  #hasReferral = false;
  /** A query leaves a far entry node once, so that sessions that stall cannot keep it from finishing there. */
  #hasLeftFarEntry = false;

  constructor(
    private readonly shared: SharedState,
    private readonly limits: QueryLimits,
    readonly clock: FetchClock,
    readonly startTime: number,
  ) {
    this.#dueTime = startTime + (limits.holdMs ?? 0);
    this.#isLongPoll = limits.holdMs !== undefined;
    this.#lastAttemptTime = startTime;
    this.#allowance = new Allowance(shared.budget, limits.initialWidth);
  }

  step(now: number, event: QueryEvent): Action[] {
    switch (event.type) {
      case 'woken':
        this.#reviewAttempts(now);
        this.#leaveFarEntry(now);
        this.#allowLastAttempt(now);
        this.#startRequests(now);
        break;
      case 'referred':
        this.#hasReferral = true;
        event.attempt.isReferred = true;
        event.attempt.peer.lastReceiveTime = now;
        break;
      case 'verified':
        event.attempt.recordVerification(event.replySize, now);
        break;
      case 'answered':
        this.#handleAnswer(event.attempt, event.status);
        break;
      case 'failed':
        this.#handleFailure(now, event.attempt, event.failure);
        break;
      case 'paused':
        this.#recoverFromSuspension(now, event.durationMs);
        break;
      case 'verificationStarted':
        this.verificationCount++;
        break;
      case 'verificationEnded':
        this.verificationCount--;
        break;
      case 'ended':
        this.#cancelAll(now, event.outcome !== 'failure');
        break;
    }
    return this.#actions.splice(0);
  }

  getProgress(now: number): Progress {
    const peers = this.shared.peers.rankPeers(now);
    return {
      roundCount: this.#roundCount,
      isRoundComplete: [...peers, ...this.attempts.keys()].every((peer) => this.#finished.has(peer)),
      peerCount: peers.length,
      elapsedMs: now - this.startTime - this.#suspendedMs,
    };
  }

  /** Reports whether every known peer is banned or has sent an invalid reply, so that waiting cannot help. */
  isExhausted(now: number): boolean {
    return this.shared.peers.rankAll(now).every((peer) => this.#rejected.has(peer));
  }

  isTimedOut(now: number): boolean {
    return now >= this.#getTimeoutTime() && !this.shared.isBehindVerification(this);
  }

  /** Returns when the next `woken` is due, unless another event comes first. */
  findWakeTime(now: number): number {
    const { downlink, peers } = this.shared;
    const timeoutTime = this.#getTimeoutTime();
    const times = [this.#dueTime, this.#allowance.backoffEndTime, timeoutTime - LAST_ATTEMPT_MS];
    for (const attempt of this.attempts.values()) times.push(attempt.getDeadline(), attempt.getOverdueTime());
    // Arriving responses change those times, and race each other.
    if (this.attempts.size > 0 && downlink.streamCount > 0) times.push(now + downlink.getHedgeDelayMs());
    for (const peer of peers.rankPeers(now)) times.push(peer.probe?.deadline ?? 0, peer.busyEndTime);
    return Math.min(
      this.shared.isBehindVerification(this) ? now + MIN_HEDGE_DELAY_MS : timeoutTime,
      now + SUSPENSION_MS - ((now - this.startTime) % SUSPENSION_MS),
      ...times.filter((time) => time > now),
    );
  }

  /** A query outlasts its timeout while those ahead of it keep finishing. */
  #getTimeoutTime(): number {
    const { timeoutMs } = this.limits;
    const queueEndTime = this.clock.queueTime + Math.min(timeoutMs, SILENCE_TIMEOUT_MS);
    return Math.max(this.clock.progressTime + timeoutMs, queueEndTime);
  }

  /** The connections may be gone, and no peer is to blame for the silence. */
  #recoverFromSuspension(now: number, durationMs: number): void {
    this.clock.progressTime += durationMs;
    this.#suspendedMs += durationMs;
    for (const attempt of this.attempts.values()) {
      if (attempt.peer.isLive(now)) continue; // A hidden tab has late timers, but receives data.
      attempt.isOverdue = false;
      attempt.peer.lastReceiveTime = -Infinity;
      this.#cancelAttempt(now, attempt);
    }
    this.#probed.clear();
  }

  #reviewAttempts(now: number): void {
    const otherAnswerTime = Math.max(...this.#listCandidates(now).map(({ lastReceiveTime }) => lastReceiveTime));
    const isBehindVerification = this.shared.isBehindVerification(this);
    for (const attempt of this.attempts.values()) {
      const { peer, startTime } = attempt;
      if (now >= startTime) this.#probeOnce(now, peer, startTime);
      if (isBehindVerification && peer.isLive(startTime)) continue;
      const deadline = attempt.getDeadline();
      if (now >= deadline && now < attempt.getOverdueTime()) this.#probePeer(now, peer, deadline + LIVENESS_MS);
      // The hedges of concurrent queries avoid a late peer too.
      // One that has not answered may only be far away, so its probe judges it.
      const hasBecomeOverdue = attempt.checkProgress(now, otherAnswerTime > startTime);
      if (hasBecomeOverdue && peer.isLive(startTime) && !this.#isLongPoll) attempt.recordFailure(now);
      // The connection may have broken, for example with a change of address. The next round makes a new one.
      const mayBeHeld = this.#isLongPoll && peer.isLive(startTime);
      const isBroken = attempt.getSilenceMs(now) >= SILENCE_TIMEOUT_MS && !mayBeHeld;
      if (attempt.isOverdue && isBroken) this.#cancelAttempt(now, attempt);
    }
    for (const attempt of Attempt.selectDuplicates([...this.attempts.values()], now)) this.#cancelAttempt(now, attempt);
  }

  /** Cancels the only request if the next candidate is a much nearer session, which then sends the remaining segments. */
  #leaveFarEntry(now: number): void {
    if (this.#hasLeftFarEntry || this.#isLongPoll || this.attempts.size > 1) return;
    const [attempt] = this.attempts.values();
    const [next] = this.#listCandidates(now);
    if (!next || !attempt?.isSlowerThan(next, now)) return;
    this.#hasLeftFarEntry = true;
    this.#allowance.freeCount++;
    this.#cancelAttempt(now, attempt);
  }

  /** An outage may have ended during a backoff or on a hung connection, either of which can outlast the timeout. */
  #allowLastAttempt(now: number): void {
    if (this.#isLongPoll || now < this.#getTimeoutTime() - LAST_ATTEMPT_MS) return;
    const receiveTimes = this.shared.peers.rankPeers(now).map(({ lastReceiveTime }) => lastReceiveTime);
    const silenceMs = now - Math.max(this.#lastAttemptTime, ...receiveTimes);
    if (silenceMs < SILENCE_TIMEOUT_MS || this.shared.isBehindVerification(this)) return;
    this.#lastAttemptTime = now;
    this.#allowance.backoffEndTime = now;
    for (const attempt of this.attempts.values()) {
      if (!attempt.peer.isLive(attempt.startTime)) this.#cancelAttempt(now, attempt);
    }
  }

  #startRequests(now: number): void {
    const attempts = [...this.attempts.values()];
    const overdueCount = attempts.filter(({ isOverdue }) => isOverdue).length;
    const unansweredCount = this.#allowance.neededCount - this.#answerCount;
    const askedCount = unansweredCount + (this.limits.startsNoLookup && overdueCount > 0 ? SPARE_COUNT : 0);
    const width = unansweredCount > 0 ? Math.max(askedCount, Math.min(overdueCount, SPARE_COUNT)) : SPARE_COUNT;
    // A late checkpoint must not send every tab to the entry nodes.
    const waitingCount = attempts.filter(({ isOverdue, peer }) => !isOverdue || peer.isLive(this.#dueTime)).length;
    const maxCount = this.#isLongPoll ? this.limits.witnessCount - waitingCount : Infinity;
    let missingCount = Math.min(width + overdueCount - attempts.length, maxCount);
    if (missingCount <= 0) return;
    if (this.#allowance.endBackoff(now) && this.#listCandidates(now).length === 0) {
      this.#roundCount++;
      this.#asked.clear();
    }
    for (const peer of this.#selectPeers(now, overdueCount > 0).slice(0, missingCount)) {
      if (!this.#allowance.takeRequest(this.limits.startsNoLookup)) break;
      this.#askPeer(now, peer, Math.max(now, this.#dueTime));
      missingCount--;
    }
    const peers = this.shared.peers.rankPeers(now);
    if (missingCount > 0 && peers.length > this.attempts.size) {
      this.#allowance.startBackoff(this.shared.downlink.getHedgeDelayMs(), now);
    }
    const isUnmeasured = peers.every(({ roundTripMs }) => roundTripMs === undefined);
    if (now >= this.#dueTime && (missingCount > 0 || width === 1 || isUnmeasured)) this.#probeSpares(now);
  }

  #listCandidates(now: number): Peer[] {
    const excluded = [this.#asked, this.attempts, this.#rejected];
    return this.shared.peers.rankPeers(now)
      .filter((peer) => now >= peer.busyEndTime && !excluded.some((peers) => peers.has(peer)));
  }

  /** Returns the candidates that may be asked now. Tokens are few, so an extra request first awaits a peer's probe. */
  #selectPeers(now: number, isHedge: boolean): Peer[] {
    const candidates = this.#listCandidates(now);
    if (isHedge && this.limits.startsNoLookup) return candidates.filter((peer) => !peer.isSilent(now));
    // While one request tries a peer of unknown distance, concurrent ones wait. Otherwise most would be sent twice.
    const mustWait = candidates[0]?.roundTripMs === undefined && candidates.some(({ activeCount }) => activeCount > 0);
    if (now < this.#dueTime || (this.#allowance.freeCount > 0 && !isHedge && !mustWait)) return candidates;
    const live = candidates.filter((peer) => !peer.isSilent(now) && peer.isLive(this.#dueTime));
    return live.length === 0 && candidates.every((peer) => this.#probed.has(peer) && !peer.probe) ? candidates : live;
  }

  /** Probes some candidates, unless one is live or can still answer in time. */
  #probeSpares(now: number): void {
    const spares = this.#listCandidates(now).filter((peer) => !peer.isSilent(now));
    if (spares.some((peer) => peer.isLive(this.#dueTime) || (this.#probed.has(peer) && peer.probe))) return;
    const count = spares[0]?.roundTripMs === undefined ? WIDE_PROBE_COUNT : SPARE_COUNT;
    const unprobed = spares.filter((peer) => !this.#probed.has(peer));
    for (const peer of unprobed.slice(0, count)) this.#probeOnce(now, peer, this.#dueTime);
  }

  #probeOnce(now: number, peer: Peer, startTime: number): void {
    if (!this.#probed.has(peer)) this.#probePeer(now, peer, startTime);
    this.#probed.add(peer);
  }

  #probePeer(now: number, peer: Peer, startTime: number): void {
    this.#actions.push(...this.shared.peers.startProbe(peer, startTime, now));
  }

  #askPeer(now: number, peer: Peer, dueTime: number): void {
    const attempt = new Attempt(peer, dueTime, this.shared.downlink);
    this.#asked.add(peer);
    this.attempts.set(peer, attempt);
    if (!this.#isLongPoll) peer.activeCount++;
    const bypassesCaches = this.#retried.has(peer);
    const isNear = (peer.roundTripMs ?? Infinity) <= MAX_REFERRING_ROUND_TRIP_MS;
    const mayRefer = peer.connection.transport !== 'http' && isNear && now >= peer.relayEndTime;
    const acceptsReferral = mayRefer && !this.#hasReferral && !bypassesCaches;
    this.#actions.push({ type: 'sendRequest', attempt, bypassesCaches, acceptsReferral });
    if (dueTime <= now) this.#probePeer(now, peer, dueTime);
  }

  /** Returns false if the attempt has already ended. */
  #endAttempt(attempt: Attempt, outcome: AttemptOutcome, detail?: string): boolean {
    const { peer, firstByteTime } = attempt;
    if (this.attempts.get(peer) !== attempt) return false;
    this.attempts.delete(peer);
    if (!this.#isLongPoll) peer.activeCount--;
    if (firstByteTime !== undefined) this.shared.downlink.streamCount--;
    this.#actions.push({ type: 'closeRequest', attempt, outcome, detail });
    return true;
  }

  #cancelAttempt(now: number, attempt: Attempt): void {
    const { peer, isOverdue, startTime } = attempt;
    this.#endAttempt(attempt, 'canceled');
    // A peer that has not answered its probe may only be far away. The probe's timeout judges it.
    if (!isOverdue) this.#asked.delete(peer);
    else if (peer.isLive(startTime) || !peer.probe) attempt.recordFailure(now);
  }

  #cancelAll(now: number, hasResult: boolean): void {
    for (const attempt of this.attempts.values()) {
      // A long poll was late only if another peer had the answer.
      if (attempt.isOverdue && hasResult && this.#isLongPoll) attempt.peer.recordFailure(now);
      this.#cancelAttempt(now, attempt);
    }
  }

  #handleAnswer(attempt: Attempt, status: number): void {
    if (!this.#endAttempt(attempt, status === STATUS_OK ? 'verified' : 'answered')) return;
    const { peer, startTime, firstByteTime = startTime } = attempt;
    const latencyMs = firstByteTime - startTime;
    if (status === STATUS_OK && this.limits.hasPayload) this.shared.downlink.recordLatency(latencyMs);
    if (status !== STATUS_UNAVAILABLE && !this.#finished.has(peer)) {
      // Load does not cause a prompt answer, so that earns a request.
      this.#allowance.requireAnswers(this.limits.witnessCount, Number(latencyMs < MAX_DEFERRAL_MS));
    }
    this.#finished.add(peer);
    this.#retried.add(peer);
    this.#answerCount++;
    this.failureReason = `${this.#answerCount} valid answers did not include a current result`;
    peer.recordAnswer();
  }

  #handleFailure(now: number, attempt: Attempt, failure: Failure): void {
    const { peer } = attempt;
    const { kind, detail = kind } = failure;
    const isInvalid = kind === 'rejected' || kind === 'forged';
    // Load cannot cause a reply of outdated signers, whose keys may answer for most peers.
    if (failure.hasRetiredSigners && !this.#finished.has(peer)) this.#allowance.freeCount++;
    if (isInvalid) this.#rejectPeer(now, peer, failure);
    if (!this.#endAttempt(attempt, isInvalid ? 'rejected' : 'failed', detail)) return;
    this.failureReason = `${peer.connection.url}: ${detail}`;
    const shouldRestart = kind === 'mismatch' && !this.#restarted.has(peer);
    if (shouldRestart) this.#restarted.add(peer);
    else if (kind !== 'outdated') attempt.recordFailure(now, failure.busyMs);
    const shouldRetry = failure.isIndirect && !this.#retried.has(peer);
    this.#retried.add(peer);
    if (shouldRetry || shouldRestart) this.#askPeer(now, peer, Math.max(now, attempt.startTime));
    else this.#finished.add(peer);
  }

  /** Only proof of forgery from the peer itself bans it. */
  #rejectPeer(now: number, peer: Peer, { kind, isIndirect }: Failure): void {
    if (!this.#suspected.has(peer)) this.#actions.push({ type: 'countRejection' });
    this.#suspected.add(peer);
    if (isIndirect) return;
    this.#rejected.add(peer);
    peer.isSuspect = true;
    this.#allowance.freeCount++; // Load cannot cause an invalid reply, and each peer sends only one.
    if (kind === 'forged') this.#actions.push(...this.shared.peers.banPeer(peer, now));
  }
}
