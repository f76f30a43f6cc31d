import assert from 'node:assert/strict';
import { test, type TestContext } from 'node:test';

import { RLP } from '@ethereumjs/rlp';

import { NotFoundError, NotYetAvailableError, NuvolaClient, NuvolaProvider, UnavailableError } from '../src/index.js';
import { GAS_PER_BLOB } from '../src/decode/transaction.js';
import { findBlobGasPrice } from '../src/provider/blobs.js';
import { type Chain, PUBLIC_CHAINS } from '../src/provider/chain.js';
import { decodeHeader } from '../src/verify/header.js';
import { NETWORK, startServer } from './fixtures.js';

const entryUrl = await startServer((_, response) => response.writeHead(504).end());
const client = new NuvolaClient({ ...NETWORK, entry_urls: [entryUrl] });
const [HASH, OTHER_HASH] = ['1', '2'].map((digit) => `0x${digit.repeat(64)}`);
const PENDING_PIECE = { number: 2, hash: HASH, finalized: false, header: Uint8Array.of(1) };

test('the provider gives null for a served block only once it is replaced', async (t) => {
  const provider = new NuvolaProvider(client, { chainConfig: null });
  const requestHeader = (block: unknown): Promise<unknown> => provider.request({ method: 'debug_getRawHeader', params: [block] });
  let isOmitted = false;
  const unconfirmed: unknown[] = [];
  t.mock.method(client, 'fetchCheckpoint', () => Promise.resolve({ committedCount: 2, unconfirmed }));
  t.mock.method(client, 'fetchPiece', (_: string, reference: unknown) => {
    if (!isOmitted) return Promise.resolve(PENDING_PIECE);
    if (reference === 'latest') return Promise.resolve({ number: 1, finalized: true });
    return Promise.reject(reference === HASH ? new NotFoundError('absent') : new NotYetAvailableError('absent'));
  });
  assert.equal(await requestHeader('0x2'), '0x01');
  isOmitted = true;
  for (const block of [HASH, '0x2']) await assert.rejects(requestHeader(block), { code: -32603 });
  assert.equal(await requestHeader('0x3'), '0x');
  unconfirmed.push(OTHER_HASH);
  assert.equal(await provider.request({ method: 'eth_getHeaderByHash', params: [HASH] }), null);
});

test('requireCanonical checks a pending block by number', async (t) => {
  t.mock.method(client, 'fetchPiece', (_: string, reference: unknown) => (reference === HASH ? Promise.resolve(PENDING_PIECE) : Promise.reject(new UnavailableError('stale'))));
  const requestHeader = (requireCanonical: boolean): Promise<unknown> =>
    new NuvolaProvider(client, { chainConfig: null }).request({ method: 'debug_getRawHeader', params: [{ blockHash: HASH, requireCanonical }] });
  assert.equal(await requestHeader(false), '0x01');
  await assert.rejects(requestHeader(true), { code: -32603 });
});

const MAINNET = Object.values(PUBLIC_CHAINS)[0] ?? assert.fail();

/** Returns the prices of block 1 by `schedule`, with and without its last fork. Each block has one blob, and from block 3 on the base fee is minimal. */
async function findPrices(
  t: TestContext, excesses: number[],
  { time = 1_800_000_000, schedule = MAINNET.blobSchedule, hasParent = true }:
    { time?: number; schedule?: Chain['blobSchedule']; hasParent?: boolean } = {},
): Promise<(bigint | undefined)[]> {
  const createZeros = (...sizes: number[]): Uint8Array[] => sizes.map((size) => new Uint8Array(size));
  const headers = excesses.map((excess, number) =>
    RLP.encode([...createZeros(32, 32, 20, 32, 32, 32, 256), 0, number, 0, 0, time, ...createZeros(0, 32, 8), number < 3 ? 1e9 : 7, ...createZeros(32), GAS_PER_BLOB, excess, ...createZeros(32)]));
  t.mock.method(client, 'fetchPiece', (_: string, reference: unknown) => {
    const header = headers[typeof reference === 'number' ? reference : 0];
    return header && hasParent ? Promise.resolve({ header }) : Promise.reject(new NotYetAvailableError('absent'));
  });
  const header = decodeHeader(headers[1] ?? assert.fail());
  return Promise.all([schedule, schedule.slice(0, -1)].map((blobSchedule) => findBlobGasPrice(client, header, 1, { ...MAINNET, blobSchedule })));
}

const HIGH_EXCESSES = [300_000_000, 300_000_000 - 13 * GAS_PER_BLOB];
const FRACTION_FORK = { time: 1_800_000_000, target: 14, max: 21, updateFraction: 13_000_000 };

test('the blob gas price is omitted if the headers contradict the schedule', async (t) => {
  const laterFork = { ...FRACTION_FORK, time: 1_900_000_000 };
  const [current] = await findPrices(t, HIGH_EXCESSES, { schedule: [...MAINNET.blobSchedule, laterFork] });
  assert.ok(Math.abs(Math.log(Number(current)) - Math.min(...HIGH_EXCESSES) / 11684671) < 1e-6);
  const [outdated] = await findPrices(t, HIGH_EXCESSES, { schedule: [...MAINNET.blobSchedule.slice(0, -1), laterFork] });
  assert.equal(outdated, undefined);
});

test("the blob gas price is omitted while the parent's header is unavailable", async (t) => {
  const schedule = [...MAINNET.blobSchedule.slice(0, -1), { ...FRACTION_FORK, time: 1_900_000_000 }];
  assert.deepEqual(await findPrices(t, HIGH_EXCESSES, { schedule, hasParent: false }), [undefined, undefined]);
});

test('a fork that changes only the update fraction gives no wrong blob gas price', async (t) => {
  for (const excesses of [HIGH_EXCESSES, [5_000_000, 5_000_000 + Math.floor(GAS_PER_BLOB / 3)]]) {
    assert.deepEqual(await findPrices(t, excesses, { schedule: [...MAINNET.blobSchedule, FRACTION_FORK] }), [undefined, undefined]);
  }
});

const RESERVE_EXCESSES = [0, 1, 2, 3].map((number) => 80_000_000 + number * Math.floor(GAS_PER_BLOB / 3));

test("no header confirms the blob gas price under the schedule's last entry", async (t) => {
  for (const excesses of [RESERVE_EXCESSES, [...RESERVE_EXCESSES, Math.max(...RESERVE_EXCESSES) - 13 * GAS_PER_BLOB]]) {
    assert.deepEqual(await findPrices(t, excesses), [undefined, undefined]);
  }
});

test('a block of a built-in fork has its blob gas price', async (t) => {
  assert.deepEqual(await findPrices(t, RESERVE_EXCESSES, { time: 1_770_000_000 }), [944n, undefined]);
});

test('the provider refuses a log subscription', async () => {
  const provider = new NuvolaProvider(client, { chainConfig: null });
  await assert.rejects(provider.request({ method: 'eth_subscribe', params: ['logs', {}] }), { code: -32602 });
});
