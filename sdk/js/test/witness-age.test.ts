import assert from 'node:assert/strict';
import type { RequestListener } from 'node:http';
import { test } from 'node:test';
import { scheduler } from 'node:timers/promises';

import { computeBlockHash, createClient, createGateway } from './gateways.js';

const LEDGER = { count: 1, final: 5, pending: 5, unconfirmed: 0 };

test('a reorganization during a long download is seen, although witnesses were asked at its start', async () => {
  const replaced = createGateway({ ...LEDGER, age_ms: 10_000, is_forked: true });
  let current = replaced;
  let hasWithheld = false;
  /** The first request for block 9 gets the replaced block after 2.5 s, and others wait behind it. */
  const serveRequest: RequestListener = (request, response) => {
    if (!request.url?.startsWith('/v1/header/9')) {
      current(request, response);
      return;
    }
    const gateway = hasWithheld ? undefined : replaced;
    hasWithheld = true;
    void released.then(() => scheduler.wait(gateway ? 0 : 300)).then(() => (gateway ?? current)(request, response));
  };
  const client = await createClient(Array<RequestListener>(4).fill(serveRequest));
  await client.fetchPiece('header', 8);
  const released = scheduler.wait(2500);
  void scheduler.wait(400).then(() => (current = createGateway({ ...LEDGER, age_ms: 0 })));
  assert.equal((await client.fetchPiece('header', 9)).hash, computeBlockHash(9));
  client.close();
});
