// Leases under one root key.
import { ed25519 } from '@noble/curves/ed25519.js';

import { encodeHex } from '../src/bytes.js';

const ROOT_KEY = Buffer.alloc(32, 9);
/** The year 2100, in Unix milliseconds. */
const DEFAULT_EXPIRY_TIME = 4_102_444_800_000;

export const ROOT_KEYS = { threshold: 1, keys: [encodeHex(ed25519.getPublicKey(ROOT_KEY))] };

export const encodeInteger = (value: number, size: number): Buffer => Buffer.from(value.toString(16).padStart(2 * size, '0'), 'hex');

export interface LeaseFields {
  networkId: Uint8Array;
  threshold: number;
  keys: Uint8Array[];
  version?: number;
  expiryTime?: number;
  isRotated?: boolean;
  /** `size` is 0, or a power of 2 with the root `peak`. */
  size?: number;
  peak?: Uint8Array;
  rootKey?: Uint8Array;
}

export function buildLease(fields: LeaseFields): Buffer {
  const { networkId, threshold, keys, version = 1, expiryTime = DEFAULT_EXPIRY_TIME, size = 0, peak = Buffer.of() } = fields;
  const body = Buffer.concat([
    Buffer.of(1), networkId, encodeInteger(version, 4), encodeInteger(expiryTime / 1000, 8),
    Buffer.of(fields.isRotated ? 1 : 0, threshold, keys.length), ...keys, encodeInteger(size, 8), peak, Buffer.of(0),
  ]);
  const signature = ed25519.sign(Buffer.concat([Buffer.from('nuvola lease\n'), body]), fields.rootKey ?? ROOT_KEY);
  return Buffer.concat([body, Buffer.of(1, 0), signature]);
}
