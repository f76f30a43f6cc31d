// What a wallet does after it has sent a transaction. Node.js imports this module, and a page loads its bundle.
import { BrowserProvider } from 'ethers';
import { createPublicClient, custom } from 'viem';

import { type Hex, NuvolaClient, NuvolaProvider } from '../../src/index.js';

const POLLING_INTERVAL_MS = 200;

export interface Submission {
  network: object;
  hintUrl: string;
  hash: Hex;
}

/** Returns the block hash, the gas, the success and the log indexes that viem and ethers report. */
export async function waitForReceipts({ network, hintUrl, hash }: Submission): Promise<unknown[][]> {
  const client = new NuvolaClient(network, { timeoutMs: 30_000 });
  const provider = new NuvolaProvider(client, { hintUrl });
  const ethers = new BrowserProvider(provider, undefined, { pollingInterval: POLLING_INTERVAL_MS });
  const viem = createPublicClient({ transport: custom(provider), pollingInterval: POLLING_INTERVAL_MS });
  try {
    const [first, second] = await Promise.all([viem.waitForTransactionReceipt({ hash }), ethers.waitForTransaction(hash)]);
    return [
      [first.blockHash, Number(first.gasUsed), first.status === 'success', first.logs.map(({ logIndex }) => logIndex)],
      [second?.blockHash, Number(second?.gasUsed), second?.status === 1, second?.logs.map(({ index }) => index)],
    ];
  } finally {
    await ethers.removeAllListeners();
    client.close();
  }
}
