// The inputs and outputs of the scheduler.
import type { Attempt } from './attempt.js';
import type { Peer } from './peer.js';
import type { QueryState } from './query-state.js';

/** Why a request has failed. */
export interface Failure {
  /**
   * `error`: the peer or the connection failed. `rejected`: the reply does not verify. `forged`: that proves forgery.
   * `outdated`: it is valid but too old. `mismatch`: it omits segments that the client lacks.
   */
  kind: 'error' | 'rejected' | 'forged' | 'outdated' | 'mismatch';
  /** Whether a cache or a holder, and not the peer, may have caused it. */
  isIndirect?: boolean;
  /** Whether the reply is of signers whose lease has ended. */
  hasRetiredSigners?: boolean;
  /** The time for which the peer refuses requests. */
  busyMs?: number;
  detail?: string;
}

/** An event of one request. */
export type AttemptEvent =
  /** The response omits the segments before `firstIndex`. */
  | { type: 'received'; attempt: Attempt; byteCount: number; firstIndex: number }
  /** The peer has named holders, from which the rest of the response comes. */
  | { type: 'referred'; attempt: Attempt }
  /** The manifest or a segment has verified. */
  | { type: 'verified'; attempt: Attempt; replySize: number }
  | { type: 'answered'; attempt: Attempt; status: number }
  | { type: 'failed'; attempt: Attempt; failure: Failure };

/** An event of one query. */
export type QueryEvent =
  | AttemptEvent
  | { type: 'started' }
  /** Requests start only at this event. It is due at `QueryState.findWakeTime`, and after any event but `received`. */
  | { type: 'woken' }
  | { type: 'paused'; durationMs: number }
  | { type: 'verificationStarted' }
  | { type: 'verificationEnded'; durationMs: number }
  /** An `intermediate` result only leads to the next query of its fetch. */
  | { type: 'ended'; outcome: 'result' | 'intermediate' | 'failure' };

export type Event =
  | (QueryEvent & { query: QueryState })
  /** Asks for a probe, unless `peer` is known to be live at `startTime`. */
  | { type: 'probeRequested'; peer: Peer; startTime: number }
  | { type: 'probeAnswered'; peer: Peer }
  | { type: 'probeFailed'; peer: Peer; busyMs?: number }
  | { type: 'forgeryProven'; peer: Peer };

/** `answered` is a valid response without the piece, and `rejected` one that failed verification. */
export type AttemptOutcome = 'verified' | 'answered' | 'rejected' | 'failed' | 'canceled';

export type PeerAction =
  | { type: 'sendProbe'; peer: Peer }
  /** Closes the session of a peer, if it has one. */
  | { type: 'dropPeer'; peer: Peer };

export type Action =
  | PeerAction
  | { type: 'sendRequest'; attempt: Attempt; bypassesCaches: boolean; acceptsReferral: boolean }
  | { type: 'closeRequest'; attempt: Attempt; outcome: AttemptOutcome; detail?: string }
  /** A peer has sent its first invalid reply to a query. */
  | { type: 'countRejection' };
