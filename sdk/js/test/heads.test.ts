import assert from 'node:assert/strict';
import type { RequestListener } from 'node:http';
import { test, type TestContext } from 'node:test';
import { scheduler } from 'node:timers/promises';

import { type ClientOptions, type NuvolaClient, NuvolaProvider, type ProviderMessage } from '../src/index.js';
import { waitUntil } from './fixtures.js';
import { computeBlockHash, createClient, createGateway, TRUE_TIME } from './gateways.js';

/** A ledger whose gateways hold long polls until its next checkpoint. */
class Ledger {
  time = TRUE_TIME;
  readonly waiters = new Set<() => void>();
  #gateway!: RequestListener;
  #headNumber = 0;

  constructor() {
    this.publishHead(5);
  }

  /** `number` is the last pending block. The gateways have `heldCount` of the unconfirmed ones. */
  publishHead(number: number, forkNumber?: number, unconfirmed = 0, heldCount = unconfirmed): void {
    this.time += 10_000;
    this.#headNumber = number;
    this.#gateway = createGateway({
      count: 1, age_ms: TRUE_TIME - this.time, final: 2, pending: number - 1, unconfirmed, held_unconfirmed: heldCount, fork_number: forkNumber,
    });
    for (const answerRequest of [...this.waiters]) answerRequest();
  }

  readonly serveRequest: RequestListener = (request, response) => {
    const [, , name = '', knownTime] = request.url?.split('/') ?? [];
    const answerRequest = (): void => {
      this.waiters.delete(answerRequest);
      this.#gateway(Object.assign(request, name === 'head' && { url: `/v1/header/${this.#headNumber}` }), response);
    };
    response.on('close', () => this.waiters.delete(answerRequest));
    if (name === 'head' && Number(knownTime) >= this.time) this.waiters.add(answerRequest);
    else answerRequest();
  };
}

async function connectClient(t: TestContext, ledger: Ledger, { gateway = ledger.serveRequest, ...options }: ClientOptions & { gateway?: RequestListener } = {}): Promise<NuvolaClient> {
  const client = await createClient([gateway, gateway, gateway], { now: () => ledger.time, ...options });
  t.after(() => client.close());
  return client;
}

test('a subscription delivers every block once, in order, across a renewal, a gap and a reorganization', async (t) => {
  const ledger = new Ledger();
  const hashes: string[] = [];
  const unsubscribe = (await connectClient(t, ledger)).subscribeHeads(({ hash }) => hashes.push(hash));
  for (const [number, forkNumber] of [[6], [6], [9], [10, 8]] as const) {
    await waitUntil(() => ledger.waiters.size > 0);
    ledger.publishHead(number, forkNumber);
  }
  await waitUntil(() => hashes.length >= 8 && ledger.waiters.size === 1);
  assert.deepEqual(hashes, [...[5, 6, 7, 8, 9].map((number) => computeBlockHash(number)), ...[8, 9, 10].map((number) => computeBlockHash(number, 8))]);
  unsubscribe();
  await waitUntil(() => ledger.waiters.size === 0);
});

test('a subscription with 1 confirmation delivers unconfirmed blocks across an omission and a reorganization', async (t) => {
  const ledger = new Ledger();
  ledger.publishHead(5, undefined, 3);
  const heads: unknown[] = [];
  (await connectClient(t, ledger, { confirmations: 1 })).subscribeHeads(({ hash, unconfirmed, confirmations }) => heads.push([hash, unconfirmed, confirmations]));
  for (const [unconfirmedCount, forkNumber] of [[0], [4], [5, 8]] as const) {
    await waitUntil(() => ledger.waiters.size > 0);
    ledger.publishHead(5, forkNumber, unconfirmedCount);
  }
  await waitUntil(() => heads.length >= 4 && ledger.waiters.size > 0);
  assert.deepEqual(heads, [[computeBlockHash(7), true, 1], [computeBlockHash(8), true, 1], [computeBlockHash(8, 8), true, 2], [computeBlockHash(9, 8), true, 1]]);
});

test('a subscription retries an unplaced block at most once a second', async (t) => {
  const ledger = new Ledger();
  ledger.publishHead(5, undefined, 1, 0);
  const pollTimes: number[] = [];
  const gateway: RequestListener = (request, response) => {
    if (request.url?.startsWith('/v1/head/')) pollTimes.push(performance.now());
    ledger.serveRequest(request, response);
  };
  (await connectClient(t, ledger, { gateway, confirmations: 0 })).subscribeHeads(() => undefined);
  await waitUntil(() => pollTimes.length > 3); // One poll may ask all 3 gateways.
  assert.ok(Math.max(...pollTimes) - Math.min(...pollTimes) >= 990);
});

test('a node cannot pass an older block off as the head', async (t) => {
  const ledger = new Ledger();
  let hasLied = false;
  const lieOnce: RequestListener = (request, response) => {
    if (!hasLied && request.url?.startsWith('/v1/head/')) {
      hasLied = true;
      ledger.publishHead(100);
      request.url = '/v1/header/6';
    }
    ledger.serveRequest(request, response);
  };
  const numbers: number[] = [];
  (await connectClient(t, ledger, { gateway: lieOnce })).subscribeHeads(({ number }) => numbers.push(number));
  await waitUntil(() => numbers.length >= 2);
  assert.deepEqual(numbers, [5, 100]);
});

test('a subscription reports a stale checkpoint, and continues when publishing resumes', async (t) => {
  const ledger = new Ledger();
  ledger.time += 180_000;
  const events: unknown[] = [];
  (await connectClient(t, ledger)).subscribeHeads(({ number }) => events.push(number), { onError: (error) => events.push(error) });
  await waitUntil(() => events.length > 0);
  ledger.publishHead(6);
  await waitUntil(() => events.length > 1);
  assert.match(String(events[0]), /^UnavailableError.*180 s old/);
  assert.deepEqual(events.slice(1), [6]);
});

test('polling for the latest block becomes one long poll, which ends with the polling and never outlives freshness', async (t) => {
  const ledger = new Ledger();
  const client = await connectClient(t, ledger);
  await client.fetchPiece('header', 'latest');
  await scheduler.wait(1000);
  await client.fetchPiece('header', 'latest');
  await waitUntil(() => ledger.waiters.size > 0);
  ledger.publishHead(6);
  await waitUntil(() => ledger.waiters.size > 0);
  const { requestCount } = client.getStats();
  for (let count = 0; count < 10; count++) {
    const head = await client.fetchPiece('header', 'latest');
    assert.deepEqual([head.hash, head.header[0]], [computeBlockHash(6), 0xf9]);
    head.header.fill(0);
  }
  assert.deepEqual(client.getStats().requestCount, requestCount);
  ledger.time += 47_000;
  await assert.rejects(client.fetchPiece('header', 'latest'), /47 s old/);
  await waitUntil(() => ledger.waiters.size === 0);
});

test('eth_subscribe emits new heads until eth_unsubscribe', async (t) => {
  const ledger = new Ledger();
  const provider = new NuvolaProvider(await connectClient(t, ledger));
  const subscription = await provider.request({ method: 'eth_subscribe', params: ['newHeads'] });
  const messages: ProviderMessage[] = [];
  provider.on('message', (message) => messages.push(message));
  await waitUntil(() => ledger.waiters.size > 0);
  ledger.publishHead(6);
  await waitUntil(() => messages.length === 2);
  const result = await provider.request({ method: 'eth_getHeaderByNumber', params: ['0x6'] });
  assert.deepEqual(messages[1], { type: 'eth_subscription', data: { subscription, result } });
  for (const expected of [true, false]) assert.equal(await provider.request({ method: 'eth_unsubscribe', params: [subscription] }), expected);
  await waitUntil(() => ledger.waiters.size === 0);
  await assert.rejects(provider.request({ method: 'eth_subscribe', params: ['newPendingTransactions'] }), { code: -32602, message: /newHeads/ });
});

test('a subscription skips an ancestor that a reorganization has left unconfirmed', async (t) => {
  const ledger = new Ledger();
  let isReorganized = false;
  const gateway: RequestListener = (request, response) => {
    if (request.url?.startsWith('/v1/header/0x') && !isReorganized) {
      isReorganized = true;
      ledger.publishHead(5, 7, 2);
    }
    ledger.serveRequest(request, response);
  };
  const heads: [string, boolean][] = [];
  (await connectClient(t, ledger, { gateway })).subscribeHeads(({ hash, unconfirmed }) => heads.push([hash, unconfirmed]));
  await waitUntil(() => ledger.waiters.size > 0);
  ledger.publishHead(7);
  await waitUntil(() => isReorganized && ledger.waiters.size > 0);
  ledger.publishHead(7, 7);
  await waitUntil(() => heads.length >= 3);
  assert.deepEqual(heads, [5, 6, 7].map((number) => [computeBlockHash(number, 7), false]));
});

test('a subscription delivers the replacements below its first head', async (t) => {
  const ledger = new Ledger();
  ledger.publishHead(5, undefined, 4);
  const hashes: string[] = [];
  (await connectClient(t, ledger, { confirmations: 0 })).subscribeHeads(({ hash }) => hashes.push(hash));
  await waitUntil(() => ledger.waiters.size > 0);
  ledger.publishHead(5, 7, 5);
  await waitUntil(() => hashes.includes(computeBlockHash(10, 7)));
  assert.deepEqual(hashes, [computeBlockHash(9), ...[7, 8, 9, 10].map((number) => computeBlockHash(number, 7))]);
});

test('a second subscription starts with neither a replaced nor a stale head', async (t) => {
  const ledger = new Ledger();
  const client = await connectClient(t, ledger);
  const readFirstEvent = (): Promise<unknown> => new Promise((resolve) => client.subscribeHeads(({ hash }) => resolve(hash), { onError: resolve }));
  await readFirstEvent();
  await waitUntil(() => ledger.waiters.size > 0);
  ledger.publishHead(3, 4, 1);
  await client.fetchCheckpoint();
  assert.equal(await readFirstEvent(), computeBlockHash(3));
  ledger.time += 60_000;
  assert.match(String(await readFirstEvent()), /^UnavailableError.*60 s old/);
});

test('a polled latest block is not returned once the lease has expired', async (t) => {
  const ledger = new Ledger();
  const expiryTime = ledger.time + 5000;
  const gateways = Array<RequestListener>(3).fill(ledger.serveRequest);
  const client = await createClient(gateways, { now: () => ledger.time, timeoutMs: 1000 }, { expiryTime });
  t.after(() => client.close());
  await new Promise((resolve) => client.subscribeHeads(resolve));
  assert.equal((await client.fetchPiece('header', 'latest')).number, 5);
  ledger.time = expiryTime;
  await assert.rejects(client.fetchPiece('header', 'latest'), { name: 'LeaseExpiredError' });
});
