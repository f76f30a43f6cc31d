import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import type { RequestListener } from 'node:http';
import { test } from 'node:test';

import { RLP } from '@ethereumjs/rlp';

import { UnavailableError } from '../src/index.js';
import { REPLY_HEADERS } from './fixtures.js';
import { createClient, createGateway, createSigner, TRUE_TIME } from './gateways.js';
import { encodeInteger } from './leases.js';

const RUN_LEVEL = 8;
const BLOCK_COUNT = 2 ** RUN_LEVEL;
const EXPIRY_TIME = TRUE_TIME + 10_000;
const LEDGER = { count: 1, age_ms: 0, final: BLOCK_COUNT, pending: 0, unconfirmed: 0, lease_size: BLOCK_COUNT };
const ADDRESS = `0x${'11'.repeat(20)}`;
/** One page without entries. */
const EMPTY_PROOF = Buffer.of(3, 2, 0);

const hashBytes = (...bytes: number[]): Buffer => createHash('sha256').update(Buffer.from(bytes)).digest();

/** Serves a ledger that is all under the lease's root, and one signed stored run without entries. */
function createRunGateway(): RequestListener {
  const serveBlocks = createGateway({ ...LEDGER, lease: { version: 2, expiryTime: EXPIRY_TIME } });
  const trieRoot = hashBytes(5, ...hashBytes(3));
  const body = Buffer.concat([Buffer.of(1, RUN_LEVEL), Buffer.alloc(8 + 3 * 32), trieRoot, encodeInteger(0, 8)]);
  const payloads = new Map([
    ['runs', RLP.encode([createSigner().appendSignature('run root', body)])],
    ['page', EMPTY_PROOF],
  ]);
  return (request, response) => {
    const payload = payloads.get(request.url?.split('/')[2] ?? '');
    if (payload) response.writeHead(200, REPLY_HEADERS).end(RLP.encode([['', 0, 0, '', '', '', '', 0], payload]));
    else serveBlocks(request, response);
  };
}

test('a cached root of a stored run proves nothing after the expiry of its lease', async (t) => {
  let time = TRUE_TIME;
  const client = await createClient([createRunGateway()], { now: () => time });
  t.after(() => client.close());
  Object.assign(client.network, { indexFromBlock: 0 });
  assert.deepEqual((await client.fetchHistory(ADDRESS, 0, 9)).blocks, []);
  time = EXPIRY_TIME + 3_600_000;
  assert.equal((await client.fetchPiece('header', 9)).number, 9);
  await assert.rejects(client.fetchHistory(ADDRESS, 0, 9), UnavailableError);
  await assert.rejects(client.listCandidateBlocks([ADDRESS], 0, 9), UnavailableError);
});

test('a cached history waits for the hourly check of the lease', async (t) => {
  const readClock = Date.now;
  let offsetMs = 0;
  t.mock.method(Date, 'now', () => readClock() + offsetMs);
  const forger = createRunGateway();
  let serveLease = forger;
  // Only a request for the lease can show that the signers are revoked.
  const serveRequest: RequestListener = (request, response) => (
    (request.url?.startsWith('/v1/lease/') ? serveLease : forger)(request, response)
  );
  const client = await createClient([forger, serveRequest, serveRequest], { timeoutMs: 2000 });
  t.after(() => client.close());
  Object.assign(client.network, { indexFromBlock: 0 });
  assert.deepEqual((await client.fetchHistory(ADDRESS, 0, 9)).blocks, []);
  serveLease = createGateway({ ...LEDGER, successor: 3, lease: { version: 3 }, delay_ms: 300 });
  offsetMs = 3_601_000;
  await assert.rejects(client.fetchHistory(ADDRESS, 0, 9), UnavailableError);
});
