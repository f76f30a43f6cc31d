// Measures fetches from Chromium against the devnet in NUVOLA_DEVNET, which must
// run with `--link reference`. Latency counts from the scheduled time, and a failed
// or wrong result counts as infinitely slow.
import { randomInt } from 'node:crypto';
import { parseArgs } from 'node:util';

import pLimit from 'p-limit';
import type { Page } from 'playwright-core';

import type { Kind, NuvolaClient } from '../src/index.js';
import { parseChoice, parseInteger } from '../src/network.js';
import { launchChromium, openSdkPage, serveSite } from '../test/e2e/chromium.js';
import { callEndpoint, DEVNET_NETWORK, MANIFEST } from '../test/e2e/devnet.js';
import { startTcpRelay, startUdpRelay } from './link.js';

/** The client of a page from `openClientPage`. */
declare const client: NuvolaClient;

const REQUEST_INTERVAL_MS = 100;
const CONCURRENT_PAGE_COUNT = 4;
const KIND_MIX = (['header', 'body', 'receipts'] as const).flatMap((kind) => Array<Kind>({ header: 5, body: 2, receipts: 3 }[kind]).fill(kind));

interface Sample {
  number: number;
  hash: string | undefined;
  latencyMs: number;
}

const { values: flags } = parseArgs({
  options: {
    transport: { type: 'string', default: 'auto' },
    count: { type: 'string', default: '300' },
    'paused-percent': { type: 'string', default: '30' },
    /** Each request is the first of a new page, without connections or compiled code. */
    cold: { type: 'boolean', default: false },
  },
});
const transport = parseChoice('--transport', flags.transport, ['auto', 'http', 'webtransport']);
const count = parseInteger('--count', Number(flags.count), 1);
const pausedPercent = parseInteger('--paused-percent', Number(flags['paused-percent']), 0, 100);

const nodes = MANIFEST.processes.filter(({ role }) => role === 'node');
const relayAddresses = Object.fromEntries(await Promise.all(nodes.map(async ({ address }) => [address, await startUdpRelay(address)] as const)));
const network = { ...DEVNET_NETWORK, entry_urls: await Promise.all(DEVNET_NETWORK.entry_urls.map(startTcpRelay)) };
const blockCount = Number((await callEndpoint('eth_blockNumber')).result) + 1;
// The reference mix: 75% of the blocks are Zipf by age, and the rest uniform.
const requests = Array.from({ length: count }, (_, index) => ({
  kind: KIND_MIX[randomInt(KIND_MIX.length)] ?? 'header',
  number: Math.random() < 0.75 ? blockCount - Math.floor(blockCount ** Math.random()) : randomInt(blockCount),
  offsetMs: flags.cold ? 0 : index * REQUEST_INTERVAL_MS,
}));
const pausedNodes = Array.from({ length: (nodes.length * pausedPercent) / 100 }, () => nodes.splice(randomInt(nodes.length), 1)).flat();
const siteUrl = await serveSite();
const browser = await launchChromium();

function signalNodes(signal: 'SIGSTOP' | 'SIGCONT'): void {
  for (const { pid } of pausedNodes) process.kill(pid, signal);
}

async function openClientPage(): Promise<Page> {
  const page = await openSdkPage(browser, siteUrl);
  await page.evaluate(`
    globalThis.WebTransport = class extends WebTransport {
      constructor(url, options) { super(Object.assign(new URL(url), { host: ${JSON.stringify(relayAddresses)}[new URL(url).host] }), options); }
    };
    globalThis.client = new nuvola.NuvolaClient(${JSON.stringify(network)}, { transport: '${transport}' });
    undefined`);
  return page;
}

function sendRequests(page: Page, schedule: typeof requests): Promise<Sample[]> {
  return page.evaluate((scheduled) => {
    const startTime = performance.now();
    return Promise.all(scheduled.map(async ({ kind, number, offsetMs }) => {
      await new Promise((resolve) => setTimeout(resolve, offsetMs));
      const piece = await client.fetchPiece(kind, number).catch(() => undefined);
      return { number, hash: piece?.hash, latencyMs: performance.now() - startTime - offsetMs };
    }));
  }, schedule);
}

async function measureColdClients(): Promise<Sample[]> {
  signalNodes('SIGSTOP');
  const samples = await pLimit(CONCURRENT_PAGE_COUNT).map(requests, async (request) => {
    const page = await openClientPage();
    return sendRequests(page, [request]).finally(() => page.close());
  });
  return samples.flat();
}

/** The nodes pause after the client has chosen its peers, and the requests start at that moment. */
async function measureWarmClient(): Promise<Sample[]> {
  const page = await openClientPage();
  await sendRequests(page, [0, 2000].map((offsetMs) => ({ kind: 'block', number: 0, offsetMs })));
  signalNodes('SIGSTOP');
  const samples = await sendRequests(page, requests);
  console.log(JSON.stringify(await page.evaluate(() => client.getStats())));
  return samples;
}

process.on('exit', () => signalNodes('SIGCONT'));
const samples = await (flags.cold ? measureColdClients() : measureWarmClient());
signalNodes('SIGCONT');
await browser.close();

const latencies = await pLimit(16).map(samples, async ({ number, hash, latencyMs }) => {
  const expected = (await callEndpoint('eth_getHeaderByNumber', `0x${number.toString(16)}`)).result as { hash: string };
  return hash === expected.hash ? Math.round(latencyMs) : Infinity;
});
latencies.sort((a, b) => a - b);
const quantiles = Object.entries({ min: 1 / count, p50: 0.5, p99: 0.99, max: 1 }).map(([name, fraction]) => `${name} ${latencies[Math.ceil(fraction * count) - 1] ?? NaN} ms`);
console.log(`${transport}, ${flags.cold ? 'cold' : 'warm'}, ${pausedNodes.length} paused: ${count} requests, ${latencies.filter((latency) => latency === Infinity).length} failed, ${quantiles.join(', ')}`);
