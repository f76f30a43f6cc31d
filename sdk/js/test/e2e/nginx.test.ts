// Runs packaging/nginx-entry.conf, without TLS, in front of one entry node of a devnet that produces blocks.
import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { type AddressInfo, createServer } from 'node:net';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test, type TestContext } from 'node:test';
import { scheduler } from 'node:timers/promises';

import { type ClientOptions, NuvolaClient } from '../../src/index.js';
import { isProbe, PACKAGE_DIRECTORY, startServer, waitUntil } from '../fixtures.js';
import { callEndpoint, DEVNET_NETWORK } from './devnet.js';

interface Cache {
  createClient: (options?: ClientOptions) => NuvolaClient;
  /** The requests that have reached the node. */
  originPaths: string[];
}

/** `corruptedPath` gets a damaged body between the node and the cache. */
async function startCache(t: TestContext, { corruptedPath = '', extraDirectives = '' } = {}): Promise<Cache> {
  const originPaths: string[] = [];
  const originUrl = await startServer(({ url = '' }, response) => {
    originPaths.push(url);
    fetch(`${DEVNET_NETWORK.entry_urls[0] ?? ''}${url}`, { signal: t.signal }).then(async (upstream) => {
      const body = Buffer.from(await upstream.arrayBuffer());
      response.writeHead(upstream.status, Object.fromEntries(upstream.headers)).end(url === corruptedPath ? body.fill(0, body.length - 100) : body);
    }).catch(() => response.destroy());
  });
  const listener = createServer().listen(0, '127.0.0.1');
  await once(listener, 'listening');
  const address = `127.0.0.1:${(listener.address() as AddressInfo).port}`;
  await once(listener.close(), 'close');
  const directory = mkdtempSync(join(tmpdir(), 'nuvola-nginx-'));
  const site = readFileSync(join(PACKAGE_DIRECTORY, '../../packaging/nginx-entry.conf'), 'utf8')
    .replace('/var/cache/nginx-nuvola', 'cache').replaceAll('127.0.0.1:8080', new URL(originUrl).host).replace('443 ssl http2', address).replaceAll(/ssl_.*/g, '');
  const temporaryPaths = ['client_body', 'proxy', 'fastcgi', 'uwsgi', 'scgi'].map((name) => `${name}_temp_path ${name};`).join(' ');
  writeFileSync(join(directory, 'nginx.conf'), `daemon off; master_process off; pid nginx.pid; events {} http { ${temporaryPaths} access_log off; ${extraDirectives}\n${site} }`);
  const nginx = spawn('nginx', ['-p', directory, '-c', 'nginx.conf', '-e', 'stderr'], { stdio: ['ignore', 'ignore', 'inherit'] });
  const exit = once(nginx, 'exit');
  const clients: NuvolaClient[] = [];
  t.after(async () => {
    for (const client of clients) client.close();
    nginx.kill();
    await exit;
    rmSync(directory, { recursive: true });
  });
  await waitUntil(() => existsSync(join(directory, 'nginx.pid')));
  return {
    originPaths,
    createClient(options) {
      const client = new NuvolaClient({ ...DEVNET_NETWORK, entry_urls: [`http://${address}`] }, { timeoutMs: 30_000, ...options });
      clients.push(client);
      return client;
    },
  };
}

async function fetchHash(number: number): Promise<string> {
  return ((await callEndpoint('eth_getHeaderByNumber', `0x${number.toString(16)}`)).result as { hash: string }).hash;
}

test('a final block reaches the node once', async (t) => {
  const { createClient, originPaths } = await startCache(t);
  for (let count = 0; count < 10; count++) assert.equal((await createClient().fetchPiece('block', 7)).hash, await fetchHash(7));
  assert.deepEqual(originPaths.filter((path) => !isProbe(path)), ['/v1/block/7']);
});

test('a damaged reply in the cache of the only entry node costs one more request, and no ban', async (t) => {
  const { createClient, originPaths } = await startCache(t, { corruptedPath: '/v1/body/8' });
  const client = createClient();
  for (let count = 0; count < 3; count++) assert.equal((await client.fetchPiece('body', 8)).hash, await fetchHash(8));
  assert.deepEqual([originPaths.filter((path) => path === '/v1/body/8').length, client.getStats().rejectedCount], [1, 3]);
});

test('a denial is not cached, so the block arrives once it exists', async (t) => {
  const client = (await startCache(t)).createClient();
  const number = (await client.fetchPiece('header', 'latest')).number + 3;
  await assert.rejects(client.fetchPiece('header', number), { name: 'NotYetAvailableError' });
  await new Promise<void>((resolve) => client.subscribeHeads((head) => {
    if (head.number >= number) resolve();
  }));
  assert.equal((await client.fetchPiece('header', number)).number, number);
});

test('subscribers share their long polls', async (t) => {
  const [clientCount, headCount] = [30, 4];
  const { createClient, originPaths } = await startCache(t);
  const sequences = Array.from({ length: clientCount }, () => {
    const numbers: number[] = [];
    createClient().subscribeHeads(({ number }) => numbers.push(number));
    return numbers;
  });
  await waitUntil(() => sequences.every(({ length }) => length >= headCount));
  for (const numbers of sequences) assert.deepEqual(numbers, numbers.map((_, index) => (numbers[0] ?? 0) + index));
  const pollCount = originPaths.filter((path) => path.startsWith('/v1/head/')).length;
  t.diagnostic(`${pollCount} long polls reached the node`);
  assert.ok(pollCount < clientCount);
});

test('a cache that keeps everything cannot keep a block absent beyond the freshness of its checkpoint', async (t) => {
  const { createClient } = await startCache(t, { extraDirectives: 'proxy_ignore_headers Cache-Control; proxy_cache_valid any 1h;' });
  const { committedCount: number, time } = await createClient().fetchCheckpoint();
  await assert.rejects(createClient().fetchPiece('header', number + 3), { name: 'NotYetAvailableError' });
  const deniedTime = Date.now();
  while (!(await callEndpoint('eth_getHeaderByNumber', `0x${(number + 4).toString(16)}`)).result) await scheduler.wait(200);
  // By this clock, every checkpoint up to the denial has just expired.
  const now = (): number => deniedTime + 46_001;
  assert.equal((await createClient({ now }).fetchPiece('header', number + 3)).number, number + 3);
  assert.ok((await createClient({ now }).fetchCheckpoint()).time > time);
});
