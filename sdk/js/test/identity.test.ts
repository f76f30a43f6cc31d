import assert from 'node:assert/strict';
import { test } from 'node:test';

import { splitBody } from '../src/decode/block.js';
import { NoSuchIndexError, NuvolaClient, NuvolaProvider, UnavailableError } from '../src/index.js';
import { decodeHeader } from '../src/verify/header.js';
import { loadMainnetBlocks, NEEDS_TESTDATA, NETWORK, startServer } from './fixtures.js';

const MAINNET_HASH = '0xd4e56740f876aef8c010b86a40d5f56745a118d0906a34e69aec8c0db1cb8fa3';
const PRIVATE_HASH = `0x${'1'.repeat(64)}`;
const entryUrl = await startServer((_, response) => response.writeHead(504).end());

interface Case {
  genesisHash?: string;
  /** Whether the newest block has transactions, which are signed for chain ID 1. */
  hasTransactions?: boolean;
  chainId: number;
  expectedError?: RegExp;
}

const CASES: Record<string, Case> = {
  'a public ID on a private ledger': { genesisHash: PRIVATE_HASH, chainId: 1, expectedError: /genesis hash 0xd4e5.*ledger's is 0x1111/ },
  'a private ID on a public ledger': { genesisHash: MAINNET_HASH, chainId: 7, expectedError: /is that of chain ID 1$/ },
  'the ID of another private ledger': { genesisHash: PRIVATE_HASH, hasTransactions: true, chainId: 7, expectedError: /chain ID 1, expected 7/ },
  'a public ID without evidence': { chainId: 1, expectedError: /no block 0/ },
  'a public ledger': { genesisHash: MAINNET_HASH, chainId: 1 },
  'a matching ID without block 0': { hasTransactions: true, chainId: 1 },
  'a private ledger that reuses a public ID': { genesisHash: PRIVATE_HASH, hasTransactions: true, chainId: 1 },
  'the private ID of the network file': { genesisHash: PRIVATE_HASH, chainId: 1337 },
  'a wrong private ID of the network file': { genesisHash: PRIVATE_HASH, hasTransactions: true, chainId: 1337, expectedError: /chain ID 1, expected 1337/ },
};

for (const [name, { genesisHash, hasTransactions, chainId, expectedError }] of Object.entries(CASES)) {
  test(`the provider ${expectedError ? 'refuses' : 'serves'} ${name}`, NEEDS_TESTDATA, async (t) => {
    const client = new NuvolaClient({ ...NETWORK, entry_urls: [entryUrl], chain_config: { chainId: 1337 } });
    const head = loadMainnetBlocks().find(({ header }) => Number(decodeHeader(header).number) > 15_000_000);
    const transactions = hasTransactions && head ? splitBody(head).transactions : [];
    t.mock.method(client, 'fetchItem', (_: number, index: number) => {
      const transaction = transactions[index];
      return transaction ? Promise.resolve({ item: { transaction } }) : Promise.reject(new NoSuchIndexError('absent'));
    });
    t.mock.method(client, 'fetchPiece', (kind: string, reference: unknown) => {
      assert.equal(kind, 'header');
      if (reference === 'latest') return Promise.resolve({ number: 20 });
      return genesisHash ? Promise.resolve({ hash: genesisHash }) : Promise.reject(new UnavailableError('no block 0'));
    });
    const events: unknown[] = [];
    const provider = new NuvolaProvider(client, { chainConfig: { chainId } }).on('connect', (event) => events.push(event));
    await provider.request({ method: 'eth_accounts' });
    const version = provider.request({ method: 'net_version' });
    if (expectedError) await assert.rejects(version, expectedError);
    else assert.equal(await version, String(chainId));
    assert.equal(events.length, expectedError ? 0 : 1);
  });
}

test("without the blocks for a comparison, the provider serves only the network file's private ID, and only while the mesh answers", async (t) => {
  const client = new NuvolaClient({ ...NETWORK, entry_urls: [entryUrl], chain_config: { chainId: 1337 } });
  const rejectFetch = (): Promise<never> => Promise.reject(new UnavailableError('no such piece'));
  const requestVersion = (chainId: number): Promise<unknown> => new NuvolaProvider(client, { chainConfig: { chainId } }).request({ method: 'net_version' });
  t.mock.method(client, 'fetchPiece', rejectFetch);
  t.mock.method(client, 'fetchItem', rejectFetch);
  const { mock } = t.mock.method(client, 'fetchCheckpoint', () => Promise.resolve({ size: 100 }));
  assert.equal(await requestVersion(1337), '1337');
  for (const chainId of [1, 7]) await assert.rejects(requestVersion(chainId), /no such piece/);
  mock.mockImplementation(rejectFetch);
  await assert.rejects(requestVersion(1337), /no such piece/);
});
