// Converts verified pieces to the JSON of Ethereum's API.
import { concatBytes, EMPTY_BYTES, encodeHex, formatQuantity, type Hex } from '../bytes.js';
import { InvalidInputError } from '../errors.js';
import { parseInteger } from '../network.js';
import { decodeHeader, type Header } from '../verify/header.js';
import { expandReceipt, splitReceipts, unwrapTransaction } from '../verify/ledger.js';
import type { Piece } from '../verify/reply.js';
import { encodeList, encodeListPrefix, type Item, iterateList, parseItem, requireList } from '../verify/rlp.js';
import { mapTasks, runInSlices, type Task } from '../verify/task.js';
import { checkCumulativeGas } from './gas.js';
import {
  countLogs, formatReceipt, formatReceiptLogs, type Log, type Receipt, type ReceiptFields, splitPieceReceipt,
} from './receipt.js';
import {
  decodeGasFields, formatPosition, formatRecords, formatTransaction, hashTransaction, type Transaction,
} from './transaction.js';

export type EncodedBlock = Pick<Piece, 'header' | 'body' | 'receipts'>;

interface Body {
  transactions: Uint8Array[];
  uncles: Uint8Array[];
  withdrawals: Item | undefined;
}

export function splitBody({ body = EMPTY_BYTES }: EncodedBlock): Body {
  const [transactions, uncles, withdrawals] = iterateList(parseItem(body));
  return {
    transactions: Array.from(iterateList(transactions), unwrapTransaction),
    uncles: Array.from(iterateList(uncles), ({ encoded }) => encoded),
    withdrawals,
  };
}

/** Returns the consensus encoding of the header and body together. */
export function encodeBlock({ header, body = EMPTY_BYTES }: EncodedBlock): Uint8Array {
  const { content } = parseItem(body);
  return concatBytes(encodeListPrefix(header.length + content.length), header, content);
}

export function* encodeReceipts({ receipts = EMPTY_BYTES }: EncodedBlock): Task<Hex[]> {
  return yield* mapTasks(splitReceipts(receipts), function* (receipt) {
    return encodeHex((yield* expandReceipt(receipt)).encoded);
  });
}

export function* formatBlock(block: EncodedBlock, hasFullTransactions: boolean): Task<object> {
  const header = decodeHeader(block.header);
  const { transactions, uncles, withdrawals } = splitBody(block);
  return {
    ...header,
    size: formatQuantity(encodeBlock(block).length),
    transactions: yield* mapTasks<Uint8Array, Transaction | Hex>(transactions, (encoded, index) =>
      (hasFullTransactions ? formatTransaction(header, encoded, index) : hashTransaction(encoded))),
    uncles: uncles.map((uncle) => decodeHeader(uncle).hash),
    ...(withdrawals && { withdrawals: formatRecords(['index', 'validatorIndex', 'address', 'amount'], withdrawals) }),
  };
}

export function formatUncle(header: Uint8Array): object {
  const body = encodeList([encodeList([]), encodeList([])]);
  return { ...decodeHeader(header), size: formatQuantity(encodeBlock({ header, body }).length), uncles: [] };
}

/** A transaction with its receipt. */
interface Outcome extends ReceiptFields {
  transaction: Uint8Array;
  receipt: Item;
  firstLogIndex: number;
  /** Undefined if the block does not prove it. */
  gasUsed: bigint | undefined;
}

/** Throws `UpgradeRequiredError` unless the gas in receipts is a running sum. EIP-8116 changes `logIndex` too. */
function* listOutcomes(header: Header, block: EncodedBlock): Task<Outcome[]> {
  const receipts = splitReceipts(block.receipts ?? EMPTY_BYTES);
  const outcomes: Outcome[] = [];
  const gasFields = [];
  let firstLogIndex = 0;
  for (const [index, transaction] of splitBody(block).transactions.entries()) {
    const receipt = requireList(receipts[index]);
    const fields = splitPieceReceipt(receipt);
    const gasUsed = fields.gas - (outcomes.at(-1)?.gas ?? 0n);
    outcomes.push({ ...fields, transaction, receipt, firstLogIndex, gasUsed });
    gasFields.push({ ...decodeGasFields(transaction), receiptGas: fields.gas });
    firstLogIndex += countLogs(fields);
    yield;
  }
  if (!checkCumulativeGas(header, gasFields)) for (const outcome of outcomes.slice(1)) outcome.gasUsed = undefined;
  return outcomes;
}

/** Returns the logs of the transactions at `indexes`. */
export function* formatLogs(block: EncodedBlock, indexes: Set<number>): Task<Log[]> {
  const header = decodeHeader(block.header);
  const lists = yield* mapTasks(yield* listOutcomes(header, block), function* (outcome, index) {
    if (!indexes.has(index)) return [];
    const hash = yield* hashTransaction(outcome.transaction);
    return yield* formatReceiptLogs(outcome, formatPosition(header, index), hash, outcome.firstLogIndex);
  });
  return lists.flat();
}

/** A transaction with its receipt. Both have the sender, whose recovery is the largest cost. */
export interface DecodedItem {
  transaction: Transaction;
  receipt: Receipt;
}

function* formatOutcome(header: Header, outcome: Outcome, index: number): Task<DecodedItem> {
  const transaction = yield* formatTransaction(header, outcome.transaction, index);
  const logs = yield* formatReceiptLogs(outcome, formatPosition(header, index), transaction.hash, outcome.firstLogIndex);
  const { bloom } = yield* expandReceipt(outcome.receipt);
  return { transaction, receipt: formatReceipt(transaction, { ...outcome, bloom }, logs, outcome.gasUsed) };
}

/** Returns the transactions at those of `indexes` that exist. */
export function* formatItems(block: EncodedBlock, indexes: number[]): Task<DecodedItem[]> {
  const header = decodeHeader(block.header);
  const outcomes = yield* listOutcomes(header, block);
  const items: DecodedItem[] = [];
  for (const index of indexes) {
    if (outcomes[index]) items.push(yield* formatOutcome(header, outcomes[index], index));
  }
  return items;
}

/** Returns the receipts from index `start` to before `end`, without `blobGasPrice`. */
export function* formatReceipts(block: EncodedBlock, start = 0, end = Infinity): Task<Receipt[]> {
  const header = decodeHeader(block.header);
  const outcomes = yield* listOutcomes(header, block);
  return yield* mapTasks(outcomes.slice(start, end), function* (outcome, offset) {
    return (yield* formatOutcome(header, outcome, start + offset)).receipt;
  });
}

function checkRange(start: number, end: number): void {
  parseInteger('start', start, 0);
  if (end !== Infinity) parseInteger('end', end, start);
}

/**
 * Returns the transactions of a piece of kind `body` or `block`, from index `start` to before `end`.
 * An unknown type gives `UpgradeRequiredError`.
 */
export async function decodeTransactions(piece: EncodedBlock, start = 0, end = Infinity): Promise<Transaction[]> {
  if (!piece.body) throw new InvalidInputError('the piece has no body, expected one of kind body or block');
  checkRange(start, end);
  const header = decodeHeader(piece.header);
  const transactions = splitBody(piece).transactions.slice(start, end);
  return runInSlices(mapTasks(transactions, (encoded, offset) => formatTransaction(header, encoded, start + offset)));
}

/** Like `decodeTransactions`, for the receipts of a piece of kind `block`. */
export async function decodeReceipts(piece: EncodedBlock, start = 0, end = Infinity): Promise<Receipt[]> {
  if (!piece.body || !piece.receipts) throw new InvalidInputError('the piece is partial, expected one of kind block');
  checkRange(start, end);
  return runInSlices(formatReceipts(piece, start, end));
}
