import assert from 'node:assert/strict';
import { describe, test } from 'node:test';

import type { TraceEvent } from '../src/index.js';
import { BLOCK, createClient, serveVector } from './fixtures.js';
import { createClient as createLedgerClient, createGateway } from './gateways.js';

await describe('the timeout of a fetch', { concurrency: true }, () => {
  test('does not restart when an earlier fetch finishes', async () => {
    const client = await createClient([(request, response) => {
      if (request.url?.includes(BLOCK.hash)) serveVector('header by hash', 200, 5500)(request, response);
      else if (request.url?.startsWith('/v1/block/')) response.writeHead(504).end();
      else serveVector('header by hash')(request, response);
    }], { timeoutMs: 10_000 });
    const startTime = performance.now();
    await Promise.all([client.fetchPiece('header', BLOCK.hash), assert.rejects(client.fetchPiece('block', BLOCK.number), { name: 'UnavailableError' })]);
    const elapsedMs = performance.now() - startTime;
    assert.ok(elapsedMs < 14_000, `the stalled fetch ended after ${elapsedMs} ms, expected about 10,000`);
  });

  test('does not restart for each unconfirmed block that a fetch of the latest block skips', async () => {
    const group = { count: 1, age_ms: 0, final: 5, pending: 5, unconfirmed: 5, missing: 1 };
    const [answerAtOnce, answerAfterLookup] = [createGateway(group), createGateway({ ...group, delay_ms: 1500 })];
    const client = await createLedgerClient([(request, response) => (request.url?.startsWith('/v1/header/0x') ? answerAfterLookup : answerAtOnce)(request, response)], { timeoutMs: 4000, confirmations: 0 });
    const paths = new Set<string>();
    await assert.rejects(client.fetchPiece('header', 'latest', { onTrace: ({ path }) => paths.add(path) }), { name: 'UnavailableError' });
    assert.ok(!paths.has('/v1/header/9'), 'the fetch outlasted 5 lookups of 1,500 ms, expected its end after 4,000 ms');
  });

  test('leaves a slow first request running', async () => {
    const client = await createClient([serveVector('header by hash', 200, 2400)], { timeoutMs: 3000 });
    await Promise.allSettled([client.fetchPiece('header', BLOCK.hash)]);
    assert.equal(client.getStats().requestCount.http, 1);
  });

  for (const outage of ['refused', 'hung']) {
    test(`is preceded by a request after an outage with ${outage} connections`, async () => {
      // The ends of backoffs are random, so one client could pass by chance.
      await Promise.all(Array.from({ length: 8 }, async () => {
        let [endTime, requestTime] = [Infinity, 0];
        const onTrace = ({ step }: TraceEvent): void => {
          if (step === 'asked' || step === 'verified') requestTime = performance.now();
        };
        const client = await createClient([(request, response) => {
          if (performance.now() >= endTime) serveVector('header by hash')(request, response);
          else if (outage === 'refused') request.destroy();
        }], { timeoutMs: 7000 });
        endTime = performance.now() + 6000;
        // On a loaded machine the reply can miss the timeout, so only the request is required.
        await Promise.allSettled([client.fetchPiece('header', BLOCK.hash, { onTrace })]);
        assert.ok(requestTime >= endTime, `the last request was ${endTime - requestTime} ms before the end of the outage`);
      }));
    });
  }
});
