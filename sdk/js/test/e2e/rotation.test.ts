// The devnet's signers have rotated twice since its network file was written.
import assert from 'node:assert/strict';
import { test } from 'node:test';

import { NuvolaClient } from '../../src/index.js';
import { callEndpoint, DEVNET_NETWORK } from './devnet.js';

test('a wallet two rotations behind fetches a block', async (t) => {
  const client = new NuvolaClient(DEVNET_NETWORK);
  t.after(() => client.close());
  const [piece, { result }] = await Promise.all([client.fetchPiece('block', 7), callEndpoint('eth_getHeaderByNumber', '0x7')]);
  assert.deepEqual([piece.hash, piece.checkpoint?.signerGeneration, client.getStats().rejectedCount], [(result as { hash: string }).hash, 2, 0]);
});
