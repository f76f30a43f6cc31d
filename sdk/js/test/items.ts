// The item vectors of the Go package content, and gateways that serve them.
import assert from 'node:assert/strict';
import type { RequestListener } from 'node:http';

import { PACKAGE_DIRECTORY, readJson } from './fixtures.js';
import { createGateway } from './gateways.js';

/** content/item_vectors_test.go documents the format. */
interface ItemVector {
  header: string;
  index: number;
  payload: string;
  digests?: (string | null)[];
  gas_used: number;
  error?: string;
}

export const ITEM_VECTORS = readJson(PACKAGE_DIRECTORY, '../../content/testdata/items.json') as Record<string, ItemVector>;
/** The number of the block of most vectors. */
export const ITEM_BLOCK_NUMBER = 5;

export function loadItemVector(name: string): { header: Buffer; index: number; payload: Buffer } {
  const { header, index, payload } = ITEM_VECTORS[name] ?? assert.fail(`vector "${name}" does not exist`);
  return { header: Buffer.from(header, 'base64'), index, payload: Buffer.from(payload, 'base64') };
}

/** Serves the payload of a vector for every index, in a ledger of 8 final blocks. */
export function serveItemVector(name: string, number = ITEM_BLOCK_NUMBER): RequestListener {
  return createGateway({ count: 1, age_ms: 0, final: 8, pending: 0, unconfirmed: 0, block: { number, ...loadItemVector(name) } });
}
