// Converts verified pieces to the JSON of Ethereum's API.
import { RLP } from '@ethereumjs/rlp';

import { concatBytes, decodeHex, decodeInteger, EMPTY_BYTES, encodeHex, formatQuantity, HASH_SIZE, type Hex } from '../bytes.js';
import { decodeHeader, type Header } from '../verify/header.js';
import { expandReceipt, splitReceipts, unwrapTransaction } from '../verify/ledger.js';
import type { Piece } from '../verify/reply.js';
import { encodeListPrefix, type Item, iterateList, parseItem, readString, requireList } from '../verify/rlp.js';
import { runToEnd } from '../verify/task.js';
import type { Backend } from './backend.js';
import { findBlobGasPrice, GAS_PER_BLOB } from './blobs.js';
import { checkCumulativeGas } from './gas.js';
import { decodeGasFields, deriveAddress, formatPosition, formatRecords, formatTransaction, hashTransaction, type Transaction } from './transaction.js';

export type EncodedBlock = Pick<Piece, 'header' | 'body' | 'receipts'>;

export interface Log {
  address: Hex;
  topics: Hex[];
  data: Hex;
}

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

export function encodeReceipts({ receipts = EMPTY_BYTES }: EncodedBlock): Hex[] {
  return splitReceipts(receipts).map((receipt) => encodeHex(runToEnd(expandReceipt(receipt)).encoded));
}

export function formatBlock(block: EncodedBlock, hasFullTransactions: boolean): object {
  const header = decodeHeader(block.header);
  const { transactions, uncles, withdrawals } = splitBody(block);
  return {
    ...header,
    size: formatQuantity(encodeBlock(block).length),
    transactions: transactions.map((encoded, index) => (hasFullTransactions ? formatTransaction(header, encoded, index) : hashTransaction(encoded))),
    uncles: uncles.map((uncle) => decodeHeader(uncle).hash),
    ...(withdrawals && { withdrawals: formatRecords(['index', 'validatorIndex', 'address', 'amount'], RLP.decode(withdrawals.encoded)) }),
  };
}

export function formatUncle(header: Uint8Array): object {
  return { ...decodeHeader(header), size: formatQuantity(encodeBlock({ header, body: RLP.encode([[], []]) }).length), uncles: [] };
}

/** Pairs each transaction with its receipt and its logs. */
function listOutcomes(header: Header, block: EncodedBlock): { transaction: Uint8Array; receipt: Item; logs: Log[] }[] {
  const receipts = splitReceipts(block.receipts ?? EMPTY_BYTES);
  let logCount = 0;
  return splitBody(block).transactions.map((transaction, index) => {
    const receipt = requireList(receipts[index]);
    const [, , , logList] = iterateList(receipt);
    const position = { ...formatPosition(header, index), transactionHash: hashTransaction(transaction) };
    const logs = formatRecords(['address', 'topics', 'data'], RLP.decode(requireList(logList).encoded)) as unknown as Log[];
    return { transaction, receipt, logs: logs.map((log) => ({ ...log, ...position, logIndex: formatQuantity(logCount++), removed: false })) };
  });
}

function checkOutcomes(header: Header, outcomes: ReturnType<typeof listOutcomes>): boolean {
  return checkCumulativeGas(header, outcomes.map(({ transaction, receipt }) => {
    const [, , gasItem] = iterateList(receipt);
    return { ...decodeGasFields(transaction), receiptGas: decodeInteger(readString(gasItem)) };
  }));
}

export function formatLogs(block: EncodedBlock): Log[] {
  const header = decodeHeader(block.header);
  const outcomes = listOutcomes(header, block);
  checkOutcomes(header, outcomes); // EIP-8116 changes logIndex too.
  return outcomes.flatMap(({ logs }) => logs);
}

export async function formatReceipts(block: EncodedBlock, { client, chain }: Pick<Backend, 'client' | 'chain'>): Promise<object[]> {
  const header = decodeHeader(block.header);
  const encodedOutcomes = listOutcomes(header, block);
  const isGasProven = checkOutcomes(header, encodedOutcomes);
  const outcomes = encodedOutcomes.map((outcome, index) => ({ ...outcome, transaction: formatTransaction(header, outcome.transaction, index) }));
  const blobTransaction = outcomes.find(({ transaction }) => transaction.blobVersionedHashes)?.transaction;
  const blobGasPrice = blobTransaction && (await findBlobGasPrice(client, header, Number(blobTransaction.chainId), chain));
  let cumulativeGas = 0n;
  return outcomes.map(({ transaction, receipt, logs }, index) => {
    const { from, to, type, nonce } = transaction;
    const [, statusItem, gasItem] = iterateList(receipt);
    const status = readString(statusItem);
    const gasUsed = decodeInteger(readString(gasItem)) - cumulativeGas;
    cumulativeGas += gasUsed;
    return {
      blockHash: header.hash,
      blockNumber: header.number,
      transactionHash: transaction.hash,
      transactionIndex: formatQuantity(index),
      from, to, type, logs,
      contractAddress: to ? null : deriveAddress(RLP.encode([decodeHex(from), BigInt(nonce)])),
      ...((isGasProven || index === 0) && { cumulativeGasUsed: formatQuantity(cumulativeGas), gasUsed: formatQuantity(gasUsed) }),
      effectiveGasPrice: transaction.gasPrice,
      logsBloom: encodeHex(runToEnd(expandReceipt(receipt)).bloom),
      ...(status.length === HASH_SIZE ? { root: encodeHex(status) } : { status: formatQuantity(status) }),
      ...formatBlobFields(transaction, blobGasPrice),
    };
  });
}

function formatBlobFields({ blobVersionedHashes }: Transaction, price: bigint | undefined): object {
  if (!blobVersionedHashes) return {};
  return { blobGasUsed: formatQuantity(blobVersionedHashes.length * GAS_PER_BLOB), ...(price !== undefined && { blobGasPrice: formatQuantity(price) }) };
}
