// docs/commitment.md specifies leases and their byte layout.
import { sha256 } from '@noble/hashes/sha2.js';
import { utf8ToBytes } from '@noble/hashes/utils.js';

import { concatBytes, encodeHex, equalBytes, HASH_SIZE, splitBytes } from '../bytes.js';
import {
  addErrorContext, assertValid, convertFailure, InvalidInputError, LeaseExpiredError, RetiredSignersError,
} from '../errors.js';
import { MAX_SIGNATURE_COUNT, MAX_SIGNER_COUNT, MAX_TREE_SIZE, type Network, type SignerSet } from '../network.js';
import { type Checkpoint, type SigningPolicy, verifySignatures } from './checkpoint.js';
import type { Subtree } from './merkle.js';
import { FieldReader, type Signed, verifyThreshold } from './signed.js';

const FORMAT_VERSION = 1;
const MAX_LEASE_SIZE = 5 << 10;
/** The length of each root set's range of versions. */
const VERSIONS_PER_ROOT_SET = 1_000_000;
/** The last second of the year 9999. */
const MAX_EXPIRY = 253_402_300_799;
const KEY_SIZE = 32;
const LEASE_DOMAIN = 'nuvola lease\n';
const SUCCESSION_DOMAIN = 'nuvola root succession\n';
const SET_ID_DOMAIN = 'nuvola signer set\n';

/** The root keys' statement of which signers are current, until when, and of the blocks that are final. */
export interface Lease extends Signed {
  networkId: Uint8Array;
  version: number;
  /** The first Unix millisecond at which the signers have no authority. */
  expiryTime: number;
  policy: SigningPolicy;
  /** The number of blocks under the lease's root. `peaks` are the complete subtrees that partition them. */
  size: number;
  peaks: Subtree[];
  /** Each root set's signatures of its successor, from the network's first one on. */
  successions: { successor: SignerSet; signatures: Signed['signatures'] }[];
  encoded: Uint8Array;
}

function readSignerSet(reader: FieldReader): SignerSet {
  const threshold = reader.readNumber('threshold', 1, MAX_SIGNATURE_COUNT);
  const keys = splitBytes(reader.readBytes(KEY_SIZE * reader.readNumber('key count', 1, MAX_SIGNER_COUNT)), KEY_SIZE);
  assertValid(threshold >= 1 && threshold <= keys.length, `threshold is ${threshold}, expected 1 to ${keys.length}`);
  assertValid(new Set(keys.map(String)).size === keys.length, 'duplicate key');
  return { fromSize: 0, threshold, keys };
}

const encodeSignerSet = ({ threshold, keys }: SignerSet): Uint8Array =>
  concatBytes(Uint8Array.of(threshold, keys.length), ...keys);

function readPeaks(reader: FieldReader, size: number): Subtree[] {
  const peaks: Subtree[] = [];
  for (let width = MAX_TREE_SIZE; width >= 1; width /= 2) {
    const start = peaks.at(-1)?.end ?? 0;
    if (start + width <= size) peaks.push({ start, end: start + width, hash: reader.readBytes(HASH_SIZE) });
  }
  return peaks;
}

/** Parses exactly one lease, without verifying its signatures. */
function decodeLease(encoded: Uint8Array): Lease {
  assertValid(encoded.length <= MAX_LEASE_SIZE, `size is ${encoded.length} bytes, limit is ${MAX_LEASE_SIZE}`);
  const reader = new FieldReader(encoded, FORMAT_VERSION);
  const networkId = reader.readBytes(HASH_SIZE);
  const version = reader.readNumber('version', 4, 2 ** 32);
  const expiryTime = 1000 * reader.readNumber('expiry', 8, MAX_EXPIRY);
  const isRotated = reader.readNumber('rotation flag', 1, 1) === 1;
  const signers = readSignerSet(reader);
  const size = reader.readNumber('size', 8, MAX_TREE_SIZE);
  const peaks = readPeaks(reader, size);
  const successions = Array.from({ length: reader.readNumber('succession count', 1) }, () => (
    { successor: readSignerSet(reader), signatures: reader.readSignatures().signatures }
  ));
  const signed = reader.readSignatures();
  reader.requireEnd();
  assertValid(
    version % VERSIONS_PER_ROOT_SET > 0 && Math.floor(version / VERSIONS_PER_ROOT_SET) === successions.length,
    `version ${version} is outside the range that follows ${successions.length} root successions`,
  );
  const setId = sha256(concatBytes(utf8ToBytes(SET_ID_DOMAIN), networkId, encodeSignerSet(signers)));
  const policy = { id: isRotated ? setId : networkId, signerSets: [signers] };
  return { networkId, version, expiryTime, policy, size, peaks, successions, ...signed, encoded: reader.getConsumedBytes() };
}

const encodePolicy = ({ id, signerSets }: SigningPolicy): Uint8Array => concatBytes(id, ...signerSets.map(encodeSignerSet));

function isSignedBy(policy: SigningPolicy, checkpoint: Checkpoint): boolean {
  try {
    verifySignatures(policy, checkpoint);
    return true;
  } catch {
    return false;
  }
}

/** Returns the error for a network file that predates leases. */
export function explainMissingLease(): InvalidInputError {
  return new InvalidInputError("the network file has no root keys: get a current file from the network's operator, "
    + "who adds them with 'nuvola network init-root'");
}

/** The highest lease that a verifier has seen. It never goes back. */
export class LeaseTracker {
  /** 1 plus the number of times that the signers have changed since the network file's lease. */
  signerGeneration = 1;
  #lease: Lease;
  /** The keys that have signed the lease, and that may sign the next one. */
  #roots: SignerSet;
  /** The signers that the current ones have replaced. */
  #revokedPolicy: SigningPolicy;

  /** `now` is the wall clock, in Unix milliseconds. */
  constructor(private readonly network: Network, private readonly now: () => number) {
    const { rootKeys, lease } = network;
    if (!rootKeys || !lease) throw explainMissingLease();
    this.#roots = rootKeys;
    this.#revokedPolicy = network;
    this.#lease = convertFailure(() => {
      const decoded = this.#decodeOwnLease(lease);
      verifyThreshold(rootKeys, utf8ToBytes(LEASE_DOMAIN), decoded);
      return decoded;
    }, ({ message }) => new InvalidInputError(`lease: ${message}`));
  }

  get lease(): Lease {
    return this.#lease;
  }

  /** Adopts an untrusted lease, and reports whether its version is higher. An expired one still revokes the earlier ones. */
  adoptLease(encoded: Uint8Array): boolean {
    return encoded.length > 0 && addErrorContext('invalid lease', () => {
      const lease = this.#decodeOwnLease(encoded);
      if (lease.version <= this.#lease.version) return false;
      const roots = this.#followSuccessions(lease);
      verifyThreshold(roots, utf8ToBytes(LEASE_DOMAIN), lease);
      if (!equalBytes(encodePolicy(lease.policy), encodePolicy(this.#lease.policy))) {
        this.#revokedPolicy = this.#lease.policy;
        this.signerGeneration++;
      }
      this.#roots = roots;
      this.#lease = lease;
      return true;
    });
  }

  /** Returns the error that names the lease if it has expired. */
  checkExpiry(): LeaseExpiredError | undefined {
    const { version, expiryTime, size } = this.#lease;
    if (this.now() < expiryTime) return undefined;
    return new LeaseExpiredError(`the signer lease has expired: version ${version} ended at ${new Date(expiryTime).toISOString()} `
      + `by this device's clock, and covers only the first ${size} blocks`);
  }

  /** Throws unless the lease's signers have signed `checkpoint`. It ignores the expiry. */
  verifyCheckpoint(checkpoint: Checkpoint): void {
    convertFailure(() => verifySignatures(this.#lease.policy, checkpoint), (error) => (
      isSignedBy(this.#revokedPolicy, checkpoint) ? new RetiredSignersError('signed by a retired signer set') : error
    ));
  }

  #decodeOwnLease(encoded: Uint8Array): Lease {
    const lease = decodeLease(encoded);
    assertValid(
      equalBytes(lease.networkId, this.network.id),
      `it is for another network: ${encodeHex(lease.networkId)}, expected ${encodeHex(this.network.id)}`,
    );
    return lease;
  }

  /** Verifies the successions that `lease` adds, and returns the root keys that must have signed it. */
  #followSuccessions({ successions }: Lease): SignerSet {
    let roots = this.#roots;
    for (const [index, { successor, signatures }] of [...successions.entries()].slice(this.#lease.successions.length)) {
      const prefix = concatBytes(utf8ToBytes(SUCCESSION_DOMAIN), this.network.id, Uint8Array.of(index));
      verifyThreshold(roots, prefix, { body: encodeSignerSet(successor), signatures });
      roots = successor;
    }
    return roots;
  }
}
