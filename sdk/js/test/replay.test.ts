import assert from 'node:assert/strict';
import type { RequestListener } from 'node:http';
import { test } from 'node:test';
import { setTimeout } from 'node:timers/promises';

import type { TraceEvent } from '../src/index.js';
import { computeBlockHash, createClient, createGateway, createGateways, type PeerGroup } from './gateways.js';

const REPLAYER = { count: 1, age_ms: 10_000, final: 5, pending: 5, unconfirmed: 0, is_forked: true };
const DISTANT_DELAY_MS = 200;
/** TCP, TLS and the request, at a round trip of 600 ms. */
const NEW_CONNECTION_DELAY_MS = 1800;

/** Returns the hash of block 9 for a returning client, after the two distant peers of a near replayer have become `others`. */
async function fetchBesideReplayer(others: PeerGroup, timeoutMs = 30_000, initialDelayMs = DISTANT_DELAY_MS): Promise<string> {
  let other = createGateway({ ...REPLAYER, delay_ms: initialDelayMs });
  const serveRequest: RequestListener = (request, response) => other(request, response);
  const client = await createClient([createGateway(REPLAYER), serveRequest, serveRequest], { timeoutMs });
  await client.fetchPiece('header', 9);
  await setTimeout(1500);
  other = createGateway(others);
  const { hash } = await client.fetchPiece('header', 9);
  client.close();
  return hash;
}

test('a lone replayer cannot revive a replaced block', async () => {
  assert.equal(await fetchBesideReplayer({ ...REPLAYER, age_ms: 0, is_forked: false, delay_ms: DISTANT_DELAY_MS }), computeBlockHash(9));
});

test('distant entry nodes show a replacement on new connections', async () => {
  const others = { ...REPLAYER, age_ms: 0, is_forked: false, delay_ms: NEW_CONNECTION_DELAY_MS };
  assert.equal(await fetchBesideReplayer(others, undefined, NEW_CONNECTION_DELAY_MS), computeBlockHash(9));
});

test('the last entry node serves a pending block by number, also with a timeout below the wait for witnesses', async () => {
  assert.equal(await fetchBesideReplayer({ ...REPLAYER, is_silent: true }, 1100), computeBlockHash(9, 9));
});

test('a returning client asks for witnesses beside a block that it expects to be pending, and not beside a final one', async () => {
  const client = await createClient(createGateways({ ...REPLAYER, count: 3, age_ms: 0, delay_ms: DISTANT_DELAY_MS }));
  const countEarlyRequests = async (block: number): Promise<number> => {
    await setTimeout(1500); // Earlier witnesses expire.
    const events: TraceEvent[] = [];
    await client.fetchPiece('header', block, { onTrace: (event) => events.push(event) });
    const earlyEvents = events.slice(0, events.findIndex(({ step }) => step !== 'asked'));
    return earlyEvents.filter(({ path }) => path === '/v1/checkpoint').length;
  };
  await client.fetchPiece('header', 9);
  assert.deepEqual([await countEarlyRequests(9), await countEarlyRequests(1)], [3, 0]);
  client.close();
});
