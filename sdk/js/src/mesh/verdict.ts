// Decides how a fetch ends, by the rules of the Go package fetch. It does no I/O.
import { NotFoundError, NotYetAvailableError, UnavailableError } from '../errors.js';
import type { Key } from '../key.js';
import { type Checkpoint, countBlocks, countSharedBlocks, isNewer } from '../verify/checkpoint.js';
import type { Piece } from '../verify/reply.js';
import { STATUS_NOT_YET_AVAILABLE } from './connection.js';
import type { View } from './view.js';

/** This many peers must show a valid checkpoint before the newest of them is taken as the mesh's. */
export const MIN_WITNESS_COUNT = 3;
/** How far behind the newest checkpoint the proof of a pending block may be. It exceeds the 15 s at which checkpoints are renewed. */
export const MAX_PENDING_LAG_MS = 20_000;
/** Every peer is asked this often before a stale checkpoint ends a fetch. */
const ABSENCE_ROUND_COUNT = 2;
/** A node that denies or replays answers sooner than one that fetches, so such answers wait this long for silent peers. */
const SETTLEMENT_DELAY_MS = 4000;

/** How far the requests of one fetch have come. */
export interface Progress {
  /** How often every peer has been asked. */
  roundCount: number;
  /** Whether every peer has answered or failed at least once. */
  isRoundComplete: boolean;
  /** The number of peers that can be asked. */
  peerCount: number;
  elapsedMs: number;
}

/** What the peers of one fetch have shown so far. */
export interface Evidence {
  startTime: number;
  /** The last response of each peer whose checkpoint was valid, by URL. */
  witnesses: Map<string, { status: number; checkpoint: Checkpoint }>;
  pieces: Piece[];
  /** The newest checkpoint of which a proof has shown that no block has the key's hash. */
  absence: Checkpoint | undefined;
}

/** All that a verdict depends on. */
export interface Observations extends Progress, Evidence {
  minWitnessCount: number;
  /** The newest valid checkpoint that the client has seen in any fetch. */
  newest: View | undefined;
}

function hasWitnesses({ witnesses, minWitnessCount }: Observations): boolean {
  return witnesses.size >= minWitnessCount;
}

function hasAskedAll({ isRoundComplete, elapsedMs }: Progress): boolean {
  return isRoundComplete || elapsedMs >= SETTLEMENT_DELAY_MS;
}

/** Reports whether slower peers have had the time to contradict the witnesses. */
function isSettled(observations: Observations): boolean {
  return hasWitnesses(observations) && hasAskedAll(observations);
}

/** Returns the newest checkpoint once enough peers have shown theirs. An old one may be a replay, so it waits for all peers. */
export function decideCheckpoint(observations: Observations): Checkpoint | undefined {
  const { newest } = observations;
  return (newest?.isFresh() ? hasWitnesses(observations) : isSettled(observations)) ? newest?.checkpoint : undefined;
}

/** Reports whether enough peers have been asked to end a fetch for lack of a fresh checkpoint. */
function isStalenessConfirmed(observations: Observations): boolean {
  return isSettled(observations) || observations.roundCount >= ABSENCE_ROUND_COUNT;
}

/** Returns a checkpoint that can tell which block is the latest, or throws once the peers have shown none. */
export function decideFreshCheckpoint(observations: Observations): Checkpoint | undefined {
  const { newest } = observations;
  if (!newest || !hasWitnesses(observations)) return undefined;
  if (newest.isFresh()) return newest.checkpoint;
  if (isStalenessConfirmed(observations)) throw new UnavailableError(`latest block: unavailable: ${newest.explainStaleness()}`);
  return undefined;
}

/** Returns the last header of a checkpoint that is dated after `knownTime`, is fresh, and is the newest that the client has seen. */
export function decideHead(knownTime: number, { pieces, newest }: Observations): Piece | undefined {
  return pieces.find(({ checkpoint, number }) =>
    checkpoint?.committedCount === number + 1 && checkpoint.time > knownTime && newest?.isFresh() && !isNewer(newest.checkpoint, checkpoint));
}

/** Reports whether no block of the newest checkpoint has the key's hash. A proof under an earlier one shows that too, if the newest lists every block that it adds. */
function isAbsent({ block }: Key, { absence, newest }: Observations): boolean {
  return absence !== undefined && newest !== undefined && typeof block === 'string'
    && countSharedBlocks(absence, newest.checkpoint) >= newest.checkpoint.committedCount && !newest.checkpoint.unconfirmed.includes(block);
}

/** Reports whether the key is absent unless further peers show a newer checkpoint. */
export function isUnwitnessedAbsence(key: Key, observations: Observations): boolean {
  return isAbsent(key, observations) && !hasWitnesses(observations);
}

/** Returns the piece, throws the error that ends the fetch, or returns undefined if the fetch must continue. */
export function decidePiece(key: Key, observations: Observations): Piece | undefined {
  const { kind, block } = key;
  const { pieces, witnesses, minWitnessCount, newest } = observations;
  const piece = pieces.find((candidate) => isCurrent(key, candidate, observations));
  if (piece) return newest && piece.checkpoint ? relabelPiece(piece, newest.checkpoint) : piece;
  if (!newest || !hasWitnesses(observations)) return undefined;

  const isByNumber = typeof block === 'number';
  const { committedCount, unconfirmed } = newest.checkpoint;
  const isBeyond = isByNumber && block >= committedCount;
  const isUnconfirmed = !isByNumber && unconfirmed.includes(block);
  if (!newest.isFresh()) {
    const isEnded = (isBeyond || isUnconfirmed || isAbsent(key, observations)) && isStalenessConfirmed(observations);
    if (isEnded) throw new UnavailableError(`${kind} ${block}: unavailable: the block may exist: ${newest.explainStaleness()}`);
    if (isByNumber && block >= newest.checkpoint.size && isStalenessConfirmed(observations)) {
      throw new UnavailableError(`${kind} ${block}: unavailable: the block is not final and may have been replaced: ${newest.explainStaleness()}`);
    }
    return undefined;
  }
  if (isBeyond) throw new NotYetAvailableError(`${kind} ${block}: not yet available: the newest checkpoint commits to ${committedCount} blocks`);
  if (isAbsent(key, observations)) throw new NotFoundError(`${kind} ${block}: not yet available: no block has this hash as of ${new Date(newest.checkpoint.time).toISOString()}`);
  // A peer with a stale checkpoint may be cut off from the block's owners.
  const statuses = [...witnesses.values()].filter(({ checkpoint }) => newest.isFresh(checkpoint)).map(({ status }) => status);
  const isUnproven = pieces.every(({ number, checkpoint }) => checkpoint && isRevoked(number, checkpoint, newest.checkpoint));
  const isUnplaced = isUnproven && statuses.filter((status) => status === STATUS_NOT_YET_AVAILABLE).length >= Math.max(minWitnessCount, witnesses.size / 2);
  if (isUnconfirmed && (isUnplaced || isSettled(observations))) {
    throw new NotYetAvailableError(`${kind} ${block}: not yet available: the block is committed but has not reached its owners`);
  }
  return undefined;
}

/** Returns a piece that `newest` shares, with the labels of `newest`. The holder's checkpoint may be older. */
function relabelPiece(piece: Piece, newest: Checkpoint): Piece {
  const { number } = piece;
  return { ...piece, checkpoint: newest, unconfirmed: number >= newest.committedCount, confirmations: countBlocks(newest) - 1 - number };
}

/** The proof of a pending block expires, because a later checkpoint may have replaced the block. Only a fresh checkpoint can tell which block has a number. */
function isCurrent({ block }: Key, { finalized, number, checkpoint }: Piece, observations: Observations): boolean {
  const { newest, witnesses, peerCount } = observations;
  if (finalized || !checkpoint || !newest) return true;
  if (newest.getLagMs(checkpoint) > MAX_PENDING_LAG_MS || isRevoked(number, checkpoint, newest.checkpoint)) return false;
  // A majority suffices where there are too few peers to lose one and keep MIN_WITNESS_COUNT.
  const hasMajority = 2 * witnesses.size > peerCount;
  const isUncontradicted = (hasWitnesses(observations) || hasMajority) && hasAskedAll(observations);
  if (!newest.isFresh()) return typeof block !== 'number' && isUncontradicted;
  return newest.isWithinAge(checkpoint, MAX_PENDING_LAG_MS) || isUncontradicted || (hasWitnesses(observations) && hasMajority);
}

/** Judges a piece again that was held after its verdict. Returns it with the labels of `newest`, or undefined if the fetch must continue. */
export function refreshPiece({ block }: Key, piece: Piece, newest: View | undefined): Piece | undefined {
  const { finalized, number, checkpoint } = piece;
  if (!checkpoint) return piece;
  if (newest?.checkpoint.signerGeneration !== checkpoint.signerGeneration) return undefined; // Its signers were retired meanwhile.
  const isOutdated = !finalized && (isRevoked(number, checkpoint, newest.checkpoint) || (typeof block === 'number' && !newest.isFresh()));
  return isOutdated ? undefined : relabelPiece(piece, newest.checkpoint);
}

/** Reports whether `newest` may have replaced the non-final block `number` of `older`, or some of its confirmations. */
function isRevoked(number: number, older: Checkpoint, newest: Checkpoint): boolean {
  return number >= countSharedBlocks(older, newest) || (number >= older.committedCount ? countBlocks(older) > countBlocks(newest) : number >= newest.committedCount);
}
