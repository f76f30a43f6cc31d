import { sha256 } from '@noble/hashes/sha2.js';
import pLimit from 'p-limit';

import { encodeHex, type Hex } from './bytes.js';
import { computeItemHash, type ItemPiece } from './decode/item.js';
import {
  describeError, InvalidInputError, NoSuchIndexError, NotFoundError, NotYetAvailableError, NuvolaError,
  OutsideAnchorError, UnavailableError, WrongPositionError,
} from './errors.js';
import { HeadFollower, type SubscriptionOptions } from './heads.js';
import { type BlockReference, isDerived, type Key, type Kind, parseKind, parseReference, type PieceType } from './key.js';
import type { Transport } from './mesh/connection.js';
import { type Copy, fetchCopies } from './mesh/directory.js';
import { FetchClock, type Stall } from './mesh/fetch-clock.js';
import { LeaseFollower } from './mesh/leases.js';
import { Operation, type Query, type TraceEvent } from './mesh/operation.js';
import { Pool, type Stats } from './mesh/pool.js';
import { QueryBuilder } from './mesh/query.js';
import { SessionSet } from './mesh/sessions.js';
import { raceSignal, runWithTimeout } from './mesh/timeout.js';
import { decideCheckpoint, decideFreshCheckpoint, MIN_WITNESS_COUNT, refreshPiece } from './mesh/verdict.js';
import { CheckpointTracker, type View } from './mesh/view.js';
import { WitnessCollector } from './mesh/witnesses.js';
import { type Network, parseAddress, parseChoice, parseHash, parseInteger, parseNetwork } from './network.js';
import { SavedState, type StateStorage } from './storage.js';
import { BucketReader } from './transactions/buckets.js';
import { type CandidateBlock, listCandidateBlocks } from './transactions/candidates.js';
import { findTransaction, waitForTransaction, type WaitOptions } from './transactions/find.js';
import { fetchHistory, type History } from './transactions/history.js';
import { type AddressSubscriptionOptions, followAddress, type WatchedBlock } from './transactions/subscription.js';
import { type Anchor, type PinnedRoot, trustHash, trustLeasedSigners, trustRoot } from './verify/anchor.js';
import { type Checkpoint, countEligibleBlocks, MAX_UNCONFIRMED_COUNT } from './verify/checkpoint.js';
import { loadDecoder } from './verify/decoder.js';
import { LeaseTracker } from './verify/lease.js';
import { hasConfirmations, type Piece, requireKnownFork } from './verify/reply.js';
import { yieldToEventLoop } from './verify/task.js';

/** Five times the promised p99 latency of a fetch. */
const DEFAULT_TIMEOUT_MS = 10_000;
/** The longest delay that `setTimeout` accepts. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1;
/** Stays below the fetches that a node runs for one address. Further fetches wait. */
export const MAX_CONCURRENT_FETCHES = 24;

/** Configures a `NuvolaClient`. */
export interface ClientOptions {
  /**
   * `auto`, the default, starts on HTTP and moves to WebTransport where that works.
   * `webtransport` uses HTTP only to learn the addresses of nodes.
   */
  transport?: Transport | 'auto';
  /** Ends a request to the mesh after this long without progress, not counting its wait for one of the 24 slots. The default is 10,000. */
  timeoutMs?: number;
  /** Replaces the network's signers as the source of trust. Only the blocks under it can be fetched. */
  pinnedRoot?: PinnedRoot;
  /** The descendants with which a block is returned by number or as the latest, from 0 to the default of 5. A block that is about a minute old needs none. */
  confirmations?: number;
  /** Replaces `Date.now` as the clock that judges the age of checkpoints and leases. */
  now?: () => number;
  /** Where the client keeps what it learns. The default is `localStorage` in a page, and none elsewhere. Null saves nothing. */
  storage?: StateStorage | null;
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

function parseRange(first: number, last: BlockReference): [number, BlockReference] {
  const lastBlock = parseReference(last);
  return [parseInteger('first', first, 0, typeof lastBlock === 'number' ? lastBlock : undefined), lastBlock];
}

/** Fetches headers, bodies and receipts, and verifies them. It sends nothing until the first fetch. */
export class NuvolaClient {
  readonly network: Network;
  /** The number of blocks under the pinned root, if the client has one. */
  readonly pinnedSize: number | undefined;

  readonly #anchor: Anchor;
  readonly #pool: Pool;
  readonly #sessions: SessionSet;
  /** Undefined with a pinned root. */
  readonly #leases: LeaseFollower | undefined;
  readonly #timeoutMs: number;
  readonly #confirmations: number;
  readonly #checkpoints: CheckpointTracker;
  readonly #state: SavedState;
  /** Resolves once the saved state is in use. */
  readonly #restored: Promise<unknown>;
  readonly #queries: QueryBuilder;
  readonly #witnesses: WitnessCollector;
  readonly #heads: HeadFollower;
  readonly #buckets = new BucketReader({
    client: this,
    getView: () => this.#getLeasedView(),
    confirmSigners: (signal) => this.#runUnderAnchor(this.#anchor, signal, () => Promise.resolve()),
    fetchKey: (key, options) => this.#fetchKey(this.#anchor, { ...key, anchor: this.#anchor }, options),
    runQuery: (buildQuery, { signal, onTrace }) => this.#runQuery(buildQuery({
      anchor: this.#anchor, leases: this.#leases, timeoutMs: this.#timeoutMs, onTrace,
      entryCount: this.network.entryUrls.length,
    }), signal),
  });
  /** Aborts when the client is closed. */
  readonly #lifetime = new AbortController();
  readonly #limitConcurrency = pLimit(MAX_CONCURRENT_FETCHES);
  readonly #controllers = new Set<AbortController>();
  #isAnchorReady = false;

  /** `networkFile` is the file's text, or the result of parsing it as JSON. */
  constructor(networkFile: unknown, { transport = 'auto', timeoutMs = DEFAULT_TIMEOUT_MS, pinnedRoot, confirmations = MAX_UNCONFIRMED_COUNT, now = Date.now, storage }: ClientOptions = {}) {
    this.network = parseNetwork(networkFile);
    if (this.network.entryUrls.length === 0) throw new InvalidInputError('the network file has no entry_urls');
    parseChoice('transport', transport, ['auto', 'http', 'webtransport']);
    const hasWebTransport = 'WebTransport' in globalThis;
    if (transport === 'webtransport' && !hasWebTransport) throw new InvalidInputError('transport is "webtransport", which this runtime lacks');
    this.pinnedSize = pinnedRoot?.size;
    this.#state = new SavedState(this.network.id, storage);
    this.#pool = new Pool(this.network.entryUrls, hasWebTransport ? transport : 'http', this.#state);
    this.#sessions = new SessionSet(this.#pool);
    this.#timeoutMs = parseInteger('timeoutMs', timeoutMs, 1, MAX_TIMEOUT_MS);
    this.#confirmations = parseInteger('confirmations', confirmations, 0, MAX_UNCONFIRMED_COUNT);
    if (pinnedRoot) {
      this.#anchor = trustRoot(pinnedRoot);
      this.#checkpoints = new CheckpointTracker(now, { signerGeneration: 1 });
    } else {
      const tracker = new LeaseTracker(this.network, now);
      this.#anchor = trustLeasedSigners(tracker);
      this.#checkpoints = new CheckpointTracker(now, tracker);
      this.#leases = new LeaseFollower(tracker, this.#pool, this.#anchor, this.#checkpoints);
    }
    // The check of the lease above, that of a saved one and the first requests would form one long task.
    this.#restored = yieldToEventLoop().then(() =>
      Promise.all([this.#pool.restoreState(), this.#sessions.restoreState(), this.#leases?.restoreState()]));
    // Fewer entry nodes choose all other peers, so more witnesses would add no assurance.
    this.#queries = new QueryBuilder(this.#pool, this.#checkpoints, this.#leases, Math.min(MIN_WITNESS_COUNT, this.network.entryUrls.length), this.#timeoutMs);
    this.#witnesses = new WitnessCollector({
      anchor: this.#anchor,
      queries: this.#queries,
      checkpoints: this.#checkpoints,
      entryCount: this.network.entryUrls.length,
      runQuery: (query, signal) => this.#runOperation(query, signal),
    });
    this.#heads = new HeadFollower({
      getView: () => this.#getLeasedView(),
      fetchHeader: (block, signal) => {
        if (typeof block === 'number') return this.#fetchNumber({ kind: 'header' }, block, { signal });
        return block === 'latest' ? this.#fetchLatest({ kind: 'header' }, { signal }) : this.#fetchKey(this.#anchor, { kind: 'header', block }, { signal });
      },
      // A long poll takes none of the slots of fetches.
      waitForHead: async (knownTime, signal) => {
        this.#leases?.sampleEntryNode();
        const head = requireKnownFork(await this.#runOperation(this.#queries.buildHeadQuery(this.#anchor, knownTime), signal));
        const lastNumber = head.checkpoint ? countEligibleBlocks(head.checkpoint, this.#confirmations) - 1 : 0;
        if (lastNumber <= head.number) return head;
        return this.#fetchNewest({ kind: 'header' }, lastNumber, head.checkpoint, { signal });
      },
      confirmations: this.#confirmations,
    });
  }

  /** Returns one verified piece, or rejects with `NotYetAvailableError`, `NotFoundError`, `UnavailableError`, `UpgradeRequiredError` or `UnsupportedEnvironmentError`. */
  async fetchPiece(kind: Kind, reference: BlockReference, options: FetchOptions = {}): Promise<Piece> {
    return this.#fetchReference({ kind: parseKind(kind) }, reference, options);
  }

  /**
   * Returns a block's header, and the transaction at `index` with its receipt. It reads a few kilobytes, whatever
   * the size of the block. Rejects like `fetchPiece`, or with `NoSuchIndexError`.
   */
  async fetchItem(reference: BlockReference, index: number, options: FetchOptions = {}): Promise<ItemPiece> {
    const piece = await this.#fetchReference({ kind: 'item', index: parseInteger('index', index, 0) }, reference, options);
    if (!piece.item) throw new NoSuchIndexError(`block ${piece.number} has no transaction at index ${index}`);
    return { ...piece, item: piece.item };
  }

  /**
   * Like `fetchItem`, for the transaction with `hash`, whose position may come from an untrusted source.
   * A false position gives `WrongPositionError`. No error shows that the transaction does not exist.
   */
  async fetchTransaction(hash: string, reference: BlockReference, index: number, options: FetchOptions = {}): Promise<ItemPiece> {
    const expectedHash = encodeHex(parseHash('hash', hash));
    try {
      const piece = await this.fetchItem(reference, index, options);
      if ((await computeItemHash(piece.item)) === expectedHash) return piece;
    } catch (error) {
      if (!(error instanceof NoSuchIndexError)) throw error;
    }
    throw new WrongPositionError(`transaction ${expectedHash} is not at index ${index} of block ${reference}`);
  }

  /**
   * Calls `onHead` with the verified header of the latest block, and then with each new one, in order. After a
   * reorganization it continues with the first replacement. Returns the function that ends the subscription.
   */
  subscribeHeads(onHead: (head: Piece) => void, { onError }: SubscriptionOptions = {}): () => void {
    if (!this.#anchor.trustsSigners) throw new InvalidInputError('a client with pinnedRoot has no new heads');
    this.#throwIfCanceled(undefined);
    return this.#heads.addSubscriber({ onHead, onError });
  }

  /**
   * Like `fetchItem`, for the transaction with `hash`, which it looks up in the transaction index. If that lacks it, the
   * error is `OutsideIndexError`, or `NotFoundError` if the index covers the whole ledger.
   */
  async findTransaction(hash: string, options: FetchOptions = {}): Promise<ItemPiece> {
    return findTransaction(this.#buckets, encodeHex(parseHash('hash', hash)), options);
  }

  /**
   * Like `findTransaction`, but waits for the transaction, and outlasts failures of the mesh, until `signal` aborts.
   * The error is `OutsideIndexError` if no run covers a block that the wait has to search.
   */
  async waitForTransaction(hash: string, { firstBlock = 0, signal, onTrace }: WaitOptions = {}): Promise<ItemPiece> {
    const options = { signal: AbortSignal.any([this.#lifetime.signal, ...(signal ? [signal] : [])]), onTrace };
    return waitForTransaction(this.#buckets, encodeHex(parseHash('hash', hash)), parseInteger('firstBlock', firstBlock, 0), options);
  }

  /** Returns all transactions that touch `address` from block `first` up to `last`, or rejects. A range that the index does not cover gives `OutsideIndexError`. */
  async fetchHistory(address: string, first: number, last: BlockReference = 'latest', options: FetchOptions = {}): Promise<History> {
    return fetchHistory(this.#buckets, parseAddress(address), ...parseRange(first, last), options);
  }

  /**
   * Returns the blocks from `first` up to `last` that may touch one of `addresses`, in order. No other block of the
   * range does. It reads no transaction, and rejects like `fetchHistory`.
   */
  async listCandidateBlocks(
    addresses: string[], first: number, last: BlockReference = 'latest', options: FetchOptions = {},
  ): Promise<CandidateBlock[]> {
    return listCandidateBlocks(this.#buckets, addresses.map(parseAddress), ...parseRange(first, last), options);
  }

  /**
   * Calls `onBlock` for every block, in order, with those of its transactions that touch `address`. A block whose number does
   * not exceed an earlier one's replaces that block and all after it. After an error it tries the same block again with the
   * next head, except after `OutsideIndexError` or `TooManyTransactionsError`. Over 512 blocks behind, it
   * reports of the final ones only the first, the last and those with a transaction. Returns the function that ends the subscription.
   */
  subscribeAddress(address: string, onBlock: (block: WatchedBlock) => void, options: AddressSubscriptionOptions = {}): () => void {
    this.#buckets.requireIndex();
    this.#throwIfCanceled(undefined);
    parseInteger('firstBlock', options.firstBlock ?? 0, 0);
    const controller = new AbortController();
    void followAddress(this.#buckets, parseAddress(address), onBlock, options, AbortSignal.any([this.#lifetime.signal, controller.signal]));
    return () => controller.abort();
  }

  /** Returns a piece of a block whose header the caller already trusts. It relies on no signer, and is always marked finalized. */
  async fetchForTrustedHash(kind: Kind, hash: string, options: FetchOptions = {}): Promise<Piece> {
    return this.#fetchKey(trustHash(hash), { kind: parseKind(kind), block: encodeHex(parseHash('hash', hash)) }, options);
  }

  /** Returns the newest valid checkpoint that several nodes show, of any age. */
  async fetchCheckpoint(options: FetchOptions = {}): Promise<Checkpoint> {
    if (!this.#anchor.trustsSigners) throw new InvalidInputError('a client with pinnedRoot accepts no checkpoint');
    return this.#runQuery(this.#queries.buildCheckpointQuery(this.#anchor, decideCheckpoint, options.onTrace), options.signal);
  }

  /** Asks one node which nodes hold a block. The report is that node's word: nothing in it is verified. */
  async listCopies(hash: string, { signal }: Pick<FetchOptions, 'signal'> = {}): Promise<CopyReport> {
    const hashBytes = parseHash('hash', hash);
    const contentId = encodeHex(sha256(hashBytes).fill(0, -1));
    return this.#runTask(signal, (parent) => runWithTimeout(this.#timeoutMs, [parent], async (taskSignal) => {
      const reports = this.#pool.rankPeers().slice(0, MIN_WITNESS_COUNT).map(async ({ connection }) => (
        { contentId, reporterUrl: connection.url, copies: await fetchCopies(connection, encodeHex(hashBytes), taskSignal) }
      ));
      return Promise.any(reports).catch((error: unknown) => {
        throw new UnavailableError(`copies of ${hash}: unavailable: ${(error as AggregateError).errors.map(describeError).join('; ')}`);
      });
    }));
  }

  /** Returns a snapshot of the client's counters. */
  getStats(): Stats {
    return structuredClone(this.#pool.stats);
  }

  /** Cancels the fetches in progress and closes the sessions. */
  close(): void {
    this.#lifetime.abort(new NuvolaError('the client is closed'));
    for (const controller of this.#controllers) controller.abort();
    this.#heads.close();
    this.#pool.close();
  }

  async #fetchReference(type: PieceType, reference: BlockReference, options: FetchOptions): Promise<Piece> {
    const block = parseReference(reference);
    if (this.pinnedSize !== undefined) return this.#fetchPinned({ ...type, block: block === 'latest' ? this.pinnedSize - 1 : block }, this.pinnedSize, options);
    if (typeof block === 'number') return this.#fetchNumber(type, block, options);
    if (block !== 'latest') return this.#fetchKey(this.#anchor, { ...type, block }, options);
    this.#throwIfCanceled(options.signal);
    const head = this.#heads.recordPoll();
    if (!head) return this.#fetchLatest(type, options);
    this.#leases?.throwIfContradicted();
    if (type.kind === 'header') return head;
    const fetchNewest = (): Promise<Piece> => this.#fetchNewest(type, head.number, head.checkpoint, options);
    return isDerived(type.kind) ? fetchNewest() : this.#heads.getPiece(type.kind, head, fetchNewest);
  }

  /** Requires a fresh checkpoint and skips only blocks that are neither final nor pending, so every block above the result is under 2 minutes old. */
  async #fetchLatest(type: PieceType, options: FetchOptions): Promise<Piece> {
    const checkpoint = await this.#runQuery(this.#queries.buildCheckpointQuery(this.#anchor, decideFreshCheckpoint, options.onTrace), options.signal);
    const lastNumber = Math.max(countEligibleBlocks(checkpoint, this.#confirmations) - 1, 0);
    return this.#fetchNewest(type, lastNumber, checkpoint, options);
  }

  /**
   * Returns the piece of the highest available block up to `lastNumber`. The lookups of all blocks share one timeout.
   * That number is the word of the signers of `source`, so the fetch starts again if they are retired meanwhile.
   */
  async #fetchNewest(
    type: PieceType, lastNumber: number, source: Checkpoint | undefined, options: FetchOptions,
  ): Promise<Piece> {
    const stall: Stall = { durationMs: 0 };
    for (let block = lastNumber; ; block--) {
      const piece = await this.#fetchNumber(type, block, options, stall).catch((error: unknown) => {
        if (!(error instanceof NotYetAvailableError) || block === 0) throw error;
      });
      if (source && !this.#hasCurrentSigners(source)) return this.#fetchLatest(type, options);
      if (piece) return piece;
    }
  }

  /** A head or a run root that was verified under a lease counts for nothing once that has expired. */
  #getLeasedView(): View | undefined {
    return this.#leases?.tracker.checkExpiry() ? undefined : this.#checkpoints.getView();
  }

  /** Reports whether the signers of `checkpoint` are neither revoked nor past the expiry of their lease. */
  #hasCurrentSigners(checkpoint: Checkpoint): boolean {
    return checkpoint.signerGeneration === this.#leases?.getMinGeneration();
  }

  /**
   * No node proves an unconfirmed block by number, so its hash comes from the checkpoint.
   * The fetch starts again if the signers of that checkpoint are retired meanwhile.
   */
  async #fetchNumber(type: PieceType, block: number, options: FetchOptions, stall?: Stall): Promise<Piece> {
    // A denial by number takes no lookup, so it does not add to `stall`.
    const piece = await this.#fetchKey(this.#anchor, { ...type, block }, options, stall && { ...stall }).catch(async (error: unknown) => {
      const checkpoint = this.#checkpoints.getView()?.checkpoint;
      const hash = checkpoint && block < countEligibleBlocks(checkpoint, this.#confirmations) && checkpoint.unconfirmed[block - checkpoint.committedCount];
      if (!hash || !(error instanceof NotYetAvailableError)) throw error;
      const outcome = this.#fetchKey(this.#anchor, { ...type, block: hash }, options, stall, block);
      await Promise.allSettled([outcome]);
      return this.#hasCurrentSigners(checkpoint) ? outcome : this.#fetchNumber(type, block, options, stall);
    }).catch((error: unknown) => {
      throw error instanceof NotFoundError ? new NotYetAvailableError(`${type.kind} ${block}: not yet available: the block was replaced during the fetch`) : error;
    });
    const view = this.#checkpoints.getView();
    if (!piece.finalized && view && !view.isFresh()) throw new UnavailableError(`${type.kind} ${block}: unavailable: ${view.explainStaleness()}`);
    if (hasConfirmations(piece, this.#confirmations)) return piece;
    throw new NotYetAvailableError(`${type.kind} ${block}: not yet available: it has ${piece.confirmations} confirmations after a reorganization, expected ${this.#confirmations}`);
  }

  async #fetchPinned(key: Key, size: number, options: FetchOptions): Promise<Piece> {
    if (typeof key.block === 'number' && key.block >= size) throw new OutsideAnchorError(`block ${key.block} is outside the pinned tree of ${size} blocks`);
    if (!this.#isAnchorReady) await this.#fetchKey(this.#anchor, { kind: 'header', block: size - 1 }, options);
    this.#isAnchorReady = true;
    return this.#fetchKey(this.#anchor, key, options);
  }

  /** `requestedBlock` is the caller's number, if a checkpoint has resolved that to the hash in `key`. */
  async #fetchKey(
    anchor: Anchor, key: Key, options: FetchOptions, stall?: Stall, requestedBlock = key.block,
  ): Promise<Piece> {
    await loadDecoder(key.kind); // No node is asked for a payload that cannot be decompressed here.
    const [pieceQuery, witnessQuery] = this.#queries.buildPieceQueries(anchor, key, options.onTrace);
    return requireKnownFork(await this.#runTask(options.signal, async (signal) => {
      const runQueries = async (onEstimate: Query<unknown>['onEstimate']): Promise<Piece> => {
        const clock = new FetchClock(performance.now());
        clock.progressTime -= stall?.durationMs ?? 0;
        try {
          for (;;) {
            const piece = await new Operation(this.#pool, { ...pieceQuery, onEstimate }, signal, clock).run();
            if (piece) return piece;
            await new Operation(this.#pool, witnessQuery, signal, clock).run();
          }
        } finally {
          if (stall) stall.durationMs = performance.now() - clock.progressTime;
        }
      };
      // A lease's tree proves a block, but the root of its bucket rests on the signers.
      const getNumber = key.kind === 'bucket' ? undefined : ({ number }: Piece): number => number;
      const fetchPiece = (onEstimate?: Query<unknown>['onEstimate']): Promise<Piece> =>
        this.#runUnderAnchor(anchor, signal, () => runQueries(onEstimate), getNumber);
      for (;;) {
        const received = await this.#witnesses.fetchWithWitnesses(requestedBlock, fetchPiece, signal, options.onTrace);
        const piece = refreshPiece(key, received, this.#checkpoints.getView());
        if (piece) return piece;
      }
    }));
  }

  #runQuery<T>(query: Query<T>, signal: AbortSignal | undefined): Promise<T> {
    return this.#runTask(signal, (taskSignal) => this.#runOperation(query, taskSignal));
  }

  #runOperation<T>(query: Query<T>, signal: AbortSignal): Promise<T> {
    return this.#runUnderAnchor(this.#anchor, signal, () => new Operation(this.#pool, query, signal).run());
  }

  #runUnderAnchor<T>(anchor: Anchor, signal: AbortSignal, runQueries: () => Promise<T>, getNumber?: (result: T) => number): Promise<T> {
    return anchor.trustsSigners && this.#leases ? this.#leases.runUnderSigners(runQueries, signal, getNumber) : runQueries();
  }

  #throwIfCanceled(signal: AbortSignal | undefined): void {
    signal?.throwIfAborted();
    this.#lifetime.signal.throwIfAborted();
  }

  /** Runs `task` within the concurrency limit. */
  async #runTask<T>(signal: AbortSignal | undefined, task: (signal: AbortSignal) => Promise<T>): Promise<T> {
    this.#throwIfCanceled(signal);
    const controller = new AbortController();
    const taskSignal = signal ? AbortSignal.any([signal, controller.signal]) : controller.signal;
    this.#controllers.add(controller);
    try {
      await runWithTimeout(this.#timeoutMs, [taskSignal], (restoreSignal) => raceSignal(this.#restored, restoreSignal)).catch(() => {
        throw new UnavailableError(`storage.getItem has not answered within ${this.#timeoutMs} ms`);
      });
      return await raceSignal(this.#limitConcurrency(async () => {
        taskSignal.throwIfAborted();
        const [outcome] = await Promise.allSettled([task(taskSignal)]);
        this.#sessions.recordFetchEnd(outcome.status === 'fulfilled' || outcome.reason instanceof NotYetAvailableError);
        if (outcome.status === 'rejected') throw outcome.reason;
        return outcome.value;
      }), taskSignal);
    } catch (error) {
      this.#throwIfCanceled(signal);
      throw error;
    } finally {
      this.#controllers.delete(controller);
    }
  }
}
