// docs/commitment.md specifies the index and the byte layout of an absence proof.
import { sha256 } from '@noble/hashes/sha2.js';
import { utf8ToBytes } from '@noble/hashes/utils.js';

import { concatBytes, decodeHex, equalBytes, HASH_SIZE, type Hex, splitBytes } from '../bytes.js';
import { assertValid, markForged } from '../errors.js';
import { type Checkpoint, selectSignerSet, type SigningPolicy } from './checkpoint.js';
import { hashChildren } from './merkle.js';
import { FieldReader, verifyThreshold } from './signed.js';

const FORMAT_VERSION = 1;
const SIGNATURE_DOMAIN = 'nuvola index\n';
const FINGERPRINT_SIZE = 11;
const ENTRY_SIZE = 16;
const MAX_BUCKET_LENGTH = 8;
const BUCKET_PREFIX = 2;

/** A bucket, and the siblings of the path from the root down to it. */
interface IndexPath {
  siblings: Uint8Array[];
  bucket: Uint8Array[];
}

function readPath(reader: FieldReader): IndexPath {
  return {
    siblings: splitBytes(reader.readBytes(HASH_SIZE * reader.readNumber('depth', 1, 8 * FINGERPRINT_SIZE)), HASH_SIZE),
    bucket: splitBytes(reader.readBytes(ENTRY_SIZE * reader.readNumber('entry count', 1, MAX_BUCKET_LENGTH)), ENTRY_SIZE),
  };
}

/** `fingerprint` selects each branch, so the path of another bucket leads to another root. */
function checkExclusion({ siblings, bucket }: IndexPath, root: Uint8Array, fingerprint: Uint8Array): void {
  const isRightChild = (depth: number): boolean => ((fingerprint[depth >> 3] ?? 0) & (0x80 >> depth % 8)) !== 0;
  const computed = siblings.reduceRight(
    (node, sibling, depth) => (isRightChild(depth) ? hashChildren(sibling, node) : hashChildren(node, sibling)), sha256(concatBytes(Uint8Array.of(BUCKET_PREFIX), ...bucket)));
  assertValid(equalBytes(computed, root), 'does not match the commitment');
  assertValid(!bucket.some((entry) => equalBytes(entry.subarray(0, FINGERPRINT_SIZE), fingerprint)), 'the index has the hash');
}

/** Verifies that no block of `checkpoint`, which `policy` has accepted, has `hash`. */
export function checkAbsence(policy: SigningPolicy, checkpoint: Checkpoint, hash: Hex, proof: Uint8Array): void {
  const reader = new FieldReader(proof, FORMAT_VERSION);
  const [baseRoot, tipRoot, statement] = [reader.readBytes(HASH_SIZE), reader.readBytes(HASH_SIZE), reader.readSignatures()];
  const [basePath, tipPath] = [readPath(reader), readPath(reader)];
  reader.requireEnd();
  const fingerprint = sha256(decodeHex(hash)).subarray(0, FINGERPRINT_SIZE);
  markForged(() => {
    checkExclusion(basePath, baseRoot, fingerprint);
    checkExclusion(tipPath, tipRoot, fingerprint);
    verifyThreshold(selectSignerSet(policy, checkpoint), concatBytes(utf8ToBytes(SIGNATURE_DOMAIN), policy.id, checkpoint.body), statement);
  });
}
