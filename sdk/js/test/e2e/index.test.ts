// The devnet produces blocks, and its index starts at block 10.
import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import { createPublicClient, custom } from 'viem';

import { formatQuantity } from '../../src/bytes.js';
import { type AddressBlock, decodeTransaction, decodeTransactions, NuvolaClient, NuvolaProvider, OutsideIndexError, type Receipt } from '../../src/index.js';
import { launchChromium, serveSite } from './chromium.js';
import { callEndpoint, DEVNET_NETWORK } from './devnet.js';

const FIRST = 10;
const LAST = 39;
const client = new NuvolaClient(DEVNET_NETWORK, { timeoutMs: 30_000 });
after(() => client.close());

const RECEIPTS = (await Promise.all(Array.from({ length: LAST - FIRST + 1 }, async (_, offset) => (
  (await callEndpoint('eth_getBlockReceipts', formatQuantity(FIRST + offset))).result as Receipt[]
)))).flat();
const { transactionHash: HASH, from: ADDRESS } = RECEIPTS.find(({ logs }) => logs.length > 0) ?? assert.fail();
/** An address appears in a receipt's JSON only where it touches the transaction. */
const EXPECTED_HASHES = RECEIPTS.filter((receipt) => JSON.stringify(receipt).includes(ADDRESS.slice(2))).map(({ transactionHash }) => transactionHash);

function listHashes(blocks: AddressBlock[]): string[] {
  return blocks.flatMap(({ transactions }) => transactions.map(({ transaction }) => transaction.hash));
}

test('a history equals a scan, or is an error', async () => {
  assert.deepEqual(listHashes((await client.fetchHistory(ADDRESS, FIRST, LAST)).blocks), EXPECTED_HASHES);
  await assert.rejects(client.fetchHistory(ADDRESS, FIRST - 1, LAST), OutsideIndexError);
  await assert.rejects(client.findTransaction(`0x${'11'.repeat(32)}`), OutsideIndexError);
});

test('a search with a stale checkpoint reads only final blocks', async (t) => {
  const staleClient = new NuvolaClient(DEVNET_NETWORK, { timeoutMs: 30_000, now: () => Date.now() + 600_000 });
  t.after(() => staleClient.close());
  const fetchMock = t.mock.method(globalThis, 'fetch');
  await assert.rejects(staleClient.findTransaction(`0x${'11'.repeat(32)}`), /the newest checkpoint is/);
  assert.equal((await decodeTransaction(await staleClient.findTransaction(HASH))).hash, HASH);
  const urls = fetchMock.mock.calls.map((call) => new Request(call.arguments[0]).url);
  const references = urls.flatMap((url) => /\/bucket\/(\w+)/.exec(url)?.[1] ?? []);
  const { size } = await client.fetchCheckpoint();
  assert.ok(references.length > 0);
  for (const reference of new Set(references)) {
    const number = reference.startsWith('0x') ? (await client.fetchPiece('header', reference)).number : Number(reference);
    assert.ok(number < size, `the bucket of block ${number} was requested, expected only blocks below ${size}`);
  }
});

test('a subscription reports the same, and then follows the head', async () => {
  const { number: headNumber } = await client.fetchPiece('header', 'latest');
  const blocks: AddressBlock[] = [];
  await new Promise<void>((resolve) => {
    const unsubscribe = client.subscribeAddress(ADDRESS, (block) => {
      if (blocks.push(block) && block.number <= headNumber) return;
      unsubscribe();
      resolve();
    }, { firstBlock: FIRST });
  });
  assert.deepEqual(blocks.map(({ number }) => number - FIRST), [...blocks.keys()]);
  assert.deepEqual(listHashes(blocks.slice(0, LAST - FIRST + 1)), EXPECTED_HASHES);
});

test('the provider answers by hash without a hint, as nuvola rpc does', async () => {
  const provider = new NuvolaProvider(client);
  for (const method of ['eth_getTransactionByHash', 'eth_getTransactionReceipt', 'eth_getRawTransactionByHash']) {
    assert.deepEqual(await provider.request({ method, params: [HASH] }), (await callEndpoint(method, HASH)).result);
  }
});

test('eth_getLogs reads only the blocks that the index lists', async (t) => {
  const provider = new NuvolaProvider(client);
  const logs = RECEIPTS.flatMap((receipt) => receipt.logs);
  const topic = `0x${ADDRESS.slice(2).padStart(64, '0')}`;
  const { address } = logs[0] ?? assert.fail();
  const queryLogs = (filter: object, first = FIRST): Promise<unknown> => provider.request({
    method: 'eth_getLogs', params: [{ fromBlock: formatQuantity(first), toBlock: formatQuantity(LAST), ...filter }],
  });
  assert.deepEqual(await queryLogs({ address }), logs.filter((log) => log.address === address));
  assert.deepEqual(await queryLogs({ topics: [null, topic] }), logs.filter(({ topics }) => topics[1] === topic));
  const { mock } = t.mock.method(client, 'fetchPiece');
  const idle = { address: `0x${'11'.repeat(20)}` };
  assert.deepEqual(await queryLogs(idle), []);
  assert.deepEqual(new Set(mock.calls.map((call) => call.arguments[1])), new Set([LAST]));
  // A range that starts before the index is scanned.
  assert.deepEqual(await queryLogs(idle, FIRST - 1), []);
  assert.ok(mock.callCount() > LAST - FIRST);
});

test('the client and viem wait for a transaction that lacks confirmations', { timeout: 60_000 }, async () => {
  // The devnet replaces no block with 3 descendants.
  const eager = new NuvolaClient(DEVNET_NETWORK, { confirmations: 3 });
  const block = await eager.fetchPiece('body', 'latest').finally(() => eager.close());
  const [{ hash } = assert.fail()] = await decodeTransactions(block);
  const wallet = createPublicClient({ transport: custom(new NuvolaProvider(client)), pollingInterval: 500 });
  const [piece, receipt] = await Promise.all([client.waitForTransaction(hash), wallet.waitForTransactionReceipt({ hash })]);
  assert.deepEqual([piece.hash, piece.unconfirmed, receipt.blockHash], [block.hash, false, block.hash]);
});

test('the explorer finds a transaction and an address', async (t) => {
  const browser = await launchChromium();
  t.after(() => browser.close());
  const page = await browser.newPage();
  await page.goto(`${await serveSite()}/index.html`);
  await page.getByLabel('Network file').setInputFiles({ name: 'network.json', mimeType: 'application/json', buffer: Buffer.from(JSON.stringify(DEVNET_NETWORK)) });
  const search = async (text: string): Promise<void> => {
    await page.getByLabel('Block number').fill(text);
    await page.getByRole('button', { name: 'Fetch' }).click();
  };
  await search(HASH);
  await page.locator('#transaction').getByText(HASH).waitFor();
  await search(ADDRESS);
  await page.getByText(`The list is complete for blocks ${FIRST} to`).waitFor();
  await page.locator('#transaction-rows a').last().click();
  await page.locator('#transaction').getByText(EXPECTED_HASHES[0] ?? assert.fail()).waitFor();
  assert.deepEqual(await page.pageErrors(), []);
});
