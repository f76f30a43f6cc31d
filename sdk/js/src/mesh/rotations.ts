// The keys of a retired signer set may have leaked, and their holder may be the first to answer. So the outcome of a query is
// held while a peer is being asked for the rotations behind its checkpoint, and until a majority of the entry nodes has had the time to show one.
import { encodeHex, type Hex } from '../bytes.js';
import { ConflictingHistoriesError, NotYetAvailableError, UnavailableError, type UnknownSignersError } from '../errors.js';
import { parseBytes } from '../network.js';
import type { Anchor } from '../verify/anchor.js';
import type { Checkpoint } from '../verify/checkpoint.js';
import { decodeReply, type Piece } from '../verify/reply.js';
import type { SignerChain } from '../verify/rotation.js';
import { type Connection, MAX_CONTROL_SIZE, STATUS_OK } from './connection.js';
import { SILENCE_TIMEOUT_MS } from './peer.js';
import type { Pool } from './pool.js';
import { RenewableTimer, runWithRenewableTimeout } from './renewable-timer.js';
import { waitForDelay } from './timeout.js';
import type { CheckpointTracker } from './view.js';
import { MAX_HOLD_MS, WitnessRound } from './witnesses.js';

const SLOT_NAME = 'signers';
const FINAL_CLAIM_COUNT = 256;
/** An encoded reply starts with at least this byte, and a rotation with its small format version. */
const RLP_LIST_TAG = 0xc0;

/** Extends a client's signer chain from its peers, and keeps it in the saved state. */
export class RotationFollower {
  /** By URL: the checkpoint that the last probe for rotations has brought, and when. */
  readonly probedCheckpoints = new Map<string, { checkpoint: Checkpoint; time: number }>();
  #round: WitnessRound | undefined;
  /** The signatures whose senders are being asked for rotations, and when each stops holding outcomes. */
  readonly #inquiries = new Map<UnknownSignersError, RenewableTimer>();
  /** Aborts, and is replaced, when an outcome may have been released. */
  #change = new AbortController();
  /** Values that the signers of one set may never change, oldest first. */
  readonly #finalClaims = new Map<string, Hex>();
  #contradicted: { rotationCount: number; subject: string } | undefined;

  constructor(readonly chain: SignerChain, private readonly pool: Pool, private readonly anchor: Anchor, private readonly checkpoints: CheckpointTracker) {
    const sendPing = pool.sendProbe;
    // A request for rotations also measures the round trip, so it replaces a ping.
    pool.sendProbe = async (connection, signal) => {
      const round = this.#round;
      if (!round || (!round.pendingUrls.has(connection.url) && round.getHoldEndTime() <= performance.now())) return sendPing(connection, signal);
      try {
        await this.#askWitness(connection, signal);
      } finally {
        round.finishRequest(connection.url);
        this.#notifyHolds();
      }
    };
  }

  /** Verifies the saved rotations again, so the storage is not trusted. */
  async restoreState(): Promise<void> {
    await Promise.allSettled([this.pool.state.readSlot(SLOT_NAME).then((saved) => this.chain.extend(parseBytes(SLOT_NAME, saved)))]);
  }

  /** Repeats `runQuery` until the signers of its outcome are still current after the hold. */
  async runUnderSigners<T>(runQuery: () => Promise<T>, signal: AbortSignal): Promise<T> {
    for (;;) {
      this.throwIfConflicting();
      this.#probeWitnesses();
      const outcome = runQuery();
      await outcome.catch((error: unknown) => {
        if (!(error instanceof NotYetAvailableError)) throw error;
      });
      const { rotationCount } = this.chain;
      await this.#holdOutcome(signal);
      this.throwIfConflicting();
      if (rotationCount !== this.chain.rotationCount) continue;
      this.throwIfContradicted();
      return outcome;
    }
  }

  /** Throws if the current signers have signed two successors, or two values of something final. */
  throwIfContradicted(): void {
    this.throwIfConflicting();
    if (this.#contradicted?.rotationCount === this.chain.rotationCount) throw new ConflictingHistoriesError(`the signers have signed two values of ${this.#contradicted.subject}`);
  }

  throwIfConflicting(): void {
    const { conflictingSetId } = this.chain;
    if (conflictingSetId) throw new ConflictingHistoriesError(`signer set ${conflictingSetId} has signed two successors; get a network file that lists the real one`);
  }

  /** Takes a verified response, and compares it with earlier ones. Its sender is no witness, because a cache may predate a rotation. */
  observeEvidence(checkpoint: Checkpoint, piece?: Piece): void {
    const { rotationCount, size, root } = checkpoint;
    this.checkpoints.observeCheckpoint(checkpoint);
    this.#compareClaim(rotationCount, `the root at size ${size}`, root);
    if (piece?.finalized) this.#compareClaim(rotationCount, `the hash of final block ${piece.number}`, piece.hash);
  }

  /**
   * Asks the sender of a checkpoint of unknown signers for the rotations that lead to them, and reports
   * whether they are known now. A peer that withholds them only loses its own reply.
   */
  async fetchRotations(connection: Connection, unknown: UnknownSignersError): Promise<boolean> {
    const holdTimer = new RenewableTimer(MAX_HOLD_MS);
    this.#inquiries.set(unknown, holdTimer);
    await Promise.allSettled([runWithRenewableTimeout(SILENCE_TIMEOUT_MS, [this.pool.lifetime.signal], async (signal) => {
      const requestedIds = new Set<string>();
      // The peer's chain may branch off before the client's current set.
      for (let setId = this.chain.initialId; !requestedIds.has(setId) && !unknown.isExplained(); ) {
        requestedIds.add(setId);
        setId = this.#adoptPage((await this.#fetchPage(connection, `/v1/rotations/${setId}`, signal)) ?? new Uint8Array());
      }
    })]);
    holdTimer.stop();
    this.#inquiries.delete(unknown);
    this.#notifyHolds();
    return unknown.isExplained();
  }

  /** Returns the ID of the set from which the page's sender has more to show. */
  #adoptPage(page: Uint8Array): string {
    const savedSize = this.chain.encodeRotations().length;
    try {
      return this.chain.extend(page);
    } finally {
      if (this.chain.encodeRotations().length > savedSize) {
        // Another tab may have saved other rotations.
        void this.restoreState().then(() => this.pool.state.writeSlot(SLOT_NAME, encodeHex(this.chain.encodeRotations())));
        for (const unknown of this.#inquiries.keys()) if (unknown.isExplained()) this.#inquiries.delete(unknown);
      }
    }
  }

  #probeWitnesses(): void {
    if (!this.#round || this.#round.isExpired()) {
      this.#round = new WitnessRound(this.pool);
      this.probedCheckpoints.clear();
    }
    this.#round.advanceRequests(performance.now());
  }

  /** Any response shows that the peer is live, but only a valid page makes it a witness. */
  async #askWitness(connection: Connection, signal: AbortSignal): Promise<void> {
    const page = await this.#fetchPage(connection, `/v1/rotations/${this.chain.initialId}/nonce/checkpoint`, signal);
    if (!page) return;
    try {
      // Gateways of earlier releases send only the rotations.
      const reply = (page[0] ?? 0) >= RLP_LIST_TAG ? decodeReply(page) : undefined;
      this.#adoptPage(reply?.payload ?? page);
      this.#round?.recordReply(connection.url);
      if (!reply || !this.anchor.trustsSigners) return;
      const checkpoint = this.anchor.openCheckpoint(reply.checkpoint);
      this.observeEvidence(checkpoint);
      this.probedCheckpoints.set(connection.url, { checkpoint, time: performance.now() });
    } catch {
      // What does not verify is no evidence.
    }
  }

  async #holdOutcome(signal: AbortSignal): Promise<void> {
    this.#round?.recordReply(undefined);
    const outcomeTimer = new RenewableTimer(MAX_HOLD_MS);
    try {
      for (;;) {
        const now = performance.now();
        const inquiryEndTimes = [...this.#inquiries.values()].map((timer) => timer.getEndTime());
        const durationMs = Math.min(Math.max(this.#round?.getHoldEndTime() ?? 0, ...inquiryEndTimes), outcomeTimer.getEndTime()) - now;
        if (durationMs <= 0) return;
        if (signal.aborted) throw new UnavailableError('other nodes have not confirmed that the signers of the reply are current');
        await waitForDelay(Math.ceil(durationMs), AbortSignal.any([signal, this.#change.signal]));
      }
    } finally {
      outcomeTimer.stop();
    }
  }

  #notifyHolds(): void {
    this.#change.abort();
    this.#change = new AbortController();
  }

  #compareClaim(rotationCount: number, subject: string, value: Hex): void {
    const key = `${rotationCount} ${subject}`;
    if ((this.#finalClaims.get(key) ?? value) !== value && rotationCount === this.chain.rotationCount) this.#contradicted = { rotationCount, subject };
    const [oldestKey = key] = this.#finalClaims.set(key, value).keys();
    if (this.#finalClaims.size > FINAL_CLAIM_COUNT) this.#finalClaims.delete(oldestKey);
  }

  /** Returns the body of `path`, or undefined after a status other than 200. */
  async #fetchPage(connection: Connection, path: string, signal: AbortSignal): Promise<Uint8Array | undefined> {
    const { status, body, date } = await connection.sendRequest({ path, sizeLimit: MAX_CONTROL_SIZE, signal, bypassesCaches: true });
    this.checkpoints.observeClock(connection.url, date);
    const page = await body.peekBytes();
    return status === STATUS_OK ? page : undefined;
  }
}
