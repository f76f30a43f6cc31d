import type { Hex } from './bytes.js';
import { decodeHeader } from './verify/header.js';
import type { Piece } from './verify/reply.js';

/** The longest gap, and the deepest reorganization, that a subscription fills. It covers two epochs. */
const MAX_BACKFILL_COUNT = 64;

/** The chain that a subscriber takes to be canonical: its heads, and the ancestors of the first one. */
export class HeadChain {
  /** The known blocks up to `#lastNumber`, by number. */
  readonly #hashes = new Map<number, Hex>();
  #lastNumber = -Infinity;
  /** This many leading blocks of the chain cannot be replaced. */
  #finalCount = 0;

  /** Reports whether the latest block extends or contradicts the chain. It is an earlier one for as long as a checkpoint omits unconfirmed hashes. */
  isNewHead({ number, hash }: Piece): boolean {
    return number > this.#lastNumber || (this.#hashes.get(number) ?? hash) !== hash;
  }

  /** Returns the hash of the block's parent, if the subscriber may lack that. */
  findMissingParent({ number, header }: Piece): Hex | undefined {
    const { parentHash } = decodeHeader(header);
    const isInRange = number <= this.#lastNumber + MAX_BACKFILL_COUNT && number + MAX_BACKFILL_COUNT > this.#lastNumber;
    return isInRange && number > this.#finalCount && this.#hashes.get(number - 1) !== parentHash ? parentHash : undefined;
  }

  /** Makes a block the end of the chain. */
  addHead({ number, hash, header, checkpoint }: Piece): void {
    for (const known of this.#hashes.keys()) if (known > number || known + MAX_BACKFILL_COUNT < number) this.#hashes.delete(known);
    this.#hashes.set(number, hash).set(number - 1, decodeHeader(header).parentHash);
    this.#lastNumber = number;
    if (!checkpoint) return;
    const { size, committedCount, unconfirmed } = checkpoint;
    this.#finalCount = Math.min(size, number + 1);
    for (const [offset, ancestor] of unconfirmed.slice(0, unconfirmed.indexOf(hash) + 1).entries()) this.#hashes.set(committedCount + offset, ancestor);
  }
}
