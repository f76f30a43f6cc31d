import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import type { Page } from 'playwright-core';

import type { ClientOptions, Stats } from '../../src/index.js';
import { getReply, getVector, NETWORK, startServer } from '../fixtures.js';
import { launchChromium, openSdkPage, serveSite } from './chromium.js';
import { type Call, callEndpoint, DEVNET_NETWORK } from './devnet.js';

/** Gateways that forge their replies on both transports, and refer browsers to themselves. */
const FORGER_URLS = process.env.NUVOLA_FORGER_URLS?.split(',') ?? assert.fail('NUVOLA_FORGER_URLS is not set');

const browser = await launchChromium();
const siteUrl = await serveSite({ session: 'src/mesh/session.ts', connection: 'src/mesh/connection.ts', directory: 'src/mesh/directory.ts' });
after(() => browser.close());

/** Makes the calls concurrently, on a new client in a new page. A failed call yields its message. */
async function callInBrowser(entryUrls: string[], options: ClientOptions, calls: Call[], setupScript = ''): Promise<{ results: unknown[]; stats: Stats }> {
  const page = await openSdkPage(browser, siteUrl);
  await page.evaluate(setupScript);
  const outcome = await page.evaluate(async (input) => {
    const client = new nuvola.NuvolaClient(input.network, { timeoutMs: 30_000, ...input.options });
    Object.assign(globalThis, { client }); // For the functions of `setupScript`.
    const provider = new nuvola.NuvolaProvider(client);
    const results = await Promise.all(input.calls.map(([method, ...params]) => provider.request({ method, params }).catch(String)));
    client.close();
    return { results, stats: client.getStats() };
  }, { network: { ...DEVNET_NETWORK, entry_urls: entryUrls }, options, calls });
  assert.deepEqual(await page.pageErrors(), []);
  await page.close();
  return outcome;
}

async function assertResults(calls: Call[], results: unknown[]): Promise<void> {
  for (const [index, call] of calls.entries()) assert.deepEqual({ result: results[index] }, await callEndpoint(...call), JSON.stringify(call));
}

function listBlockCalls(blockCount: number): Call[] {
  return Array.from({ length: blockCount }, (_, index) => `0x${(index + 1).toString(16)}`).flatMap((block): Call[] => [
    ['eth_getHeaderByNumber', block], ['eth_getBlockByNumber', block, true], ['debug_getRawReceipts', block], ['eth_getBlockReceipts', block],
  ]);
}

for (const [transport, otherTransport] of [['http', 'webtransport'], ['webtransport', 'http']] as const) {
  test(`${transport}: results equal those of nuvola rpc`, async () => {
    const { hash } = (await callEndpoint('eth_getHeaderByNumber', '0x2')).result as { hash: string };
    const calls = listBlockCalls(30);
    calls.push(['eth_blockNumber'], ['eth_getBlockReceipts', hash], ['eth_getHeaderByNumber', '0xfffff'], ['eth_getHeaderByHash', `0x${'ab'.repeat(32)}`]);
    const { results, stats } = await callInBrowser(DEVNET_NETWORK.entry_urls, { transport }, calls);
    await assertResults(calls, results);
    assert.deepEqual([stats.requestCount[otherTransport], stats.rejectedCount, stats.failedHandshakeCount], [0, 0, 0]);
  });

  test(`${transport}: forgers alone yield no result`, async () => {
    const { results, stats } = await callInBrowser(FORGER_URLS, { transport, timeoutMs: 10_000 }, [['eth_getBlockReceipts', '0x1']]);
    assert.match(String(results[0]), /unavailable/);
    assert.equal(stats.rejectedCount, FORGER_URLS.length);
  });

  test(`${transport}: one honest entry node among forgers suffices`, async () => {
    const calls = listBlockCalls(10);
    const [honestUrl = assert.fail()] = DEVNET_NETWORK.entry_urls;
    // An honest node that answers first could serve all calls before any forger is asked.
    const delayHonestNode = `{
      const sendRequest = fetch;
      globalThis.fetch = async (url, options) => {
        while (url.startsWith(${JSON.stringify(honestUrl)}) && client.getStats().rejectedCount === 0) await new Promise((resolve) => setTimeout(resolve, 20));
        return sendRequest(url, options);
      };
    } undefined`;
    const { results, stats } = await callInBrowser([...FORGER_URLS, honestUrl], { transport }, calls, delayHonestNode);
    await assertResults(calls, results);
    assert.ok(stats.rejectedCount > 0);
  });
}

test('failed handshakes are bounded, and the client falls back to HTTP', async () => {
  const replaceHashes = `globalThis.WebTransport = class extends WebTransport {
    constructor(url) { super(url, { serverCertificateHashes: [{ algorithm: 'sha-256', value: new Uint8Array(32) }] }); }
  }; undefined`;
  const calls = [...listBlockCalls(30), ['eth_getHeaderByHash', `0x${'cd'.repeat(32)}`] satisfies Call];
  const { results, stats } = await callInBrowser(DEVNET_NETWORK.entry_urls, {}, calls, replaceHashes);
  await assertResults(calls, results);
  assert.ok(stats.openedSessionCount === 0 && stats.failedHandshakeCount >= 1 && stats.failedHandshakeCount <= 4, JSON.stringify(stats));
});

test('a client moves to WebTransport and replaces old sessions without a failed fetch', { timeout: 120_000 }, async () => {
  const page = await openSdkPage(browser, siteUrl);
  const stats = await page.evaluate(async (network) => {
    const client = new nuvola.NuvolaClient(network, { timeoutMs: 30_000 });
    while (client.getStats().openedSessionCount < 3) await client.fetchPiece('block', 1);
    const readClock = performance.now.bind(performance);
    performance.now = () => readClock() + 31 * 60_000;
    while (client.getStats().openedSessionCount < 6) await client.fetchPiece('block', 1);
    await client.fetchPiece('block', 1);
    return client.getStats();
  }, DEVNET_NETWORK);
  assert.ok(stats.openedSessionCount === 6 && stats.requestCount.webtransport > 0, JSON.stringify(stats));
  assert.deepEqual(await page.pageErrors(), []);
});

test('a session queues requests beyond the stream limit of its node', async () => {
  const page = await openSdkPage(browser, siteUrl);
  const outcomes = await page.evaluate(`(async () => {
    const [{ Session }, { createHttpConnection }, { fetchReferrals }] = await Promise.all(['session', 'connection', 'directory'].map((name) => import('/' + name + '.js')));
    const [referral] = await fetchReferrals(createHttpConnection(${JSON.stringify(DEVNET_NETWORK.entry_urls[0])}), AbortSignal.timeout(60000));
    const session = await Session.open(referral);
    const sendRequest = () => session.sendRequest({ path: '/v1/header/1', sizeLimit: 65536, signal: AbortSignal.timeout(60000) })
      .then(({ status, body }) => body.peekBytes().then(() => status)).catch((error) => error.name === 'TimeoutError' ? 'timeout' : 'rejected');
    const statuses = await Promise.all(Array.from({ length: 400 }, sendRequest));
    session.close();
    return [...new Set(statuses), await sendRequest()];
  })()`);
  assert.deepEqual(outcomes, [200, 'rejected']);
});

async function exploreBlock(network: object, reference: string): Promise<Page> {
  const page = await browser.newPage();
  await page.goto(`${siteUrl}/index.html`);
  await page.getByLabel('Network file').setInputFiles({ name: 'network.json', mimeType: 'application/json', buffer: Buffer.from(JSON.stringify(network)) });
  await page.getByLabel('Block number').fill(reference);
  await page.getByRole('button', { name: 'Fetch' }).click();
  return page;
}

test('the explorer shows a block, its checks, its peers and its copies', async () => {
  const page = await exploreBlock(DEVNET_NETWORK, '5');
  await page.getByText('The whole ID space').waitFor();
  const { hash } = (await callEndpoint('eth_getHeaderByNumber', '0x5')).result as { hash: string };
  assert.ok((await page.locator('#block').innerText()).includes(hash));
  assert.equal(await page.locator('#checks li').count(), 5);
  assert.ok((await page.locator('td.verified').count()) >= 1);
  assert.ok((await page.locator('figure:first-of-type .held').count()) >= 8);
});

test('the explorer shows markup from a peer as text', async () => {
  const markup = '<img src=x>';
  const entryUrl = await startServer(({ url = '' }, response) => {
    if (url.startsWith('/v1/block/')) response.writeHead(200, { 'Access-Control-Allow-Origin': '*', 'Content-Type': 'application/vnd.nuvola.reply' }).end(getReply('block by hash'));
    else response.writeHead(200, { 'Access-Control-Allow-Origin': '*', 'Content-Type': 'application/json' }).end(JSON.stringify([{ node_id: markup }]));
  });
  const page = await exploreBlock({ ...NETWORK, entry_urls: [entryUrl] }, getVector('block by hash').reference);
  await page.getByText(markup).waitFor();
  assert.equal(await page.locator('img').count(), 0);
});

test("the explorer lists transactions and opens one, at a phone's width and after a reload", async () => {
  let number = 0;
  let receipts: Record<'transactionHash' | 'from' | 'status', string>[] = [];
  while (receipts.length < 2) receipts = (await callEndpoint('eth_getBlockReceipts', `0x${(++number).toString(16)}`)).result as typeof receipts;
  const page = await exploreBlock(DEVNET_NETWORK, String(number));
  await page.setViewportSize({ width: 320, height: 640 });
  const assertFitsWidth = async (): Promise<void> => assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 320);
  const { transactionHash, from, status } = receipts[1] ?? assert.fail();
  const statusText = status === '0x1' ? 'success' : 'failed';
  const row = page.locator('#transaction-rows tr').nth(1);
  assert.equal(await row.locator('.sender span').getAttribute('title'), from);
  assert.equal(await row.locator('.status').innerText(), statusText);
  await assertFitsWidth();
  for (const navigate of [() => row.getByRole('link').click(), () => page.reload()]) {
    await navigate();
    await page.locator('#transaction').waitFor();
    assert.match(await page.locator('#transaction').innerText(), new RegExp(`${transactionHash}.*${statusText}.*${from}`, 's'));
    await assertFitsWidth();
  }
  await page.goBack();
  await row.waitFor();
  await page.goto(`${siteUrl}/index.html#block=${encodeURIComponent('<img src=x>')}`);
  await page.locator('#status').getByText('<img src=x>').waitFor();
  assert.deepEqual([await page.locator('img').count(), await page.pageErrors()], [0, []]);
});
