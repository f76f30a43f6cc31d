import assert from 'node:assert/strict';
import type { RequestListener } from 'node:http';
import { test } from 'node:test';

import { NuvolaProvider, type TraceEvent } from '../src/index.js';
import { BLOCK, CHECKPOINT_TIME, createClient, getVector, serveVector, waitUntil } from './fixtures.js';

const OTHER_HASH = getVector('legacy body').expected?.hash ?? assert.fail();

/** Serves the vector `name` for its own path, and the body of block 1 for every other. */
function serveWithKnownBlock(name: string, status = 200): RequestListener {
  return (request, response) => (request.url?.endsWith(`/${getVector(name).reference}`) ? serveVector(name, status) : serveVector('legacy body'))(request, response);
}

for (const [name, message] of [
  ['next signer set too early', /may lack a newer signer set/],
  ['checkpoint: unknown format', /may need an upgrade/],
  ['unknown receipt layout: receipts', /may need an upgrade/],
  ['reply: truncation', /truncated/],
] as const) {
  test(`an unverifiable reply is rejected once, without a ban: ${name}`, async () => {
    const { kind, reference } = getVector(name);
    const client = await createClient([serveWithKnownBlock(name), serveWithKnownBlock(name)]);
    await assert.rejects(client.fetchPiece(kind as 'header', reference), { name: 'UnavailableError', message });
    assert.deepEqual([client.getStats().rejectedCount, client.getStats().requestCount.http], [2, 2]);
    assert.equal((await client.fetchPiece('body', OTHER_HASH)).number, 1);
  });
}

test('a request to a distant node continues until its hedge has verified, and is not repeated', async () => {
  const name = 'unknown receipt layout: receipts';
  const events: TraceEvent[] = [];
  const serveRequest: RequestListener = (request, response) => {
    const isFirstAsked = events[0]?.url === `http://${request.headers.host ?? ''}`;
    const canAnswer = (): boolean => !isFirstAsked || events.some(({ step }) => step === 'rejected');
    void waitUntil(canAnswer).then(() => serveVector(name)(request, response));
  };
  const client = await createClient([serveRequest, serveRequest]);
  const fetched = client.fetchPiece('receipts', getVector(name).reference, { onTrace: (event) => events.push(event) });
  await assert.rejects(fetched, { name: 'UnavailableError' });
  assert.deepEqual(events.map(({ step }) => step), ['asked', 'asked', 'rejected', 'rejected']);
});

test('a forged header of an unknown fork bans its sender', async () => {
  const client = await createClient([serveWithKnownBlock('unknown header field: not committed')]);
  await assert.rejects(client.fetchPiece('header', BLOCK.number), { name: 'UnavailableError' });
  await assert.rejects(client.fetchPiece('body', OTHER_HASH), { name: 'UnavailableError' });
  assert.equal(client.getStats().requestCount.http, 1);
});

// A gateway answers with status 504 if it does not know the fork either.
for (const [name, status] of [['unknown header field: block', 200], ['unknown header field: header', 504], ['unknown receipt layout: block', 200]] as const) {
  test(`a committed block of an unknown fork needs an upgrade, and other blocks do not: ${name}`, async () => {
    const client = await createClient([serveWithKnownBlock(name, status)], { timeoutMs: 10_000 });
    const number = Number(getVector(name).reference);
    await assert.rejects(client.fetchPiece('block', number), { name: 'UpgradeRequiredError' });
    await assert.rejects(new NuvolaProvider(client).request({ method: 'eth_getBlockReceipts', params: [`0x${number}`] }), { code: -32000, message: /^upgrade required/ });
    assert.equal((await client.fetchPiece('body', OTHER_HASH)).number, 1);
    assert.equal(client.getStats().rejectedCount, 0);
  });
}

test('a transaction of an unknown type verifies, and only its JSON needs an upgrade', async () => {
  const { reference, expected } = getVector('unknown transaction type');
  const client = await createClient([serveVector('unknown transaction type')]);
  assert.equal((await client.fetchPiece('block', reference)).hash, expected?.hash);
  await assert.rejects(new NuvolaProvider(client).request({ method: 'eth_getBlockReceipts', params: [expected?.hash] }), { code: -32000, message: /^upgrade required/ });
});

test('a replaced pending block of an unknown fork does not hide its replacement', async () => {
  const replacement = 'pending block after a reorganization';
  const client = await createClient([serveVector('unknown header field: pending'), serveVector(replacement, 200, 1000)], { now: () => CHECKPOINT_TIME + 60_000 });
  assert.equal((await client.fetchPiece('header', 302)).hash, getVector(replacement).expected?.hash);
});
