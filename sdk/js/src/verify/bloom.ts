import { keccak_256 } from '@noble/hashes/sha3.js';

export const BLOOM_SIZE = 256;

/** The three bits that an address or topic sets in a logs bloom. */
export type BloomBits = { byteIndex: number; mask: number }[];

export function computeBloomBits(value: Uint8Array): BloomBits {
  const digest = keccak_256(value);
  return [0, 2, 4].map((offset) => {
    const bit = ((digest[offset] ?? 0) * 256 + (digest[offset + 1] ?? 0)) % (8 * BLOOM_SIZE);
    return { byteIndex: BLOOM_SIZE - 1 - (bit >> 3), mask: 1 << (bit & 7) };
  });
}

export function addToBloom(bloom: Uint8Array, value: Uint8Array): void {
  for (const { byteIndex, mask } of computeBloomBits(value)) bloom[byteIndex] = (bloom[byteIndex] ?? 0) | mask;
}

export function hasBloomBits(bloom: Uint8Array, bits: BloomBits): boolean {
  return bits.every(({ byteIndex, mask }) => (bloom[byteIndex] ?? 0) & mask);
}
