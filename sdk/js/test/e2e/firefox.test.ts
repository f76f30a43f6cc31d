// Playwright drives only its own build of Firefox, so here the page reports its result over HTTP.
import assert from 'node:assert/strict';
import { spawn } from 'node:child_process';
import { once } from 'node:events';
import { mkdtempSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { json } from 'node:stream/consumers';
import { test } from 'node:test';

import { startServer } from '../fixtures.js';
import { serveSite } from './chromium.js';
import { callEndpoint, DEVNET_NETWORK } from './devnet.js';

const PAGE_TIMEOUT_MS = 120_000;

/** Sends all HTTP for other hosts to `proxyUrl`, which keeps Firefox's background traffic on the machine. */
function createProfile(proxyUrl: URL): string {
  const directory = mkdtempSync(join(tmpdir(), 'nuvola-firefox-'));
  const preferences = {
    'network.proxy.type': 1,
    'network.proxy.http': proxyUrl.hostname, 'network.proxy.http_port': Number(proxyUrl.port),
    'network.proxy.ssl': proxyUrl.hostname, 'network.proxy.ssl_port': Number(proxyUrl.port),
    'network.proxy.failover_direct': false, 'network.proxy.allow_bypass': false, 'network.dns.native-is-localhost': true, 'network.trr.mode': 5,
    'network.captive-portal-service.enabled': false, 'network.connectivity-service.enabled': false,
  };
  writeFileSync(join(directory, 'user.js'), Object.entries(preferences).map(([name, value]) => `user_pref("${name}", ${JSON.stringify(value)});\n`).join(''));
  return directory;
}

/** Runs the body of an async function that can use `nuvola` and `network`. A failure yields its message. */
async function runInFirefox(script: string): Promise<unknown> {
  const sdkSource = await (await fetch(`${await serveSite()}/sdk.js`)).text();
  const page = `<script type="module">
    import * as nuvola from '/sdk.js';
    const network = ${JSON.stringify(DEVNET_NETWORK)};
    await fetch('/result', { method: 'POST', body: JSON.stringify(await (async () => { ${script} })().catch(String)) });
  </script>`;
  let resolveResult: (value: unknown) => void;
  const result = new Promise((resolve) => { resolveResult = resolve; });
  const pageUrl = await startServer((request, response) => {
    if (request.url === '/result') resolveResult(json(request));
    else if (request.url === '/sdk.js') response.setHeader('Content-Type', 'text/javascript').end(sdkSource);
    else if (request.url === '/') response.setHeader('Content-Type', 'text/html').end(page);
    else response.writeHead(404).end();
  });
  const profile = createProfile(new URL(pageUrl));
  const firefox = spawn(process.env.FIREFOX ?? 'firefox-esr', ['--headless', '--no-remote', '--profile', profile, pageUrl], {
    env: { ...process.env, HOME: profile }, stdio: 'ignore', timeout: PAGE_TIMEOUT_MS,
  });
  const exit = once(firefox, 'exit');
  try {
    return await Promise.race([result, exit.then((status) => `Firefox exited without a result: ${status.join()}`)]);
  } finally {
    firefox.kill();
    await exit;
    rmSync(profile, { recursive: true, force: true, maxRetries: 10 });
  }
}

test('Firefox opens sessions to several nodes and fetches through them', async () => {
  const outcome = await runInFirefox(`
    const client = new nuvola.NuvolaClient(network, { transport: 'webtransport', timeoutMs: 30_000 });
    for (;;) {
      const result = await new nuvola.NuvolaProvider(client).request({ method: 'eth_getLogs', params: [{ fromBlock: '0x0' }] });
      const { openedSessionCount, failedHandshakeCount, requestCount } = client.getStats();
      if (openedSessionCount + failedHandshakeCount >= 3) return { result, failedHandshakeCount, httpRequestCount: requestCount.http };
    }
  `);
  const { result } = await callEndpoint('eth_getLogs', { fromBlock: '0x0' });
  assert.ok(Array.isArray(result) && result.length > 0);
  assert.deepEqual(outcome, { result, failedHandshakeCount: 0, httpRequestCount: 0 });
});
