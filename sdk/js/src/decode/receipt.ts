// Converts verified receipts to the JSON of Ethereum's API.
import { decodeHex, decodeInteger, encodeHex, formatQuantity, HASH_SIZE, type Hex } from '../bytes.js';
import {
  encodeInteger, encodeList, encodeString, type Item, iterateList, readInteger, readList, readString, requireList,
} from '../verify/rlp.js';
import type { Task } from '../verify/task.js';
import { deriveAddress, GAS_PER_BLOB, type Position, splitEnvelope, type Transaction } from './transaction.js';

/** The fields of a log that its receipt holds. */
export interface LogContent {
  address: Hex;
  topics: Hex[];
  data: Hex;
}

/** A log in the form of `eth_getLogs`. */
export interface Log extends LogContent, Position {
  transactionHash: Hex;
  /** Omitted if it depends on receipts that the piece lacks. */
  logIndex?: Hex;
  removed: false;
}

/** A receipt in the form of `eth_getTransactionReceipt`. */
export interface Receipt extends Omit<Position, 'blockTimestamp'>, Pick<Transaction, 'from' | 'to' | 'type'> {
  transactionHash: Hex;
  contractAddress: Hex | null;
  effectiveGasPrice: Hex;
  logs: Log[];
  logsBloom: Hex;
  /** `0x1` for a success, and `0x0` for a failure. A receipt from before Byzantium has `root` instead. */
  status?: Hex;
  root?: Hex;
  /** Both are omitted if the piece does not prove that the gas in receipts is a running sum. */
  gasUsed?: Hex;
  cumulativeGasUsed?: Hex;
  blobGasUsed?: Hex;
  /** Only the provider sets it, because it needs the chain config. */
  blobGasPrice?: Hex;
}

/** The fields that every encoding of a receipt has. */
export interface ReceiptFields {
  status: Uint8Array;
  gas: bigint;
  logs: Item;
}

function readFields(status: Item | undefined, gas: Item | undefined, logs: Item | undefined): ReceiptFields {
  return { status: readString(status), gas: decodeInteger(readInteger(gas)), logs: requireList(logs) };
}

/** Splits an element of the piece `receipts`, which has no bloom. */
export function splitPieceReceipt(receipt: Item | undefined): ReceiptFields {
  const [, status, gas, logs] = iterateList(receipt);
  return readFields(status, gas, logs);
}

/** Splits a committed consensus encoding. An unknown type or layout gives `UpgradeRequiredError`. */
export function splitConsensusReceipt(encoded: Uint8Array): ReceiptFields & { bloom: Uint8Array } {
  return splitEnvelope('receipt', encoded, (_, list) => {
    const [status, gas, bloom, logs] = readList(list, 4);
    return { ...readFields(status, gas, logs), bloom: readString(bloom) };
  });
}

export function countLogs({ logs }: ReceiptFields): number {
  return [...iterateList(logs)].length;
}

/** Returns the address and the topics of an encoded log. */
export function decodeLogKeys(log: Item): Omit<LogContent, 'data'> {
  const [address, topics] = iterateList(log);
  return {
    address: encodeHex(readString(address)),
    topics: Array.from(iterateList(topics), (topic) => encodeHex(readString(topic))),
  };
}

/** `firstIndex` is the number of logs in the block's earlier receipts, if that is known. */
export function* formatReceiptLogs(
  receipt: ReceiptFields, position: Position, transactionHash: Hex, firstIndex: number | undefined,
): Task<Log[]> {
  const logs: Log[] = [];
  for (const log of iterateList(receipt.logs)) {
    const [, , data] = iterateList(log);
    const index = firstIndex !== undefined && { logIndex: formatQuantity(firstIndex + logs.length) };
    const content = { ...decodeLogKeys(log), data: encodeHex(readString(data)) };
    logs.push({ ...content, ...position, transactionHash, ...index, removed: false });
    yield;
  }
  return logs;
}

/** `gasUsed` is undefined if it is not proven. */
export function formatReceipt(
  transaction: Transaction, receipt: ReceiptFields & { bloom: Uint8Array }, logs: Log[], gasUsed: bigint | undefined,
): Receipt {
  const { blockHash, blockNumber, transactionIndex, from, to, type, nonce, blobVersionedHashes } = transaction;
  const { status, gas, bloom } = receipt;
  return {
    blockHash,
    blockNumber,
    transactionHash: transaction.hash,
    transactionIndex,
    from, to, type, logs,
    contractAddress: to ? null : deriveAddress(encodeList([encodeString(decodeHex(from)), encodeInteger(BigInt(nonce))])),
    ...(gasUsed !== undefined && { cumulativeGasUsed: formatQuantity(gas), gasUsed: formatQuantity(gasUsed) }),
    effectiveGasPrice: transaction.gasPrice,
    logsBloom: encodeHex(bloom),
    ...(status.length === HASH_SIZE ? { root: encodeHex(status) } : { status: formatQuantity(status) }),
    ...(blobVersionedHashes && { blobGasUsed: formatQuantity(blobVersionedHashes.length * GAS_PER_BLOB) }),
  };
}
