// A payload is one manifest per piece, then the compressed segments of those pieces.
// A manifest is the RLP of [[[size, decoded size, item count], ...], [reference, ...]].
import type { ZSTDDecoder } from 'zstddec';

import { decodeInteger } from '../bytes.js';
import {
  addErrorContext, assertValid, convertFailure, DisputedError, InconclusiveError, InvalidInputError, markForged,
  UnknownLayoutError,
} from '../errors.js';
import { isDerived, type Key, type PieceType } from '../key.js';
import { type Bucket, verifyBucketSegment } from './bucket.js';
import { type Header, mayHaveUnknownFork } from './header.js';
import { type ProvenItem, verifyItemSegment } from './item.js';
import { joinSegments, type PartName, type Span, verifyBodySegment, verifyLayout, verifyReceiptsSegment } from './layout.js';
import { type Item, iterateList, parseItem, readInteger, readList, readPrefix } from './rlp.js';
import type { Task } from './task.js';

// These three limits apply to each piece.
const MAX_PIECE_SIZE = 32 << 20;
const MAX_MANIFEST_SIZE = 1 << 20;
const MAX_SEGMENT_COUNT = 2048;
/** Limits a body and its receipts together. Receipts may exceed MAX_PIECE_SIZE as far as the block's gas can have paid for them. */
const MAX_BLOCK_SIZE = 2 * MAX_PIECE_SIZE;
const MIN_GAS_PER_BYTE = 6;
/** Starts a segment of such receipts: a skippable Zstandard frame around the segment's own. */
const WRAPPER_MAGIC = 0x184d2a5e;
const WRAPPER_HEADER_SIZE = 8;
// Compression may grow a segment by this share plus this many bytes. More would be padding.
const EXPANSION_DIVISOR = 256;
const FRAME_ALLOWANCE = 64;
export const MAX_PAYLOAD_SIZE = 2 * (MAX_MANIFEST_SIZE + MAX_PIECE_SIZE + MAX_PIECE_SIZE / EXPANSION_DIVISOR + MAX_SEGMENT_COUNT * FRAME_ALLOWANCE);

/** The payload of an item or a bucket has the format of a body with one segment. */
export const PARTS_BY_KIND: Record<Key['kind'], PartName[]> = {
  header: [], body: ['body'], receipts: ['receipts'], block: ['body', 'receipts'], item: ['body'], bucket: ['body'],
};

export type Parts = Partial<Record<PartName, Uint8Array>> & { item?: ProvenItem; buckets?: Bucket[] };

/** A part of a payload that verifies alone. */
export interface Segment extends Span {
  /** Segments with equal IDs are interchangeable, whichever manifests they verified with. */
  id: string;
  /** `offset` and `size` locate the compressed bytes in the payload. */
  offset: number;
  size: number;
  decodedSize: number;
}

/** Verified segments by ID, from any number of manifests. Only `Manifest.checkSegment` may add to it. */
export type SegmentSet = Map<string, { data: Uint8Array; isUnknownFork: boolean; item?: ProvenItem; buckets?: Bucket[] }>;

/** Locates the segments of one holder's payload. Its sizes and boundaries are claims, which only a verified segment confirms. */
export class Manifest {
  readonly payloadSize: number;

  /** `size` is the length of the manifest, and so the offset of the first segment. */
  constructor(private readonly header: Header, private readonly type: PieceType, readonly size: number, readonly segments: readonly Segment[]) {
    this.payloadSize = segments.reduce((sum, segment) => sum + segment.size, size);
  }

  /** Requires the size of the payload without its first `omittedCount` segments. */
  checkPayloadSize(size: number, omittedCount = 0): void {
    const expectedSize = this.size + this.payloadSize - (this.segments[omittedCount]?.offset ?? this.payloadSize);
    checkPayload(this.header, this.type, () => assertValid(size === expectedSize, `payload has ${size} bytes, expected ${expectedSize}`));
  }

  /** Decompresses and checks `segments[index]`, and adds it to `verified`. */
  *checkSegment(decoder: ZSTDDecoder, index: number, compressed: Uint8Array, verified: SegmentSet): Task {
    const segment = this.segments[index];
    if (!segment) throw new InvalidInputError(`segment index is ${index}, expected less than ${this.segments.length}`);
    const task = this.addSegment(decoder, segment, compressed, verified);
    while (!checkPayload(this.header, this.type, () => addErrorContext(`segment ${index}`, () => task.next().done))) yield;
  }

  private *addSegment(decoder: ZSTDDecoder, segment: Segment, compressed: Uint8Array, verified: SegmentSet): Task {
    assertValid(compressed.length === segment.size, `size is ${compressed.length} bytes, expected ${segment.size}`);
    const data = decompressSegment(decoder, this.type, compressed, segment.decodedSize);
    yield;
    if (this.type.kind === 'bucket') {
      const checkRoot = this.type.anchor?.checkRunRoot;
      if (!checkRoot) throw new InvalidInputError('a bucket needs an anchor that trusts signers');
      const buckets = yield* verifyBucketSegment(this.header, this.type.index ?? 0, data, checkRoot);
      verified.set(segment.id, { data, isUnknownFork: false, buckets });
      return;
    }
    if (this.type.kind === 'item') {
      const item = yield* verifyItemSegment(this.header, this.type.index ?? 0, data);
      verified.set(segment.id, { data, isUnknownFork: false, item });
      return;
    }
    const isUnknownFork = segment.part === 'body' && (yield* verifyBodySegment(this.header, segment, data));
    if (segment.part === 'receipts') yield* verifyReceiptsSegment(this.header, segment, data, [...verified.values()].some((other) => other.isUnknownFork));
    verified.set(segment.id, { data, isUnknownFork });
  }

  /** Joins the manifest's segments, all of which must be in `verified`. */
  assembleParts(verified: SegmentSet): Parts {
    const segments = this.segments.map((span, index) => {
      const segment = verified.get(span.id);
      if (!segment) throw new InvalidInputError(`segment ${index} of the manifest is missing`);
      return { span, ...segment };
    });
    if (this.type.kind === 'bucket') return { buckets: segments[0]?.buckets };
    if (this.type.kind === 'item') return { item: segments[0]?.item };
    return Object.fromEntries(PARTS_BY_KIND[this.type.kind].map((part) => [part, joinSegments(segments.filter(({ span }) => span.part === part))]));
  }
}

function checkPayload<T>(header: Header, { kind }: PieceType, verify: () => T): T {
  const verifyAndMark = (): T => markForged(() => addErrorContext(`invalid ${kind} ${BigInt(header.number)}`, verify));
  return convertFailure(verifyAndMark, (error) => {
    const isDisputed = error instanceof UnknownLayoutError || (error.isForged && mayHaveUnknownFork(header));
    return isDisputed ? new DisputedError(error.message, header.hash) : error;
  });
}

function unwrapSegment(compressed: Uint8Array): Uint8Array {
  const view = new DataView(compressed.buffer, compressed.byteOffset, compressed.length);
  if (compressed.length < WRAPPER_HEADER_SIZE || view.getUint32(0, true) !== WRAPPER_MAGIC) return compressed;
  const end = WRAPPER_HEADER_SIZE + view.getUint32(WRAPPER_HEADER_SIZE / 2, true);
  assertValid(end <= compressed.length, 'the wrapped frame exceeds its segment');
  return compressed.subarray(WRAPPER_HEADER_SIZE, end);
}

function decompressSegment(
  decoder: ZSTDDecoder, { kind }: PieceType, compressed: Uint8Array, decodedSize: number,
): Uint8Array {
  // The second argument is the output capacity. The decoder returns no bytes on any error.
  const data = decoder.decode(unwrapSegment(compressed), decodedSize);
  const message = `decompress segment: expected Zstandard data of ${decodedSize} bytes`;
  // Gateways encode items and buckets themselves too, so this exemption is only a precaution.
  if (data.length !== decodedSize && isDerived(kind)) throw new InconclusiveError(message);
  assertValid(data.length === decodedSize, message);
  return data;
}

/** Checks the manifest at the start of a payload against an authenticated header. Returns undefined until `prefix` has all of it. */
export function verifyManifest(header: Header, type: PieceType, prefix: Uint8Array): Manifest | undefined {
  return checkPayload(header, type, () => readManifest(header, type, prefix));
}

/** Like `verifyManifest`, and checks that `payload` is neither truncated nor extended. */
export function verifyWholeManifest(header: Header, type: PieceType, payload: Uint8Array): Manifest {
  const manifest = checkPayload(header, type, () => {
    const complete = readManifest(header, type, payload);
    assertValid(complete !== undefined, `payload of ${payload.length} bytes ends inside its manifest`);
    return complete;
  });
  manifest.checkPayloadSize(payload.length);
  return manifest;
}

function readManifest(header: Header, type: PieceType, prefix: Uint8Array): Manifest | undefined {
  const pieces = new Map<PartName, Item>();
  let size = 0;
  for (const part of PARTS_BY_KIND[type.kind]) {
    const encoded = slicePieceManifest(prefix.subarray(size, size + MAX_MANIFEST_SIZE));
    if (!encoded) return undefined;
    pieces.set(part, parseItem(encoded));
    size += encoded.length;
  }
  const segments: Segment[] = [];
  let offset = size;
  for (const [part, piece] of pieces) {
    const [entries, references] = iterateList(piece);
    const paidSize = part === 'receipts' ? Math.floor(Number(header.gasUsed) / MIN_GAS_PER_BYTE) : 0;
    const unusedSize = segments.reduce((rest, { decodedSize }) => rest - decodedSize, MAX_BLOCK_SIZE);
    const maxSize = Math.min(Math.max(paidSize, MAX_PIECE_SIZE), unusedSize);
    for (const span of verifyLayout(header, part, readEntries(entries, maxSize), references)) {
      segments.push({ ...span, offset, id: [header.hash, part, span.first, span.itemCount, span.listLength].join('/') });
      offset += span.size;
    }
  }
  assertValid(!isDerived(type.kind) || segments.length === 1, `segment count is ${segments.length}, expected 1`);
  return new Manifest(header, type, size, segments);
}

function slicePieceManifest(prefix: Uint8Array): Uint8Array | undefined {
  if (prefix.length === 0) return undefined;
  const { isList, start, size } = readPrefix(prefix, 0);
  assertValid(isList, 'manifest is not an RLP list');
  if (start + size <= prefix.length) return prefix.subarray(0, start + size);
  assertValid(prefix.length < MAX_MANIFEST_SIZE, `manifest exceeds the limit of ${MAX_MANIFEST_SIZE} bytes`);
  return undefined;
}

function readEntries(entries: Item | undefined, maxSize: number): Pick<Segment, 'size' | 'decodedSize' | 'itemCount'>[] {
  const readNumber = (item: Item | undefined): number => Number(decodeInteger(readInteger(item)));
  let remainingSize = maxSize;
  return readList(entries, MAX_SEGMENT_COUNT).map((entry) => {
    const [sizeItem, decodedSizeItem, itemCountItem, wrapper] = iterateList(entry);
    const [size, plainSize, itemCount] = [readNumber(sizeItem), readNumber(decodedSizeItem), readNumber(itemCountItem)];
    // The second field of a wrapped segment's entry is the size of its placeholder.
    const [decodedSizeInWrapper] = wrapper?.isList ? iterateList(wrapper) : [];
    const decodedSize = wrapper?.isList ? readNumber(decodedSizeInWrapper) : plainSize;
    const allowance = wrapper?.isList ? 2 * FRAME_ALLOWANCE : FRAME_ALLOWANCE;
    assertValid(decodedSize > 0 && decodedSize <= remainingSize, `decoded size is ${decodedSize} bytes, expected 1 to ${remainingSize}`);
    assertValid(size > 0 && size <= decodedSize + decodedSize / EXPANSION_DIVISOR + allowance, `compressed size is ${size} bytes for ${decodedSize} decoded bytes`);
    assertValid(itemCount <= decodedSize, `item count is ${itemCount} for ${decodedSize} decoded bytes`);
    remainingSize -= decodedSize;
    return { size, decodedSize, itemCount };
  });
}
