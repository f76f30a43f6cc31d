// The devnet produces blocks.
import assert from 'node:assert/strict';
import { after, describe, test } from 'node:test';

import { formatQuantity } from '../../src/bytes.js';
import { decodeReceipts, NuvolaClient, NuvolaProvider, type Receipt } from '../../src/index.js';
import { launchChromium, serveSite } from './chromium.js';
import { DEVNET_NETWORK } from './devnet.js';
import { startHintEndpoint } from './hint-endpoint.js';
import { type Submission, waitForReceipts } from './wallet.js';

const browser = await launchChromium();
const siteUrl = await serveSite({ wallet: 'test/e2e/wallet.ts' });
const client = new NuvolaClient(DEVNET_NETWORK, { timeoutMs: 30_000 });
after(async () => {
  client.close();
  await browser.close();
});

/** The first outlasts the provider's wait, so that the libraries also get errors. */
const PENDING_DURATION_MS = 9000;
const TOO_NEW_DURATION_MS = 2000;

/** Returns the last receipt with logs of a final block, which no reorganization of the devnet replaces. */
async function findFinalReceipt(): Promise<Receipt> {
  const { size } = await client.fetchCheckpoint();
  for (let number = size - 1; ; number--) {
    const receipt = (await decodeReceipts(await client.fetchPiece('block', number))).findLast(({ logs }) => logs.length > 0);
    if (receipt) return receipt;
  }
}

const RECEIPT = await findFinalReceipt();

async function waitInChromium(submission: Submission): Promise<unknown> {
  const page = await browser.newPage();
  await page.goto(siteUrl);
  return page.evaluate(`import("/wallet.js").then((wallet) => wallet.waitForReceipts(${JSON.stringify(submission)}))`);
}

test('a false position is an error', async () => {
  const otherIndex = formatQuantity(Number(RECEIPT.transactionIndex) ^ 1);
  for (const [blockNumber, transactionIndex] of [[RECEIPT.blockNumber, otherIndex], [RECEIPT.blockNumber, '0xffffffffffffffff'], ['0x0', '0x0']]) {
    const provider = new NuvolaProvider(client, { hintUrl: await startHintEndpoint(() => ({ blockNumber, transactionIndex })) });
    const receipt = provider.request({ method: 'eth_getTransactionReceipt', params: [RECEIPT.transactionHash] });
    await assert.rejects(receipt, { code: -32603, message: /is not at index/ });
  }
});

await describe('viem and ethers wait for a transaction that is pending, and then too new', { concurrency: true }, () => {
  for (const [runtime, runWallet] of Object.entries({ 'Node.js': waitForReceipts, Chromium: waitInChromium })) {
    test(runtime, { timeout: 120_000 }, async () => {
      const { blockHash, blockNumber, transactionIndex, transactionHash: hash, gasUsed, status, logs } = RECEIPT;
      let startTime: number | undefined;
      const hintUrl = await startHintEndpoint(() => {
        const elapsedMs = performance.now() - (startTime ??= performance.now());
        if (elapsedMs < PENDING_DURATION_MS) return { blockNumber: null, transactionIndex: null };
        return { blockNumber: elapsedMs < PENDING_DURATION_MS + TOO_NEW_DURATION_MS ? '0xfffff' : blockNumber, transactionIndex };
      });
      const expected = [blockHash, Number(gasUsed), status === '0x1', logs.map(({ logIndex }) => Number(logIndex))];
      assert.deepEqual(await runWallet({ network: DEVNET_NETWORK, hintUrl, hash }), [expected, expected]);
    });
  }
});
