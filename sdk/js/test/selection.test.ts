// A fetch selects a number or a hash from one checkpoint, and may learn later that its signers are revoked.
import assert from 'node:assert/strict';
import type { RequestListener } from 'node:http';
import { test, type TestContext } from 'node:test';

import type { NuvolaClient } from '../src/index.js';
import { computeBlockHash, createClient, createGateway, type PeerGroup, TRUE_TIME } from './gateways.js';

const FORGER = { count: 1, age_ms: 0, final: 2, pending: 0, unconfirmed: 1 };
const HONEST = { count: 1, age_ms: 0, final: 6, pending: 0, unconfirmed: 0, successor: 3 };

/** The entry nodes answer as `forger` until the first request by hash. */
async function createDeceivedClient(t: TestContext, forger: PeerGroup): Promise<NuvolaClient> {
  let gateway = createGateway(forger);
  const honest = createGateway(HONEST);
  const serveRequest: RequestListener = (request, response) => {
    if (request.url?.startsWith('/v1/header/0x')) gateway = honest;
    gateway(request, response);
  };
  const client = await createClient([serveRequest, serveRequest, serveRequest], { confirmations: 0 });
  t.after(() => client.close());
  return client;
}

for (const [name, listedHash] of [
  ['another real block', computeBlockHash(4)],
  ['a forged block', computeBlockHash(2, 0)],
] as const) {
  test(`a number is resolved again if revoked signers have listed the hash of ${name} for it`, async (t) => {
    const client = await createDeceivedClient(t, { ...FORGER, listed_hashes: [listedHash] });
    const { number, hash } = await client.fetchPiece('header', 2);
    assert.deepEqual([number, hash], [2, computeBlockHash(2)]);
  });
}

test('no latest block is returned if the lease expires during its fetch, even one under the root', async (t) => {
  const expiryTime = TRUE_TIME + 5000;
  let time = TRUE_TIME;
  const gateway = createGateway({ ...HONEST, final: 4, lease_size: 4, lease: { expiryTime } });
  const serveRequest: RequestListener = (request, response) => {
    if (request.url?.startsWith('/v1/header/')) time = expiryTime;
    gateway(request, response);
  };
  const client = await createClient([serveRequest, serveRequest, serveRequest], { now: () => time, timeoutMs: 1500 });
  t.after(() => client.close());
  await assert.rejects(client.fetchPiece('header', 'latest'), { name: 'LeaseExpiredError' });
  assert.equal(time, expiryTime);
});
