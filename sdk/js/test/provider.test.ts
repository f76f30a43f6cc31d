import assert from 'node:assert/strict';
import { test } from 'node:test';

import { InvalidInputError, NuvolaClient, NuvolaProvider } from '../src/index.js';
import { NETWORK, PACKAGE_DIRECTORY, readJson, startServer } from './fixtures.js';

const entryUrl = await startServer((_, response) => response.writeHead(504).end());
const client = new NuvolaClient({ ...NETWORK, entry_urls: [entryUrl] }, { timeoutMs: 100 });

test('the provider refuses the chain configs that Go refuses', () => {
  const { base, valid, invalid } = readJson(PACKAGE_DIRECTORY, '../../internal/ethjson/testdata/chain-configs.json') as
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
