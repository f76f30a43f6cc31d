// The input is verified, so its structure is the one that consensus accepted.
import { schnorr } from '@noble/curves/secp256k1.js';
import { keccak_256 } from '@noble/hashes/sha3.js';

import { ADDRESS_SIZE, concatBytes, decodeInteger, EMPTY_BYTES, encodeHex, formatQuantity, type Hex } from '../bytes.js';
import { assertValid, convertFailure, UpgradeRequiredError } from '../errors.js';
import type { Header } from '../verify/header.js';
import { encodeInteger, encodeList, type Item, iterateList, parseItem, readInteger, readString } from '../verify/rlp.js';
import type { Task } from '../verify/task.js';
import { hashBytes } from '../verify/trie.js';

export const GAS_PER_BLOB = 1 << 17;

const CALL_FIELDS = ['gas', 'to', 'value', 'input'];
const DYNAMIC_FEE_FIELDS = ['chainId', 'nonce', 'maxPriorityFeePerGas', 'maxFeePerGas', ...CALL_FIELDS, 'accessList'];
/** The signed fields of each transaction type, in encoding order. v, r and s follow them. */
const FIELDS_BY_TYPE = [
  ['nonce', 'gasPrice', ...CALL_FIELDS],
  ['chainId', 'nonce', 'gasPrice', ...CALL_FIELDS, 'accessList'],
  DYNAMIC_FEE_FIELDS,
  [...DYNAMIC_FEE_FIELDS, 'maxFeePerBlobGas', 'blobVersionedHashes'],
  [...DYNAMIC_FEE_FIELDS, 'authorizationList'],
];
const SIGNATURE_FIELDS = ['v', 'r', 's'];
/** The lowest v of a legacy transaction without and with the chain ID of EIP-155. */
const UNPROTECTED_V = 27n;
const PROTECTED_V = 35n;
const MAX_INTEGER_SIZE = 32;

const formatData = (value: Item): Hex => encodeHex(readString(value));
const formatDataList = (value: Item): Hex[] => Array.from(iterateList(value), formatData);
const formatInteger = (value: Item): Hex => formatQuantity(readString(value));

/** The formats of the fields that are not quantities. */
const FIELD_FORMATS: Record<string, (value: Item) => unknown> = {
  address: formatData,
  input: formatData,
  to: (value) => (value.content.length > 0 ? formatData(value) : null),
  storageKeys: formatDataList,
  blobVersionedHashes: formatDataList,
  accessList: (value) => formatRecords(['address', 'storageKeys'], value),
  authorizationList: (value) => formatRecords(['chainId', 'address', 'nonce', 'yParity', 'r', 's'], value),
};

function formatRecord(names: string[], record: Item): Record<string, unknown> {
  const fields = [...iterateList(record)];
  assertValid(fields.length === names.length, `record has ${fields.length} fields, expected ${names.join(', ')}`);
  return Object.fromEntries(fields.map((field, index) => {
    const name = names[index] ?? '';
    return [name, (FIELD_FORMATS[name] ?? formatInteger)(field)];
  }));
}

/** Converts a list of RLP lists to JSON objects with the given field names. */
export function formatRecords(names: string[], records: Item): Record<string, unknown>[] {
  return Array.from(iterateList(records), (record) => formatRecord(names, record));
}

/** Where a transaction is. */
export type Position = Record<'blockHash' | 'blockNumber' | 'blockTimestamp' | 'transactionIndex', Hex>;

/** A transaction in the form of `eth_getTransactionByHash`. */
export interface Transaction extends Position, Record<'type' | 'hash' | 'from' | 'nonce' | 'value' | 'input', Hex> {
  /** Null for the creation of a contract. */
  to: Hex | null;
  gas: Hex;
  /** The price that the sender paid. */
  gasPrice: Hex;
  v: Hex;
  r: Hex;
  s: Hex;
  chainId?: Hex;
  yParity?: Hex;
  maxFeePerGas?: Hex;
  maxPriorityFeePerGas?: Hex;
  maxFeePerBlobGas?: Hex;
  blobVersionedHashes?: Hex[];
  accessList?: { address: Hex; storageKeys: Hex[] }[];
  authorizationList?: Record<'chainId' | 'address' | 'nonce' | 'yParity' | 'r' | 's', Hex>[];
}

export function* hashTransaction(encoded: Uint8Array): Task<Hex> {
  return encodeHex(yield* hashBytes(encoded));
}

export function deriveAddress(preimage: Uint8Array): Hex {
  return encodeHex(keccak_256(preimage).subarray(-ADDRESS_SIZE));
}

export function formatPosition(header: Header, index: number): Position {
  return { blockHash: header.hash, blockNumber: header.number, blockTimestamp: header.timestamp, transactionIndex: formatQuantity(index) };
}

/**
 * Passes the type and the payload of a committed envelope of EIP-2718 to `readPayload`.
 * Consensus accepted those bytes, so every error is an `UpgradeRequiredError`.
 */
export function splitEnvelope<T>(
  name: string, encoded: Uint8Array, readPayload: (type: number, payload: Item) => T,
): T {
  const isTyped = (encoded[0] ?? 0) < 0x80;
  const type = isTyped ? (encoded[0] ?? 0) : 0;
  if (type >= FIELDS_BY_TYPE.length || (isTyped && type === 0)) {
    throw new UpgradeRequiredError(`${name} type ${type} is not supported`);
  }
  return convertFailure(
    () => readPayload(type, parseItem(encoded.subarray(Number(isTyped)))),
    ({ message }) => new UpgradeRequiredError(`${name} has an unknown format: ${message}`),
  );
}

function listFieldNames(type: number): string[] {
  return [...(FIELDS_BY_TYPE[type] ?? []), ...SIGNATURE_FIELDS];
}

/** Passes the encoded fields of a transaction to `readFields`, without copying them. */
function splitTransaction<T>(
  encoded: Uint8Array, readFields: (type: number, fields: Record<string, Item | undefined>) => T,
): T {
  return splitEnvelope('transaction', encoded, (type, payload) => {
    const names = listFieldNames(type);
    const items = [...iterateList(payload)];
    assertValid(items.length === names.length, `it has ${items.length} fields, expected ${names.length}`);
    return readFields(type, Object.fromEntries(names.map((name, index) => [name, items[index]])));
  });
}

export function decodeGasFields(encoded: Uint8Array): Record<'gasLimit' | 'blobCount', bigint> {
  return splitTransaction(encoded, (_, { gas, blobVersionedHashes }) => ({
    gasLimit: decodeInteger(readInteger(gas)),
    blobCount: BigInt(blobVersionedHashes ? [...iterateList(blobVersionedHashes)].length : 0),
  }));
}

/** Returns undefined for a legacy transaction without the chain ID of EIP-155. */
export function decodeChainId(encoded: Uint8Array): bigint | undefined {
  return splitTransaction(encoded, (type, { chainId, v }) => {
    const value = decodeInteger(readInteger(type > 0 ? chainId : v, MAX_INTEGER_SIZE));
    if (type > 0) return value;
    return value >= PROTECTED_V ? (value - PROTECTED_V) / 2n : undefined;
  });
}

/** Returns the result of `eth_getTransactionByBlockNumberAndIndex` for a consensus encoding. */
export function* formatTransaction(header: Header, encoded: Uint8Array, index: number): Task<Transaction> {
  const { type, transaction, signedFields } = splitEnvelope('transaction', encoded, (knownType, payload) => ({
    type: knownType,
    transaction: formatRecord(listFieldNames(knownType), payload) as unknown as Transaction,
    signedFields: Array.from(iterateList(payload), (field) => field.encoded).slice(0, -SIGNATURE_FIELDS.length),
  }));
  const typePrefix = type > 0 ? encoded.subarray(0, 1) : EMPTY_BYTES;
  const chainId = decodeChainId(encoded);
  let parity = BigInt(transaction.v);
  if (type > 0) {
    transaction.yParity = transaction.v;
  } else if (chainId === undefined) {
    parity -= UNPROTECTED_V;
  } else {
    transaction.chainId = formatQuantity(chainId);
    signedFields.push(...[chainId, 0, 0].map(encodeInteger));
    parity = (parity - PROTECTED_V) % 2n;
  }
  const hash = yield* hashTransaction(encoded);
  const digest = yield* hashBytes(concatBytes(typePrefix, encodeList(signedFields)));
  return {
    ...formatPosition(header, index),
    ...transaction,
    type: formatQuantity(type),
    hash,
    from: recoverSender(transaction, Number(parity), digest),
    gasPrice: computeGasPrice(transaction, header),
  };
}

function computeGasPrice({ gasPrice, maxFeePerGas, maxPriorityFeePerGas }: Transaction, { baseFeePerGas }: Header): Hex {
  if (!maxFeePerGas || !maxPriorityFeePerGas || !baseFeePerGas) return maxFeePerGas ?? gasPrice;
  const price = BigInt(baseFeePerGas) + BigInt(maxPriorityFeePerGas);
  return price < BigInt(maxFeePerGas) ? formatQuantity(price) : maxFeePerGas;
}

/**
 * Returns (sR - eG) / r, as in section 4.1.6 of SEC 1, or throws. The library's own function would add its signing, DER
 * and HMAC code to the bundle, whereas `schnorr` has only the curve.
 */
export function recoverPublicKey(r: bigint, s: bigint, parity: number, digest: Uint8Array): Uint8Array {
  const { Point } = schnorr;
  const { Fn } = Point;
  assertValid(Fn.isValidNot0(r) && Fn.isValidNot0(s) && (parity === 0 || parity === 1), 'the signature is out of range');
  const noncePoint = Point.fromBytes(concatBytes(Uint8Array.of(2 + parity), Fn.toBytes(r)));
  const inverse = Fn.inv(r);
  const key = Point.BASE.mulAddUnsafe(Fn.create(-decodeInteger(digest) * inverse), noncePoint, Fn.mul(s, inverse));
  return key.toBytes(false); // It throws for the point at infinity.
}

/** Like geth, returns the zero address for an invalid signature, which only generated ledgers have. */
function recoverSender({ r, s }: Transaction, parity: number, digest: Uint8Array): Hex {
  try {
    return deriveAddress(recoverPublicKey(BigInt(r), BigInt(s), parity, digest).subarray(1));
  } catch {
    return encodeHex(new Uint8Array(ADDRESS_SIZE));
  }
}
