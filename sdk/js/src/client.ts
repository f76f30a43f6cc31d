import { sha256 } from '@noble/hashes/sha2.js';
import pLimit from 'p-limit';

import { encodeHex, type Hex } from './bytes.js';
import { describeError, InvalidInputError, NotYetAvailableError, NuvolaError, OutsideAnchorError, UnavailableError } from './errors.js';
import { type BlockReference, type Key, type Kind, parseKind, parseReference } from './key.js';
import { MAX_CONTROL_SIZE, STATUS_OK, type Transport } from './mesh/connection.js';
import { type Copy, fetchCopies } from './mesh/directory.js';
import { Operation, type Query, type TraceEvent } from './mesh/operation.js';
import { Pool, type Stats } from './mesh/pool.js';
import { runWithTimeout } from './mesh/timeout.js';
import { decideCheckpoint, decideFreshCheckpoint, decidePiece, MIN_WITNESS_COUNT, type Observations } from './mesh/verdict.js';
import { CheckpointTracker } from './mesh/view.js';
import { type Network, parseChoice, parseHash, parseInteger, parseNetwork } from './network.js';
import { type Anchor, type PinnedRoot, trustHash, trustRoot, trustSigners } from './verify/anchor.js';
import type { Checkpoint } from './verify/checkpoint.js';
import { loadDecoder } from './verify/decoder.js';
import { MAX_REPLY_SIZE, type Piece, requireKnownFork, verifyResponse } from './verify/reply.js';

/** Five times the promised p99 latency of a fetch. */
const DEFAULT_TIMEOUT_MS = 10_000;
/** The longest delay that `setTimeout` accepts. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1;
/** Stays below the streams that a node accepts on one session. Further fetches wait. */
export const MAX_CONCURRENT_FETCHES = 24;
/** The time to the first byte until a peer has answered: about three round trips. */
const INITIAL_LATENCY_MS = 250;
/** A hedge follows after twice the mean latency. The upper bound leaves time for two hedges within 2 s. */
const MIN_HEDGE_DELAY_MS = 150;
const MAX_HEDGE_DELAY_MS = 600;

/** Configures a `NuvolaClient`. */
export interface ClientOptions {
  /**
   * `auto`, the default, starts on HTTP and moves to WebTransport where that works.
   * `webtransport` uses HTTP only to learn the addresses of nodes.
   */
  transport?: Transport | 'auto';
  /** Bounds each request to the mesh, from the end of its wait for one of the 24 slots. The default is 10,000. */
  timeoutMs?: number;
  /** Replaces the network's signers as the source of trust. Only the blocks under it can be fetched. */
  pinnedRoot?: PinnedRoot;
  /** Replaces `Date.now` as the clock that judges the age of checkpoints. */
  now?: () => number;
}

/** Configures one fetch. */
export interface FetchOptions {
  /** Cancels the fetch, which then rejects with the signal's reason. */
  signal?: AbortSignal;
  onTrace?: (event: TraceEvent) => void;
}

/** The nodes closest to a block's ID, closest first. */
export interface CopyReport {
  contentId: Hex;
  /** The URL of the node that collected the statements. */
  reporterUrl: string;
  copies: Copy[];
}

/** Fetches headers, bodies and receipts, and verifies them. It does no I/O until the first fetch. */
export class NuvolaClient {
  readonly network: Network;
  /** The number of blocks under the pinned root, if the client has one. */
  readonly pinnedSize: number | undefined;

  readonly #anchor: Anchor;
  readonly #pool: Pool;
  readonly #timeoutMs: number;
  readonly #checkpoints: CheckpointTracker;
  readonly #limitConcurrency = pLimit(MAX_CONCURRENT_FETCHES);
  readonly #controllers = new Set<AbortController>();
  #isClosed = false;
  #isAnchorReady = false;
  #latencyMs = INITIAL_LATENCY_MS;

  /** `networkFile` is the file's text, or the result of parsing it as JSON. */
  constructor(networkFile: unknown, { transport = 'auto', timeoutMs = DEFAULT_TIMEOUT_MS, pinnedRoot, now = Date.now }: ClientOptions = {}) {
    this.network = parseNetwork(networkFile);
    if (this.network.entryUrls.length === 0) throw new InvalidInputError('the network file has no entry_urls');
    parseChoice('transport', transport, ['auto', 'http', 'webtransport']);
    const hasWebTransport = 'WebTransport' in globalThis;
    if (transport === 'webtransport' && !hasWebTransport) throw new InvalidInputError('transport is "webtransport", which this runtime lacks');
    this.pinnedSize = pinnedRoot?.size;
    this.#anchor = pinnedRoot ? trustRoot(pinnedRoot) : trustSigners(this.network);
    this.#pool = new Pool(this.network.entryUrls, hasWebTransport ? transport : 'http');
    this.#timeoutMs = parseInteger('timeoutMs', timeoutMs, 1, MAX_TIMEOUT_MS);
    this.#checkpoints = new CheckpointTracker(now);
  }

  /** Returns one verified piece, or rejects with `NotYetAvailableError`, `NotFoundError`, `UnavailableError`, `UpgradeRequiredError` or `UnsupportedEnvironmentError`. */
  async fetchPiece(kind: Kind, reference: BlockReference, options: FetchOptions = {}): Promise<Piece> {
    parseKind(kind);
    const block = parseReference(reference);
    if (this.pinnedSize !== undefined) return this.#fetchPinned({ kind, block: block === 'latest' ? this.pinnedSize - 1 : block }, this.pinnedSize, options);
    return block === 'latest' ? this.#fetchLatest(kind, options) : this.#fetchKey(this.#anchor, { kind, block }, options);
  }

  /** Returns a piece of a block whose header the caller already trusts. It relies on no signer, and is always marked finalized. */
  async fetchForTrustedHash(kind: Kind, hash: string, options: FetchOptions = {}): Promise<Piece> {
    return this.#fetchKey(trustHash(hash), { kind: parseKind(kind), block: encodeHex(parseHash('hash', hash)) }, options);
  }

  /** Returns the newest valid checkpoint that several nodes show, of any age. */
  async fetchCheckpoint(options: FetchOptions = {}): Promise<Checkpoint> {
    if (!this.#anchor.trustsSigners) throw new InvalidInputError('a client with pinnedRoot accepts no checkpoint');
    return this.#runQuery(this.#buildQuery(this.#anchor, undefined, decideCheckpoint, options), options.signal);
  }

  /** Asks one node which nodes hold a block. The report is that node's word: nothing in it is verified. */
  async listCopies(hash: string, { signal }: Pick<FetchOptions, 'signal'> = {}): Promise<CopyReport> {
    const hashBytes = parseHash('hash', hash);
    const contentId = encodeHex(sha256(hashBytes).fill(0, -1));
    return this.#runTask(signal, async (taskSignal) => {
      const reports = this.#pool.rankPeers().slice(0, MIN_WITNESS_COUNT).map(async ({ connection }) => (
        { contentId, reporterUrl: connection.url, copies: await fetchCopies(connection, encodeHex(hashBytes), taskSignal) }
      ));
      return Promise.any(reports).catch((error: unknown) => {
        throw new UnavailableError(`copies of ${hash}: unavailable: ${(error as AggregateError).errors.map(describeError).join('; ')}`);
      });
    });
  }

  /** Returns a snapshot of the client's counters. */
  getStats(): Stats {
    return structuredClone(this.#pool.stats);
  }

  /** Cancels the fetches in progress and closes the sessions. */
  close(): void {
    this.#isClosed = true;
    for (const controller of this.#controllers) controller.abort();
    this.#pool.close();
  }

  /** Requires a fresh checkpoint and skips only blocks that are not yet available, so every block above the result is under 2 minutes old. */
  async #fetchLatest(kind: Kind, options: FetchOptions): Promise<Piece> {
    const { committedCount } = await this.#runQuery(this.#buildQuery(this.#anchor, undefined, decideFreshCheckpoint, options), options.signal);
    for (let block = Math.max(committedCount - 1, 0); ; block--) {
      try {
        return await this.#fetchKey(this.#anchor, { kind, block }, options);
      } catch (error) {
        if (!(error instanceof NotYetAvailableError) || block === 0) throw error;
      }
    }
  }

  async #fetchPinned(key: Key, size: number, options: FetchOptions): Promise<Piece> {
    if (typeof key.block === 'number' && key.block >= size) throw new OutsideAnchorError(`block ${key.block} is outside the pinned tree of ${size} blocks`);
    if (!this.#isAnchorReady) await this.#fetchKey(this.#anchor, { kind: 'header', block: size - 1 }, options);
    this.#isAnchorReady = true;
    return this.#fetchKey(this.#anchor, key, options);
  }

  async #fetchKey(anchor: Anchor, key: Key, options: FetchOptions): Promise<Piece> {
    await loadDecoder(key.kind); // No node is asked for a payload that cannot be decompressed here.
    return requireKnownFork(await this.#runQuery(this.#buildQuery(anchor, key, (observations) => decidePiece(key, observations), options), options.signal));
  }

  /** Builds the query for `key`, or for the checkpoint alone. */
  #buildQuery<T>(anchor: Anchor, key: Key | undefined, decide: (observations: Observations) => T | undefined, { onTrace }: FetchOptions): Query<T> {
    const witnesses: Observations['witnesses'] = new Map();
    const pieces: Piece[] = [];
    // Fewer entry nodes choose all other peers, so more witnesses would add no assurance.
    const minWitnessCount = Math.min(MIN_WITNESS_COUNT, this.network.entryUrls.length);
    return {
      description: key ? `${key.kind} ${key.block}` : 'checkpoint',
      path: key ? `/v1/${key.kind}/${key.block}` : '/v1/checkpoint',
      sizeLimit: key && key.kind !== 'header' ? MAX_REPLY_SIZE : MAX_CONTROL_SIZE,
      // A checkpoint is small, so two spare peers are asked at once.
      initialWidth: key ? 1 : minWitnessCount + 2,
      witnessCount: minWitnessCount,
      hedgeDelayMs: Math.min(Math.max(2 * this.#latencyMs, MIN_HEDGE_DELAY_MS), MAX_HEDGE_DELAY_MS),
      acceptResponse: async (url, { status, body }, latencyMs) => {
        const { piece, checkpoint } = await verifyResponse(anchor, key, status === STATUS_OK, body);
        if (piece) {
          pieces.push(piece);
          this.#latencyMs += (Math.min(latencyMs, MAX_HEDGE_DELAY_MS) - this.#latencyMs) / 8;
        }
        if (!checkpoint) return;
        witnesses.set(url, { status, checkpoint });
        this.#checkpoints.observeCheckpoint(checkpoint);
      },
      decideResult: (progress) => decide({ ...progress, witnesses, minWitnessCount, pieces, newest: this.#checkpoints.getView() }),
      onTrace,
    };
  }

  #runQuery<T>(query: Query<T>, signal: AbortSignal | undefined): Promise<T> {
    return this.#runTask(signal, (taskSignal) => new Operation(this.#pool, query, taskSignal).run());
  }

  /** Runs `task` within the concurrency limit and the timeout. */
  #runTask<T>(signal: AbortSignal | undefined, task: (signal: AbortSignal) => Promise<T>): Promise<T> {
    const throwIfCanceled = (): void => {
      signal?.throwIfAborted();
      if (this.#isClosed) throw new NuvolaError('the client is closed');
    };
    return this.#limitConcurrency(async () => {
      throwIfCanceled();
      const controller = new AbortController();
      this.#controllers.add(controller);
      try {
        return await runWithTimeout(this.#timeoutMs, [signal, controller.signal], task);
      } catch (error) {
        throwIfCanceled();
        throw error;
      } finally {
        this.#controllers.delete(controller);
      }
    });
  }
}
