// Exactly one byte string verifies as the body of a header, and exactly one as
// its receipts. The Go package ledger documents the encodings.
import { ADDRESS_SIZE, encodeHex, HASH_SIZE, type Hex } from '../bytes.js';
import { assertValid, UnknownLayoutError, UpgradeRequiredError, VerificationError } from '../errors.js';
import { addToBloom, BLOOM_SIZE } from './bloom.js';
import type { Header } from './header.js';
import {
  encodeListPrefix, encodeStringPrefix, type Item, iterateList, parseItem, readInteger, readList, readString,
  requireList,
} from './rlp.js';
import { allocateScratch, joinInScratch, sumSizes } from './scratch.js';
import type { Task } from './task.js';
import { computeListRoot, hashBytes } from './trie.js';

/** Bounds the time spent on a forged list of tiny items. */
export const MAX_ITEM_COUNT = 1 << 18;
/** The largest type of EIP-2718. */
const MAX_TRANSACTION_TYPE = 0x7f;
/** The type of EIP-7702. */
const MAX_KNOWN_TYPE = 4;
/** Adding this many values to a bloom takes about a millisecond. */
const BLOOM_STEP_COUNT = 256;

/** Returns the verified transactions. */
export function* verifyBody(header: Header, body: Uint8Array): Task<Item[]> {
  const [transactionList, ...trailer] = readList(parseItem(body), 3);
  yield* verifyTrailer(header, trailer);
  const transactions = readList(transactionList, MAX_ITEM_COUNT);
  checkRoot('transactions root', yield* computeListRoot(transactions, unwrapTransaction), header.transactionsRoot);
  return transactions;
}

/** Checks the fields of a body that follow its transactions. */
export function* verifyTrailer(header: Header, [ommers, withdrawals]: Item[]): Task {
  checkRoot('ommers hash', encodeHex(yield* hashBytes(requireList(ommers).encoded)), header.sha3Uncles);
  const withdrawalsRoot = withdrawals && (yield* computeListRoot(readList(withdrawals, MAX_ITEM_COUNT), (item) => requireList(item).encoded));
  checkRoot('withdrawals root', withdrawalsRoot, header.withdrawalsRoot);
}

/** `isUnknownFork` is true if a verified transaction of the block has an unknown type. */
export function* verifyReceipts(header: Header, receipts: Uint8Array, isUnknownFork = false): Task {
  checkRoot('receipts root', yield* computeListRoot(splitReceipts(receipts), (item) => encodeReceipt(item, isUnknownFork)), header.receiptsRoot);
}

function isUnknownType(type = 0): boolean {
  return type > MAX_KNOWN_TYPE && type <= MAX_TRANSACTION_TYPE;
}

export function hasUnknownType(transaction: Item): boolean {
  return isUnknownType(unwrapTransaction(transaction)[0]);
}

/** A later fork and a forger can both give a receipt of an unknown type other fields. Only a verified transaction proves the fork. */
export function* encodeReceipt(receipt: Item, isUnknownFork: boolean): Task<Uint8Array> {
  try {
    return (yield* expandReceipt(receipt)).encoded;
  } catch (error) {
    const [typeItem] = iterateList(receipt);
    if (!(error instanceof VerificationError && isUnknownType(readInteger(typeItem, 1)[0]))) throw error;
    throw isUnknownFork ? new UpgradeRequiredError('transaction type not supported') : new UnknownLayoutError('unknown receipt layout');
  }
}

export function splitReceipts(receipts: Uint8Array): Item[] {
  return readList(parseItem(receipts), MAX_ITEM_COUNT);
}

export function checkRoot(name: string, computed: Hex | undefined, expected: Hex | undefined): void {
  assertValid(computed === expected, `${name} is ${computed ?? 'absent'}, expected ${expected ?? 'none'}`);
}

/** Returns the consensus encoding. A legacy transaction inside a string would have the same root, so it is rejected. */
export function unwrapTransaction(item: Item): Uint8Array {
  if (item.isList) return item.encoded;
  const type = item.content[0] ?? 0;
  assertValid(item.content.length > 1, 'typed transaction has no payload');
  assertValid(type > 0 && type <= MAX_TRANSACTION_TYPE, `transaction type is ${type}, expected 1 to ${MAX_TRANSACTION_TYPE}`);
  return item.content;
}

/** Checks the structure of a receipt, and computes its bloom and its consensus encoding, both in scratch space. */
export function* expandReceipt(item: Item): Task<{ bloom: Uint8Array; encoded: Uint8Array }> {
  const [typeItem, statusItem, gasItem, logs] = readList(item, 4);
  const type = readInteger(typeItem, 1);
  const status = readString(statusItem);
  assertValid((type[0] ?? 0) <= MAX_TRANSACTION_TYPE, `receipt type exceeds ${MAX_TRANSACTION_TYPE}`);
  const isStatusCode = status.length === 0 || (status.length === 1 && status[0] === 1);
  assertValid(isStatusCode || status.length === HASH_SIZE, 'status is not 0, 1 or a 32-byte state root');
  const bloom = allocateScratch(BLOOM_SIZE);
  let hashCount = 0;
  for (const log of iterateList(logs)) {
    const [address, topics, data] = readList(log, 3);
    addToBloom(bloom, readString(address, ADDRESS_SIZE));
    for (const topic of iterateList(topics)) {
      addToBloom(bloom, readString(topic, HASH_SIZE));
      if (++hashCount % BLOOM_STEP_COUNT === 0) yield;
    }
    if (++hashCount % BLOOM_STEP_COUNT === 0) yield;
    readString(data);
  }
  const fields = [status, readInteger(gasItem), bloom].flatMap((field) => [encodeStringPrefix(field), field]);
  fields.push(requireList(logs).encoded);
  return { bloom, encoded: joinInScratch([type, encodeListPrefix(sumSizes(fields)), ...fields]) };
}
