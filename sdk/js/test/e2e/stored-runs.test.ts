// The devnet has 520 blocks, of which the first 512 are in stored runs.
import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import { RLP } from '@ethereumjs/rlp';

import {
  type AddressBlock, type Hex, NotFoundError, NuvolaClient, NuvolaProvider, OutsideIndexError, type Receipt,
  UnavailableError,
} from '../../src/index.js';
import { startServer } from '../fixtures.js';
import { launchChromium, openSdkPage, serveSite } from './chromium.js';
import { callEndpoint, DEVNET_NETWORK } from './devnet.js';

const LAST = 519;
const UNKNOWN_HASH = `0x${'11'.repeat(32)}`;
/** An address, and its transactions by a scan of all blocks. The first is in a block that has no run of its own. */
const ADDRESS = process.env.NUVOLA_ADDRESS ?? assert.fail('NUVOLA_ADDRESS is not set');
const EXPECTED_HASHES = process.env.NUVOLA_HASHES?.split(',') ?? assert.fail('NUVOLA_HASHES is not set');
const RECEIPTS = await Promise.all(EXPECTED_HASHES.map(async (hash) => (
  (await callEndpoint('eth_getTransactionReceipt', hash)).result as Receipt
)));
const { transactionHash: HASH, blockNumber } = RECEIPTS[0] ?? assert.fail();

function createClient(entryUrls = DEVNET_NETWORK.entry_urls, timeoutMs = 30_000): NuvolaClient {
  const client = new NuvolaClient({ ...DEVNET_NETWORK, entry_urls: entryUrls }, { timeoutMs });
  after(() => client.close());
  return client;
}

function listHashes(blocks: AddressBlock[]): string[] {
  return blocks.flatMap(({ transactions }) => transactions.map(({ transaction }) => transaction.hash));
}

async function listHistory(client: NuvolaClient, first = 0): Promise<string[]> {
  return listHashes((await client.fetchHistory(ADDRESS, first)).blocks);
}

test('a history and a lookup equal a scan', async () => {
  const client = createClient();
  assert.deepEqual(await listHistory(client), EXPECTED_HASHES);
  assert.equal((await client.findTransaction(HASH)).number, Number(blockNumber));
  assert.equal((await client.waitForTransaction(HASH)).number, Number(blockNumber));
  await assert.rejects(client.findTransaction(UNKNOWN_HASH), NotFoundError);
  assert.equal(client.getStats().rejectedCount, 0);
});

test('the provider answers by hash, and finds old logs, as nuvola rpc does', async () => {
  const provider = new NuvolaProvider(createClient());
  const topic: Hex = `0x${ADDRESS.slice(2).padStart(64, '0')}`;
  const allLogs = RECEIPTS.flatMap((receipt) => receipt.logs);
  const position = Math.max(...allLogs.map(({ topics }) => topics.indexOf(topic)));
  const filter = { fromBlock: '0x0', ...(position < 0 ? { address: ADDRESS } : { topics: [...Array<null>(position).fill(null), topic] }) };
  const logs = allLogs.filter(({ address, topics }) => (position < 0 ? address === ADDRESS : topics[position] === topic));
  assert.ok(logs.length > 0);
  assert.deepEqual(await callEndpoint('eth_getLogs', filter), { result: logs });
  assert.deepEqual(await provider.request({ method: 'eth_getLogs', params: [filter] }), logs);
  for (const hash of [HASH, UNKNOWN_HASH]) {
    const method = 'eth_getTransactionReceipt';
    assert.deepEqual({ result: await provider.request({ method, params: [hash] }) }, await callEndpoint(method, hash));
  }
});

test('a subscription catches up through stored runs', async () => {
  const blocks: AddressBlock[] = [];
  await new Promise((resolve, reject) => {
    const onBlock = (block: AddressBlock): unknown => blocks.push(block) && block.number === LAST && resolve(undefined);
    createClient().subscribeAddress(ADDRESS, onBlock, { firstBlock: 0, onError: reject });
  });
  assert.deepEqual([blocks[0]?.number, listHashes(blocks)], [0, EXPECTED_HASHES]);
});

/** Changes the status and the payload of the response for a path, or returns undefined. */
type Fault = (path: string, payload: Uint8Array) => [status: number, payload: Uint8Array] | undefined;

function startFaultyGateway(entryUrl: string, fault: Fault): Promise<string> {
  return startServer(({ url = '' }, response) => void (async () => {
    const honest = await fetch(entryUrl + url);
    const body = new Uint8Array(await honest.arrayBuffer());
    const [envelope, payload] = /^\/v1\/(runs|page)\//.test(url) && honest.status === 200 ? RLP.decode(body) : [];
    const changed = payload instanceof Uint8Array ? fault(url, payload) : undefined;
    const headers = [...honest.headers].filter(([name]) => name !== 'content-length');
    response.writeHead(changed?.[0] ?? honest.status, Object.fromEntries(headers));
    response.end(changed ? RLP.encode([envelope, changed[1]]) : body);
  })().catch(() => response.destroy()));
}

const flipLastBit = (payload: Uint8Array): Uint8Array => payload.map((byte, index) => byte ^ Number(index === payload.length - 1));
const FAULTS: Record<string, Fault> = {
  'forges buckets': (path, payload) => (path.startsWith('/v1/page/') ? [200, flipLastBit(payload)] : undefined),
  'forges roots': (path, payload) => (path.startsWith('/v1/runs/') ? [200, flipLastBit(payload)] : undefined),
  'omits runs': (path) => (path.startsWith('/v1/runs/') ? [200, RLP.encode([])] : undefined),
  'withholds a page': (path) => (path.startsWith('/v1/page/8/0/') ? [404, new Uint8Array()] : undefined),
};

for (const [name, fault] of Object.entries(FAULTS)) {
  test(`a gateway that ${name} cannot shorten a history`, async () => {
    const [firstUrl = '', ...otherUrls] = DEVNET_NETWORK.entry_urls;
    const faultyUrl = await startFaultyGateway(firstUrl, fault);
    assert.deepEqual(await listHistory(createClient([faultyUrl, ...otherUrls])), EXPECTED_HASHES);
    await assert.rejects(listHistory(createClient([faultyUrl], 2000)), name === 'omits runs' ? OutsideIndexError : UnavailableError);
    // Without stored runs, a lookup first searches 512 single blocks, which takes seconds.
    if (name.endsWith('buckets')) await assert.rejects(createClient([faultyUrl], 2000).findTransaction(HASH), UnavailableError);
  });
}

test('the runs of single blocks replace a lost page', async () => {
  const losePages: Fault = (path) => (path.startsWith('/v1/page/') ? [404, new Uint8Array()] : undefined);
  const client = createClient([await startFaultyGateway(DEVNET_NETWORK.entry_urls[0] ?? '', losePages)]);
  const first = Math.min(Number(RECEIPTS.at(-1)?.blockNumber), 511);
  const expected = RECEIPTS.filter((receipt) => Number(receipt.blockNumber) >= first);
  assert.deepEqual(await listHistory(client, first), expected.map(({ transactionHash }) => transactionHash));
});

test('Chromium reads stored runs over WebTransport, and the explorer lists the whole history', async (t) => {
  const browser = await launchChromium();
  t.after(() => browser.close());
  const siteUrl = await serveSite();
  const page = await openSdkPage(browser, siteUrl);
  const hashes = await page.evaluate(async ({ network, address }) => {
    const { blocks } = await new nuvola.NuvolaClient(network, { transport: 'webtransport', timeoutMs: 30_000 }).fetchHistory(address, 0);
    return blocks.flatMap(({ transactions }) => transactions.map(({ transaction }) => transaction.hash));
  }, { network: DEVNET_NETWORK, address: ADDRESS });
  assert.deepEqual(hashes, EXPECTED_HASHES);

  await page.goto(`${siteUrl}/index.html`);
  const buffer = Buffer.from(JSON.stringify(DEVNET_NETWORK));
  await page.getByLabel('Network file').setInputFiles({ name: 'network.json', mimeType: 'application/json', buffer });
  await page.getByLabel('Block number').fill(ADDRESS);
  await page.getByRole('button', { name: 'Fetch' }).click();
  await page.getByText(`The list is complete for blocks 0 to ${LAST}`).waitFor();
  assert.equal(await page.locator('#transaction-rows tr').count(), EXPECTED_HASHES.length);
  assert.deepEqual(await page.pageErrors(), []);
});
