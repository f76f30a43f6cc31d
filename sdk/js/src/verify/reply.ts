// A reply is the RLP list [[checkpoint, is proven, number, proof, hash, header], payload].
// Unknown trailing fields of both lists are ignored.
import { decodeInteger, HASH_SIZE, type Hex, splitBytes } from '../bytes.js';
import { addErrorContext, assertValid, markForged, UpgradeRequiredError } from '../errors.js';
import type { Key, Kind } from '../key.js';
import type { Anchor } from './anchor.js';
import type { Checkpoint } from './checkpoint.js';
import { loadDecoder } from './decoder.js';
import { decodeCommittedHeader, hashHeader, type Header, MAX_HEADER_SIZE } from './header.js';
import { MAX_PAYLOAD_SIZE, type Parts, type SegmentSet, verifyWholeManifest } from './manifest.js';
import { iterateList, parseItem, readInteger, readString } from './rlp.js';

/** Holds the largest payload and an envelope. */
export const MAX_REPLY_SIZE = MAX_PAYLOAD_SIZE + (1 << 16);
/** The height of the largest tree. */
const MAX_PROOF_LENGTH = 40;

/** Verified content. The byte arrays hold canonical RLP. */
export interface Piece {
  number: number;
  hash: Hex;
  /** False for a pending block, which a reorganization can still replace. */
  finalized: boolean;
  header: Uint8Array;
  /** Set for the kinds `body` and `block`. */
  body?: Uint8Array;
  /** Set for the kinds `receipts` and `block`. Receipts have no bloom field. */
  receipts?: Uint8Array;
  /** The signed checkpoint that commits to the block, unless the anchor trusts no signer. */
  checkpoint?: Checkpoint;
  /** The number of hashes in the inclusion proof. */
  proofLength: number;
}

interface Reply extends Record<'checkpoint' | 'proof' | 'hash' | 'header' | 'payload', Uint8Array> {
  isProven: boolean;
  number: bigint;
}

function decodeReply(encoded: Uint8Array): Reply {
  return addErrorContext('decode reply', () => {
    const [envelope, payload] = iterateList(parseItem(encoded));
    const [checkpoint, isProven, number, proof, hash, header] = iterateList(envelope);
    const flag = decodeInteger(readInteger(isProven));
    assertValid(flag <= 1, `boolean is ${flag}, expected 0 or 1`);
    return {
      checkpoint: readString(checkpoint),
      isProven: flag === 1n,
      number: decodeInteger(readInteger(number)),
      proof: readString(proof),
      hash: readString(hash),
      header: readString(header),
      payload: readString(payload),
    };
  });
}

function openCheckpoint(anchor: Anchor, reply: Reply): Checkpoint {
  return addErrorContext('invalid checkpoint', () => anchor.openCheckpoint(reply.checkpoint));
}

/** A block whose inclusion is proven. With `upgradeError` it has only its encoded header, and must not reach the caller. */
export type ProvenPiece = Piece & { upgradeError?: UpgradeRequiredError };

export function requireKnownFork(piece: ProvenPiece): Piece {
  if (piece.upgradeError) throw piece.upgradeError;
  return piece;
}

/**
 * Checks a self-contained reply against the requested key. Rejects with `VerificationError`,
 * `OutsideAnchorError`, `UpgradeRequiredError` or `UnsupportedEnvironmentError`.
 */
export async function verifyReply(anchor: Anchor, key: Key, encoded: Uint8Array): Promise<Piece> {
  return requireKnownFork(await provePiece(anchor, key, decodeReply(encoded)));
}

/** Returns what a gateway's response proves. `hasPiece` is the claim of its status. */
export async function verifyResponse(anchor: Anchor, key: Key | undefined, hasPiece: boolean, encoded: Uint8Array): Promise<{ piece?: ProvenPiece; checkpoint?: Checkpoint }> {
  const reply = decodeReply(encoded);
  if (!key || (!hasPiece && !reply.isProven)) return anchor.trustsSigners && reply.checkpoint.length > 0 ? { checkpoint: openCheckpoint(anchor, reply) } : {};
  // A node that does not know a block's fork sends only the proven header.
  const piece = await provePiece(anchor, hasPiece ? key : { ...key, kind: 'header' }, reply);
  return { checkpoint: piece.checkpoint, ...((hasPiece || piece.upgradeError) && { piece }) };
}

async function provePiece(anchor: Anchor, key: Key, reply: Reply): Promise<ProvenPiece> {
  const checkpoint = openCheckpoint(anchor, reply);
  assertValid(reply.isProven && reply.header.length > 0, 'reply has no proven header');
  // Hashing a header of MAX_REPLY_SIZE would block the page for seconds.
  assertValid(reply.header.length <= MAX_HEADER_SIZE, `header has ${reply.header.length} bytes, limit is ${MAX_HEADER_SIZE}`);
  const piece = markForged(() => proveInclusion(anchor, key, reply, checkpoint));
  try {
    const header = decodeCommittedHeader(piece.header);
    markForged(() => assertValid(BigInt(header.number) === reply.number, `header has number ${BigInt(header.number)}, expected ${reply.number}`));
    return { ...piece, ...(await verifyPayload(key.kind, header, reply.payload)) };
  } catch (error) {
    if (error instanceof UpgradeRequiredError) return { ...piece, upgradeError: error };
    throw error;
  }
}

/** Checks the inclusion proof of the header's bytes, without decoding them. */
function proveInclusion(anchor: Anchor, { block }: Key, reply: Reply, checkpoint: Checkpoint): Piece {
  assertValid(reply.hash.length === 0, 'envelope must have either a header or a 32-byte hash');
  const hash = hashHeader(reply.header);
  if (typeof block === 'number') assertValid(reply.number === BigInt(block), `reply is for number ${reply.number}, expected ${block}`);
  else assertValid(hash === block.toLowerCase(), `reply is for hash ${hash}, expected ${block}`);
  const number = Number(reply.number);
  const proofLength = reply.proof.length / HASH_SIZE;
  addErrorContext(`invalid proof of block ${number}`, () => {
    assertValid(Number.isInteger(proofLength) && proofLength <= MAX_PROOF_LENGTH, `size is ${reply.proof.length} bytes`);
    anchor.checkBlock({ index: number, size: checkpoint.size, hash, proof: splitBytes(reply.proof, HASH_SIZE) }, checkpoint);
  });
  return {
    number,
    hash,
    finalized: !anchor.trustsSigners || number < checkpoint.size,
    header: Uint8Array.from(reply.header),
    ...(anchor.trustsSigners && { checkpoint }),
    proofLength,
  };
}

async function verifyPayload(kind: Kind, header: Header, payload: Uint8Array): Promise<Parts> {
  const decoder = await loadDecoder(kind);
  const manifest = verifyWholeManifest(header, kind, payload);
  const verified: SegmentSet = new Map();
  for (const [index, { offset, size }] of manifest.segments.entries()) manifest.verifySegment(decoder, index, payload.subarray(offset, offset + size), verified);
  return manifest.assembleParts(verified);
}
