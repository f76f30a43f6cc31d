import assert from 'node:assert/strict';
import type { RequestListener } from 'node:http';
import { test } from 'node:test';
import { setTimeout } from 'node:timers/promises';

import { RenewableTimer } from '../src/mesh/renewable-timer.js';
import { computeBlockHash, createClient, createGateway } from './gateways.js';

const blockEventLoop = (durationMs: number): unknown => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, durationMs);

/** Blocks the event loop for `pauseMs`, 200 ms after the first request. `gateway` receives all requests 100 ms after that. */
function serveAfterPause(gateway: RequestListener, pauseMs: number): RequestListener {
  let resumed: Promise<void> | undefined;
  return (request, response) => {
    resumed ??= setTimeout(200, pauseMs).then(blockEventLoop).then(() => setTimeout(100));
    void resumed.then(() => gateway(request, response));
  };
}

// The longer pause also exceeds the timeout of the requests for leases.
for (const pauseMs of [2000, 4500]) {
  test(`a pause of ${pauseMs} ms does not end the wait for leases`, async () => {
    const ledger = { count: 1, age_ms: 0, final: 8, pending: 0, unconfirmed: 0 };
    const honest = serveAfterPause(createGateway({ ...ledger, successor: 3 }), pauseMs);
    const forger = createGateway({ ...ledger, fork_number: 0 });
    const witness: RequestListener = (request, response) => (request.url?.startsWith('/v1/lease/') === true || hasForgedReply ? honest : forger)(request, response);
    let hasForgedReply = false;
    const client = await createClient([forger, witness, witness]);
    const { hash } = await client.fetchPiece('header', 2, { onTrace: ({ step }) => void (hasForgedReply ||= step === 'verified') });
    client.close();
    assert.equal(hash, computeBlockHash(2));
  });
}

test('a pause does not end the wait for checkpoint witnesses', async () => {
  const ledger = { count: 1, age_ms: 0, final: 5, pending: 5, unconfirmed: 0 };
  const replaced = { ...ledger, age_ms: 10_000, is_forked: true };
  let other = createGateway({ ...replaced, delay_ms: 200 });
  const witness: RequestListener = (request, response) => other(request, response);
  const client = await createClient([createGateway(replaced), witness, witness]);
  await client.fetchPiece('header', 9);
  await setTimeout(1500);
  other = serveAfterPause(createGateway(ledger), 2000);
  const { hash } = await client.fetchPiece('header', 9);
  client.close();
  assert.equal(hash, computeBlockHash(9));
});

test('a timer is renewed only after a pause, and at most twice', (t) => {
  let now = 0;
  t.mock.method(performance, 'now', () => now);
  const timer = new RenewableTimer(1500);
  const endTimes = [499, 1400, 4000, 7000].map((time) => {
    now = time;
    return timer.getEndTime();
  });
  timer.stop();
  assert.deepEqual(endTimes, [1500, 2900, 5500, 5500]);
});
