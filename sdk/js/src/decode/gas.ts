// Checks the gas of a block's receipts against its header, by the rules of CheckCumulativeGas in the Go package ledger.
import { UpgradeRequiredError } from '../errors.js';
import { type Header, mayHaveUnknownFork } from '../verify/header.js';
import { GAS_PER_BLOB } from './transaction.js';

/** A transaction's gas limit and blob count, and the gas in its receipt. */
type GasFields = Record<'gasLimit' | 'blobCount' | 'receiptGas', bigint>;

/** From Amsterdam on, a header has the larger of execution gas and state gas (EIP-8037), before refunds of up to a fifth (EIP-7778). */
function matchesHeaderGas(header: Header, paidGas: bigint): boolean {
  const headerGas = BigInt(header.gasUsed);
  if (header.slotNumber === undefined) return paidGas === headerGas;
  return paidGas >= headerGas - headerGas / 5n && paidGas <= 2n * headerGas;
}

/**
 * Throws `UpgradeRequiredError` unless the receipts' gas is a running sum. Under EIP-8116 it is each transaction's own gas.
 * Returns false if both readings fit the block and the header does not repeat the last receipt's gas.
 * Only the first receipt then has a known meaning.
 */
export function checkCumulativeGas(header: Header, items: GasFields[]): boolean {
  if (!mayHaveUnknownFork(header)) return true;
  const blockName = `block ${Number(header.number)}`;
  let previous = 0n;
  for (const [index, { gasLimit, receiptGas }] of items.entries()) {
    if (receiptGas < previous || receiptGas - previous > gasLimit) {
      throw new UpgradeRequiredError(`the gas in receipt ${index} of ${blockName} is not cumulative`);
    }
    previous = receiptGas;
  }
  const sumField = (name: keyof GasFields): bigint => items.reduce((sum, item) => sum + item[name], 0n);
  if (!matchesHeaderGas(header, previous) || sumField('blobCount') * BigInt(GAS_PER_BLOB) !== BigInt(header.blobGasUsed ?? 0)) {
    throw new UpgradeRequiredError(`the gas or blob gas of the transactions of ${blockName} differs from its header's`);
  }
  const fitsOwnGas = items.every(({ gasLimit, receiptGas }) => receiptGas <= gasLimit);
  const isExact = previous === BigInt(header.gasUsed);
  return items.length < 2 || isExact || !fitsOwnGas || !matchesHeaderGas(header, sumField('receiptGas'));
}
