import { bytesToHex, hexToBytes } from '@noble/hashes/utils.js';

export { equalBytes } from '@noble/curves/utils.js';
export { concatBytes } from '@noble/hashes/utils.js';

/** Hexadecimal digits after `0x`. The SDK returns them in lower case. */
export type Hex = `0x${string}`;

export const HASH_SIZE = 32;
export const ADDRESS_SIZE = 20;
export const EMPTY_BYTES: Uint8Array = new Uint8Array();

export function encodeHex(bytes: Uint8Array): Hex {
  return `0x${bytesToHex(bytes)}`;
}

export function decodeHex(text: Hex): Uint8Array {
  return hexToBytes(text.slice(2));
}

/** Decodes a big-endian unsigned integer. No bytes decode to 0. */
export function decodeInteger(bytes: Uint8Array): bigint {
  return BigInt(`0x0${bytesToHex(bytes)}`);
}

/** Returns the JSON-RPC form of an integer. */
export function formatQuantity(value: bigint | number | Uint8Array): Hex {
  return `0x${(typeof value === 'object' ? decodeInteger(value) : value).toString(16)}`;
}

/** Splits `bytes`, whose length is a multiple of `size`, without copying. */
export function splitBytes(bytes: Uint8Array, size: number): Uint8Array[] {
  return Array.from({ length: bytes.length / size }, (_, index) => bytes.subarray(index * size, (index + 1) * size));
}
