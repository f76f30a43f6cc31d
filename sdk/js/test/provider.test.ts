import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate } from 'node:timers/promises';

import { InvalidInputError, NuvolaClient, NuvolaProvider } from '../src/index.js';
import { loadMainnetBlocks, NEEDS_TESTDATA, NETWORK, PACKAGE_DIRECTORY, readJson, startServer } from './fixtures.js';

const entryUrl = await startServer((_, response) => response.writeHead(504).end());
const client = new NuvolaClient({ ...NETWORK, entry_urls: [entryUrl] }, { timeoutMs: 100 });

test('the provider refuses the chain configs that Go refuses', () => {
  const { base, valid, invalid } = readJson(PACKAGE_DIRECTORY, '../../internal/jsonrpc/ethjson/testdata/chain-configs.json') as
    Record<'base' | 'valid' | 'invalid', Record<string, object>>;
  const createProvider = (overrides: object): NuvolaProvider => new NuvolaProvider(client, { chainConfig: { ...base, ...overrides } });
  for (const [name, overrides] of Object.entries(valid)) assert.doesNotThrow(() => createProvider(overrides), name);
  for (const [name, overrides] of Object.entries(invalid)) assert.throws(() => createProvider(overrides), InvalidInputError, name);
});

test('a block number above 2^63 - 1 is an invalid parameter', async () => {
  const provider = new NuvolaProvider(client);
  for (const number of ['0x8000000000000000', '0xffffffffffffffff']) {
    await assert.rejects(provider.request({ method: 'eth_getBlockByNumber', params: [number, false] }), { code: -32602 });
    await assert.rejects(provider.request({ method: 'eth_getBlockReceipts', params: [{ blockNumber: number }] }), { code: -32602 });
    await assert.rejects(provider.request({ method: 'eth_getLogs', params: [{ fromBlock: '0x0', toBlock: number }] }), { code: -32602 });
  }
});

test('long log queries finish in order instead of all holding partial results, and a short one passes them', NEEDS_TESTDATA, async (t) => {
  const [block] = loadMainnetBlocks();
  let scannedCount = 0;
  t.mock.method(client, 'fetchPiece', async (_: string, reference: unknown) => {
    if (typeof reference === 'number') scannedCount++;
    return setImmediate({ ...block, number: 1000 });
  });
  const provider = new NuvolaProvider(client);
  // All numbers have the same header, so each query ends by reporting a reorganization.
  const countScansUntilEnd = async (toBlock: string): Promise<number> => {
    const topics = [1, 2, 3, 4].map((digit) => `0x${String(digit).repeat(64)}`);
    await assert.rejects(provider.request({ method: 'eth_getLogs', params: [{ fromBlock: '0x1', toBlock, topics }] }), /reorganized/);
    return scannedCount;
  };
  const counts = await Promise.all([...Array<string>(10).fill('0x100'), '0x2'].map(countScansUntilEnd));
  assert.deepEqual(counts.map((count) => Math.floor(count / 0x100)), [1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 0]);
});
