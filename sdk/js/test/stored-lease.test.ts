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
/** One page without entries. */
const EMPTY_PROOF = Buffer.of(3, 2, 0);

const hashBytes = (...bytes: number[]): Buffer => createHash('sha256').update(Buffer.from(bytes)).digest();

/** Serves a ledger that is all under the lease's root, and one signed stored run without entries. */
function createRunGateway(): RequestListener {
  const lease = { version: 2, expiryTime: EXPIRY_TIME };
  const serveBlocks = createGateway(
    { count: 1, age_ms: 0, final: BLOCK_COUNT, pending: 0, unconfirmed: 0, lease_size: BLOCK_COUNT, lease },
  );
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
  const address = `0x${'11'.repeat(20)}`;
  assert.deepEqual((await client.fetchHistory(address, 0, 9)).blocks, []);
  time = EXPIRY_TIME + 3_600_000;
  assert.equal((await client.fetchPiece('header', 9)).number, 9);
  await assert.rejects(client.fetchHistory(address, 0, 9), UnavailableError);
  await assert.rejects(client.listCandidateBlocks([address], 0, 9), UnavailableError);
});
