import assert from 'node:assert/strict';
import type { RequestListener } from 'node:http';
import { after, describe, test } from 'node:test';

import fc from 'fast-check';

import { decodeTransaction, InvalidInputError, NuvolaProvider } from '../src/index.js';
import { NoHintError, parseHint } from '../src/provider/hints.js';
import { startServer } from './fixtures.js';
import { createClient } from './gateways.js';
import { ITEM_BLOCK_NUMBER, serveItemVector } from './items.js';
import { spliceBytes } from './mutations.js';

const client = await createClient([serveItemVector('index 1 of 300')]);
after(() => client.close());
const TRANSACTION = await decodeTransaction(await client.fetchItem(ITEM_BLOCK_NUMBER, 1));
const POSITION = { blockNumber: '0x5', transactionIndex: '0x1' };
const PENDING = { blockNumber: null, transactionIndex: null };

const serveResult = (result: unknown): RequestListener => (_, response) => response.end(JSON.stringify({ result }));

async function requestByHash(endpoint: RequestListener, method = 'eth_getTransactionByHash', hash: string = TRANSACTION.hash): Promise<unknown> {
  const provider = new NuvolaProvider(client, { chainConfig: null, hintUrl: `${await startServer(endpoint)}/secret` });
  return provider.request({ method, params: [hash] });
}

test('the credentials of hintUrl become a header', async () => {
  const url = await startServer((request, response) => serveResult(request.headers.authorization === `Basic ${btoa('a:b@')}` ? POSITION : null)(request, response));
  const provider = new NuvolaProvider(client, { chainConfig: null, hintUrl: url.replace('//', '//a:b%40@') });
  assert.deepEqual(await provider.request({ method: 'eth_getTransactionByHash', params: [TRANSACTION.hash] }), TRANSACTION);
});

test('a missing or invalid hintUrl is named', async () => {
  const call = { method: 'eth_getTransactionReceipt', params: [TRANSACTION.hash] };
  await assert.rejects(new NuvolaProvider(client).request(call), { code: -32601, message: /hintUrl/ });
  for (const hintUrl of ['', 'rpc.example.org', 'ws://127.0.0.1']) assert.throws(() => new NuvolaProvider(client, { hintUrl }), InvalidInputError);
});

test('any reply parses to safe integers or a NoHintError', () => {
  const mutated = spliceBytes(Buffer.from(JSON.stringify({ result: POSITION }))).map((bytes) => Buffer.from(bytes).toString());
  const fields = fc.record({ blockNumber: fc.jsonValue(), transactionIndex: fc.jsonValue(), code: fc.jsonValue() });
  const structured = fc.record({ result: fields, error: fields }, { requiredKeys: [] }).map((reply) => JSON.stringify(reply));
  fc.assert(fc.property(fc.oneof(mutated, structured, fc.json()), (text) => {
    try {
      assert.ok(Object.values(parseHint(text)).every((value: number) => Number.isSafeInteger(value) && value >= 0));
    } catch (error) {
      if (!(error instanceof NoHintError)) throw error;
    }
  }));
});

await describe('a hint', { concurrency: true }, () => {
  test('contributes only the position', async () => {
    const liar = serveResult({ ...POSITION, value: '0xbad', from: `0x${'11'.repeat(20)}`, status: '0x0' });
    assert.deepEqual(await requestByHash(liar), TRANSACTION);
    assert.equal(((await requestByHash(liar, 'eth_getTransactionReceipt')) as { status: string }).status, '0x1');
  });

  test('with the position of another transaction is an error', async () => {
    for (const method of ['eth_getTransactionByHash', 'eth_getTransactionReceipt', 'eth_getRawTransactionByHash']) {
      await assert.rejects(requestByHash(serveResult(POSITION), method, `0x${'ab'.repeat(32)}`), { code: -32603, message: /is not at index 1 / });
    }
  });

  const failures: Record<string, RequestListener> = {
    'is null': serveResult(null),
    'is an error': (_, response) => response.end('{"error":{"code":1,"message":"secret"}}'),
    'is a page': (_, response) => response.end('<html>secret'),
    'is a redirect': (request, response) => {
      if (request.url === '/secret') response.writeHead(307, { Location: '/other' }).end();
      else serveResult(POSITION)(request, response);
    },
    'is too large': serveResult({ ...POSITION, input: 'a'.repeat(4 << 20) }),
    'never arrives': () => undefined,
    'never ends': (_, response) => response.write('{'),
    'has a negative index': serveResult({ ...POSITION, transactionIndex: -1 }),
    'has a number beyond 2^53': serveResult({ ...POSITION, blockNumber: '0xffffffffffffffff' }),
    'stays pending': serveResult(PENDING),
  };
  for (const [name, endpoint] of Object.entries(failures)) {
    test(`that ${name} is a retryable error without the URL`, async () => {
      await assert.rejects(requestByHash(endpoint), { code: -32603, message: /^(?!.*secret)/ });
    });
  }

  test('that is pending, and then names a future block, is awaited', async () => {
    const results = [PENDING, { ...POSITION, blockNumber: '0x8' }, POSITION];
    assert.deepEqual(await requestByHash((request, response) => serveResult(results.shift())(request, response)), TRANSACTION);
  });
});
