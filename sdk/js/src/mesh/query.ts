import type { Key } from '../key.js';
import type { Anchor } from '../verify/anchor.js';
import { MAX_REPLY_SIZE, type Piece, type ProvenPiece, verifyResponse } from '../verify/reply.js';
import { MAX_CONTROL_SIZE, STATUS_OK } from './connection.js';
import { Download } from './download.js';
import { type Query, StaleResponseError } from './operation.js';
import type { Pool } from './pool.js';
import type { RotationFollower } from './rotations.js';
import { decideHead, decidePiece, type Observations } from './verdict.js';
import type { CheckpointTracker } from './view.js';

/** Checkpoints are renewed within 15 s, and reach every node about a second later. */
const CHECKPOINT_INTERVAL_MS = 16_000;
/** Ends a long poll before the node does, after 25 s, so that it stays with the first few peers. */
const HEAD_TIMEOUT_MS = 24_000;

type Observer = Query<unknown>['onTrace'];

/** Builds the queries of one client, which share what they see of checkpoints. */
export class QueryBuilder {
  constructor(
    private readonly pool: Pool, private readonly checkpoints: CheckpointTracker, private readonly rotations: RotationFollower,
    private readonly minWitnessCount: number, private readonly timeoutMs: number,
  ) {}

  buildPieceQuery(anchor: Anchor, key: Key, onTrace: Observer): Query<ProvenPiece> {
    return {
      ...this.#buildQuery(anchor, key, (observations) => decidePiece(key, observations), onTrace),
      description: `${key.kind} ${key.block}`, path: `/v1/${key.kind}/${key.block}`, initialWidth: 1,
    };
  }

  buildCheckpointQuery<T>(anchor: Anchor, decide: (observations: Observations) => T | undefined, onTrace: Observer): Query<T> {
    const initialWidth = this.pool.countDesiredWitnesses(this.minWitnessCount);
    return { ...this.#buildQuery(anchor, undefined, decide, onTrace), description: 'checkpoint', path: '/v1/checkpoint', initialWidth };
  }

  /** Waits for the last header of a checkpoint that is dated after `knownTime`. It asks every session, or else one entry node. */
  buildHeadQuery(anchor: Anchor, knownTime: number): Query<ProvenPiece> {
    return {
      ...this.#buildQuery(anchor, 'head', (observations) => decideHead(knownTime, observations), undefined),
      description: 'head', path: `/v1/head/${knownTime}`, timeoutMs: HEAD_TIMEOUT_MS, initialWidth: Math.max(this.pool.countLeadingSessions(), 1),
      holdMs: Math.max(CHECKPOINT_INTERVAL_MS - (this.checkpoints.getView()?.minAgeMs ?? 0), 0),
    };
  }

  /** Without a subject, the query is for the checkpoint alone. */
  #buildQuery<T>(
    anchor: Anchor, subject: Key | 'head' | undefined, decide: (observations: Observations) => T | undefined, onTrace: Observer,
  ): Omit<Query<T>, 'description' | 'path' | 'initialWidth'> {
    const { checkpoints, minWitnessCount, timeoutMs } = this;
    const witnesses: Observations['witnesses'] = new Map();
    const pieces: Piece[] = [];
    const download = typeof subject === 'object' && subject.kind !== 'header' ? new Download(anchor, subject) : undefined;
    return {
      sizeLimit: download ? MAX_REPLY_SIZE : MAX_CONTROL_SIZE,
      timeoutMs,
      rotations: this.rotations,
      witnessCount: minWitnessCount,
      ...(download && { findFirstMissing: (url) => download.findFirstMissing(url) }),
      acceptResponse: async (url, { status, body, mayBeCached }, firstIndex, onVerified) => {
        const streamed = status === STATUS_OK ? await download?.readReply(url, body, firstIndex, onVerified) : undefined;
        const { piece, checkpoint } = streamed ? { piece: streamed, checkpoint: streamed.checkpoint } : await verifyResponse(anchor, subject, status === STATUS_OK, await body.peekBytes());
        if (piece) pieces.push(piece);
        if (!checkpoint) return;
        checkpoints.observeCheckpoint(checkpoint);
        if (mayBeCached && !(piece?.finalized && subject !== 'head') && !checkpoints.getView()?.isFresh(checkpoint)) throw new StaleResponseError('the checkpoint is not fresh');
        witnesses.set(url, { status, checkpoint });
      },
      decideResult: (progress) => decide({ ...progress, witnesses, minWitnessCount, pieces, newest: checkpoints.getView() }),
      onTrace,
    };
  }
}
