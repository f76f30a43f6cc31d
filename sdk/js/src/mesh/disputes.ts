import { DisputedError, type UnavailableError, UpgradeRequiredError } from '../errors.js';
import type { ProvenPiece } from '../verify/reply.js';

/** The peers whose payloads must fail for an upgrade to be the likely cause. It changes only the error of a fetch that has failed anyway. */
const MIN_DISPUTE_COUNT = 3;

/** The payloads of one fetch that a forger or a later fork may have caused to fail. */
export class Disputes {
  readonly #errorsByUrl = new Map<string, DisputedError>();

  constructor(private readonly banPeer: (url: string) => void) {}

  /** Records the failure of `reading`, or else bans the peers that sent another payload for its block. */
  async observeReply(url: string, mayBeCached: boolean, reading: Promise<ProvenPiece>): Promise<ProvenPiece> {
    try {
      const piece = await reading;
      for (const [senderUrl, { blockHash }] of this.#errorsByUrl) {
        if (!piece.upgradeError && blockHash === piece.hash) this.banPeer(senderUrl);
      }
      return piece;
    } catch (error) {
      if (error instanceof DisputedError && !mayBeCached) this.#errorsByUrl.set(url, error);
      throw error;
    }
  }

  explainFailure(error: UnavailableError): Error {
    const count = this.#errorsByUrl.size;
    if (count < MIN_DISPUTE_COUNT) return error;
    return new UpgradeRequiredError(`probably, because ${count} nodes sent a payload that this version cannot verify (${error.message})`);
  }
}
