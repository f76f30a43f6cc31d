// Converts one verified transaction with its receipt to the JSON of Ethereum's API.
import type { Hex } from '../bytes.js';
import { decodeHeader } from '../verify/header.js';
import type { ProvenItem } from '../verify/item.js';
import { splitReceipts } from '../verify/ledger.js';
import type { Piece } from '../verify/reply.js';
import { runInSlices, type Task } from '../verify/task.js';
import type { DecodedItem } from './block.js';
import {
  countLogs, formatReceipt, formatReceiptLogs, type Receipt, splitConsensusReceipt, splitPieceReceipt,
} from './receipt.js';
import {
  decodeGasFields, formatPosition, formatTransaction, hashTransaction, type Transaction,
} from './transaction.js';

/** A header, and one transaction of its block with the receipt. */
export type ItemPiece = Piece & { item: ProvenItem };

type EncodedItem = Pick<ItemPiece, 'header' | 'item' | 'receipts'>;

/** Rejects with `UpgradeRequiredError` for an unknown type, whose hash may not be that of the trie's value. */
export async function computeItemHash({ transaction, receipt }: ProvenItem): Promise<Hex> {
  decodeGasFields(transaction);
  splitConsensusReceipt(receipt);
  return runInSlices(hashTransaction(transaction));
}

/** Returns the transaction of a result of `fetchItem`. An unknown type gives `UpgradeRequiredError`. */
export function decodeTransaction({ header, item }: EncodedItem): Promise<Transaction> {
  return runInSlices(formatTransaction(decodeHeader(header), item.transaction, item.index));
}

/**
 * Returns the receipt of a result of `fetchItem`, without the fields that the piece does not prove.
 * From index 2 on, `logIndex` needs the block's `receipts` in the piece.
 */
export async function decodeReceipt(piece: EncodedItem): Promise<Receipt> {
  return (await runInSlices(formatItem(piece))).receipt;
}

/** Returns the results of `decodeTransaction` and `decodeReceipt`. */
export function* formatItem(piece: EncodedItem): Task<DecodedItem> {
  const { item } = piece;
  const header = decodeHeader(piece.header);
  const transaction = yield* formatTransaction(header, item.transaction, item.index);
  const receipt = splitConsensusReceipt(item.receipt);
  const firstLogIndex = yield* countEarlierLogs(piece);
  const logs = yield* formatReceiptLogs(receipt, formatPosition(header, item.index), transaction.hash, firstLogIndex);
  return { transaction, receipt: formatReceipt(transaction, receipt, logs, item.gasUsed) };
}

/** Reports whether the `logIndex` of an item depends on receipts that its proofs lack. */
export function needsEarlierReceipts(item: ProvenItem): boolean {
  return item.index > 1 && countLogs(splitConsensusReceipt(item.receipt)) > 0;
}

/** Returns undefined if the piece does not prove the item's `logIndex`. */
function* countEarlierLogs({ item, receipts }: EncodedItem): Task<number | undefined> {
  if (!item.previousReceipt) return 0;
  if (item.gasUsed === undefined) return undefined; // EIP-8116 changes logIndex too.
  if (item.index === 1) return countLogs(splitConsensusReceipt(item.previousReceipt));
  if (!receipts) return undefined;
  let count = 0;
  for (const receipt of splitReceipts(receipts).slice(0, item.index)) {
    count += countLogs(splitPieceReceipt(receipt));
    yield;
  }
  return count;
}
