// Decides which holder sends which chunks of a payload. It does no I/O, and needs no timer: a holder
// is judged against the others, and the scheduler hedges the whole response if all of them are slow.

/** These two are those of the Go package gateway. */
export const CHUNK_SIZE = 16 << 10;
const MIN_STRIPE_SIZE = 128 << 10;
/**
 * A holder lags if the leading one has sent `MIN_STRIPE_SIZE`, which takes two round trips, and this many times as
 * much. A lost packet of a handshake causes that, and uplinks of 20 and 100 Mbit/s do not.
 */
const LAG_FACTOR = 7;

/** The chunks whose index has one remainder. */
export interface Stripe {
  /** The index of the holder that sends it. */
  holder: number;
  /** The first chunk that has yet to arrive. */
  nextChunk: number;
  receivedSize: number;
}

/** At first, holder i sends stripe i. */
export class StripePlan {
  readonly stripes: Stripe[];
  /** The holders that have failed or lagged. Their sessions should be closed. */
  readonly abandonedHolders = new Set<number>();

  constructor(readonly payloadSize: number, readonly holderCount: number) {
    this.stripes = Array.from({ length: holderCount }, (_, index) => ({
      holder: index, nextChunk: index, receivedSize: 0,
    }));
  }

  /** Returns 0 beyond the last chunk. */
  getChunkSize(index: number): number {
    return Math.min(Math.max(this.payloadSize - index * CHUNK_SIZE, 0), CHUNK_SIZE);
  }

  /** Returns the stripes that another holder must now be asked for. */
  recordChunk(stripe: Stripe): Stripe[] {
    stripe.nextChunk += this.holderCount;
    stripe.receivedSize += CHUNK_SIZE;
    return this.#moveStripes();
  }

  /** Returns the same as `recordChunk`. */
  recordFailure(holder: number): Stripe[] {
    this.abandonedHolders.add(holder);
    return this.#moveStripes();
  }

  hasHolders(): boolean {
    return this.abandonedHolders.size < this.holderCount;
  }

  #moveStripes(): Stripe[] {
    const usable = this.stripes.filter(({ holder }) => !this.abandonedHolders.has(holder));
    const [leader] = usable.sort((a, b) => b.receivedSize - a.receivedSize);
    if (!leader?.receivedSize) return [];
    const lagSize = leader.receivedSize >= MIN_STRIPE_SIZE ? leader.receivedSize / LAG_FACTOR : 0;
    const others = this.stripes.filter(({ holder, nextChunk }) =>
      holder !== leader.holder && this.getChunkSize(nextChunk) > 0);
    for (const { holder, receivedSize } of others) if (receivedSize < lagSize) this.abandonedHolders.add(holder);
    const moved = others.filter(({ holder }) => this.abandonedHolders.has(holder));
    for (const stripe of moved) stripe.holder = leader.holder;
    return moved;
  }
}
