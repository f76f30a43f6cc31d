// What checkpoints and leases share: a format version, big-endian fields, and a threshold of signatures.
import { eddsa, edwards } from '@noble/curves/abstract/edwards.js';
import { ed25519 } from '@noble/curves/ed25519.js';
import { sha512 } from '@noble/hashes/sha2.js';

import { concatBytes, decodeInteger } from '../bytes.js';
import { assertValid } from '../errors.js';
import { MAX_SIGNATURE_COUNT, type SignerSet } from '../network.js';

const SIGNATURE_SIZE = 64;

/**
 * The library's Ed25519 builds a table at its first signature, which blocks a page for as long as 20 further ones.
 * This instance has none, and leaves the library's own unchanged for the rest of the page.
 */
const verifier = eddsa(edwards(ed25519.Point.CURVE()), sha512);
verifier.Point.BASE.precompute(1);

export interface Signed {
  /** The encoding of the fields that the signatures cover. */
  readonly body: Uint8Array;
  readonly signatures: readonly { signerIndex: number; bytes: Uint8Array }[];
}

/** Reads the fields after the format version, in order. */
export class FieldReader {
  readonly version: number;
  #offset = 0;

  constructor(private readonly encoded: Uint8Array, newestVersion: number) {
    this.version = this.readNumber('format version', 1);
    assertValid(this.version >= 1 && this.version <= newestVersion, `format version is ${this.version}, expected ${newestVersion}: this program may need an upgrade`);
  }

  readBytes(size: number): Uint8Array {
    assertValid(this.#offset + size <= this.encoded.length, `truncated at ${this.encoded.length} bytes`);
    return this.encoded.slice(this.#offset, (this.#offset += size));
  }

  readNumber(name: string, size: number, max: number | bigint = 0xff): number {
    const value = decodeInteger(this.readBytes(size));
    assertValid(value <= max, `${name} ${value} exceeds ${max}`);
    return Number(value);
  }

  /** Reads the signatures of all preceding bytes. */
  readSignatures(): Signed {
    const body = this.getConsumedBytes();
    const length = this.readNumber('signature count', 1, MAX_SIGNATURE_COUNT);
    return { body, signatures: Array.from({ length }, () => ({ signerIndex: this.readNumber('signer index', 1), bytes: this.readBytes(SIGNATURE_SIZE) })) };
  }

  requireEnd(): void {
    assertValid(this.#offset === this.encoded.length, `${this.encoded.length - this.#offset} trailing bytes`);
  }

  getConsumedBytes(): Uint8Array {
    return this.encoded.slice(0, this.#offset);
  }
}

/** Requires a threshold of signatures of `prefix` and the body, all valid and from distinct members of `set`. */
export function verifyThreshold(set: SignerSet, prefix: Uint8Array, { body, signatures }: Signed): void {
  assertValid(signatures.length >= set.threshold, `${signatures.length} signatures, threshold is ${set.threshold}`);
  assertValid(new Set(signatures.map(({ signerIndex }) => signerIndex)).size === signatures.length, 'duplicate signer index');
  const message = concatBytes(prefix, body);
  for (const { signerIndex, bytes } of signatures) {
    const key: Uint8Array | undefined = set.keys[signerIndex];
    assertValid(key !== undefined && verifier.verify(bytes, message, key, { zip215: false }), `signature of signer ${signerIndex} does not verify`);
  }
}
