import assert from 'node:assert/strict';
import type { RequestListener } from 'node:http';
import { test } from 'node:test';

import { Allowance, Budget } from '../src/mesh/budget.js';
import { BLOCK, createClient, serveVector } from './fixtures.js';

function countRequests(budget: Budget, fetchCount: number): number {
  let requestCount = 0;
  for (let index = 0; index < fetchCount; index++) for (const allowance = new Allowance(budget, 0); allowance.takeRequest(); ) requestCount++;
  return requestCount;
}

test('a fetch and a client have few extra requests, and only successes add more', () => {
  const budget = new Budget();
  for (const [successCount, fetchCount, expected] of [[0, 1, 3], [0, 100, 21], [0, 1, 0], [3, 100, 4], [1000, 100, 24]] as const) {
    for (let count = 0; count < successCount; count++) budget.recordSuccess();
    assert.equal(countRequests(budget, fetchCount), expected);
  }
});

test('each backoff is twice as long, up to 2 s, and unused requests do not accumulate', () => {
  const allowance = new Allowance(new Budget(), 0);
  for (const [minMs, limitMs] of [[200, 400], [400, 800], [1100, 1600], ...Array<[number, number]>(50).fill([1500, 2000])] as const) {
    allowance.startBackoff(200, 0);
    assert.deepEqual([allowance.endBackoff(minMs - 1), allowance.endBackoff(limitMs), allowance.freeCount], [false, true, 1]);
  }
});

// At most two backoffs end within the timeout: they last at least 400, 800 and 1,000 ms.
for (const [name, status, delayMs] of [['fail', 504, 0], ['search slowly', 404, 2500]] as const) {
  test(`12 gateways that ${name} get a bounded number of requests`, async () => {
    const serveRequest: RequestListener = (request, response) =>
      serveVector('unproven envelope', status, request.url?.includes(BLOCK.hash) ? delayMs : 0)(request, response);
    await Promise.all(([[1, 3], [24, 24]] as const).map(async ([fetchCount, paidCount]) => {
      const client = await createClient(Array<RequestListener>(12).fill(serveRequest), { timeoutMs: 2150 });
      await Promise.all(Array.from({ length: fetchCount }, () => assert.rejects(client.fetchPiece('header', BLOCK.hash))));
      const { http } = client.getStats().requestCount;
      assert.ok(http <= 3 * fetchCount + paidCount, `${fetchCount} fetches sent ${http} requests`);
    }));
  });
}

test('a busy gateway is not asked again before Retry-After', async () => {
  await Promise.all(([[429, '2', 2000], [503, '2', 2000], [429, 'soon', 1000], [429, '-5', 1000]] as const).map(async ([status, retryAfter, expectedMs]) => {
    const times: number[] = [];
    const client = await createClient([(request, response) => {
      if (request.url?.includes(BLOCK.hash) && times.push(performance.now()) === 1) response.writeHead(status, { 'Retry-After': retryAfter }).end();
      else serveVector('block by hash')(request, response);
    }]);
    await client.fetchPiece('block', BLOCK.hash);
    const [first = 0, second = 0] = times;
    assert.ok(second - first >= expectedMs, `Retry-After ${retryAfter}: asked again after ${second - first} ms`);
  }));
});

test('steady traffic of other fetches does not defer a hedge forever', async () => {
  let hasWithheld = false;
  const serveRequest: RequestListener = (request, response) => {
    if (!hasWithheld && request.url?.includes(BLOCK.hash)) hasWithheld = true;
    else serveVector('block by number')(request, response);
  };
  const client = await createClient([serveRequest, serveRequest]);
  const ended = new AbortController();
  const withheld = client.fetchPiece('block', BLOCK.hash, { signal: AbortSignal.timeout(30_000) }).finally(() => ended.abort());
  while (!ended.signal.aborted) await client.fetchPiece('block', BLOCK.number);
  assert.equal((await withheld).number, BLOCK.number);
});
