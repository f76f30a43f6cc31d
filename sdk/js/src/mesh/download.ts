import { addErrorContext, assertValid } from '../errors.js';
import { isDerived, type Key } from '../key.js';
import type { Anchor } from '../verify/anchor.js';
import { loadDecoder } from '../verify/decoder.js';
import type { Header } from '../verify/header.js';
import { type Manifest, type Parts, type SegmentSet, verifyManifest, verifyWholeManifest } from '../verify/manifest.js';
import { decodeEnvelope, type Piece, type ProvenPiece, provePiece } from '../verify/reply.js';
import { parseItem, readPrefix } from '../verify/rlp.js';
import { runInSlices, yieldToEventLoop } from '../verify/task.js';
import type { Body } from './body.js';

const MAX_RLP_PREFIX_SIZE = 9;

/** A reply omits segments that only another peer's manifest has, because it is of another block or has other boundaries. Its sender is not at fault. */
export class ManifestMismatchError extends Error {}

/** Follows the verification of one reply. */
export interface PayloadObserver {
  /** Precedes all verification, and gets the lease version that the reply claims. */
  followClaim: (leaseVersion: number) => Promise<void>;
  /** Follows the manifest and each segment, with the reply's claimed size. */
  onVerified: (replySize: number) => void;
  /** Runs the check of one segment. */
  runVerification: (verifySegment: () => Promise<void>) => Promise<void>;
}

/** Verifies the replies of one fetch while they arrive, and keeps their segments for the next peer. */
export class Download {
  readonly #verified: SegmentSet = new Map();
  /** By the URL of the peer. Honest peers agree on the segments, but only a peer's own manifest is certain to. */
  readonly #manifests = new Map<string, Manifest>();
  #hasMismatch = false;

  /** `onProven` gets each block whose envelope has verified, before its payload. */
  constructor(private readonly anchor: Anchor, private readonly key: Key, private readonly onProven?: (piece: Piece) => void) {}

  /** Returns the index of the first segment to request from the peer at `url`. */
  findFirstMissing(url: string): number {
    if (isDerived(this.key.kind)) return 0; // Its path takes no segment index.
    const own = this.#manifests.get(url);
    if (!own && this.#hasMismatch) return 0;
    return Math.max(0, ...(own ? [own] : [...this.#manifests.values()]).map(({ segments }) => {
      const index = segments.findIndex(({ id }) => !this.#verified.has(id));
      return index < 0 ? segments.length : index;
    }));
  }

  /** Reads a reply that may omit the segments before `firstIndex`. */
  async readReply(url: string, body: Body, firstIndex: number, observer?: PayloadObserver): Promise<ProvenPiece> {
    const reply = await peekValue(body, true);
    const replyEnd = body.consumedSize + reply.start + reply.size;
    body.consumeBytes(reply.start);
    const { start, size } = await peekValue(body, true);
    const encodedEnvelope = await readBytes(body, start + size);
    const envelope = addErrorContext('decode reply', () => decodeEnvelope(parseItem(encodedEnvelope)));
    await observer?.followClaim(envelope.leaseVersion);
    const payload = await peekValue(body, false);
    body.consumeBytes(payload.start);
    const payloadEnd = body.consumedSize + payload.size;
    assertValid(payloadEnd <= replyEnd, 'decode reply: RLP value is truncated');
    const piece = await provePiece(this.anchor, this.key, envelope, async (header, proven) => {
      this.onProven?.(proven);
      const manifest = await this.#readManifest(header, body, payload.size);
      this.#manifests.set(url, manifest);
      // A peer may ignore `firstIndex`.
      const omittedCount = payload.size === manifest.payloadSize ? 0 : Math.min(firstIndex, manifest.segments.length);
      manifest.checkPayloadSize(payload.size, omittedCount);
      if (this.findFirstMissing(url) < omittedCount) {
        this.#hasMismatch = true;
        throw new ManifestMismatchError('the peer divides the piece into other segments');
      }
      return this.#readSegments(manifest, body, omittedCount, payloadEnd, observer);
    });
    // Canceling a response before its end closes an HTTP/1.1 connection. An honest peer's end is already here.
    if (body.consumedSize === replyEnd) await Promise.race([Promise.allSettled([body.peekBytes(1)]), yieldToEventLoop()]);
    return piece;
  }

  async #readManifest(header: Header, body: Body, payloadSize: number): Promise<Manifest> {
    for (let minSize = 1; ; ) {
      const prefix = (await requireBytes(body, Math.min(minSize, payloadSize))).subarray(0, payloadSize);
      const manifest = verifyManifest(header, this.key, prefix) ?? (prefix.length === payloadSize && verifyWholeManifest(header, this.key, prefix));
      if (manifest) return manifest;
      minSize = prefix.length + 1;
    }
  }

  async #readSegments(manifest: Manifest, body: Body, omittedCount: number, replySize: number, observer?: PayloadObserver): Promise<Parts> {
    const decoder = await loadDecoder(this.key.kind);
    body.consumeBytes(manifest.size);
    for (const [index, { id, size }] of [...manifest.segments.entries()].slice(omittedCount)) {
      observer?.onVerified(replySize);
      const compressed = await readBytes(body, size);
      const verifySegment = (): Promise<void> => runInSlices(manifest.checkSegment(decoder, index, compressed, this.#verified), body.signal);
      if (!this.#verified.has(id)) await (observer?.runVerification(verifySegment) ?? verifySegment());
    }
    return manifest.assembleParts(this.#verified);
  }
}

async function requireBytes(body: Body, minSize: number): Promise<Uint8Array> {
  const bytes = await body.peekBytes(minSize);
  assertValid(bytes.length >= minSize, 'decode reply: RLP value is truncated');
  return bytes;
}

async function readBytes(body: Body, size: number): Promise<Uint8Array> {
  const bytes = await requireBytes(body, size);
  body.consumeBytes(size);
  return bytes.subarray(0, size);
}

async function peekValue(body: Body, isList: boolean): Promise<{ start: number; size: number }> {
  const bytes = await body.peekBytes(MAX_RLP_PREFIX_SIZE);
  return addErrorContext('decode reply', () => {
    const prefix = readPrefix(bytes, 0);
    assertValid(prefix.isList === isList && prefix.start <= bytes.length, `expected an RLP ${isList ? 'list' : 'string'}`);
    return prefix;
  });
}
