import type { Hex } from '../bytes.js';
import type { NuvolaClient } from '../client.js';
import type { ItemPiece } from '../decode/item.js';
import { NotFoundError, NotYetAvailableError, OutsideAnchorError, UnavailableError } from '../errors.js';
import type { Kind } from '../key.js';
import type { Piece } from '../verify/reply.js';
import { type Chain, PUBLIC_CHAINS } from './chain.js';
import { ignoreAbsentIndex } from './errors.js';
import { checkChainId } from './identity.js';
import { isHash, type NumberOrTag, type Selector } from './parameters.js';
import { PieceCache, type Reference } from './piece-cache.js';

/** Exceeds the number of unconfirmed blocks, which a later checkpoint can omit. */
const MAX_SERVED_COUNT = 4096;

type Fetcher<T extends Piece> = (reference: Reference) => Promise<T>;

function rejectOmission(number: number): never {
  throw new UnavailableError(`block ${number} was signed, but the newest checkpoint neither provides nor replaces it`);
}

/** Resolves numbers, tags and hashes to verified pieces, as `nuvola rpc` does. */
export class Backend {
  readonly pieces: PieceCache;
  #chainId: Promise<number> | undefined;
  /** One more than the highest block that was fetched by number or tag. */
  #canonicalCount = 0;
  /** The numbers of the non-final blocks that were fetched last. */
  readonly #servedNumbers = new Map<Hex, number>();

  constructor(readonly client: NuvolaClient, public chain: Chain | undefined) {
    this.pieces = new PieceCache(client);
  }

  /** Returns null only if the block does not exist. A timeout is an error. */
  findPiece(kind: Kind, selector: Selector, requiresCanonical = false): Promise<Piece | null> {
    return this.#findBlock((reference) => this.pieces.fetchPiece(kind, reference), selector, requiresCanonical);
  }

  /** Returns null only if the block or the index does not exist. */
  findItem(selector: Selector, index: number): Promise<ItemPiece | null> {
    return this.#findBlock((reference) => this.client.fetchItem(reference, index), selector, false)
      .catch(ignoreAbsentIndex);
  }

  /** Fetches by number, because a block that a reorganization has replaced would still verify by hash. */
  fetchTransaction(hash: Hex, number: number, index: number): Promise<ItemPiece> {
    return this.#fetchAndRecord((reference) => this.client.fetchTransaction(hash, reference, index), number);
  }

  /** Looks the transaction up in the network's index. Its block is canonical, as if it had been fetched by number. */
  findTransaction(hash: Hex): Promise<ItemPiece> {
    return this.#fetchAndRecord(() => this.client.findTransaction(hash), 'latest');
  }

  async #findBlock<T extends Piece>(
    fetchPiece: Fetcher<T>, selector: Selector, requiresCanonical: boolean,
  ): Promise<T | null> {
    if (isHash(selector)) return this.#findBlockByHash(fetchPiece, selector, requiresCanonical);
    if (typeof selector === 'string') return this.#fetchAndRecord(fetchPiece, selector === 'latest' ? selector : await this.resolveTag(selector));
    try {
      return await this.#fetchAndRecord(fetchPiece, selector);
    } catch (error) {
      if (!(error instanceof NotYetAvailableError)) throw error;
    }
    // A block is absent only above the head, so that null never contradicts eth_blockNumber.
    if (selector <= (await this.resolveTag('latest'))) return this.#fetchAndRecord(fetchPiece, selector);
    return selector < this.#canonicalCount ? rejectOmission(selector) : null;
  }

  async #findBlockByHash<T extends Piece>(
    fetchPiece: Fetcher<T>, hash: Hex, requiresCanonical: boolean,
  ): Promise<T | null> {
    try {
      const piece = await this.#fetchAndRecord(fetchPiece, hash);
      if (requiresCanonical && !piece.finalized) return await this.#requireCanonical(piece);
      return piece.unconfirmed && (await this.#isReplaced(piece.number, hash)) ? null : piece;
    } catch (error) {
      if (!(error instanceof NotFoundError)) throw error;
    }
    const number = this.#servedNumbers.get(hash);
    return number === undefined || (await this.#isReplaced(number, hash)) ? null : rejectOmission(number);
  }

  fetchHead(): Promise<Piece> {
    return this.#fetchAndRecord((reference) => this.pieces.fetchPiece('header', reference), 'latest');
  }

  async #fetchAndRecord<T extends Piece>(fetchPiece: Fetcher<T>, reference: Reference): Promise<T> {
    const piece = await fetchPiece(reference);
    if (!isHash(reference)) this.#canonicalCount = Math.max(this.#canonicalCount, piece.number + 1);
    if (!piece.finalized) this.#servedNumbers.set(piece.hash, piece.number);
    const [oldestHash] = this.#servedNumbers.keys();
    if (oldestHash && this.#servedNumbers.size > MAX_SERVED_COUNT) this.#servedNumbers.delete(oldestHash);
    return piece;
  }

  /** Returns a non-final piece only if its number selects the same block, which needs a fresh checkpoint. */
  async #requireCanonical<T extends Piece>(piece: T): Promise<T> {
    try {
      if ((await this.client.fetchPiece('header', piece.number)).hash === piece.hash) return piece;
    } catch (error) {
      if (!(error instanceof NotYetAvailableError)) throw error;
    }
    throw new Error('hash is not currently canonical');
  }

  /** Asks several nodes, because one can replay the checkpoint from before a reorganization. */
  async #isReplaced(number: number, hash: Hex): Promise<boolean> {
    const { committedCount, unconfirmed } = await this.client.fetchCheckpoint();
    return hash !== (number < committedCount ? (await this.client.fetchPiece('header', number)).hash : (unconfirmed[number - committedCount] ?? rejectOmission(number)));
  }

  /** Resolves `tag` relative to `head`, which is fetched if it is needed and not given. */
  async resolveTag(tag: NumberOrTag, head?: Piece): Promise<number> {
    if (typeof tag === 'number') return tag;
    if (tag === 'pending') throw new Error('pending block is not available');
    const { number, checkpoint } = head ?? (await this.fetchHead());
    if (tag === 'latest' || !checkpoint) return number;
    if (checkpoint.size === 0) throw new Error(`${tag} block not found`);
    return Math.min(checkpoint.size - 1, number);
  }

  /** Returns the lower of `number` and the head's number. For a retrievable block it does not resolve the head, which needs a fresh checkpoint. */
  async clampToHead(number: number): Promise<number> {
    try {
      return (await this.client.fetchPiece('header', number)).number;
    } catch (error) {
      if (!(error instanceof NotYetAvailableError || error instanceof OutsideAnchorError)) throw error;
      return Math.min(number, await this.resolveTag('latest'));
    }
  }

  /** Returns the configured chain ID once it is verified, or else that of a public chain. */
  findChainId(): Promise<number> {
    return (this.#chainId ??= this.#resolveChainId().catch((error: unknown) => {
      this.#chainId = undefined;
      throw error;
    }));
  }

  async #resolveChainId(): Promise<number> {
    if (this.chain) {
      await checkChainId(this.client, this.chain.id);
      return this.chain.id;
    }
    const { hash } = await this.client.fetchPiece('header', 0);
    this.chain = PUBLIC_CHAINS[hash];
    if (!this.chain) throw new Error(`the chain with genesis hash ${hash} is not built in: pass chainConfig to the provider`);
    return this.chain.id;
  }
}
