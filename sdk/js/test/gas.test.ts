import assert from 'node:assert/strict';
import { test } from 'node:test';

import { RLP } from '@ethereumjs/rlp';

import { decodeReceipts, type EncodedBlock, formatLogs } from '../src/decode/block.js';
import { runToEnd } from '../src/verify/task.js';
import { PACKAGE_DIRECTORY, readJson } from './fixtures.js';

/** internal/jsonrpc/ethjson/gas_test.go documents the format. */
interface GasCase {
  is_old?: boolean;
  is_before_amsterdam?: boolean;
  gas_limits: number[];
  receipt_gas: number[];
  header_gas: number;
  gas_used?: (number | null)[];
}

const CASES = readJson(PACKAGE_DIRECTORY, '../../internal/jsonrpc/ethjson/testdata/receipt-gas.json') as Record<string, GasCase>;

function encodeBlock(gasCase: GasCase, blobGas = 0): EncodedBlock {
  const createZeros = (...sizes: number[]): Uint8Array[] => sizes.map((size) => new Uint8Array(size));
  const time = gasCase.is_old ? 1_790_000_000 : 1_800_000_000;
  return {
    header: RLP.encode([
      ...createZeros(32, 32, 20, 32, 32, 32, 256), 0, 1, 0, gasCase.header_gas, time, ...createZeros(0, 32, 8, 0, 32),
      blobGas, 0, ...createZeros(32, 32), ...(gasCase.is_before_amsterdam ? [] : createZeros(32, 0)),
    ]),
    body: RLP.encode([gasCase.gas_limits.map((gasLimit) => [0, 0, gasLimit, '', 0, '', 27, 0, 0]), [], []]),
    receipts: RLP.encode(gasCase.receipt_gas.map((gas) => [0, 1, gas, []])),
  };
}

for (const [name, gasCase] of Object.entries(CASES)) {
  test(`gasUsed is true or absent: ${name}`, async () => {
    const block = encodeBlock(gasCase);
    if (!gasCase.gas_used) {
      assert.throws(() => runToEnd(formatLogs(block, new Set([0]))), { name: 'UpgradeRequiredError' });
      return assert.rejects(decodeReceipts(block), { name: 'UpgradeRequiredError' });
    }
    const receipts = await decodeReceipts(block);
    assert.deepEqual(receipts.map(({ gasUsed }) => (gasUsed ? Number(gasUsed) : null)), gasCase.gas_used);
    assert.ok(receipts.every((receipt) => 'gasUsed' in receipt === 'cumulativeGasUsed' in receipt));
  });
}

test('blob gas that differs from the header needs an upgrade', async () => {
  const block = encodeBlock({ gas_limits: [], receipt_gas: [], header_gas: 0 }, 1 << 17);
  await assert.rejects(decodeReceipts(block), { name: 'UpgradeRequiredError' });
});
