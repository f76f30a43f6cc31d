// Shares the downloads of bodies and receipts, and keeps the most recently used ones.
//
// It keeps only bytes, by block hash. Which block a reference selects, and whether that block is still
// trusted, comes from a new fetch of its header. So a reorganization or a new lease needs no invalidation.
import type { Hex } from '../bytes.js';
import type { NuvolaClient } from '../client.js';
import { NotYetAvailableError } from '../errors.js';
import type { Kind } from '../key.js';
import { raceSignal } from '../mesh/timeout.js';
import type { PartName } from '../verify/layout.js';
import { PARTS_BY_KIND } from '../verify/manifest.js';
import type { Piece } from '../verify/reply.js';

/** About ten large blocks, which a phone's page can afford. */
export const MAX_CACHE_SIZE = 16 << 20;
/** The memory of an entry besides its bytes. It bounds the entries of empty blocks. */
const ENTRY_OVERHEAD = 512;
/** Covers the blocks of a log query. An evicted alias costs only a download. */
const MAX_ALIAS_COUNT = 2048;

export type Reference = number | Hex | 'latest';

interface Download {
  kind: Kind;
  reference: Reference;
  piece: Promise<Piece>;
  controller: AbortController;
  waiterCount: number;
}

const formatKey = (reference: Reference, part: PartName): string => `${reference}/${part}`;

export class PieceCache {
  /** By block hash and part, least recently used first. */
  readonly #parts = new Map<string, Uint8Array>();
  #size = 0;
  /** The number and the hash that each reference selected last. They only predict a hit. */
  readonly #aliases = new Map<Reference, Reference[]>();
  /** By each of their aliases and parts. */
  readonly #downloads = new Map<string, Download>();

  constructor(private readonly client: NuvolaClient) {}

  /** Like the client's `fetchPiece`. Callers share the byte arrays, and must not modify them. */
  async fetchPiece(kind: Kind, reference: Reference, signal?: AbortSignal): Promise<Piece> {
    if (kind === 'header') {
      return this.#recordPiece(reference, await this.client.fetchPiece(kind, reference, { signal }));
    }
    const keys = this.#listKeys(kind, reference);
    const isMiss = !keys.some((key) => this.#parts.has(key) || this.#downloads.has(key));
    const download = typeof reference === 'number' && this.#findDownload(kind, reference);
    if (download) return this.#joinIfCurrent(download, signal);
    // A download of the latest block may have chosen its number before a later head was returned.
    const isInFlight = reference !== 'latest' && this.#findDownload(kind, reference) !== undefined;
    if (isMiss || isInFlight) return this.#joinDownload(kind, reference, signal);
    const piece = await this.#collectParts(kind, reference, await this.fetchPiece('header', reference, signal), signal);
    const [missingPart, otherMissingPart] = PARTS_BY_KIND[kind].filter((part) => !piece[part]);
    if (!missingPart) return piece;
    if (kind === 'block' && !otherMissingPart) {
      return { ...piece, [missingPart]: (await this.#joinDownload(missingPart, piece.hash, signal))[missingPart] };
    }
    if (reference !== 'latest') return this.#joinDownload(kind, reference, signal);
    return this.#joinDownload(kind, piece.number, signal).catch((error: unknown) => {
      // The payload has not reached its owners, so the client selects an earlier block.
      if (error instanceof NotYetAvailableError) return this.#joinDownload(kind, reference, signal);
      throw error;
    });
  }

  /** `download` may have selected its block before a reorganization, so a new header must have the same hash. */
  async #joinIfCurrent(download: Download, signal: AbortSignal | undefined): Promise<Piece> {
    const { kind, reference } = download;
    const [piece, head] = await Promise.all([
      this.#waitForDownload(download, signal), this.fetchPiece('header', reference, signal),
    ]);
    return piece.hash === head.hash ? piece : this.#joinDownload(kind, reference, signal);
  }

  /** Returns `head` with those parts of `kind` that are cached, or that a download in progress delivers. */
  async #collectParts(kind: Kind, reference: Reference, head: Piece, signal: AbortSignal | undefined): Promise<Piece> {
    const piece = { ...head };
    const downloads = new Set(this.#listKeys(kind, reference).flatMap((key) => this.#downloads.get(key) ?? []));
    for (const part of PARTS_BY_KIND[kind]) piece[part] = this.#readPart(formatKey(head.hash, part));
    if (PARTS_BY_KIND[kind].every((part) => piece[part])) return piece;
    // The failure of another download, for example of another part, says nothing about this request.
    const results = [...downloads].map((download) => this.#waitForDownload(download, signal));
    for (const outcome of await Promise.allSettled(results)) {
      if (outcome.status === 'rejected' || outcome.value.hash !== head.hash) continue;
      for (const part of PARTS_BY_KIND[kind]) piece[part] ??= outcome.value[part];
    }
    signal?.throwIfAborted();
    return piece;
  }

  #listKeys(kind: Kind, reference: Reference): string[] {
    const references = [reference, ...(this.#aliases.get(reference) ?? [])];
    return references.flatMap((alias) => PARTS_BY_KIND[kind].map((part) => formatKey(alias, part)));
  }

  #findDownload(kind: Kind, reference: Reference): Download | undefined {
    return PARTS_BY_KIND[kind].map((part) => this.#downloads.get(formatKey(reference, part)))
      .find((download) => download?.kind === kind && download.reference === reference);
  }

  #joinDownload(kind: Kind, reference: Reference, signal: AbortSignal | undefined): Promise<Piece> {
    return this.#waitForDownload(this.#findDownload(kind, reference) ?? this.#startDownload(kind, reference), signal);
  }

  #startDownload(kind: Kind, reference: Reference): Download {
    const controller = new AbortController();
    const keys = this.#listKeys(kind, reference);
    const removeDownload = (): void => {
      for (const key of keys) if (this.#downloads.get(key) === download) this.#downloads.delete(key);
    };
    controller.signal.addEventListener('abort', removeDownload);
    const piece = this.client.fetchPiece(kind, reference, { signal: controller.signal })
      .then((fetched) => this.#recordPiece(reference, fetched)).finally(removeDownload);
    const download: Download = { kind, reference, piece, controller, waiterCount: 0 };
    for (const key of keys) this.#downloads.set(key, download);
    return download;
  }

  /** A download is canceled when its last waiter is. */
  async #waitForDownload(download: Download, signal: AbortSignal | undefined): Promise<Piece> {
    download.waiterCount++;
    try {
      return await (signal ? raceSignal(download.piece, signal) : download.piece);
    } finally {
      if (--download.waiterCount === 0) download.controller.abort();
    }
  }

  #readPart(key: string): Uint8Array | undefined {
    const bytes = this.#parts.get(key);
    if (bytes && this.#parts.delete(key)) this.#parts.set(key, bytes);
    return bytes;
  }

  #recordPiece(reference: Reference, piece: Piece): Piece {
    for (const alias of [reference, piece.number, piece.hash]) {
      this.#aliases.delete(alias);
      this.#aliases.set(alias, [piece.number, piece.hash]);
    }
    for (const alias of this.#aliases.keys()) {
      if (this.#aliases.size <= MAX_ALIAS_COUNT) break;
      this.#aliases.delete(alias);
    }
    for (const part of PARTS_BY_KIND.block) {
      const key = formatKey(piece.hash, part);
      const bytes = piece[part];
      if (!bytes || bytes.length > MAX_CACHE_SIZE / 2 || this.#readPart(key)) continue;
      this.#parts.set(key, bytes);
      this.#size += bytes.length + ENTRY_OVERHEAD;
    }
    for (const [key, { length }] of this.#parts) {
      if (this.#size <= MAX_CACHE_SIZE) break;
      this.#parts.delete(key);
      this.#size -= length + ENTRY_OVERHEAD;
    }
    return piece;
  }
}
