import { encodeHex } from '../bytes.js';
import { parseBytes } from '../network.js';
import type { SavedState } from '../storage.js';
import type { SignerChain } from '../verify/rotation.js';
import { type Connection, MAX_CONTROL_SIZE } from './connection.js';

const SLOT_NAME = 'signers';

/** Extends a client's signer chain from its peers, and keeps it in the saved state. */
export class RotationFollower {
  constructor(readonly chain: SignerChain, private readonly state: SavedState) {}

  /** Verifies the saved rotations again, so the storage is not trusted. */
  async restoreState(): Promise<void> {
    await Promise.allSettled([this.state.readSlot(SLOT_NAME).then((saved) => this.chain.extend(parseBytes(SLOT_NAME, saved)))]);
  }

  /**
   * Asks the sender of a checkpoint that the set with `setId` has not signed for the rotations from that set on.
   * Reports whether the chain has moved past it. A peer that withholds them only loses its own reply.
   */
  async fetchRotations(connection: Connection, setId: string, signal: AbortSignal): Promise<boolean> {
    const response = connection.sendRequest({ path: `/v1/rotations/${setId}`, sizeLimit: MAX_CONTROL_SIZE, signal, bypassesCaches: true });
    await Promise.allSettled([response.then(async ({ body }) => this.chain.extend(await body.peekBytes()))]);
    if (this.chain.currentId === setId) return false;
    this.state.writeSlot(SLOT_NAME, encodeHex(this.chain.encodeRotations()));
    return true;
  }
}
