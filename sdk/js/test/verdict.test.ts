import assert from 'node:assert/strict';
import type { RequestListener } from 'node:http';
import { test } from 'node:test';

import { type NuvolaClient, NuvolaProvider } from '../src/index.js';
import { refreshPiece } from '../src/mesh/verdict.js';
import { View } from '../src/mesh/view.js';
import { PACKAGE_DIRECTORY, readJson } from './fixtures.js';
import { computeBlockHash, createClient, createGateway, createGateways, type PeerGroup, TRUE_TIME } from './gateways.js';

/** internal/fetch/verdict_table_test.go documents both formats. */
interface VerdictCase {
  request: string;
  clock_offset_ms?: number;
  has_checkpoint?: boolean;
  peers: PeerGroup[];
  outcome: 'ok' | keyof typeof ERROR_NAMES;
  number?: number;
  message?: string;
  confirmations?: number;
  labels?: { unconfirmed: boolean; confirmations: number };
}

const CASES = readJson(PACKAGE_DIRECTORY, '../../internal/fetch/testdata/verdicts.json') as Record<string, VerdictCase>;
const ERROR_NAMES = { not_yet_available: 'NotYetAvailableError', not_found: 'NotFoundError', unavailable: 'UnavailableError', timeout: 'UnavailableError' };
const STALE_GROUP = { count: 3, age_ms: 180_000, final: 5, pending: 5, unconfirmed: 5 };

const isByHash = (request: string): boolean => /^(hash|replaced) /.test(request);

/** Returns the case's client, and the reference that it must be asked for. */
async function prepareCase({ request, peers, outcome, confirmations, ...setup }: VerdictCase): Promise<[NuvolaClient, string]> {
  const options = { confirmations, now: () => TRUE_TIME + (setup.clock_offset_ms ?? 0), ...(outcome === 'timeout' && { timeoutMs: 700 }) };
  const client = await createClient(peers.flatMap(createGateways), options);
  if (setup.has_checkpoint) await client.fetchCheckpoint();
  const [form, argument = 'latest'] = request.split(' ');
  const number = Number(argument);
  return [client, isByHash(request) ? computeBlockHash(number, form === 'replaced' ? number : undefined) : argument];
}

async function checkClient(expected: VerdictCase): Promise<void> {
  const { outcome, number = 0, message = '', labels } = expected;
  const [client, reference] = await prepareCase(expected);
  const result = client.fetchPiece('header', reference);
  if (outcome === 'ok') assert.deepEqual(await result, { ...(await result), hash: computeBlockHash(number), ...labels });
  else await assert.rejects(result, { name: ERROR_NAMES[outcome], message: new RegExp(message) });
  assert.equal(client.getStats().rejectedCount, 0);
  // A probe of a silent peer would otherwise take its timeout from the mocked clock of a later test.
  client.close();
}

/** By hash, only a proof of absence gives null. */
async function checkProvider(expected: VerdictCase): Promise<void> {
  const [client, hash] = await prepareCase(expected);
  const result = new NuvolaProvider(client).request({ method: 'eth_getHeaderByHash', params: [hash] });
  if (expected.outcome === 'ok') assert.equal(((await result) as { hash: string }).hash, hash);
  else if (expected.outcome === 'not_found') assert.equal(await result, null);
  else await assert.rejects(result, { code: -32603 });
  client.close();
}

for (const [name, expected] of Object.entries(CASES)) {
  test(`verdict table: ${name}`, async () => {
    await Promise.all([checkClient(expected), isByHash(expected.request) && checkProvider(expected)]);
  });
}

test('an earlier checkpoint exposes staleness that a slow clock hides', async (t) => {
  const readMonotonicClock = performance.now.bind(performance);
  let elapsedMs = 0;
  t.mock.method(performance, 'now', () => readMonotonicClock() + elapsedMs);
  let gateway = createGateway({ ...STALE_GROUP, age_ms: 0 });
  const client = await createClient([(request, response) => gateway(request, response)], { now: () => TRUE_TIME + elapsedMs - 600_000 });
  await client.fetchPiece('header', 0);
  gateway = createGateway({ ...STALE_GROUP, age_ms: -10_000 });
  elapsedMs = 610_000;
  await assert.rejects(client.fetchPiece('header', 'latest'), { name: 'UnavailableError', message: /6\d\d s old/ });
});

test('while signers are down, the provider serves final blocks and refuses tags, pending numbers and absence', async () => {
  const provider = new NuvolaProvider(await createClient(createGateways(STALE_GROUP)));
  for (const [method, ...params] of [
    ['eth_blockNumber'],
    ...['latest', 'safe', 'finalized', '0x9', '0xa'].map((block) => ['eth_getHeaderByNumber', block] as const),
    ['eth_getHeaderByHash', computeBlockHash(20)],
    ...['latest', 'finalized', '0xa'].map((toBlock) => ['eth_getLogs', { fromBlock: '0x0', toBlock }] as const),
  ] as const) {
    await assert.rejects(provider.request({ method, params }), /180 s old/, `${method} ${JSON.stringify(params)}`);
  }
  assert.deepEqual(await provider.request({ method: 'eth_getLogs', params: [{ fromBlock: '0x4', toBlock: '0x4' }] }), []);
});

test('an unconfirmed block is returned by hash, and by number only with enough confirmations', async () => {
  const client = await createClient(createGateways({ ...STALE_GROUP, age_ms: 0, held_unconfirmed: 5 }), { confirmations: 2 });
  const { unconfirmed, confirmations } = await client.fetchPiece('header', computeBlockHash(13));
  assert.deepEqual([unconfirmed, confirmations], [true, 1]);
  assert.equal((await client.fetchPiece('header', 'latest')).number, 12);
  await assert.rejects(client.fetchPiece('header', 13), { name: 'NotYetAvailableError' });
});

test('requireCanonical accepts an unconfirmed block only if it is served by number', async () => {
  const provider = new NuvolaProvider(await createClient(createGateways({ ...STALE_GROUP, age_ms: 0, held_unconfirmed: 5 }), { confirmations: 2 }));
  const requestHeader = (number: number, requireCanonical: unknown): Promise<unknown> =>
    provider.request({ method: 'debug_getRawHeader', params: [{ blockHash: computeBlockHash(number), requireCanonical }] });
  for (const [number, requireCanonical] of [[9, true], [12, true], [13, false]] as const) assert.match(String(await requestHeader(number, requireCanonical)), /^0xf9/);
  await assert.rejects(requestHeader(13, true), { code: -32000, message: 'hash is not currently canonical' });
  await assert.rejects(requestHeader(13, 'true'), { code: -32602 });
});

test('the provider gives null for a replayed hash of a replaced block', async () => {
  const group = { ...STALE_GROUP, age_ms: 0, held_unconfirmed: 5 };
  const [current, replaying] = [createGateway(group), createGateway({ ...group, age_ms: 5000, fork_number: 14 })];
  const client = await createClient([(request, response) => (/\/(0x|lease)/.test(request.url ?? '') ? replaying : current)(request, response)]);
  assert.equal(await new NuvolaProvider(client).request({ method: 'eth_getHeaderByHash', params: [computeBlockHash(14, 14)] }), null);
});

test('latest is the parent of a block that is replaced during the fetch', async () => {
  const group = { ...STALE_GROUP, age_ms: 0, held_unconfirmed: 5 };
  let gateway = createGateway({ ...group, age_ms: 5000, fork_number: 14 });
  const client = await createClient([(request, response) => {
    if (request.url?.startsWith('/v1/header/0x')) gateway = createGateway(group);
    gateway(request, response);
  }], { confirmations: 0 });
  assert.equal((await client.fetchPiece('header', 'latest')).hash, computeBlockHash(13));
});

test('two of three entry nodes suffice for a pending hash while signers are down', async () => {
  const client = await createClient([...createGateways({ ...STALE_GROUP, count: 2 }), (request) => request.destroy()], { timeoutMs: 8000 });
  assert.equal((await client.fetchPiece('header', computeBlockHash(9))).number, 9);
});

test('with a fast clock, a pending block does not wait for a silent entry node', async () => {
  const group = { ...STALE_GROUP, age_ms: 0 };
  const client = await createClient([...createGateways({ ...group, count: 5 }), createGateway({ ...group, is_silent: true })], { now: () => TRUE_TIME + 21_000, timeoutMs: 3900 });
  assert.equal((await client.fetchPiece('header', 9)).hash, computeBlockHash(9));
  client.close();
});

test('an unknown hash without enough witnesses times out although each checkpoint outdates its absence proof', async () => {
  let requestCount = 0;
  const serveRequest: RequestListener = (request, response) => {
    if (request.url?.startsWith('/v1/checkpoint')) requestCount++;
    createGateway({ ...STALE_GROUP, age_ms: -requestCount, unconfirmed: 0, pending: requestCount, delay_ms: 50 })(request, response);
  };
  const client = await createClient([serveRequest, serveRequest, (request) => request.destroy()], { timeoutMs: 1000 });
  await assert.rejects(client.fetchPiece('header', `0x${'ab'.repeat(32)}`, { signal: AbortSignal.timeout(20_000) }), { name: 'UnavailableError' });
});

test('an absence proof passes a proxy that replaces the bodies of errors', async () => {
  const gateway = createGateway({ ...STALE_GROUP, age_ms: 0 });
  const client = await createClient([(request, response) => {
    const writeHead = response.writeHead.bind(response);
    gateway(request, Object.assign(response, {
      writeHead: (status: number, headers: Record<string, string>) => {
        if (status < 400) return writeHead(status, headers);
        return request.url?.includes('/nonce/wrapped') ? writeHead(203, { ...headers, 'Nuvola-Status': status }) : writeHead(status, { 'Content-Type': 'text/html' });
      },
    }));
  }], { timeoutMs: 5000 });
  await assert.rejects(client.fetchPiece('header', computeBlockHash(20)), { name: 'NotFoundError' });
});

test('a held piece is fetched again once its signers are retired', async () => {
  const piece = await (await createClient(createGateways(STALE_GROUP))).fetchPiece('header', 2);
  const checkpoint = piece.checkpoint ?? assert.fail();
  const refreshUnder = (view: View | undefined): unknown => refreshPiece({ kind: 'header', block: 2 }, piece, view)?.hash;
  assert.equal(refreshUnder(new View(checkpoint, 0, 0, 0)), piece.hash);
  for (const view of [undefined, new View({ ...checkpoint, signerGeneration: checkpoint.signerGeneration + 1 }, 0, 0, 0)]) assert.equal(refreshUnder(view), undefined);
});
