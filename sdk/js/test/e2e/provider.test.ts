// The devnet serves the execution-apis chain.
import assert from 'node:assert/strict';
import { readdirSync, readFileSync } from 'node:fs';
import { join } from 'node:path';
import { test } from 'node:test';

import { BrowserProvider, JsonRpcProvider, type Provider } from 'ethers';
import pLimit from 'p-limit';
import { createPublicClient, custom, http, type Transport } from 'viem';

import { NuvolaClient, NuvolaProvider, type ProviderRpcError } from '../../src/index.js';
import { readJson, TESTDATA_DIRECTORY } from '../fixtures.js';
import { type Call, callEndpoint, convertResponse, DEVNET_NETWORK, MANIFEST, type Outcome } from './devnet.js';
import { startHintEndpoint } from './hint-endpoint.js';

const CASES_DIRECTORY = join(TESTDATA_DIRECTORY, 'execution-apis');
const BLOCK_COUNT = 61;
const UNKNOWN_HASH = `0x${'ab'.repeat(32)}`;

const positionsByHash = new Map<string, unknown>();
const provider = new NuvolaProvider(new NuvolaClient(DEVNET_NETWORK, { timeoutMs: 120_000 }), {
  chainConfig: readJson(CASES_DIRECTORY, 'genesis.json'),
  hintUrl: await startHintEndpoint((hash) => positionsByHash.get(hash)),
});

function callProvider(method: string, ...params: unknown[]): Promise<Outcome> {
  return provider.request({ method, params }).then((result) => ({ result }), (error: unknown) => ({ errorCode: (error as ProviderRpcError).code }));
}

async function compareCalls(calls: Call[]): Promise<string> {
  await pLimit(8).map(calls, async (call) => assert.deepEqual({ call, ...(await callProvider(...call)) }, { call, ...(await callEndpoint(...call)) }));
  return `compared ${calls.length} calls`;
}

function listBlockCalls(by: 'Number' | 'Hash', block: unknown, transactionCount = 0, uncleCount = 0): Call[] {
  const listIndexCalls = (item: string, count: number): Call[] =>
    Array.from({ length: count + 1 }, (_, index) => [`eth_get${item}ByBlock${by}AndIndex`, block, `0x${index.toString(16)}`]);
  const methods = [`eth_getHeaderBy${by}`, `eth_getBlockTransactionCountBy${by}`, `eth_getUncleCountByBlock${by}`, 'eth_getBlockReceipts'];
  return [
    ...[...methods, 'debug_getRawHeader', 'debug_getRawBlock', 'debug_getRawReceipts'].map((method): Call => [method, block]),
    [`eth_getBlockBy${by}`, block, true],
    [`eth_getBlockBy${by}`, block, false],
    ['eth_getLogs', by === 'Hash' ? { blockHash: block } : { fromBlock: block, toBlock: block }],
    ...listIndexCalls('Transaction', transactionCount),
    ...listIndexCalls('Uncle', uncleCount),
  ];
}

test('the execution-apis cases pass', async (t) => {
  const names = readdirSync(CASES_DIRECTORY, { recursive: true, encoding: 'utf8' }).filter((name) => name.endsWith('.io'));
  assert.ok(names.length > 0);
  for (const name of names) {
    const [, request = '', response = ''] = readFileSync(join(CASES_DIRECTORY, name), 'utf8').split(/^(?:>>|<<) /m);
    const { method, params = [] } = JSON.parse(request) as { method: string; params?: unknown[] };
    assert.deepEqual({ name, ...(await callProvider(method, ...params)) }, { name, ...convertResponse(JSON.parse(response)) });
  }
  t.diagnostic(`ran ${names.length} cases`);
});

test('every method equals nuvola rpc on every block', async (t) => {
  const calls: Call[] = [['eth_chainId'], ['eth_blockNumber'], ['net_version'], ['net_listening'], ['eth_accounts'], ['eth_syncing']];
  for (let index = 0; index < BLOCK_COUNT; index++) {
    const { result } = await callEndpoint('eth_getBlockByNumber', `0x${index.toString(16)}`, false);
    const { number, hash, transactions, uncles } = result as { number: string; hash: string; transactions: string[]; uncles: string[] };
    calls.push(...listBlockCalls('Number', number, transactions.length, uncles.length), ...listBlockCalls('Hash', hash));
  }
  t.diagnostic(await compareCalls(calls));
});

test('every transaction and receipt by hash equals that of its whole block from nuvola rpc', async (t) => {
  await pLimit(8).map(Array(BLOCK_COUNT).keys(), async (number) => {
    const block = `0x${number.toString(16)}`;
    const { transactions } = (await callEndpoint('eth_getBlockByNumber', block, true)).result as { transactions: { hash: string }[] };
    const receipts = (await callEndpoint('eth_getBlockReceipts', block)).result as unknown[];
    for (const [index, transaction] of transactions.entries()) {
      positionsByHash.set(transaction.hash, transaction);
      assert.deepEqual(await callProvider('eth_getTransactionByHash', transaction.hash), { result: transaction });
      assert.deepEqual(await callProvider('eth_getTransactionReceipt', transaction.hash), { result: receipts[index] });
    }
  });
  assert.ok(positionsByHash.size > BLOCK_COUNT);
  t.diagnostic(`compared ${positionsByHash.size} transactions`);
});

test('fees equal nuvola rpc', async (t) => {
  const blocks = ['earliest', 'latest', 'pending', 'finalized', '0x1', '0x1a', '0x1b', '0x2a', '0x2d', '0x3b', '0x3c', '0x3d', '0x7fffffffffffffff'];
  const calls = blocks.flatMap((block) => ['0x0', '0x1', 3].map((count): Call => ['eth_feeHistory', count, block, []]));
  const otherParameters = [['0x500', 'latest'], ['10', 'latest', null], [1, 'latest', [50]], [-1, 'latest'], [1.5, 'latest'], [1], [1, 'latest', [], 1]];
  t.diagnostic(await compareCalls([...calls, ...otherParameters.map((params): Call => ['eth_feeHistory', ...params]), ['eth_blobBaseFee']]));
});

test('tags, absent blocks and invalid parameters equal nuvola rpc', async (t) => {
  const blocks = [
    'latest', 'earliest', 'safe', 'finalized', 'pending', '0x3d', '0x7fffffffffffffff', '0x8000000000000000', UNKNOWN_HASH, '0x01', '0x', '0X1A', 'Latest', '2', -1, '',
    { blockNumber: '0x3' }, { blockHash: UNKNOWN_HASH }, { blockNumber: '0x3', blockHash: UNKNOWN_HASH },
  ];
  const calls = blocks.flatMap((block) => [...listBlockCalls('Number', block), ...listBlockCalls('Hash', block)]);
  t.diagnostic(await compareCalls([...calls, ['eth_chainId', 1], ['eth_getBlockByNumber', '0x1'], ['eth_getBlockByNumber', '0x1', 'true'], ['eth_call']]));
});

test('log filters equal nuvola rpc', async (t) => {
  const logs = (await callEndpoint('eth_getLogs', { fromBlock: '0x30' })).result as { address: string; topics: string[] }[];
  const bounds = [null, 'latest', 'pending', 'finalized', '0x38', '0x3d'];
  const values = [null, [], [[]], [null, null], [null, null, null, null, null], 1, ['0x12'], [[UNKNOWN_HASH, null]]];
  const filters = [
    ...bounds.flatMap((fromBlock) => bounds.map((toBlock) => ({ fromBlock, toBlock }))),
    ...values.flatMap((value) => [{ address: value }, { topics: value }]),
    ...logs.flatMap(({ address, topics }) => [{ address: address.toUpperCase() }, { topics: topics.map((topic, index) => (index ? [UNKNOWN_HASH, topic] : null)) }]),
  ];
  assert.ok(logs.length > 0);
  t.diagnostic(await compareCalls(filters.map((filter) => ['eth_getLogs', { fromBlock: '0x30', ...filter }])));
});

test('viem gets the same values as from nuvola rpc', async () => {
  const readHistory = (transport: Transport): Promise<unknown[]> => {
    const client = createPublicClient({ transport });
    return Promise.all([
      client.getBlockNumber(), client.getChainId(), client.getBlock({ blockNumber: 45n, includeTransactions: true }),
      client.getTransaction({ blockNumber: 42n, index: 0 }), client.getLogs({ fromBlock: 40n, toBlock: 50n }),
    ]);
  };
  assert.deepEqual(await readHistory(custom(provider)), await readHistory(http(MANIFEST.rpc_url)));
});

test('ethers gets the same values as from nuvola rpc', async () => {
  const readHistory = async (client: Provider): Promise<string> => {
    const block = await client.getBlock(45, true);
    assert.ok(block && block.prefetchedTransactions.length > 0);
    return JSON.stringify([await client.getBlockNumber(), await client.getNetwork(), block, block.prefetchedTransactions, await client.getLogs({ fromBlock: 40, toBlock: 50 })]);
  };
  assert.equal(await readHistory(new BrowserProvider(provider)), await readHistory(new JsonRpcProvider(MANIFEST.rpc_url)));
});
