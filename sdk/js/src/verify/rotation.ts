// The Go package commitment documents the byte layout.
import { sha256 } from '@noble/hashes/sha2.js';
import { utf8ToBytes } from '@noble/hashes/utils.js';

import { concatBytes, encodeHex, HASH_SIZE, type Hex, splitBytes } from '../bytes.js';
import { assertValid, convertFailure, InvalidInputError, RetiredSignersError, UnknownSignersError } from '../errors.js';
import { MAX_SIGNATURE_COUNT, MAX_SIGNER_COUNT, type Network, type SignerSet } from '../network.js';
import { type Checkpoint, type SigningPolicy, verifySignatures } from './checkpoint.js';
import { FieldReader, type Signed, verifyThreshold } from './signed.js';

const FORMAT_VERSION = 1;
const MAX_ROTATION_COUNT = 256;
const KEY_SIZE = 32;
const SIGNATURE_DOMAIN = 'nuvola rotation\n';
const SET_ID_DOMAIN = 'nuvola signer set\n';

/** A signer set's statement that another set replaces it. */
interface Rotation extends Signed {
  retiredId: Hex;
  successor: SignerSet;
  encoded: Uint8Array;
}

/** Parses the rotation at the start of `encoded`, without verifying its signatures. */
function decodeRotation(encoded: Uint8Array): Rotation {
  const reader = new FieldReader(encoded, FORMAT_VERSION);
  const retiredId = encodeHex(reader.readBytes(HASH_SIZE));
  const threshold = reader.readNumber('threshold', 1, MAX_SIGNATURE_COUNT);
  const keys = splitBytes(reader.readBytes(KEY_SIZE * reader.readNumber('key count', 1, MAX_SIGNER_COUNT)), KEY_SIZE);
  assertValid(threshold >= 1 && threshold <= keys.length, `threshold is ${threshold}, expected 1 to ${keys.length}`);
  assertValid(new Set(keys.map(String)).size === keys.length, 'duplicate key');
  // Only bridges use the signers' URLs.
  for (let count = reader.readNumber('signer URL count', 1, MAX_SIGNER_COUNT); count > 0; count--) reader.readBytes(reader.readNumber('URL size', 1));
  return { retiredId, successor: { fromSize: 0, threshold, keys }, ...reader.readSignatures(), encoded: reader.getConsumedBytes() };
}

function decodeRotations(encoded: Uint8Array): Rotation[] {
  const rotations: Rotation[] = [];
  for (let rest = encoded; rest.length > 0; rest = rest.subarray(rotations.at(-1)?.encoded.length)) {
    assertValid(rotations.length < MAX_ROTATION_COUNT, `rotation count exceeds ${MAX_ROTATION_COUNT}`);
    rotations.push(decodeRotation(rest));
  }
  return rotations;
}

/** A network's signers. It follows rotations, and never goes back. */
export class SignerChain {
  readonly #rotations: Uint8Array[] = [];
  /** The IDs of all sets so far. Only the last one may sign the next rotation. */
  readonly #setIds: Hex[];
  #policy: SigningPolicy;
  #retiredPolicy: SigningPolicy | undefined;

  constructor(private readonly network: Network) {
    this.#policy = network;
    this.#setIds = network.signerSets.map((set) => encodeHex(this.#computeSetId(set)));
    network.signerRotations?.forEach((encoded, index) => convertFailure(() => {
      this.extend(encoded);
      assertValid(this.rotationCount === index + 1, 'it does not retire the preceding signer set');
    }, ({ message }) => new InvalidInputError(`signer_rotations[${index}]: ${message}`)));
  }

  get rotationCount(): number {
    return this.#rotations.length;
  }

  get currentId(): string {
    return this.#setIds.at(-1) ?? '';
  }

  /** Returns what `extend` needs to bring a new chain of the same network to this one's state. */
  encodeRotations(): Uint8Array {
    return concatBytes(...this.#rotations);
  }

  /**
   * Adopts untrusted rotations up to the first invalid one, which throws. It skips any that does not retire
   * the then current set: a known one, or the second successor of a retired set, which has no authority.
   */
  extend(encoded: Uint8Array): void {
    for (const rotation of decodeRotations(encoded)) {
      const current = this.#policy.signerSets.at(-1);
      if (!current || rotation.retiredId !== this.currentId) continue;
      const id = this.#computeSetId(rotation.successor);
      assertValid(this.rotationCount < MAX_ROTATION_COUNT, `the network has reached the limit of ${MAX_ROTATION_COUNT} rotations`);
      assertValid(!this.#setIds.includes(encodeHex(id)), 'the new signer set equals the current or an earlier one');
      verifyThreshold(current, concatBytes(utf8ToBytes(SIGNATURE_DOMAIN), this.network.id), rotation);
      [this.#retiredPolicy, this.#policy] = [this.#policy, { id, signerSets: [rotation.successor] }];
      this.#setIds.push(encodeHex(id));
      this.#rotations.push(rotation.encoded);
    }
  }

  /** Throws `RetiredSignersError` or `UnknownSignersError` unless the current signers have signed `checkpoint`. */
  verifyCheckpoint(checkpoint: Checkpoint): void {
    convertFailure(() => verifySignatures(this.#policy, checkpoint), ({ message }) => {
      const [retiredPolicy, unknown] = [this.#retiredPolicy, new UnknownSignersError(message, this.currentId)];
      if (!retiredPolicy) return unknown;
      convertFailure(() => verifySignatures(retiredPolicy, checkpoint), () => unknown);
      return new RetiredSignersError('signed by a retired signer set');
    });
  }

  #computeSetId({ threshold, keys }: SignerSet): Uint8Array {
    return sha256(concatBytes(utf8ToBytes(SET_ID_DOMAIN), this.network.id, Uint8Array.of(threshold, keys.length), ...keys));
  }
}
