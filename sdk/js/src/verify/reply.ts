// A reply is the RLP list [[checkpoint, is proven, number, proof, hash, header, optional absence proof and lease version], payload].
// Unknown trailing fields of both lists are ignored.
import { decodeInteger, HASH_SIZE, type Hex, splitBytes } from '../bytes.js';
import { addErrorContext, assertValid, markForged, UpgradeRequiredError } from '../errors.js';
import type { Key, PieceType } from '../key.js';
import type { Anchor } from './anchor.js';
import type { Bucket } from './bucket.js';
import { type Checkpoint, countBlocks } from './checkpoint.js';
import { loadDecoder } from './decoder.js';
import { decodeCommittedHeader, hashHeader, type Header, MAX_HEADER_SIZE } from './header.js';
import type { ProvenItem } from './item.js';
import { MAX_PAYLOAD_SIZE, type Parts, type SegmentSet, verifyWholeManifest } from './manifest.js';
import { type Item, iterateList, parseItem, readInteger, readString } from './rlp.js';
import { runInSlices } from './task.js';

/** Holds the largest payload and an envelope. */
export const MAX_REPLY_SIZE = MAX_PAYLOAD_SIZE + (1 << 16);
/** The height of the largest tree. */
const MAX_PROOF_LENGTH = 40;

/** Verified content. The byte arrays hold canonical RLP. */
export interface Piece {
  number: number;
  hash: Hex;
  /** False for a block that a reorganization can still replace. */
  finalized: boolean;
  /** True for a block that is too new to be returned by number by default. */
  unconfirmed: boolean;
  /** The number of the block's descendants in `checkpoint`: 0 for the head, and 0 without a checkpoint. */
  confirmations: number;
  header: Uint8Array;
  /** Set for the kinds `body` and `block`. */
  body?: Uint8Array;
  /** Set for the kinds `receipts` and `block`. Receipts have no bloom field. */
  receipts?: Uint8Array;
  /** Set for the kind `item`, unless the block has no such index. */
  item?: ProvenItem;
  /** Set for the kind `bucket`. The first is that of this block. */
  buckets?: Bucket[];
  /** The signed checkpoint that commits to the block, unless the anchor trusts no signer, or only the root of a lease. */
  checkpoint?: Checkpoint;
  /** The number of hashes in the inclusion proof. */
  proofLength: number;
}

/** Reports whether a client that asks for `minConfirmations` may be given `piece` by number or as a head. */
export function hasConfirmations({ unconfirmed, confirmations }: Piece, minConfirmations: number): boolean {
  return !unconfirmed || confirmations >= minConfirmations;
}

interface Envelope extends Record<'checkpoint' | 'proof' | 'hash' | 'header' | 'absenceProof', Uint8Array> {
  isProven: boolean;
  number: bigint;
  /** That of the sender's lease, or 0. It is only a claim. */
  leaseVersion: number;
}

export function decodeEnvelope(envelope: Item | undefined): Envelope {
  const [checkpoint, isProven, number, proof, hash, header, absenceProof, leaseVersion] = iterateList(envelope);
  const flag = decodeInteger(readInteger(isProven));
  assertValid(flag <= 1, `boolean is ${flag}, expected 0 or 1`);
  return {
    checkpoint: readString(checkpoint),
    isProven: flag === 1n,
    number: decodeInteger(readInteger(number)),
    proof: readString(proof),
    hash: readString(hash),
    header: readString(header),
    absenceProof: absenceProof ? readString(absenceProof) : new Uint8Array(),
    leaseVersion: leaseVersion ? Number(decodeInteger(readInteger(leaseVersion))) : 0,
  };
}

export function decodeReply(encoded: Uint8Array): Envelope & { payload: Uint8Array } {
  return addErrorContext('decode reply', () => {
    const [envelope, payload] = iterateList(parseItem(encoded));
    return { ...decodeEnvelope(envelope), payload: readString(payload) };
  });
}

function openCheckpoint(anchor: Anchor, reply: Envelope): Checkpoint {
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
  const reply = decodeReply(encoded);
  return requireKnownFork(await provePiece(anchor, key, reply, (header) => verifyPayload({ ...key, anchor }, header, reply.payload)));
}

/**
 * Returns what a response without a payload proves. The subject `head` is whichever header it has, and `hasPiece` is the claim of
 * its status. `isAbsent` means that no block of the checkpoint has the subject's hash.
 */
export async function verifyResponse(
  anchor: Anchor, subject: Key | 'head' | undefined, hasPiece: boolean, encoded: Uint8Array,
): Promise<{ piece?: ProvenPiece; checkpoint?: Checkpoint; isAbsent?: boolean }> {
  const reply = decodeReply(encoded);
  const block = subject === 'head' ? Number(reply.number) : subject?.block;
  if (block === undefined || (!hasPiece && !reply.isProven)) {
    if (!anchor.trustsSigners || reply.checkpoint.length === 0) return {};
    const [checkpoint, { checkAbsence }] = [openCheckpoint(anchor, reply), anchor];
    if (checkpoint.signerGeneration === 0) return {};
    if (typeof block !== 'string' || reply.absenceProof.length === 0 || !checkAbsence) return { checkpoint };
    addErrorContext(`invalid absence proof of hash ${block}`, () => checkAbsence(checkpoint, block, reply.absenceProof));
    return { checkpoint, isAbsent: true };
  }
  // A node that does not know a block's fork sends only the proven header.
  const piece = await provePiece(anchor, { kind: 'header', block }, reply, (header) => verifyPayload({ kind: 'header' }, header, reply.payload));
  return { checkpoint: piece.checkpoint, ...((hasPiece || piece.upgradeError) && { piece }) };
}

/** Checks an envelope, and passes its header to `readPayload`, which returns the verified parts. */
export async function provePiece(anchor: Anchor, key: Key, reply: Envelope, readPayload: (header: Header, proven: Piece) => Promise<Parts>): Promise<ProvenPiece> {
  const checkpoint = openCheckpoint(anchor, reply);
  assertValid(reply.isProven && reply.header.length > 0, 'reply has no proven header');
  // Hashing a header of MAX_REPLY_SIZE would block the page for seconds.
  assertValid(reply.header.length <= MAX_HEADER_SIZE, `header has ${reply.header.length} bytes, limit is ${MAX_HEADER_SIZE}`);
  const piece = markForged(() => proveInclusion(anchor, key, reply, checkpoint));
  try {
    const header = decodeCommittedHeader(piece.header);
    markForged(() => assertValid(BigInt(header.number) === reply.number, `header has number ${BigInt(header.number)}, expected ${reply.number}`));
    return { ...piece, ...(await readPayload(header, piece)) };
  } catch (error) {
    if (error instanceof UpgradeRequiredError) return { ...piece, upgradeError: error };
    throw error;
  }
}

/** Checks the inclusion proof of the header's bytes, without decoding them. */
function proveInclusion(anchor: Anchor, { block }: Key, reply: Envelope, checkpoint: Checkpoint): Piece {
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
  const isSigned = checkpoint.signerGeneration > 0;
  const unconfirmed = isSigned && number >= checkpoint.committedCount;
  assertValid(!unconfirmed || typeof block !== 'number', `block ${number} is unconfirmed, and was requested by number`);
  return {
    number,
    hash,
    finalized: !isSigned || number < checkpoint.size,
    unconfirmed,
    confirmations: isSigned ? countBlocks(checkpoint) - 1 - number : 0,
    header: Uint8Array.from(reply.header),
    ...(isSigned && { checkpoint }),
    proofLength,
  };
}

async function verifyPayload(type: PieceType, header: Header, payload: Uint8Array): Promise<Parts> {
  const decoder = await loadDecoder(type.kind);
  const manifest = verifyWholeManifest(header, type, payload);
  const verified: SegmentSet = new Map();
  for (const [index, { offset, size }] of manifest.segments.entries()) {
    await runInSlices(manifest.checkSegment(decoder, index, payload.subarray(offset, offset + size), verified));
  }
  return manifest.assembleParts(verified);
}
