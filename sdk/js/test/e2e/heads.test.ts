// The devnet produces a block every 2 s.
import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import type * as viemModule from 'viem';

import { waitUntil } from '../fixtures.js';
import { launchChromium, openSdkPage, serveSite } from './chromium.js';
import { callEndpoint, DEVNET_NETWORK, MANIFEST } from './devnet.js';

declare const viem: typeof viemModule;
declare const reportBlock: (number: number, hash: string, sessionRequestCount: number) => void;

const browser = await launchChromium();
const siteUrl = await serveSite({ viem: 'viem' });
after(() => browser.close());

test("viem's watchBlocks leaves the entry nodes, fetches each block once, and outlives its sessions", async (t) => {
  const page = await openSdkPage(browser, siteUrl);
  t.after(() => page.close());
  let entryRequestCount = 0;
  page.on('request', () => entryRequestCount++);
  const blocks: { number: number; hash: string; sessionRequestCount: number; entryRequestCount: number }[] = [];
  await page.exposeFunction('reportBlock', (number: number, hash: string, sessionRequestCount: number) => blocks.push({ number, hash, sessionRequestCount, entryRequestCount }));
  await page.evaluate('import("/viem.js").then((module) => { globalThis.viem = module; globalThis.__name = (value) => value; })');
  await page.evaluate((network) => {
    const client = new nuvola.NuvolaClient(network);
    viem.createPublicClient({ transport: viem.custom(new nuvola.NuvolaProvider(client)), pollingInterval: 200 }).watchBlocks({
      emitMissed: true, onBlock: ({ number, hash }) => reportBlock(Number(number), hash, client.getStats().requestCount.webtransport),
    });
  }, DEVNET_NETWORK);
  // Three blocks are 30 polls. Each block takes a long poll on 3 sessions, and a request for its body with perhaps a hedge.
  await waitUntil(() => {
    const [first, last] = [blocks.at(-4), blocks.at(-1)];
    return first !== undefined && last?.entryRequestCount === first.entryRequestCount && last.sessionRequestCount - first.sessionRequestCount <= 3 * 5;
  });
  t.diagnostic(JSON.stringify(blocks.map((block) => [block.entryRequestCount, block.sessionRequestCount])));

  const saved = await page.evaluate(() => JSON.stringify(localStorage));
  const sessionNodes = MANIFEST.processes.filter(({ role, address }) => role === 'node' && saved.includes(`"${address}\\"`));
  assert.ok(sessionNodes.length >= 3);
  const expectedCount = blocks.length + 3;
  for (const { pid } of sessionNodes) process.kill(pid, 'SIGSTOP');
  await waitUntil(() => blocks.length >= expectedCount).finally(() => sessionNodes.map(({ pid }) => process.kill(pid, 'SIGCONT')));
  for (const [index, { number, hash }] of blocks.slice(0, expectedCount - 1).entries()) {
    const { result } = await callEndpoint('eth_getHeaderByNumber', `0x${number.toString(16)}`);
    assert.deepEqual([number - index, hash], [blocks[0]?.number, (result as { hash: string }).hash]);
  }
  assert.deepEqual(await page.pageErrors(), []);
});

test('a later client reaches the mesh through saved sessions while every entry node is down', async (t) => {
  const page = await openSdkPage(browser, siteUrl);
  t.after(() => page.close());
  const fetchNumber = (transport: 'auto' | 'webtransport'): Promise<number> => page.evaluate(async (input) => {
    const client = new nuvola.NuvolaClient(input.network, { transport: input.transport, timeoutMs: 30_000 });
    return (await client.fetchPiece('block', 5).finally(() => client.close())).number;
  }, { network: DEVNET_NETWORK, transport });
  await fetchNumber('webtransport');
  await page.route('**/v1/**', (route) => route.abort());
  assert.equal(await fetchNumber('auto'), 5);
  await page.clock.setSystemTime(Date.now() + 86_400_000);
  assert.equal(await fetchNumber('auto'), 5);
});

test('a page whose WebTransport is forbidden follows the head over HTTP', async (t) => {
  const page = await openSdkPage(browser, siteUrl);
  t.after(() => page.close());
  await page.evaluate('globalThis.WebTransport = class { constructor() { throw new DOMException("forbidden", "SecurityError"); } }; undefined');
  const numbers = await page.evaluate((network) => new Promise<number[]>((resolve) => {
    const received: number[] = [];
    new nuvola.NuvolaClient(network).subscribeHeads(({ number }) => {
      if (received.push(number) === 3) resolve([...received]);
    });
  }), DEVNET_NETWORK);
  assert.deepEqual(numbers.map((number) => number - (numbers[0] ?? 0)), [0, 1, 2]);
  assert.deepEqual(await page.pageErrors(), []);
});
