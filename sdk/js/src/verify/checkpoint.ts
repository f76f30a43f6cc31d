// The Go package commitment documents the byte layout.
import { utf8ToBytes } from '@noble/hashes/utils.js';

import { concatBytes, encodeHex, HASH_SIZE, type Hex, splitBytes } from '../bytes.js';
import { addErrorContext, assertValid } from '../errors.js';
import { MAX_TREE_SIZE, type Network, type SignerSet } from '../network.js';
import { FieldReader, type Signed, verifyThreshold } from './signed.js';

const FORMAT_VERSION = 2;
const MAX_PENDING_COUNT = 8192;
export const MAX_UNCONFIRMED_COUNT = 5;
const MAX_TIME = 2n ** 63n - 1n;
/** A node can still have a checkpoint of format 1, which lists only this many bytes of each unconfirmed hash. */
const HASH_PREFIX_SIZE = 8;
const SIGNATURE_DOMAIN = 'nuvola checkpoint\n';

/** The signers' statement of the ledger's block hashes at one time. */
export interface Checkpoint extends Signed {
  /** The number of final blocks, which `root` commits to. */
  readonly size: number;
  readonly root: Hex;
  /** The time of signing, in Unix milliseconds. */
  readonly time: number;
  /** The number of final and pending blocks. A later checkpoint may replace pending ones. */
  readonly committedCount: number;
  readonly pendingRoot: Hex;
  /** The hashes of the blocks that follow the pending ones. */
  readonly unconfirmed: readonly Hex[];
  /** 1 for the signers of the network file, and 1 more after each change that the client has seen. It is 0 unless they vouch for it. */
  readonly signerGeneration: number;
}

/** The network's first signers, or a later set, whose ID replaces the network's. */
export type SigningPolicy = Pick<Network, 'id' | 'signerSets'>;

/** Parses exactly one checkpoint, without verifying its signatures. */
export function decodeCheckpoint(encoded: Uint8Array): Checkpoint {
  const reader = new FieldReader(encoded, FORMAT_VERSION);
  const size = reader.readNumber('size', 8, MAX_TREE_SIZE);
  const root = encodeHex(reader.readBytes(HASH_SIZE));
  const time = reader.readNumber('time', 8, MAX_TIME);
  const committedCount = size + reader.readNumber('pending count', 2, MAX_PENDING_COUNT);
  const pendingRoot = encodeHex(reader.readBytes(HASH_SIZE));
  const hashes = reader.readBytes((reader.version === 1 ? HASH_PREFIX_SIZE : HASH_SIZE) * reader.readNumber('unconfirmed count', 1, MAX_UNCONFIRMED_COUNT));
  const { body, signatures } = reader.readSignatures();
  reader.requireEnd();
  const unconfirmed = reader.version === 1 ? [] : splitBytes(hashes, HASH_SIZE).map(encodeHex);
  return { size, root, time, committedCount, pendingRoot, unconfirmed, signatures, body, signerGeneration: 0 };
}

/** Returns the number of final, pending and unconfirmed blocks. */
export function countBlocks({ committedCount, unconfirmed }: Checkpoint): number {
  return committedCount + unconfirmed.length;
}

/** Returns the number of blocks that are final or pending, or have `confirmations` descendants. */
export function countEligibleBlocks(checkpoint: Checkpoint, confirmations: number): number {
  return Math.max(checkpoint.committedCount, countBlocks(checkpoint) - confirmations);
}

/** Returns how many leading blocks two checkpoints provably have in common. A block's hash determines all of its ancestors. */
export function countSharedBlocks(checkpoint: Checkpoint, other: Checkpoint): number {
  const hasSameCounts = checkpoint.size === other.size && checkpoint.committedCount === other.committedCount;
  if (hasSameCounts && checkpoint.pendingRoot !== other.pendingRoot) return checkpoint.size;
  const unconfirmedCount = checkpoint.unconfirmed.findLastIndex((hash) => other.unconfirmed.includes(hash)) + 1;
  return unconfirmedCount > 0 || hasSameCounts ? checkpoint.committedCount + unconfirmedCount : Math.min(checkpoint.size, other.size);
}

/** Returns the only set that may sign `checkpoint`. */
export function selectSignerSet({ signerSets }: SigningPolicy, checkpoint: Checkpoint): SignerSet {
  const blockCount = countBlocks(checkpoint);
  const set = signerSets.findLast(({ fromSize }) => fromSize <= blockCount);
  assertValid(set !== undefined, `no signer set covers ${blockCount} blocks`);
  return set;
}

/** Requires a threshold of signatures, all valid and from distinct members of the responsible signer set. */
export function verifySignatures(policy: SigningPolicy, checkpoint: Checkpoint): void {
  addErrorContext('signatures do not match the network file, which may lack a newer signer set', () => {
    verifyThreshold(selectSignerSet(policy, checkpoint), concatBytes(utf8ToBytes(SIGNATURE_DOMAIN), policy.id), checkpoint);
  });
}

/** A checkpoint supersedes all those of retired signers. */
export function isNewer(checkpoint: Checkpoint, other: Checkpoint): boolean {
  return (checkpoint.signerGeneration - other.signerGeneration || checkpoint.size - other.size || checkpoint.time - other.time) > 0;
}
