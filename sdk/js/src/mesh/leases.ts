// The fastest peer may withhold the lease that has revoked its signers. So an outcome that rests on the signers is held while
// a peer is being asked for the higher lease that it has claimed, and once an hour until a quorum of entry nodes has shown none.
import { encodeHex, type Hex } from '../bytes.js';
import { ConflictingHistoriesError, LeaseExpiredError, NotYetAvailableError, UnavailableError } from '../errors.js';
import { parseBytes } from '../network.js';
import type { Anchor } from '../verify/anchor.js';
import type { Checkpoint } from '../verify/checkpoint.js';
import type { LeaseTracker } from '../verify/lease.js';
import { decodeReply, type Piece } from '../verify/reply.js';
import { type Connection, MAX_CONTROL_SIZE, STATUS_OK } from './connection.js';
import { LeaseQuorum } from './lease-quorum.js';
import { SILENCE_TIMEOUT_MS } from './peer.js';
import type { Pool } from './pool.js';
import { RenewableTimer, runWithRenewableTimeout } from './renewable-timer.js';
import { waitForDelay } from './timeout.js';
import type { CheckpointTracker } from './view.js';

const SLOT_NAME = 'lease';
const FINAL_CLAIM_COUNT = 256;
/** The longest hold, unless a pause renews it. It keeps a fetch under 2 s while most entry nodes are down. */
const MAX_HOLD_MS = 1500;
/** After this much of a hold, further entry nodes replace the silent ones. It covers the three round trips of a new connection. */
const REPLACEMENT_DELAY_MS = 300;
/** A subscription asks one entry node at this interval, so that its only peer cannot hide a later lease. */
const SAMPLE_INTERVAL_MS = 30_000;

/** Takes higher leases from a client's peers, and keeps the highest in the saved state. */
export class LeaseFollower {
  /** By URL: the checkpoint that the last request for a lease has brought, and the times of answer and request. */
  readonly probedCheckpoints = new Map<string, { checkpoint: Checkpoint; time: number; requestTime: number }>();
  readonly #quorum: LeaseQuorum;
  /** By URL: the requests for claimed leases. */
  readonly #requests = new Map<string, { version: number; ended: Promise<unknown> }>();
  /** The peers that have not supplied a lease that they claimed. Nothing waits for them again. */
  readonly #withholders = new WeakSet<Connection>();
  /** Aborts, and is replaced, when an outcome may have been released. */
  #change = new AbortController();
  /** Values that the signers of one set may never change, oldest first. */
  readonly #finalClaims = new Map<string, Hex>();
  #contradicted: { signerGeneration: number; subject: string } | undefined;
  #sampleTime = performance.now();

  constructor(
    readonly tracker: LeaseTracker, private readonly pool: Pool, private readonly anchor: Anchor,
    private readonly checkpoints: CheckpointTracker,
  ) {
    const quorum = (this.#quorum = new LeaseQuorum(pool));
    const sendPing = pool.sendProbe;
    // A request for the lease also measures the round trip, so it replaces a ping.
    pool.sendProbe = async (connection, signal) => {
      if (!quorum.pendingUrls.has(connection.url) && !quorum.isDue()) return sendPing(connection, signal);
      quorum.pendingUrls.add(connection.url);
      try {
        await this.#fetchLease(connection, signal);
      } finally {
        quorum.pendingUrls.delete(connection.url);
        this.#notifyHolds();
      }
    };
  }

  /** Verifies the saved lease again, so the storage is not trusted. */
  async restoreState(): Promise<void> {
    const reading = this.pool.state.readSlot(SLOT_NAME);
    await Promise.allSettled([reading.then((saved) => this.tracker.adoptLease(parseBytes(SLOT_NAME, saved)))]);
  }

  /** The least `Checkpoint.signerGeneration` that counts. */
  getMinGeneration(): number {
    return this.tracker.checkExpiry() ? Infinity : this.tracker.signerGeneration;
  }

  /** Repeats `runQuery` until its signers are still current after the hold. `getNumber` returns the block of a result. */
  async runUnderSigners<T>(runQuery: () => Promise<T>, signal: AbortSignal, getNumber?: (result: T) => number): Promise<T> {
    for (;;) {
      const { size } = this.tracker.lease;
      if (this.#quorum.isDue()) this.#quorum.askCandidates(false);
      const outcome = runQuery();
      const isUnderRoot = await outcome.then((result) => (getNumber?.(result) ?? Infinity) < size, (error: unknown) => {
        if (error instanceof NotYetAvailableError) return false;
        throw this.#explainFailure(error);
      });
      const generation = this.getMinGeneration();
      if (!isUnderRoot) await this.#holdOutcome(signal);
      if (generation !== this.getMinGeneration()) continue;
      this.throwIfContradicted();
      return outcome;
    }
  }

  /** Throws if the current signers have signed two values of something final. */
  throwIfContradicted(): void {
    if (this.#contradicted?.signerGeneration !== this.getMinGeneration()) return;
    throw new ConflictingHistoriesError(`the signers have signed two values of ${this.#contradicted.subject}`);
  }

  /** Takes a verified response, and compares it with earlier ones. */
  observeEvidence(checkpoint: Checkpoint, piece?: Piece): void {
    const { signerGeneration, size, root } = checkpoint;
    this.checkpoints.observeCheckpoint(checkpoint);
    this.#compareClaim(signerGeneration, `the root at size ${size}`, root);
    if (piece?.finalized) this.#compareClaim(signerGeneration, `the hash of final block ${piece.number}`, piece.hash);
  }

  /** Fetches the lease that a response claims, if that is higher. A peer that withholds it only loses its own response. */
  async followClaim(connection: Connection, version: number): Promise<void> {
    if (version <= this.tracker.lease.version) return;
    const request = this.#requests.get(connection.url) ?? { version, ended: this.#requestLease(connection, version) };
    this.#requests.set(connection.url, request);
    if (this.#withholders.has(connection)) request.version = 0;
    else await request.ended;
  }

  /** Call it before each long poll. */
  sampleEntryNode(): void {
    if (performance.now() < this.#sampleTime + SAMPLE_INTERVAL_MS) return;
    this.#sampleTime = performance.now();
    this.#quorum.askNextCandidate();
  }

  async #requestLease(connection: Connection, version: number): Promise<void> {
    await Promise.allSettled([
      runWithRenewableTimeout(SILENCE_TIMEOUT_MS, [this.pool.lifetime.signal], (signal) => this.#fetchLease(connection, signal)),
    ]);
    if (version > this.tracker.lease.version) this.#withholders.add(connection);
    this.#requests.delete(connection.url);
    this.#notifyHolds();
  }

  /** Any response shows that the peer is live, but only one with a known lease version counts toward the quorum. */
  async #fetchLease(connection: Connection, signal: AbortSignal): Promise<void> {
    const path = `/v1/lease/${this.tracker.lease.version}`;
    const requestTime = performance.now();
    const { status, body, date } = await connection.sendRequest({ path, sizeLimit: MAX_CONTROL_SIZE, signal, bypassesCaches: true });
    this.checkpoints.observeClock(connection.url, date);
    const encoded = await body.peekBytes();
    if (status !== STATUS_OK) return;
    try {
      const reply = decodeReply(encoded);
      if (this.tracker.adoptLease(reply.payload)) void this.#saveLease();
      if (reply.leaseVersion > 0 && reply.leaseVersion <= this.tracker.lease.version) this.#quorum.recordAnswer(connection.url);
      const checkpoint = this.anchor.openCheckpoint(reply.checkpoint);
      if (checkpoint.signerGeneration === 0) return;
      this.observeEvidence(checkpoint);
      this.probedCheckpoints.set(connection.url, { checkpoint, time: performance.now(), requestTime });
    } catch {
      // What does not verify is no evidence.
    }
  }

  async #saveLease(): Promise<void> {
    await this.restoreState(); // Another tab may have saved a higher one.
    this.pool.state.writeSlot(SLOT_NAME, encodeHex(this.tracker.lease.encoded));
  }

  async #holdOutcome(signal: AbortSignal): Promise<void> {
    const quorum = this.#quorum;
    const holdTimer = new RenewableTimer(MAX_HOLD_MS);
    let replacementTime = performance.now() + REPLACEMENT_DELAY_MS;
    quorum.forgetFailures();
    try {
      for (let now = performance.now(); now < holdTimer.getEndTime(); now = performance.now()) {
        if (quorum.isDue()) quorum.askCandidates(now >= replacementTime);
        if (now >= replacementTime) replacementTime = now + REPLACEMENT_DELAY_MS;
        const awaitsLease = [...this.#requests.values()].some(({ version }) => version > this.tracker.lease.version);
        if (!awaitsLease && !(quorum.isDue() && quorum.pendingUrls.size > 0)) break;
        if (signal.aborted) throw new UnavailableError('other nodes have not confirmed that the signer lease is current');
        const delayMs = Math.ceil(Math.min(holdTimer.getEndTime(), replacementTime) - now);
        await waitForDelay(delayMs, AbortSignal.any([signal, this.#change.signal]));
      }
    } finally {
      holdTimer.stop();
    }
    if (quorum.isDue()) quorum.recordTimeout();
  }

  #explainFailure(error: unknown): unknown {
    const expiryError = error instanceof UnavailableError && this.tracker.checkExpiry();
    if (!expiryError) return error;
    const cause = error.message.includes(expiryError.message) ? '' : `; ${expiryError.message}`;
    return new LeaseExpiredError(`${error.message}${cause}; no node has supplied a renewal`);
  }

  #notifyHolds(): void {
    this.#change.abort();
    this.#change = new AbortController();
  }

  #compareClaim(signerGeneration: number, subject: string, value: Hex): void {
    const key = `${signerGeneration} ${subject}`;
    const isContradicted = (this.#finalClaims.get(key) ?? value) !== value;
    if (isContradicted && signerGeneration === this.tracker.signerGeneration) this.#contradicted = { signerGeneration, subject };
    const [oldestKey = key] = this.#finalClaims.set(key, value).keys();
    if (this.#finalClaims.size > FINAL_CLAIM_COUNT) this.#finalClaims.delete(oldestKey);
  }
}
