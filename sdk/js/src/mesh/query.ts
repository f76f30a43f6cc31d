import { formatKeyPath, type Key } from '../key.js';
import type { Anchor } from '../verify/anchor.js';
import { type Checkpoint, isNewer } from '../verify/checkpoint.js';
import { decodeReply, MAX_REPLY_SIZE, type Piece, type ProvenPiece, verifyResponse } from '../verify/reply.js';
import { MAX_CONTROL_SIZE, STATUS_OK } from './connection.js';
import { Disputes } from './disputes.js';
import { Download } from './download.js';
import type { LeaseFollower } from './leases.js';
import { type Query, StaleResponseError } from './operation.js';
import type { Pool } from './pool.js';
import { decideHead, decidePiece, type Evidence, isUnwitnessedAbsence, type Observations } from './verdict.js';
import type { CheckpointTracker } from './view.js';

/** Checkpoints are renewed within 15 s, and reach every node about a second later. */
const CHECKPOINT_INTERVAL_MS = 16_000;
/** Ends a long poll before the node does, after 25 s, so that it stays with the first few peers. */
const HEAD_TIMEOUT_MS = 24_000;

/** How long before a piece arrives a peer may have been asked, to count as a witness. Gossip takes about as long. */
export const MAX_WITNESS_AGE_MS = 1000;
/** The bounds of the wait for checkpoint witnesses. */
const MIN_WITNESS_TIMEOUT_MS = 1200;
const MAX_WITNESS_TIMEOUT_MS = 3000;
/** Covers the round trips of TCP, TLS, a probe and a request, and a spare one. */
const WITNESS_ROUND_TRIP_COUNT = 5;

const STRIPED_KINDS = ['body', 'receipts', 'block'] as const;

type Observer = Query<unknown>['onTrace'];

const createEvidence = (): Evidence => ({ startTime: performance.now(), witnesses: new Map(), pieces: [], absence: undefined });

/** Keeps only the evidence of the signers from `signerGeneration` on. */
function discardRetired(evidence: Evidence, signerGeneration: number): void {
  const isRetired = (checkpoint: Checkpoint | undefined): boolean => checkpoint !== undefined && checkpoint.signerGeneration < signerGeneration;
  for (const [url, { checkpoint }] of evidence.witnesses) if (isRetired(checkpoint)) evidence.witnesses.delete(url);
  evidence.pieces = evidence.pieces.filter(({ checkpoint }) => !isRetired(checkpoint));
  if (isRetired(evidence.absence)) evidence.absence = undefined;
}

/** Builds the queries of one client, which share what they see of checkpoints. */
export class QueryBuilder {
  /** The latest peers to show a valid checkpoint, and the starts of their queries. */
  #recentWitnesses: { url: string; time: number }[] = [];

  constructor(
    private readonly pool: Pool, private readonly checkpoints: CheckpointTracker, private readonly leases: LeaseFollower | undefined,
    private readonly minWitnessCount: number, private readonly timeoutMs: number,
  ) {}

  /**
   * The first query gives null for an absence proof that lacks witnesses. The second one collects
   * those, by their checkpoints alone, so that no further node searches the mesh.
   */
  buildPieceQueries(anchor: Anchor, key: Key, onTrace: Observer): [Query<ProvenPiece | null>, Query<true>] {
    const evidence = createEvidence();
    const decide = (observations: Observations): Piece | null | undefined => decidePiece(key, observations) ?? (isUnwitnessedAbsence(key, observations) ? null : undefined);
    return [
      {
        ...this.#buildQuery(anchor, key, decide, onTrace, evidence),
        description: `${key.kind} ${key.block}`, path: formatKeyPath(key), initialWidth: 1, isIntermediate: (piece) => piece === null,
        stripedKind: STRIPED_KINDS.find((kind) => kind === key.kind),
      },
      { ...this.buildCheckpointQuery(anchor, (observations) => (isUnwitnessedAbsence(key, observations) ? undefined : true), onTrace, evidence), isIntermediate: () => true },
    ];
  }

  /** Reports whether enough peers have shown their checkpoints for a piece of `arrivalTime`. A majority suffices where the entry nodes are few. */
  hasRecentWitnesses(arrivalTime: number, entryCount: number): boolean {
    const probed = [...this.leases?.probedCheckpoints ?? []].map(([url, probe]) => ({ url, time: probe.requestTime }));
    const witnesses = [...this.#recentWitnesses, ...probed];
    const urls = new Set(witnesses.filter(({ time }) => time >= arrivalTime - MAX_WITNESS_AGE_MS).map(({ url }) => url));
    return urls.size >= this.minWitnessCount || 2 * urls.size > entryCount;
  }

  /**
   * Returns the time without enough witnesses after which the holder's word suffices, because it may be the only peer left.
   * `fetch` does not report handshakes, so the distance of a peer is that of its earlier probes.
   */
  getWitnessTimeoutMs(): number {
    const answerTimesMs = this.pool.rankPeers().map(({ roundTripMs = 0 }) => WITNESS_ROUND_TRIP_COUNT * roundTripMs);
    return Math.min(Math.max(MIN_WITNESS_TIMEOUT_MS, ...answerTimesMs), MAX_WITNESS_TIMEOUT_MS);
  }

  buildCheckpointQuery<T>(anchor: Anchor, decide: (observations: Observations) => T | undefined, onTrace: Observer, evidence?: Evidence): Query<T> {
    return {
      ...this.#buildQuery(anchor, undefined, decide, onTrace, evidence),
      description: 'checkpoint', path: '/v1/checkpoint', initialWidth: this.minWitnessCount, startsNoLookup: true,
    };
  }

  /** Waits for the last header of a checkpoint that is dated after `knownTime`. It asks every session, or else one entry node. */
  buildHeadQuery(anchor: Anchor, knownTime: number): Query<ProvenPiece> {
    return {
      ...this.#buildQuery(anchor, 'head', (observations) => decideHead(knownTime, observations), undefined),
      description: 'head', path: `/v1/head/${knownTime}`, timeoutMs: HEAD_TIMEOUT_MS, initialWidth: Math.max(this.pool.countLeadingSessions(), 1),
      holdMs: Math.max(CHECKPOINT_INTERVAL_MS - (this.checkpoints.getView()?.minAgeMs ?? 0), 0),
    };
  }

  /** The end of a long download must not displace the witnesses that were asked during it. */
  #recordWitness(url: string, time: number): void {
    const witnesses = [...this.#recentWitnesses, { url, time }].sort((a, b) => b.time - a.time);
    const distinct = witnesses.filter((witness) => witness === witnesses.find((other) => other.url === witness.url));
    this.#recentWitnesses = distinct.slice(0, this.minWitnessCount);
  }

  /** Without a subject, the query is for the checkpoint alone. */
  #buildQuery<T>(
    anchor: Anchor, subject: Key | 'head' | undefined, decide: (observations: Observations) => T | undefined, onTrace: Observer,
    evidence = createEvidence(),
  ): Omit<Query<T>, 'description' | 'path' | 'initialWidth'> {
    const { checkpoints, minWitnessCount, timeoutMs } = this;
    const leases = anchor.trustsSigners ? this.leases : undefined;
    const observeProof = (piece: Piece): void => piece.checkpoint && leases?.observeEvidence(piece.checkpoint, piece);
    const download = typeof subject === 'object' && subject.kind !== 'header' ? new Download(anchor, subject, observeProof) : undefined;
    const disputes = new Disputes((url) => this.pool.banUrl(url));
    return {
      explainFailure: (error) => disputes.explainFailure(error),
      sizeLimit: download ? MAX_REPLY_SIZE : MAX_CONTROL_SIZE,
      timeoutMs,
      leases,
      witnessCount: minWitnessCount,
      ...(download && { hasPayload: true, findFirstMissing: (url) => download.findFirstMissing(url) }),
      acceptResponse: async (url, { status, body, mayBeCached, date }, firstIndex, observer) => {
        const reading = status === STATUS_OK ? download?.readReply(url, body, firstIndex, observer) : undefined;
        const streamed = reading && (await disputes.observeReply(url, mayBeCached, reading));
        if (!streamed) await observer.followClaim(decodeReply(await body.peekBytes()).leaseVersion);
        const { piece, checkpoint, isAbsent } = streamed
          ? { piece: streamed, checkpoint: streamed.checkpoint, isAbsent: false } : await verifyResponse(anchor, subject, status === STATUS_OK, await body.peekBytes());
        if (piece) evidence.pieces.push(piece);
        if (!checkpoint) return;
        leases?.observeEvidence(checkpoint, piece);
        if (!piece?.finalized) checkpoints.observeClock(url, date); // A cache keeps a final piece, with its date, for a day.
        if (mayBeCached && !(piece?.finalized && subject !== 'head') && !checkpoints.getView()?.isFresh(checkpoint)) throw new StaleResponseError('the checkpoint is not fresh');
        evidence.witnesses.set(url, { status, checkpoint });
        if (!piece?.finalized) this.#recordWitness(url, evidence.startTime);
        if (isAbsent && !(evidence.absence && isNewer(evidence.absence, checkpoint))) evidence.absence = checkpoint;
      },
      decideResult: (progress) => {
        for (const [url, { checkpoint, time }] of leases?.probedCheckpoints ?? []) {
          if (time >= evidence.startTime && !evidence.witnesses.has(url)) evidence.witnesses.set(url, { status: STATUS_OK, checkpoint });
        }
        if (leases) discardRetired(evidence, leases.getMinGeneration());
        return decide({ ...progress, ...evidence, minWitnessCount, newest: checkpoints.getView() });
      },
      onTrace,
    };
  }
}
