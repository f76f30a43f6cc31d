// The devnet's ledger has addresses and transaction hashes with equal fingerprints.
import assert from 'node:assert/strict';
import { after, test } from 'node:test';

import { type Hex, NotFoundError, NuvolaClient, NuvolaProvider } from '../../src/index.js';
import { DEVNET_NETWORK } from './devnet.js';

interface Expected {
  /** The hashes of the transactions of each address. */
  histories: Record<Hex, Hex[]>;
  positions: Record<Hex, Record<'BlockNumber' | 'TransactionIndex', number>>;
  absentHash: Hex;
}

const EXPECTED = JSON.parse(process.env.NUVOLA_EXPECTED ?? assert.fail('NUVOLA_EXPECTED is not set')) as Expected;
const client = new NuvolaClient(DEVNET_NETWORK, { timeoutMs: 30_000 });
after(() => client.close());

test('a lookup skips the transaction whose fingerprint only collides', async () => {
  for (const [hash, { BlockNumber, TransactionIndex }] of Object.entries(EXPECTED.positions)) {
    const { number, item } = await client.findTransaction(hash);
    assert.deepEqual([number, item.index], [BlockNumber, TransactionIndex]);
  }
  await assert.rejects(client.findTransaction(EXPECTED.absentHash), NotFoundError);
});

test('a history and a log query omit the transactions of a colliding address', async () => {
  for (const [address, hashes] of Object.entries(EXPECTED.histories)) {
    const { blocks } = await client.fetchHistory(address, 0);
    const listed = blocks.flatMap(({ transactions }) => transactions);
    assert.deepEqual(listed.map(({ transaction }) => transaction.hash), hashes);
    const filter = { fromBlock: '0x0', topics: [`0x${address.slice(2).padStart(64, '0')}`] };
    const logs = await new NuvolaProvider(client).request({ method: 'eth_getLogs', params: [filter] });
    assert.deepEqual((logs as { transactionHash: Hex }[]).map(({ transactionHash }) => transactionHash), hashes);
  }
});
