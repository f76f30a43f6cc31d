// The Go package commitment documents the byte layout.
import { sha256 } from '@noble/hashes/sha2.js';
import { utf8ToBytes } from '@noble/hashes/utils.js';

import { concatBytes, encodeHex, HASH_SIZE, type Hex, splitBytes } from '../bytes.js';
import { assertValid, convertFailure, InvalidInputError, RetiredSignersError, UnknownSignersError } from '../errors.js';
import { MAX_SIGNATURE_COUNT, MAX_SIGNER_COUNT, type Network, type SignerSet } from '../network.js';
import { checkAbsence } from './absence.js';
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

function isSignedBy(policy: SigningPolicy, checkpoint: Checkpoint): boolean {
  try {
    verifySignatures(policy, checkpoint);
    return true;
  } catch {
    return false;
  }
}

/** A network's signers. It follows rotations, and never goes back. */
export class SignerChain {
  /** The ID of the network file's current set. It and any later set may have a second successor. */
  readonly initialId: string;
  /** Each adopted rotation, with the policy that it retired. */
  readonly #rotations: (Rotation & { retiredPolicy: SigningPolicy; successorId: Hex })[] = [];
  /** The IDs of all sets so far. Only the last one may sign the next rotation. */
  readonly #setIds: Hex[];
  #policy: SigningPolicy;
  #conflict: Rotation | undefined;

  constructor(private readonly network: Network) {
    this.#policy = network;
    this.#setIds = network.signerSets.map((set) => encodeHex(this.#computeSetId(set)));
    network.signerRotations?.forEach((encoded, index) => convertFailure(() => {
      this.extend(encoded);
      assertValid(this.rotationCount === index + 1, 'it does not retire the preceding signer set');
    }, ({ message }) => new InvalidInputError(`signer_rotations[${index}]: ${message}`)));
    this.initialId = this.currentId;
  }

  get rotationCount(): number {
    return this.#rotations.length;
  }

  get currentId(): string {
    return this.#setIds.at(-1) ?? '';
  }

  /** The ID of a set that has signed two successors, of which the network file lists neither. */
  get conflictingSetId(): Hex | undefined {
    return this.#conflict?.retiredId;
  }

  /** Returns what `extend` needs to bring a new chain of the same network to this one's state. */
  encodeRotations(): Uint8Array {
    return concatBytes(...this.#rotations.map(({ encoded }) => encoded), this.#conflict?.encoded ?? new Uint8Array());
  }

  /**
   * Adopts untrusted rotations up to the first invalid one, which throws. It skips any that does not retire the then current set, but
   * records a valid second successor as a conflict. Returns the ID of the last successor in `encoded` if the chain has it, or else the current one.
   */
  extend(encoded: Uint8Array): string {
    let lastId: Hex | undefined;
    for (const rotation of decodeRotations(encoded)) {
      const id = this.#computeSetId(rotation.successor);
      const successorId = (lastId = encodeHex(id));
      const rival = this.#rotations.slice(this.network.signerRotations?.length).find(({ retiredId }) => retiredId === rotation.retiredId);
      if (rotation.retiredId === this.currentId) {
        assertValid(this.rotationCount < MAX_ROTATION_COUNT, `the network has reached the limit of ${MAX_ROTATION_COUNT} rotations`);
        assertValid(!this.#setIds.includes(successorId), 'the new signer set equals the current or an earlier one');
        this.#verifyRotation(this.#policy, rotation);
        this.#rotations.push({ ...rotation, retiredPolicy: this.#policy, successorId });
        this.#policy = { id, signerSets: [rotation.successor] };
        this.#setIds.push(successorId);
      } else if (rival && rival.successorId !== successorId && !this.#conflict) {
        this.#verifyRotation(rival.retiredPolicy, rotation);
        this.#conflict = rotation;
      }
    }
    return lastId && this.#setIds.includes(lastId) ? lastId : this.currentId;
  }

  /** Throws `RetiredSignersError` or `UnknownSignersError` unless the current signers have signed `checkpoint`. */
  verifyCheckpoint(checkpoint: Checkpoint): void {
    const { rotationCount } = this;
    convertFailure(() => verifySignatures(this.#policy, checkpoint), ({ message }) => {
      const retiredPolicy = this.#rotations.at(-1)?.retiredPolicy;
      if (retiredPolicy && isSignedBy(retiredPolicy, checkpoint)) return new RetiredSignersError('signed by a retired signer set');
      return new UnknownSignersError(message, () => this.rotationCount > rotationCount && isSignedBy(this.#policy, checkpoint));
    });
  }

  /** Verifies that no block of `checkpoint`, which `verifyCheckpoint` has accepted, has `hash`. */
  checkAbsence(checkpoint: Checkpoint, hash: Hex, proof: Uint8Array): void {
    checkAbsence(this.#policy, checkpoint, hash, proof);
  }

  #verifyRotation({ signerSets }: SigningPolicy, rotation: Rotation): void {
    const retired = signerSets.at(-1);
    assertValid(retired !== undefined, 'the network has no signer set');
    verifyThreshold(retired, concatBytes(utf8ToBytes(SIGNATURE_DOMAIN), this.network.id), rotation);
  }

  #computeSetId({ threshold, keys }: SignerSet): Uint8Array {
    return sha256(concatBytes(utf8ToBytes(SET_ID_DOMAIN), this.network.id, Uint8Array.of(threshold, keys.length), ...keys));
  }
}
