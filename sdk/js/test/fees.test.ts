import assert from 'node:assert/strict';
import { test } from 'node:test';

import { formatQuantity } from '../src/bytes.js';
import { GAS_PER_BLOB } from '../src/decode/transaction.js';
import type { Header } from '../src/index.js';
import { PUBLIC_CHAINS } from '../src/provider/chain.js';
import { formatFeeHistory } from '../src/provider/fees.js';

const [MAINNET] = Object.values(PUBLIC_CHAINS);
const KNOWN_TIME = 1_790_000_000;
const LATER_TIME = 1_800_000_000;
const EXCESS = 100_000_000;
const NO_BLOBS = { excessBlobGas: 0, blobGasUsed: 0 };

function buildHeader(fields: Record<string, number>): Header {
  const defaults = { gasLimit: 60_000_000, gasUsed: 30_000_000, baseFeePerGas: 7, excessBlobGas: EXCESS, blobGasUsed: GAS_PER_BLOB };
  return Object.fromEntries(Object.entries({ ...defaults, ...fields }).map(([name, value]) => [name, formatQuantity(value)])) as Header;
}

// `expected` has the lengths of the base fees, the blob base fees and the blob ratios, as in the Go package ethjson.
const CASES = {
  'a known schedule': { expected: [2, 2, 1] },
  'a schedule that may be outdated': { head: { timestamp: LATER_TIME }, expected: [2, 0, 0] },
  'no config': { chain: undefined, expected: [2, 0, 0] },
  'no config and no blobs': { chain: undefined, parent: NO_BLOBS, head: NO_BLOBS, expected: [2, 2, 1] },
  'headers that contradict the schedule': { head: { excessBlobGas: EXCESS }, expected: [2, 0, 0] },
  'headers that contradict EIP-1559': { head: { baseFeePerGas: 8 }, expected: [1, 2, 1] },
};

for (const [name, overrides] of Object.entries(CASES)) {
  test(`the fee history omits what is not proven: ${name}`, () => {
    const { parent, head, chain, expected } = { parent: {}, head: {}, chain: MAINNET, ...overrides };
    const history = formatFeeHistory([
      buildHeader({ number: 1, timestamp: KNOWN_TIME, ...parent }),
      buildHeader({ number: 2, timestamp: KNOWN_TIME, excessBlobGas: EXCESS - 13 * GAS_PER_BLOB, ...head }),
    ], 2, 2, chain);
    assert.deepEqual([history.baseFeePerGas, history.baseFeePerBlobGas, history.blobGasUsedRatio].map((list) => list?.length ?? 0), expected);
  });
}

test('the next base fee follows EIP-1559', () => {
  for (const [baseFeePerGas, gasUsed, expected] of [[800, 60_000_000, 900], [800, 0, 700], [7, 30_000_001, 8], [7, 0, 7]] as const) {
    const history = formatFeeHistory([buildHeader({ number: 0, baseFeePerGas, gasUsed, ...NO_BLOBS })], 0, 0, undefined);
    assert.deepEqual(history.baseFeePerGas, [baseFeePerGas, expected].map(formatQuantity));
  }
});
