// Reads untrusted RLP one item at a time. A full decoder would allocate millions
// of objects for a forged piece that compresses to a kilobyte.
import { concatBytes, decodeHex, EMPTY_BYTES } from '../bytes.js';
import { assertValid } from '../errors.js';
import { sumSizes } from './scratch.js';

const STRING_TAG = 0x80;
const LIST_TAG = 0xc0;
const MAX_SHORT_SIZE = 55;

/** One RLP value. Both byte arrays are views of the input. */
export interface Item {
  isList: boolean;
  content: Uint8Array;
  encoded: Uint8Array;
}

/** Decodes the prefix at `offset`. The value ends at `start + size`, which exceeds the length of a truncated `input`. */
export function readPrefix(input: Uint8Array, offset: number): { isList: boolean; start: number; size: number } {
  const first = input[offset];
  assertValid(first !== undefined, 'RLP value is empty');
  const isList = first >= LIST_TAG;
  let start = first < STRING_TAG ? offset : offset + 1;
  let size = first < STRING_TAG ? 1 : first - (isList ? LIST_TAG : STRING_TAG);
  if (size > MAX_SHORT_SIZE) {
    start += size - MAX_SHORT_SIZE;
    size = 0;
    const end = Math.min(start, input.length);
    for (let index = offset + 1; index < end; index++) size = size * 256 + (input[index] ?? 0);
    assertValid(start > input.length || (input[offset + 1] !== 0 && size > MAX_SHORT_SIZE), 'RLP size is not canonical');
  }
  return { isList, start, size };
}

function readItem(input: Uint8Array, offset: number): Item {
  const { isList, start, size } = readPrefix(input, offset);
  assertValid(start + size <= input.length, 'RLP value is truncated');
  assertValid(input[offset] !== STRING_TAG + 1 || (input[start] ?? 0) >= STRING_TAG, 'RLP byte has a redundant prefix');
  return { isList, content: input.subarray(start, start + size), encoded: input.subarray(offset, start + size) };
}

/** Returns the first `count` of the concatenated values in `input`, and the bytes after them. */
export function splitItems(input: Uint8Array, count: number): { items: Item[]; rest: Uint8Array } {
  const items: Item[] = [];
  let offset = 0;
  while (items.length < count) {
    const item = readItem(input, offset);
    offset += item.encoded.length;
    items.push(item);
  }
  return { items, rest: input.subarray(offset) };
}

/** Returns the value that spans all of `input`. */
export function parseItem(input: Uint8Array): Item {
  const item = readItem(input, 0);
  assertValid(item.encoded.length === input.length, `RLP value has ${input.length - item.encoded.length} trailing bytes`);
  return item;
}

export function requireList(item: Item | undefined): Item {
  assertValid(item?.isList === true, 'expected an RLP list');
  return item;
}

export function* iterateList(list: Item | undefined): Generator<Item> {
  const { content } = requireList(list);
  for (let offset = 0; offset < content.length; ) {
    const item = readItem(content, offset);
    offset += item.encoded.length;
    yield item;
  }
}

export function readList(list: Item | undefined, maxCount: number): Item[] {
  const items: Item[] = [];
  const message = `RLP list has more than ${maxCount} items`;
  for (const item of iterateList(list)) assertValid(items.push(item) <= maxCount, message);
  return items;
}

/** Returns the content of a string, which must have `size` bytes if that is given. */
export function readString(item: Item | undefined, size?: number): Uint8Array {
  assertValid(item?.isList === false, 'expected an RLP string');
  if (size !== undefined) assertValid(item.content.length === size, `RLP string has ${item.content.length} bytes, expected ${size}`);
  return item.content;
}

/** Returns the big-endian bytes of a canonical integer. */
export function readInteger(item: Item | undefined, maxSize = 8): Uint8Array {
  const bytes = readString(item);
  assertValid(bytes.length <= maxSize && bytes[0] !== 0, `RLP integer has a leading zero or more than ${maxSize} bytes`);
  return bytes;
}

function encodePrefix(tag: number, size: number): Uint8Array {
  if (size <= MAX_SHORT_SIZE) return Uint8Array.of(tag + size);
  const digits: number[] = [];
  for (let rest = size; rest > 0; rest >>>= 8) digits.unshift(rest & 0xff);
  return Uint8Array.of(tag + MAX_SHORT_SIZE + digits.length, ...digits);
}

/** Returns the bytes that precede `bytes` in their encoding. */
export function encodeStringPrefix(bytes: Uint8Array): Uint8Array {
  const isOwnEncoding = bytes.length === 1 && (bytes[0] ?? 0) < STRING_TAG;
  return isOwnEncoding ? EMPTY_BYTES : encodePrefix(STRING_TAG, bytes.length);
}

export function encodeString(bytes: Uint8Array): Uint8Array {
  return concatBytes(encodeStringPrefix(bytes), bytes);
}

/** `value` must not be negative. */
export function encodeInteger(value: number | bigint): Uint8Array {
  const digits = value > 0 ? value.toString(16) : '';
  return encodeString(decodeHex(digits.length % 2 ? `0x0${digits}` : `0x${digits}`));
}

/** Returns the prefix of a list whose encoded items have `size` bytes in total. */
export function encodeListPrefix(size: number): Uint8Array {
  return encodePrefix(LIST_TAG, size);
}

/** Returns the list whose content is the concatenation of `parts`. */
export function encodeList(parts: Uint8Array[]): Uint8Array {
  return concatBytes(encodeListPrefix(sumSizes(parts)), ...parts);
}
