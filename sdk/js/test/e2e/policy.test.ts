import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import { BLOCK, NETWORK, serveVector, startServer } from '../fixtures.js';
import { launchChromium, openSdkPage, serveSite } from './chromium.js';

const browser = await launchChromium();
const siteUrl = await serveSite();
after(() => browser.close());

const entryUrl = await startServer((request, response) => {
  serveVector(request.url?.startsWith('/v1/header/') ? 'header by number' : 'body by number')(request, response.setHeader('Access-Control-Allow-Origin', '*'));
});

for (const [policy, expectedOutcome, expectedRequestCount] of [
  ["script-src 'self'", /^UnsupportedEnvironmentError: .*'wasm-unsafe-eval'/, 0],
  ["script-src 'self' 'wasm-unsafe-eval'; connect-src http:", /^UnsupportedEnvironmentError: .*data: in connect-src/, 0],
  ["script-src 'self' 'wasm-unsafe-eval'; connect-src http: data:", new RegExp(`^${BLOCK.hash}$`), 1],
] as const) {
  test(`a body is returned or the error names the policy, and a header is returned: ${policy}`, async () => {
    const page = await openSdkPage(browser, siteUrl);
    const { outcome, requestCount, headerHash } = await page.evaluate(async ({ network, number, content }) => {
      document.head.append(Object.assign(document.createElement('meta'), { httpEquiv: 'Content-Security-Policy', content }));
      const client = new nuvola.NuvolaClient(network, { transport: 'http' });
      return {
        outcome: await client.fetchPiece('body', number).then(({ hash }) => hash, String),
        requestCount: client.getStats().requestCount.http,
        headerHash: (await client.fetchPiece('header', number)).hash,
      };
    }, { network: { ...NETWORK, entry_urls: [entryUrl] }, number: BLOCK.number, content: policy });
    assert.deepEqual([requestCount, headerHash], [expectedRequestCount, BLOCK.hash]);
    assert.match(outcome, expectedOutcome);
  });
}
