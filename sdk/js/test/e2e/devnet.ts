// test/wallet_test.go starts a devnet and runs the tests of this directory with these variables.
import assert from 'node:assert/strict';

import { readJson } from '../fixtures.js';

export const DEVNET_DIRECTORY = process.env.NUVOLA_DEVNET ?? assert.fail('set NUVOLA_DEVNET to the directory of a running devnet');
export const MANIFEST = readJson(DEVNET_DIRECTORY, 'devnet.json') as {
  rpc_url: string;
  network_file: string;
  processes: { role: string; pid: number; address: string }[];
};
export const DEVNET_NETWORK = readJson(MANIFEST.network_file) as { entry_urls: string[] };

export type Call = [method: string, ...params: unknown[]];

export interface Outcome {
  result?: unknown;
  errorCode?: number;
}

export function convertResponse(response: unknown): Outcome {
  const { result, error } = response as { result?: unknown; error?: { code: number } };
  return error ? { errorCode: error.code } : { result };
}

/** Calls the devnet's `nuvola rpc`. */
export async function callEndpoint(method: string, ...params: unknown[]): Promise<Outcome> {
  const body = JSON.stringify({ jsonrpc: '2.0', id: 1, method, params });
  return convertResponse(await (await fetch(MANIFEST.rpc_url, { method: 'POST', headers: { 'Content-Type': 'application/json' }, body })).json());
}
