// An item is one transaction with its receipt. Its segment is the RLP of
// [transaction proof, receipt proof, witness index]. docs/protocol.md has the rules.
import { decodeInteger, EMPTY_BYTES } from '../bytes.js';
import { splitConsensusReceipt } from '../decode/receipt.js';
import { decodeGasFields } from '../decode/transaction.js';
import { assertValid, UpgradeRequiredError } from '../errors.js';
import type { Header } from './header.js';
import type { PartName } from './layout.js';
import { verifyItemProof } from './proof.js';
import { type Item, iterateList, parseItem, readInteger, requireList } from './rlp.js';
import type { Task } from './task.js';

/** One verified transaction with its receipt. The byte arrays hold consensus encodings. */
export interface ProvenItem {
  index: number;
  transaction: Uint8Array;
  receipt: Uint8Array;
  /** Undefined at index 0. */
  previousReceipt: Uint8Array | undefined;
  /** Undefined if the proofs do not show it. The whole block then does. */
  gasUsed: bigint | undefined;
}

type Values = (Uint8Array | undefined)[];

/** Returns undefined if the proofs show that the block has no transaction at `index`. */
export function* verifyItemSegment(header: Header, index: number, data: Uint8Array): Task<ProvenItem | undefined> {
  const [transactionProof, receiptProof, witnessField] = iterateList(parseItem(data));
  const witnessIndex = Number(decodeInteger(readInteger(witnessField)));
  const indexes = witnessIndex > 0 ? [index, witnessIndex] : [index];
  const transactions = yield* verifyMinimalProof(header, 'body', indexes, transactionProof);
  const [transaction] = transactions;
  const receiptIndexes = index > 0 ? [...indexes, index - 1] : indexes;
  const receipts = yield* verifyMinimalProof(header, 'receipts', transaction ? receiptIndexes : [], receiptProof);
  if (!transaction) return undefined;
  return {
    index,
    transaction,
    receipt: receipts[0] ?? EMPTY_BYTES,
    previousReceipt: receipts[indexes.length],
    gasUsed: deriveGasUsed(index, transactions, receipts),
  };
}

/** Rejects a node that no index needs. A peer could otherwise pad a proof that others pass on. */
function* verifyMinimalProof(header: Header, part: PartName, indexes: number[], proof: Item | undefined): Task<Values> {
  const { values, unusedCount } = yield* verifyItemProof(header, part, indexes, requireList(proof).encoded);
  assertValid(unusedCount === 0, `${unusedCount} nodes of the ${part} proof are on no path`);
  return values;
}

/**
 * Returns the gas of `transactions[0]`, if it is proven. `receipts` has those of `transactions`, then the previous one.
 *
 * No header field shows whether a receipt holds the block's running sum, or its transaction's own gas as
 * EIP-8116 proposes. Both agree at index 0. Elsewhere only a running sum can exceed its transaction's gas limit.
 */
function deriveGasUsed(index: number, transactions: Values, receipts: Values): bigint | undefined {
  const limits = transactions.map((encoded) => readGas(encoded, (known) => decodeGasFields(known).gasLimit));
  const totals = receipts.map((encoded) => readGas(encoded, (known) => splitConsensusReceipt(known).gas));
  const isCumulative = limits.some((limit, position) => limit > 0 && (totals[position] ?? 0n) > limit);
  const previousTotal = totals[transactions.length] ?? 0n;
  if (index > 0 && (!isCumulative || previousTotal === 0n)) return undefined;
  const gasUsed = (totals[0] ?? 0n) - previousTotal;
  return gasUsed > 0 && gasUsed <= (limits[0] ?? 0n) ? gasUsed : undefined;
}

/** Returns 0 for an absent value, and for one of an unknown type. */
function readGas(encoded: Uint8Array | undefined, readField: (encoded: Uint8Array) => bigint): bigint {
  try {
    return encoded ? readField(encoded) : 0n;
  } catch (error) {
    if (error instanceof UpgradeRequiredError) return 0n;
    throw error;
  }
}
