// test/items_test.go runs `nuvola rpc --hint-url`, and names a transaction that no block has yet.
import assert from 'node:assert/strict';
import { describe, test } from 'node:test';

import { JsonRpcProvider } from 'ethers';
import { createPublicClient, type Hash, http } from 'viem';

const RPC_URL = process.env.NUVOLA_HINTED_RPC_URL ?? assert.fail('NUVOLA_HINTED_RPC_URL is not set');
const EXPECTED = JSON.parse(process.env.NUVOLA_RECEIPT ?? assert.fail('NUVOLA_RECEIPT is not set')) as {
  transactionHash: Hash;
  blockHash: Hash;
  gasUsed: string;
  logs: { logIndex: string }[];
};
const EXPECTED_FIELDS = [EXPECTED.blockHash, BigInt(EXPECTED.gasUsed), EXPECTED.logs.map(({ logIndex }) => Number(logIndex))];

await describe('nuvola rpc with a hint endpoint', { concurrency: true }, () => {
  test('viem waits for the receipt of a pending transaction', async () => {
    const client = createPublicClient({ transport: http(RPC_URL), pollingInterval: 200 });
    const receipt = await client.waitForTransactionReceipt({ hash: EXPECTED.transactionHash });
    assert.deepEqual([receipt.blockHash, receipt.gasUsed, receipt.logs.map(({ logIndex }) => logIndex)], EXPECTED_FIELDS);
  });

  test('ethers waits for the receipt of a pending transaction', async (t) => {
    const provider = new JsonRpcProvider(RPC_URL, undefined, { pollingInterval: 200 });
    t.after(() => provider.destroy());
    const receipt = await provider.waitForTransaction(EXPECTED.transactionHash, 1, 180_000) ?? assert.fail('the receipt is null');
    assert.deepEqual([receipt.blockHash, receipt.gasUsed, receipt.logs.map(({ index }) => index)], EXPECTED_FIELDS);
    assert.equal((await receipt.getTransaction()).hash, EXPECTED.transactionHash);
  });
});
