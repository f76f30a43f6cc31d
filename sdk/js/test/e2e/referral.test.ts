import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { test } from 'node:test';

import { launchChromium, openSdkPage, serveSite } from './chromium.js';
import { DEVNET_NETWORK } from './devnet.js';

const readVariable = (name: string): string => process.env[name] ?? assert.fail(`${name} is not set`);

test('a page joins a block from the stripes of its holders, one of which lacks it', { timeout: 120_000 }, async (t) => {
  const browser = await launchChromium();
  t.after(() => browser.close());
  const page = await openSdkPage(browser, await serveSite());
  const { body, stats } = await page.evaluate(async ({ network, hash }) => {
    const client = new nuvola.NuvolaClient(network, { transport: 'webtransport', timeoutMs: 1000 });
    // The gateway cannot relay, so fetches fail until a probe has shown that it is near, which takes an idle CPU.
    for (;;) {
      const piece = await client.fetchForTrustedHash('block', hash).catch((error: unknown) => {
        if (client.getStats().holderSessionCount > 15 || client.getStats().rejectedCount > 0) throw error;
      });
      if (piece) return { body: [...piece.body ?? []], stats: client.getStats() };
    }
  }, {
    network: { ...DEVNET_NETWORK, entry_urls: [readVariable('NUVOLA_REFERRER_URL')] },
    hash: readVariable('NUVOLA_REFERRED_HASH'),
  });
  t.diagnostic(JSON.stringify(stats));
  const digest = createHash('sha256').update(Buffer.from(body)).digest('hex');
  assert.equal(digest, readVariable('NUVOLA_REFERRED_BODY_DIGEST'));
  assert.deepEqual([stats.failedHandshakeCount, stats.rejectedCount], [0, 0]);
  assert.deepEqual(await page.pageErrors(), []);
});
