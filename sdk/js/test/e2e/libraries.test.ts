// The devnet produces blocks, and has more than the provider's log queries may cover.
import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { after, describe, test } from 'node:test';
import { promisify } from 'node:util';

import { BrowserProvider, type JsonRpcApiProvider, JsonRpcProvider, type Log } from 'ethers';
import { createPublicClient, custom, fallback, http, type Transport, webSocket } from 'viem';

import { NuvolaClient, NuvolaProvider } from '../../src/index.js';
import { startServer } from '../fixtures.js';
import { callEndpoint, DEVNET_NETWORK, MANIFEST } from './devnet.js';

/** The handler of `nuvola rpc`, with more blocks than its log queries may cover, and no available body. */
const HEADER_ONLY_RPC_URL = process.env.NUVOLA_HEADER_ONLY_RPC_URL ?? assert.fail('NUVOLA_HEADER_ONLY_RPC_URL is not set');
const POLLING_INTERVAL_MS = 200;
const SUBSCRIPTION_OPTIONS = { timeout: 60_000 };

const client = new NuvolaClient(DEVNET_NETWORK, { timeoutMs: 30_000 });
const unavailableClient = new NuvolaClient({ ...DEVNET_NETWORK, entry_urls: [await startServer((_, response) => response.writeHead(504).end())] }, { timeoutMs: 100 });
after(() => client.close());

interface Target {
  /** `onRequest` is called for each request that viem sends. */
  createTransport: (ledger: 'live' | 'long' | 'unavailable', onRequest?: () => void) => Transport;
  createEthersProvider: () => JsonRpcApiProvider;
}

const TARGETS: Record<string, Target> = {
  NuvolaProvider: {
    createTransport: (ledger, onRequest) => custom({
      request: (call: { method: string }) => {
        onRequest?.();
        return new NuvolaProvider(ledger === 'unavailable' ? unavailableClient : client).request(call);
      },
    }),
    createEthersProvider: () => new BrowserProvider(new NuvolaProvider(client), undefined, { pollingInterval: POLLING_INTERVAL_MS }),
  },
  'nuvola rpc': {
    createTransport: (ledger, onRequest) => http(ledger === 'live' ? MANIFEST.rpc_url : HEADER_ONLY_RPC_URL, { onFetchRequest: onRequest }),
    createEthersProvider: () => new JsonRpcProvider(MANIFEST.rpc_url, undefined, { pollingInterval: POLLING_INTERVAL_MS }),
  },
};

/** Collects events until a third block begins, and requires exactly the logs of the blocks before it. */
async function assertEvents(subscribe: (emit: (blockNumber: number, logIndex: number) => void) => unknown): Promise<void> {
  const events: [number, number][] = [];
  const endNumber = await new Promise<number>((resolve) => subscribe((blockNumber, logIndex) => {
    events.push([blockNumber, logIndex]);
    if (new Set(events.map(([number]) => number)).size === 3) resolve(blockNumber);
  }));
  const { result } = await callEndpoint('eth_getLogs', { fromBlock: `0x${(events[0]?.[0] ?? 0).toString(16)}`, toBlock: `0x${(endNumber - 1).toString(16)}` });
  const expected = (result as { blockNumber: string; logIndex: string }[]).map(({ blockNumber, logIndex }) => [Number(blockNumber), Number(logIndex)]);
  assert.deepEqual(events.filter(([number]) => number < endNumber), expected);
}

for (const [name, { createTransport, createEthersProvider }] of Object.entries(TARGETS)) {
  await describe(name, { concurrency: true }, () => {
    test('ethers delivers the events of a filter', SUBSCRIPTION_OPTIONS, async (t) => {
      const provider = createEthersProvider();
      const { mock: logQueries } = t.mock.method(provider, 'getLogs');
      t.after(async () => {
        await provider.removeAllListeners();
        // ethers does not handle the rejection of a query that is still running when the client closes.
        for (const { result } of logQueries.calls) await result;
      });
      // If a block arrives before the previous eth_getLogs has returned, ethers queries overlapping ranges and repeats their logs.
      const deliveredKeys = new Set<string>();
      await assertEvents((emit) => provider.on({ topics: [] }, (log: Log) => {
        const key = `${log.blockHash}:${log.index.toString()}`;
        if (!deliveredKeys.has(key)) emit(log.blockNumber, log.index);
        deliveredKeys.add(key);
      }));
    });

    test('viem delivers the events of a filter', SUBSCRIPTION_OPTIONS, async (t) => {
      const viem = createPublicClient({ transport: createTransport('live'), pollingInterval: POLLING_INTERVAL_MS });
      await assertEvents((emit) => t.after(viem.watchEvent({ onLogs: (logs) => logs.forEach((log) => emit(Number(log.blockNumber), log.logIndex)) })));
    });

    test('ethers recognizes unsupported methods', async () => {
      await assert.rejects(createEthersProvider().getBalance(`0x${'00'.repeat(20)}`), { code: 'UNSUPPORTED_OPERATION' });
    });

    test('viem retries an unavailable block, and then falls back', async () => {
      let requestCount = 0;
      const unavailable = createTransport('unavailable', () => { requestCount++; });
      await assert.rejects(createPublicClient({ transport: unavailable }).getBlock({ blockNumber: 1n }), /unavailable/);
      assert.equal(requestCount, 4);
      assert.equal((await createPublicClient({ transport: fallback([unavailable, createTransport('live')]) }).getBlock({ blockNumber: 1n })).number, 1n);
    });

    test('viem does not retry a log query that exceeds a limit', async () => {
      let requestCount = 0;
      await assert.rejects(createPublicClient({ transport: createTransport('long', () => { requestCount++; }) }).getLogs({ fromBlock: 0n }), /exceeds the limit.* Try with this block range \[0x0, 0x(3e7|270f)\]/);
      assert.equal(requestCount, 1);
    });
  });
}

await describe('nuvola rpc over WebSocket, without an upstream', { concurrency: true }, () => {
  const socketUrl = MANIFEST.rpc_url.replace('http', 'ws');

  test('viem reports a refused log subscription', SUBSCRIPTION_OPTIONS, async (t) => {
    const viem = createPublicClient({ transport: webSocket(socketUrl, { reconnect: false }), pollingInterval: POLLING_INTERVAL_MS });
    const socket = await viem.transport.getRpcClient();
    t.after(() => socket.close());
    const refusal = await new Promise<Error>((onError) => viem.watchEvent({ onLogs: () => assert.fail('a refused subscription delivered logs'), onError }));
    assert.match(refusal.message, /poll eth_getLogs/);
  });

  test('ethers ends a program whose log subscription is refused', SUBSCRIPTION_OPTIONS, async (t) => {
    const program = `import { WebSocketProvider } from 'ethers'; await new WebSocketProvider(process.argv[1]).on({ topics: [] }, console.log);`;
    await assert.rejects(promisify(execFile)(process.execPath, ['--input-type=module', '--eval', program, socketUrl], { signal: t.signal }), { code: 1, stderr: /poll eth_getLogs/ });
  });
});
