// Decides how a fetch ends, by the rules of the Go package fetch. It does no I/O.
import { NotFoundError, NotYetAvailableError, UnavailableError } from '../errors.js';
import type { Key } from '../key.js';
import type { Checkpoint } from '../verify/checkpoint.js';
import type { Piece } from '../verify/reply.js';
import { STATUS_NOT_FOUND, STATUS_NOT_YET_AVAILABLE } from './connection.js';

/** This many peers must show a valid checkpoint before the newest of them is taken as the mesh's. */
export const MIN_WITNESS_COUNT = 3;
/** Keeps "not yet available" true for blocks under 2 minutes old only: 60 s of confirmations, 14 s of signer lag and this. */
const MAX_CHECKPOINT_AGE_MS = 46_000;
/** How far behind the newest checkpoint the proof of a pending block may be: about one block interval. */
const MAX_PENDING_LAG_MS = 15_000;
/** The newest committed blocks of a growing ledger may still be on their way to their owners. */
export const YOUNG_BLOCK_COUNT = 2;
/** Every peer is asked this often before a stale checkpoint ends a fetch. */
const ABSENCE_ROUND_COUNT = 2;
/** A node that denies or replays answers sooner than one that fetches, so such answers wait this long for silent peers. */
const SETTLEMENT_DELAY_MS = 4000;

/** How far the requests of one fetch have come. */
export interface Progress {
  /** How often every peer has been asked. */
  roundCount: number;
  /** Whether every peer has answered or failed in this round. */
  isRoundComplete: boolean;
  elapsedMs: number;
}

/** What the peers of one fetch have shown so far. */
export interface Observations extends Progress {
  /** The status of the last response of each peer whose checkpoint was valid, by URL. */
  witnesses: Map<string, number>;
  minWitnessCount: number;
  pieces: Piece[];
  /** The newest valid checkpoint that the client has seen in any fetch. */
  newest: Checkpoint | undefined;
  /** The wall clock, in Unix milliseconds. */
  now: number;
}

function hasWitnesses({ witnesses, minWitnessCount }: Observations): boolean {
  return witnesses.size >= minWitnessCount;
}

/** Reports whether slower peers have had the time to contradict the witnesses. */
function isSettled(observations: Observations): boolean {
  return hasWitnesses(observations) && (observations.isRoundComplete || observations.elapsedMs >= SETTLEMENT_DELAY_MS);
}

/** Returns the newest checkpoint once enough peers have shown theirs. An old one may be a replay, so it waits for all peers. */
export function decideCheckpoint(observations: Observations): Checkpoint | undefined {
  const { newest, now } = observations;
  return newest && (now - newest.time <= MAX_CHECKPOINT_AGE_MS ? hasWitnesses(observations) : isSettled(observations)) ? newest : undefined;
}

/** Returns the piece, throws the error that ends the fetch, or returns undefined if the fetch must continue. */
export function decidePiece({ kind, block }: Key, observations: Observations): Piece | undefined {
  const { pieces, witnesses, minWitnessCount, roundCount, newest, now } = observations;
  const piece = pieces.find((candidate) => isCurrent(candidate, observations));
  if (piece || !newest || !hasWitnesses(observations)) return piece;

  const isFresh = now - newest.time <= MAX_CHECKPOINT_AGE_MS;
  const isByNumber = typeof block === 'number';
  if (isByNumber ? block >= newest.committedCount : newest.unconfirmed.some((prefix) => block.startsWith(prefix))) {
    const reason = `the newest checkpoint commits to ${newest.committedCount} blocks`;
    if (isFresh) throw new NotYetAvailableError(`${kind} ${block}: not yet available: ${reason}`);
    if (roundCount < ABSENCE_ROUND_COUNT) return undefined;
    const ageSeconds = Math.round((now - newest.time) / 1000);
    throw new UnavailableError(`${kind} ${block}: unavailable: ${reason} and is ${ageSeconds} s old, so it cannot tell whether the block exists by now`);
  }
  const hasQuorum = (expected: number): boolean =>
    pieces.length === 0 && [...witnesses.values()].filter((status) => status === expected).length >= Math.max(minWitnessCount, witnesses.size / 2);
  const isGrowing = isFresh && newest.unconfirmed.length > 0;
  if (isByNumber && isGrowing && block + YOUNG_BLOCK_COUNT >= newest.committedCount && hasQuorum(STATUS_NOT_YET_AVAILABLE)) {
    throw new NotYetAvailableError(`${kind} ${block}: not yet available: the block is committed but has not reached its owners`);
  }
  if (!isByNumber && isSettled(observations) && hasQuorum(STATUS_NOT_FOUND)) {
    throw new NotFoundError(`${kind} ${block}: unavailable: the owners of the hash answered and none has the block; absence cannot be proven`);
  }
  return undefined;
}

/** The proof of a pending block expires, because a later checkpoint may have replaced the block. */
function isCurrent({ finalized, checkpoint }: Piece, observations: Observations): boolean {
  if (finalized || !checkpoint) return true;
  const { newest = checkpoint, now } = observations;
  const isRecent = now - checkpoint.time <= MAX_PENDING_LAG_MS;
  return newest.time - checkpoint.time <= MAX_PENDING_LAG_MS && (isRecent || isSettled(observations));
}
