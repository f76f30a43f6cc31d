import assert from 'node:assert/strict';
import { test } from 'node:test';

import { LeaseFollower } from '../src/mesh/leases.js';
import { createClient, createGateways } from './gateways.js';

// The gateways serve no bucket, so the test checks what exempts a result from the wait for a lease quorum.
test('no block number exempts a bucket from the lease quorum, because its root rests on the signers', async (t) => {
  const runs = t.mock.method(LeaseFollower.prototype, 'runUnderSigners');
  const client = await createClient(createGateways({ count: 3, age_ms: 0, final: 6, pending: 0, unconfirmed: 0 }));
  Object.assign(client.network, { indexFromBlock: 0 });
  await client.fetchHistory(`0x${'11'.repeat(20)}`, 3, 3).then(() => assert.fail(), () => client.close());
  const [header, ...buckets] = runs.mock.calls.map(({ arguments: [, , getNumber] }) => getNumber !== undefined);
  assert.deepEqual({ header, buckets }, { header: true, buckets: [false] });
});
