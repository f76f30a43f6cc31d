import type { NuvolaClient } from '../client.js';
import { NotFoundError, NotYetAvailableError, OutsideAnchorError } from '../errors.js';
import type { Kind } from '../key.js';
import type { Piece } from '../verify/reply.js';
import { type Chain, PUBLIC_CHAINS } from './chain.js';
import { checkChainId } from './identity.js';
import { isHash, type NumberOrTag, type Selector } from './parameters.js';

/** Resolves numbers, tags and hashes to verified pieces, as `nuvola rpc` does. */
export class Backend {
  #chainId: Promise<number> | undefined;

  constructor(readonly client: NuvolaClient, public chain: Chain | undefined) {}

  /** Returns null only if the block does not exist. A timeout is an error. */
  async findPiece(kind: Kind, selector: Selector, requiresCanonical = false): Promise<Piece | null> {
    if (selector === 'latest') return this.client.fetchPiece(kind, selector);
    if (typeof selector === 'string' && !isHash(selector)) return this.client.fetchPiece(kind, await this.resolveTag(selector));
    try {
      const piece = await this.client.fetchPiece(kind, selector);
      if (!piece.unconfirmed || !isHash(selector)) return piece;
      if (requiresCanonical) return await this.#requireCanonical(piece);
      return (await this.#isReplaced(piece)) ? null : piece;
    } catch (error) {
      if (!(error instanceof (isHash(selector) ? NotFoundError : NotYetAvailableError))) throw error;
    }
    // A block is absent only above the head, so that null never contradicts eth_blockNumber.
    return isHash(selector) || selector > (await this.resolveTag('latest')) ? null : this.client.fetchPiece(kind, selector);
  }

  /** Returns an unconfirmed piece only if its number selects the same block. */
  async #requireCanonical(piece: Piece): Promise<Piece> {
    try {
      if ((await this.client.fetchPiece('header', piece.number)).hash === piece.hash) return piece;
    } catch (error) {
      if (!(error instanceof NotYetAvailableError)) throw error;
    }
    throw new Error('hash is not currently canonical');
  }

  /** Asks several nodes, because one can replay the checkpoint from before a reorganization. */
  async #isReplaced({ number, hash }: Piece): Promise<boolean> {
    const { committedCount, unconfirmed } = await this.client.fetchCheckpoint();
    return hash !== (number < committedCount ? (await this.client.fetchPiece('header', number)).hash : unconfirmed[number - committedCount]);
  }

  /** Resolves `tag` relative to `head`, which is fetched if it is needed and not given. */
  async resolveTag(tag: NumberOrTag, head?: Piece): Promise<number> {
    if (typeof tag === 'number') return tag;
    if (tag === 'pending') throw new Error('pending block is not available');
    const { number, checkpoint } = head ?? (await this.client.fetchPiece('header', 'latest'));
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
