// Allocates the short-lived nodes of a trie. In Chromium, an array of over 64 bytes with a buffer
// of its own costs more than hashing it, and a block has thousands.

/** A slab is garbage once all of its arrays are. It holds about 100 nodes. */
const SLAB_SIZE = 64 << 10;
/** Keccak reads an aligned array by words. */
const ALIGNMENT = 8;

let slab = new ArrayBuffer(0);
let usedSize = 0;

/** Returns `size` zeros that share their buffer with other results, so they must not reach a caller of the SDK. */
export function allocateScratch(size: number): Uint8Array {
  if (size > SLAB_SIZE / 4) return new Uint8Array(size);
  if (usedSize + size > slab.byteLength) {
    slab = new ArrayBuffer(SLAB_SIZE);
    usedSize = 0;
  }
  const bytes = new Uint8Array(slab, usedSize, size);
  usedSize += Math.ceil(size / ALIGNMENT) * ALIGNMENT;
  return bytes;
}

export const sumSizes = (parts: Uint8Array[]): number => parts.reduce((size, part) => size + part.length, 0);

/** Returns the concatenation of `parts`, under the rule of `allocateScratch`. */
export function joinInScratch(parts: Uint8Array[]): Uint8Array {
  const joined = allocateScratch(sumSizes(parts));
  let offset = 0;
  for (const part of parts) {
    joined.set(part, offset);
    offset += part.length;
  }
  return joined;
}
