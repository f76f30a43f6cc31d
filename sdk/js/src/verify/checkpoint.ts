// The Go package commitment documents the byte layout.
import { ed25519 } from '@noble/curves/ed25519.js';
import { utf8ToBytes } from '@noble/hashes/utils.js';

import { concatBytes, decodeInteger, encodeHex, HASH_SIZE, type Hex, splitBytes } from '../bytes.js';
import { assertValid } from '../errors.js';
import { MAX_SIGNATURE_COUNT, MAX_TREE_SIZE, type Network } from '../network.js';

const FORMAT_VERSION = 1;
const MAX_PENDING_COUNT = 8192;
const MAX_UNCONFIRMED_COUNT = 5;
const MAX_TIME = 2n ** 63n - 1n;
const HASH_PREFIX_SIZE = 8;
const SIGNATURE_SIZE = 64;
const SIGNATURE_DOMAIN = 'nuvola checkpoint\n';

/** The signers' statement of the ledger's block hashes at one time. */
export interface Checkpoint {
  /** The number of final blocks, which `root` commits to. */
  readonly size: number;
  readonly root: Hex;
  /** The time of signing, in Unix milliseconds. */
  readonly time: number;
  /** The number of final and pending blocks. A later checkpoint may replace pending ones. */
  readonly committedCount: number;
  readonly pendingRoot: Hex;
  /** Hash prefixes of the blocks that follow the pending ones. */
  readonly unconfirmed: readonly Hex[];
  readonly signatures: readonly { signerIndex: number; bytes: Uint8Array }[];
  /** The encoding of the fields that the signatures cover. */
  readonly body: Uint8Array;
}

/** Parses exactly one checkpoint, without verifying its signatures. */
export function decodeCheckpoint(encoded: Uint8Array): Checkpoint {
  let offset = 0;
  const readBytes = (size: number): Uint8Array => {
    assertValid(offset + size <= encoded.length, `truncated at ${encoded.length} bytes`);
    return encoded.slice(offset, (offset += size));
  };
  const readNumber = (name: string, size: number, max: number | bigint = 0xff): number => {
    const value = decodeInteger(readBytes(size));
    assertValid(value <= max, `${name} ${value} exceeds ${max}`);
    return Number(value);
  };
  const version = readNumber('format version', 1);
  assertValid(version === FORMAT_VERSION, `format version is ${version}, expected ${FORMAT_VERSION}: this program may need an upgrade`);
  const size = readNumber('size', 8, MAX_TREE_SIZE);
  const root = encodeHex(readBytes(HASH_SIZE));
  const time = readNumber('time', 8, MAX_TIME);
  const committedCount = size + readNumber('pending count', 2, MAX_PENDING_COUNT);
  const pendingRoot = encodeHex(readBytes(HASH_SIZE));
  const prefixes = readBytes(HASH_PREFIX_SIZE * readNumber('unconfirmed count', 1, MAX_UNCONFIRMED_COUNT));
  const body = encoded.slice(0, offset);
  const signatures = Array.from({ length: readNumber('signature count', 1, MAX_SIGNATURE_COUNT) }, () => ({
    signerIndex: readNumber('signer index', 1),
    bytes: readBytes(SIGNATURE_SIZE),
  }));
  assertValid(offset === encoded.length, `${encoded.length - offset} trailing bytes`);
  return { size, root, time, committedCount, pendingRoot, unconfirmed: splitBytes(prefixes, HASH_PREFIX_SIZE).map(encodeHex), signatures, body };
}

/** Requires a threshold of signatures, all valid and from distinct members of the responsible signer set. */
export function verifySignatures(network: Network, { signatures, committedCount, body }: Checkpoint): void {
  const set = network.signerSets.findLast(({ fromSize }) => fromSize <= committedCount);
  assertValid(set !== undefined, `no signer set covers ${committedCount} blocks`);
  assertValid(signatures.length >= set.threshold, `${signatures.length} signatures, threshold is ${set.threshold}`);
  assertValid(new Set(signatures.map(({ signerIndex }) => signerIndex)).size === signatures.length, 'duplicate signer index');
  const message = concatBytes(utf8ToBytes(SIGNATURE_DOMAIN), network.id, body);
  for (const { signerIndex, bytes } of signatures) {
    const key: Uint8Array | undefined = set.keys[signerIndex];
    assertValid(key !== undefined && ed25519.verify(bytes, message, key, { zip215: false }), `signature of signer ${signerIndex} does not verify`);
  }
}

export function isNewer(checkpoint: Checkpoint, other: Checkpoint): boolean {
  return (checkpoint.size - other.size || checkpoint.time - other.time) > 0;
}
