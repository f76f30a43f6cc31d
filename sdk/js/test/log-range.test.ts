import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate } from 'node:timers/promises';

import { RLP } from '@ethereumjs/rlp';

import { NuvolaProvider } from '../src/index.js';
import { hashHeader } from '../src/verify/header.js';
import { createClient } from './fixtures.js';

test('the error for too many logs suggests a range that fits', async (t) => {
  const createZeros = (...sizes: number[]): Uint8Array[] => sizes.map((size) => new Uint8Array(size));
  const headers = Array.from({ length: 8 }, (_, number) =>
    RLP.encode([...createZeros(32, 32, 20, 32, 32, 32), new Uint8Array(256).fill(255), 0, number, 0, 0, 0, ...createZeros(0, 32, 8)]));
  // 4 blocks have 88 MB of logs.
  const body = RLP.encode([[[0, 0, 0, '', 0, '', 27, 0, 0]], []]);
  const receipts = RLP.encode([[0, 1, 0, [[new Uint8Array(20), [], new Uint8Array(11_000_000)]]]]);
  const client = await createClient([(_, response) => response.writeHead(504).end()]);
  let queue: Promise<unknown> = Promise.resolve();
  t.mock.method(client, 'fetchPiece', (_: string, reference: unknown, options?: { signal?: AbortSignal }) => {
    const header = headers.find((encoded, number) => reference === number || reference === hashHeader(encoded)) ?? headers.at(-1);
    queue = queue.then(() => setImmediate());
    return queue.then(() => options?.signal?.throwIfAborted()).then(() => ({ header, hash: header && hashHeader(header), body, receipts, number: 7, finalized: true }));
  });
  const logs = new NuvolaProvider(client, { chainConfig: null }).request({ method: 'eth_getLogs', params: [{ fromBlock: '0x1', toBlock: '0x7' }] });
  await assert.rejects(logs, /exceed the limit.* Try with this block range \[0x1, 0x4\]\.$/);
});
