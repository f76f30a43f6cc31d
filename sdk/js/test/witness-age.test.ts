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

test('a late answer to a request for the lease is no witness', async (t) => {
  const replaced = createGateway({ ...LEDGER, age_ms: 10_000, is_forked: true });
  let current = replaced;
  let isReleased = false;
  /** The requests of the first 400 ms get the replaced chain after 2.5 s. Later ones wait behind them. */
  const serveRequest: RequestListener = (request, response) => {
    const gateway = current;
    const delayMs = gateway !== replaced && !isReleased ? 600 : 0;
    const isPiece = request.url?.startsWith('/v1/header/');
    void released.then(() => scheduler.wait(delayMs + (isPiece ? 100 : 0))).then(() => gateway(request, response));
  };
  const client = await createClient(Array<RequestListener>(4).fill(serveRequest));
  t.after(() => client.close());
  const released = scheduler.wait(2500).then(() => (isReleased = true));
  void scheduler.wait(400).then(() => (current = createGateway({ ...LEDGER, age_ms: 0 })));
  assert.equal((await client.fetchPiece('header', 9)).hash, computeBlockHash(9));
});

test('a reorganization during the download of an unconfirmed block by number is seen', async (t) => {
  const ledger = { ...LEDGER, pending: 4, unconfirmed: 1, held_unconfirmed: 1 };
  const replaced = createGateway({ ...ledger, age_ms: 10_000, fork_number: 9 });
  let current = replaced;
  let released: Promise<unknown> | undefined;
  /** The reorganization follows the first request by hash, which takes 2.5 s. Its hedges wait behind it. */
  const serveRequest: RequestListener = (request, response) => {
    if (!request.url?.startsWith('/v1/header/0x')) {
      current(request, response);
      return;
    }
    const gateway = current;
    current = createGateway({ ...ledger, age_ms: 0 });
    released ??= scheduler.wait(2500);
    void released.then(() => scheduler.wait(gateway === replaced ? 0 : 300)).then(() => gateway(request, response));
  };
  const client = await createClient(Array<RequestListener>(4).fill(serveRequest), { confirmations: 0 });
  t.after(() => client.close());
  await assert.rejects(client.fetchPiece('header', 9), { name: 'NotYetAvailableError', message: /was replaced/ });
  assert.equal((await client.fetchPiece('header', 9)).hash, computeBlockHash(9));
});
