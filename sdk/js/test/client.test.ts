import assert from 'node:assert/strict';
import type { RequestListener } from 'node:http';
import { test } from 'node:test';

import { NoSuchIndexError, type NuvolaClient, NuvolaProvider, type TraceEvent } from '../src/index.js';
import { BLOCK, CHECKPOINT_TIME, createClient, getVector, REPLY_HEADERS, serveVector, startServer } from './fixtures.js';

const SILENT_STORAGE = { getItem: () => new Promise<null>(() => undefined), setItem: () => undefined };
/** For fetches that must not succeed. */
const SHORT_TIMEOUT = { timeoutMs: 700 };

/** Only the checkpoint is read from an unproven envelope. */
const serveStatus = (status: number): RequestListener => serveVector('unproven envelope', status);
const ignoreRequest: RequestListener = (request) => request.resume();

test('forgers are counted, banned and not asked again', async () => {
  const forgers = ["another block's block payload", 'proof: flipped bit', 'header: truncation'].map((name) => serveVector(name));
  const serveAfterForgers: RequestListener = (request, response) => {
    (client.getStats().rejectedCount < forgers.length ? serveStatus(504) : serveVector('block by number'))(request, response);
  };
  const client = await createClient([...forgers, serveAfterForgers]);
  assert.equal((await client.fetchPiece('block', BLOCK.number)).hash, BLOCK.hash);
  const events: TraceEvent[] = [];
  await client.fetchPiece('block', BLOCK.hash, { onTrace: (event) => events.push(event) });
  assert.deepEqual(events.map(({ step }) => step), ['asked', 'verified']);
  assert.equal(client.getStats().rejectedCount, forgers.length);
});

test('a fetch from forgers alone is unavailable', async () => {
  const sendEndlessly: RequestListener = (_, response) => response.writeHead(200, REPLY_HEADERS).write(Buffer.alloc(1 << 20));
  const client = await createClient([serveVector("another chain's header"), sendEndlessly]);
  await assert.rejects(client.fetchPiece('header', BLOCK.number), { name: 'UnavailableError', message: /banned/ });
});

test('silent, stalling and failing nodes are bypassed without a ban', async () => {
  let isRedirectFollowed = false;
  const location = await startServer(() => (isRedirectFollowed = true));
  const faulty: RequestListener[] = [
    ignoreRequest,
    (_, response) => response.writeHead(200, REPLY_HEADERS).write('partial'),
    (_, response) => response.writeHead(200, { ...REPLY_HEADERS, 'Content-Length': 100 }).write('partial', () => response.destroy()),
    (_, response) => response.writeHead(200, { 'Content-Type': 'text/html' }).end('captive portal'),
    (_, response) => response.writeHead(504, { 'Content-Type': 'application/json' }).end('{}'),
    (_, response) => response.writeHead(302, { location }).end(),
    (_, response) => response.writeHead(429).end(),
  ];
  const askedUrls = new Set<string>();
  const serveLast: RequestListener = (request, response) => (askedUrls.size > faulty.length ? serveVector('block by number', 200, 100) : serveStatus(504))(request, response);
  const client = await createClient([...faulty, serveLast]);
  assert.equal((await client.fetchPiece('block', BLOCK.number, { onTrace: ({ url }) => askedUrls.add(url) })).hash, BLOCK.hash);
  assert.equal(client.getStats().rejectedCount, 0);
  assert.equal(isRedirectFollowed, false);
});

test('the outcome of a denial depends on the signed checkpoint', { concurrency: true }, async (t) => {
  const unconfirmedHash = getVector('unconfirmed block').reference;
  await Promise.all(([
    [303, 202, 46_000, 'NotYetAvailableError'],
    [303, 202, 46_001, 'UnavailableError'],
    [301, 202, 0, 'UnavailableError'],
    [300, 202, 0, 'UnavailableError'],
    [7, 404, 0, 'UnavailableError'],
    [unconfirmedHash, 404, 0, 'NotYetAvailableError'],
    [unconfirmedHash, 404, 46_001, 'UnavailableError'],
    [BLOCK.hash, 404, 0, 'UnavailableError'],
    [BLOCK.hash, 202, 0, 'UnavailableError'],
    [BLOCK.hash, 504, 0, 'UnavailableError'],
  ] as const).map(([reference, status, ageMs, name]) => t.test(`${reference}, status ${status}, age ${ageMs} ms`, async () => {
    const options = { now: () => CHECKPOINT_TIME + ageMs, ...(name === 'UnavailableError' && SHORT_TIMEOUT) };
    const client = await createClient([status, status, status].map(serveStatus), options);
    await assert.rejects(client.fetchPiece('header', reference), { name });
  })));
});

test('two nodes cannot decide that a block is absent or which checkpoint is newest', async () => {
  const client = await createClient([serveStatus(404), serveStatus(404), ignoreRequest], SHORT_TIMEOUT);
  const fetches = [client.fetchPiece('header', 303), client.fetchPiece('header', BLOCK.hash), client.fetchCheckpoint()];
  await Promise.all(fetches.map((pending) => assert.rejects(pending, { name: 'UnavailableError' })));
});

test('one slow holder outweighs three fast denials', async () => {
  const client = await createClient([...[404, 404, 404].map(serveStatus), serveVector('block by hash', 200, 1000)]);
  assert.equal((await client.fetchPiece('block', BLOCK.hash)).number, BLOCK.number);
});

test('three fast nodes cannot replay an old checkpoint or a replaced pending block', async () => {
  const replacement = 'pending block after a reorganization';
  const entries = [...Array<RequestListener>(3).fill(serveVector('header 302')), serveVector(replacement, 200, 1000)];
  const now = (): number => CHECKPOINT_TIME + 60_000;
  assert.equal((await (await createClient(entries, { now })).fetchCheckpoint()).time, now());
  const piece = await (await createClient(entries, { now })).fetchPiece('header', 302);
  assert.deepEqual([piece.hash, piece.finalized], [getVector(replacement).expected?.hash, false]);
});

test('a pinned root and a trusted hash do not rely on the signers', async () => {
  const { pinned_root: pinnedRoot, reference: last } = getVector('pinned root: last block');
  const createPinnedClient = (name: string): Promise<NuvolaClient> =>
    createClient([(request, response) => serveVector(request.url === `/v1/header/${last}` ? 'pinned root: last block' : name)(request, response)], { pinnedRoot });
  const client = await createPinnedClient('block by number');
  assert.equal((await client.fetchPiece('block', BLOCK.number)).hash, BLOCK.hash);
  assert.equal((await client.fetchPiece('header', 'latest')).number, Number(last));
  await assert.rejects(client.fetchPiece('header', Number(last) + 1), { name: 'OutsideAnchorError' });
  await assert.rejects((await createPinnedClient('pinned root: compromised signers')).fetchPiece('header', BLOCK.number), /banned/);
  const trusting = await createClient([serveVector('trusted hash: unknown signers')]);
  assert.equal((await trusting.fetchForTrustedHash('block', BLOCK.hash)).number, BLOCK.number);
});

test('a signal and close end running and queued fetches', async () => {
  const client = await createClient([ignoreRequest]);
  const controller = new AbortController();
  const onTrace = (): void => controller.abort(new Error('canceled by the caller'));
  await assert.rejects(client.fetchPiece('header', 1, { signal: controller.signal, onTrace }), /canceled by the caller/);
  const fetches = Array.from({ length: 40 }, (_, number) => assert.rejects(client.fetchPiece('header', number, { onTrace: () => client.close() }), /closed/));
  await Promise.all(fetches);
});

test('a signal ends a fetch that waits for a slot or for the storage', { timeout: 20_000 }, async () => {
  const [busy, restoring] = [await createClient([ignoreRequest]), await createClient([ignoreRequest], { storage: SILENT_STORAGE })];
  const running = Promise.allSettled(Array.from({ length: 40 }, (_, number) => busy.fetchPiece('header', number)));
  for (const client of [busy, restoring]) await assert.rejects(client.fetchPiece('header', 1, { signal: AbortSignal.timeout(100) }), { name: 'TimeoutError' });
  busy.close();
  await running;
});

test('a storage that never answers ends a fetch at its timeout', async () => {
  await assert.rejects((await createClient([ignoreRequest], { ...SHORT_TIMEOUT, storage: SILENT_STORAGE })).fetchPiece('header', 1), { name: 'UnavailableError', message: /storage/ });
});

test('the provider reports a timeout as an error, never as null', async () => {
  const provider = new NuvolaProvider(await createClient([serveStatus(504)], SHORT_TIMEOUT));
  await Promise.all([
    assert.rejects(provider.request({ method: 'eth_getBlockByNumber', params: ['0x1', false] }), { code: -32603 }),
    assert.rejects(provider.request({ method: 'eth_getBlockReceipts', params: [BLOCK.hash] }), { code: -32603 }),
    assert.rejects(provider.request({ method: 'eth_getLogs', params: [{ blockHash: BLOCK.hash }] }), { code: -32603 }),
    assert.rejects(provider.request({ method: 'eth_getBalance' }), { code: -32601, message: /full node/ }),
    assert.rejects(provider.request({ method: 'constructor' }), { code: -32601 }),
  ]);
});

test('the provider announces its chain once', async (t) => {
  const client = await createClient([ignoreRequest]);
  // A private ledger of one empty block does not contradict the chain ID.
  t.mock.method(client, 'fetchPiece', () => Promise.resolve({ ...BLOCK, number: 0 }));
  t.mock.method(client, 'fetchItem', () => Promise.reject(new NoSuchIndexError('the block is empty')));
  const provider = new NuvolaProvider(client, { chainConfig: { config: { chainId: 17 } } });
  const events: unknown[] = [];
  const removedListener = (): number => events.push('removed');
  provider.on('connect', (info) => events.push(info)).on('connect', removedListener).removeListener('connect', removedListener);
  assert.equal(await provider.request({ method: 'eth_chainId' }), '0x11');
  assert.equal(await provider.request({ method: 'net_version' }), '17');
  assert.deepEqual(events, [{ chainId: '0x11' }]);
});
