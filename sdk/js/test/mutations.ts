import fc from 'fast-check';

import { concatBytes } from '../src/bytes.js';

fc.configureGlobal({ seed: Number(process.env.FUZZ_SEED ?? 1), numRuns: Number(process.env.FUZZ_RUN_COUNT ?? 1000) });

/** Favors the bytes at which RLP changes its form. */
const bytes = fc.oneof(fc.nat(0xff), fc.constantFrom(0, 1, 0x37, 0x38, 0x7f, 0x80, 0x81, 0xb7, 0xb8, 0xbf, 0xc0, 0xc1, 0xf7, 0xf8, 0xff));
export const shortStrings = fc.array(bytes, { maxLength: 4 }).map((values): Uint8Array => Uint8Array.from(values));

/** Generates copies of `original` in which up to 4 bytes are replaced with up to 4 others. */
export function spliceBytes(original: Uint8Array): fc.Arbitrary<Uint8Array> {
  return fc.tuple(fc.nat(original.length), fc.option(fc.nat(4), { freq: 2 }), shortStrings).map(([offset, removedCount, inserted]) =>
    concatBytes(original.subarray(0, offset), inserted, original.subarray(offset + (removedCount ?? inserted.length))));
}

export function flipBit(bytes: Uint8Array, byteIndex: number): Buffer {
  const flipped = Buffer.from(bytes);
  flipped.writeUInt8(flipped.readUInt8(byteIndex) ^ (1 << byteIndex % 8), byteIndex);
  return flipped;
}
