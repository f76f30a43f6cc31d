// A reply is the RLP list [[checkpoint, is proven, number, proof, hash, header], payload].
import { ZSTDDecoder } from 'zstddec';

import { decodeInteger, HASH_SIZE, type Hex, splitBytes } from '../bytes.js';
import { addErrorContext, assertValid } from '../errors.js';
import type { Key, Kind } from '../key.js';
import type { Anchor } from './anchor.js';
import type { Checkpoint } from './checkpoint.js';
import { decodeHeader, type Header } from './header.js';
import { verifyBody, verifyReceipts } from './ledger.js';
import { parseItem, readInteger, readList, readString } from './rlp.js';

/** Limits a decompressed body or receipt list. */
const MAX_PIECE_SIZE = 32 << 20;
/** Holds two incompressible pieces and an envelope. */
export const MAX_REPLY_SIZE = 2 * MAX_PIECE_SIZE + (1 << 17);
const BODY_LENGTH_SIZE = 4;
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
    const [envelope, payload] = readList(parseItem(encoded), 2);
    const [checkpoint, isProven, number, proof, hash, header] = readList(envelope, 6);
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

/** Returns the checkpoint of a reply without a piece, if the node has one and `anchor` vouches for it. */
export function verifyCheckpointReply(anchor: Anchor, encoded: Uint8Array): Checkpoint | undefined {
  const reply = decodeReply(encoded);
  return anchor.trustsSigners && reply.checkpoint.length > 0 ? openCheckpoint(anchor, reply) : undefined;
}

/** Checks a self-contained reply against the requested key. Rejects with `VerificationError` or `OutsideAnchorError`. */
export async function verifyReply(anchor: Anchor, key: Key, encoded: Uint8Array): Promise<Piece> {
  const reply = decodeReply(encoded);
  const checkpoint = openCheckpoint(anchor, reply);
  const header = identifyBlock(reply, key);
  const number = Number(reply.number);
  const proofLength = reply.proof.length / HASH_SIZE;
  addErrorContext(`invalid proof of block ${number}`, () => {
    assertValid(Number.isInteger(proofLength) && proofLength <= MAX_PROOF_LENGTH, `size is ${reply.proof.length} bytes`);
    anchor.checkBlock({ index: number, size: checkpoint.size, hash: header.hash, proof: splitBytes(reply.proof, HASH_SIZE) }, checkpoint);
  });
  const decoder = new ZSTDDecoder();
  if (key.kind !== 'header') await decoder.init();
  return {
    number,
    hash: header.hash,
    finalized: !anchor.trustsSigners || number < checkpoint.size,
    header: Uint8Array.from(reply.header),
    ...addErrorContext(`invalid ${key.kind} ${number}`, () => verifyPayload(decoder, key.kind, header, reply.payload)),
    ...(anchor.trustsSigners && { checkpoint }),
    proofLength,
  };
}

function identifyBlock(reply: Reply, { block }: Key): Header {
  assertValid(reply.isProven && reply.header.length > 0, 'reply has no proven header');
  assertValid(reply.hash.length === 0, 'envelope must have either a header or a 32-byte hash');
  const header = decodeHeader(reply.header);
  if (typeof block === 'number') assertValid(reply.number === BigInt(block), `reply is for number ${reply.number}, expected ${block}`);
  else assertValid(header.hash === block.toLowerCase(), `reply is for hash ${header.hash}, expected ${block}`);
  assertValid(BigInt(header.number) === reply.number, `header has number ${BigInt(header.number)}, expected ${reply.number}`);
  return header;
}

type Parts = Pick<Piece, 'body' | 'receipts'>;

function splitPayload(kind: Kind, payload: Uint8Array): Parts {
  if (kind === 'header') {
    assertValid(payload.length === 0, `unexpected payload of ${payload.length} bytes`);
    return {};
  }
  if (kind !== 'block') return { [kind]: payload };
  const bodyEnd = BODY_LENGTH_SIZE + Number(decodeInteger(payload.subarray(0, BODY_LENGTH_SIZE)));
  assertValid(bodyEnd <= payload.length, `body length exceeds the block payload of ${payload.length} bytes`);
  return { body: payload.subarray(BODY_LENGTH_SIZE, bodyEnd), receipts: payload.subarray(bodyEnd) };
}

function verifyPayload(decoder: ZSTDDecoder, kind: Kind, header: Header, payload: Uint8Array): Parts {
  const parts = splitPayload(kind, payload);
  for (const [name, verifyPart] of [['body', verifyBody], ['receipts', verifyReceipts]] as const) {
    if (!parts[name]) continue;
    // The second argument is the output capacity. The decoder returns no bytes on any error.
    parts[name] = decoder.decode(parts[name], MAX_PIECE_SIZE);
    assertValid(parts[name].length > 0, `decompress payload: invalid Zstandard data, or more than ${MAX_PIECE_SIZE} bytes`);
    verifyPart(header, parts[name]);
  }
  return parts;
}
