import assert from 'node:assert/strict';
import { once } from 'node:events';
import { existsSync, readdirSync, readFileSync } from 'node:fs';
import { createServer, type RequestListener } from 'node:http';
import type { AddressInfo } from 'node:net';
import { join } from 'node:path';
import { scheduler } from 'node:timers/promises';

import { hexToBytes } from '@noble/hashes/utils.js';

import { type ClientOptions, NuvolaClient, parseNetwork } from '../src/index.js';
import { buildLease, ROOT_KEYS } from './leases.js';

export const PACKAGE_DIRECTORY = join(import.meta.dirname, '..');
export const TESTDATA_DIRECTORY = join(PACKAGE_DIRECTORY, '../../../shared/testdata');
/** The options of a test that needs the public test data. */
export const NEEDS_TESTDATA = { skip: !existsSync(TESTDATA_DIRECTORY) && process.env.CI !== 'true' && `${TESTDATA_DIRECTORY} is absent` };

/** content/vectors_test.go documents the format. */
export interface Vector {
  kind: string;
  reference: string;
  reply: string;
  trusted_hash?: string;
  pinned_root?: { size: number; root: string; after?: string };
  expected?: { number: number; hash: string; finalized: boolean; digest: string };
  error?: string;
  is_forged?: boolean;
}

export function readJson(...path: string[]): unknown {
  return JSON.parse(readFileSync(join(...path), 'utf8'));
}

export const { network: VECTOR_NETWORK, vectors: VECTORS } = readJson(PACKAGE_DIRECTORY, '../../content/testdata/vectors.json') as {
  network: Record<string, unknown>;
  vectors: Record<string, Vector>;
};

const { id, signerSets: [firstSet = assert.fail()] } = parseNetwork(VECTOR_NETWORK);
/** The vectors' network, with a lease for its first signers. */
export const NETWORK: Record<string, unknown> = {
  ...VECTOR_NETWORK, root_keys: ROOT_KEYS, lease: buildLease({ networkId: id, ...firstSet }).toString('hex'),
};

export function getVector(name: string): Vector {
  return VECTORS[name] ?? assert.fail(`vector "${name}" does not exist`);
}

export function getReply(name: string): Buffer {
  return Buffer.from(getVector(name).reply, 'base64');
}

export function loadMainnetBlocks(): Record<'header' | 'body' | 'receipts', Uint8Array>[] {
  const directory = join(TESTDATA_DIRECTORY, 'blocks');
  return readdirSync(directory).map((name) => {
    const [header, body, receipts] = readFileSync(join(directory, name), 'utf8').match(/(?<=0x)\w+/g)?.map((digits) => hexToBytes(digits)) ?? [];
    assert.ok(header && body && receipts, `${name} does not have three pieces`);
    return { header, body, receipts };
  });
}

/** Serves `listener` on loopback, without keeping the process alive, and returns its URL. */
export async function startServer(listener: RequestListener): Promise<string> {
  const server = createServer((request, response) => {
    response.sendDate = false; // The tests' checkpoints are not dated by this machine's clock.
    listener(request, response);
  }).on('connection', (socket) => socket.unref()).listen(0, '127.0.0.1');
  await once(server, 'listening');
  return `http://127.0.0.1:${(server.unref().address() as AddressInfo).port}`;
}

/** The vectors' checkpoint has this time, and commits to 300 final and 3 pending blocks. */
export const CHECKPOINT_TIME = 1_800_000_000_000;
export const REPLY_HEADERS = { 'Content-Type': 'application/vnd.nuvola.reply' };
export const BLOCK = getVector('block by number').expected ?? assert.fail();

export const isProbe = (path = ''): boolean => /^\/v1\/(ping|lease)/.test(path);

export const serveVector = (name: string, status = 200, delayMs = 0): RequestListener => (_, response) => {
  setTimeout(() => response.writeHead(status, REPLY_HEADERS).end(getReply(name)), delayMs);
};

export async function createClient(entries: RequestListener[], options: ClientOptions = {}): Promise<NuvolaClient> {
  const network = { ...NETWORK, entry_urls: await Promise.all(entries.map(startServer)) };
  return new NuvolaClient(network, { now: () => CHECKPOINT_TIME, timeoutMs: 60_000, ...options });
}

export async function waitUntil(isSatisfied: () => boolean): Promise<void> {
  const timeout = AbortSignal.timeout(60_000);
  while (!isSatisfied()) await scheduler.wait(5, { signal: timeout });
}
