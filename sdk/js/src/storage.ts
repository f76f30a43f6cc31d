import { encodeHex } from './bytes.js';

/** Keeps text across restarts. `localStorage` and React Native's `AsyncStorage` implement it. */
export interface StateStorage {
  getItem: (key: string) => string | null | undefined | Promise<string | null | undefined>;
  setItem: (key: string, value: string) => unknown;
}

/**
 * What a client has learned about one network, as named JSON values. Storage that is
 * full, forbidden or damaged only costs what it would have kept, so no method fails.
 */
export class SavedState {
  readonly #keyPrefix: string;

  /** `storage` undefined selects a page's `localStorage`, and null saves nothing. */
  constructor(networkId: Uint8Array, private readonly storage: StateStorage | null | undefined) {
    this.#keyPrefix = `nuvola-${encodeHex(networkId)}-`;
  }

  /** Returns undefined for an empty slot. The caller validates the value. */
  async readSlot(name: string): Promise<unknown> {
    return this.#accessStorage(async (storage): Promise<unknown> => JSON.parse((await storage.getItem(this.#keyPrefix + name)) ?? ''));
  }

  writeSlot(name: string, value: unknown): void {
    void this.#accessStorage((storage) => storage.setItem(this.#keyPrefix + name, JSON.stringify(value)));
  }

  async #accessStorage(access: (storage: StateStorage) => unknown): Promise<unknown> {
    try {
      // In a sandboxed frame, even reading `localStorage` throws.
      const storage = this.storage === undefined && 'document' in globalThis ? localStorage : this.storage;
      return storage ? await access(storage) : undefined;
    } catch {
      return undefined;
    }
  }
}
