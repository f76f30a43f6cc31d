// The input is verified, so its structure is the one that consensus accepted.
import { type Input, type NestedUint8Array, RLP } from '@ethereumjs/rlp';
import { secp256k1 } from '@noble/curves/secp256k1.js';
import { keccak_256 } from '@noble/hashes/sha3.js';

import { ADDRESS_SIZE, concatBytes, decodeInteger, EMPTY_BYTES, encodeHex, formatQuantity, type Hex } from '../bytes.js';
import { UpgradeRequiredError } from '../errors.js';
import type { Header } from '../verify/header.js';
import { iterateList, parseItem, readString } from '../verify/rlp.js';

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
/** The lowest v of a legacy transaction without and with the chain ID of EIP-155. */
const UNPROTECTED_V = 27n;
const PROTECTED_V = 35n;

type Value = Uint8Array | NestedUint8Array;

const formatData = (value: Value): Hex => encodeHex(value as Uint8Array);
const formatDataList = (value: Value): Hex[] => (value as Value[]).map(formatData);

/** The formats of the fields that are not quantities. */
const FIELD_FORMATS: Record<string, (value: Value) => unknown> = {
  address: formatData,
  data: formatData,
  input: formatData,
  to: (value) => (value.length > 0 ? formatData(value) : null),
  topics: formatDataList,
  storageKeys: formatDataList,
  blobVersionedHashes: formatDataList,
  accessList: (value) => formatRecords(['address', 'storageKeys'], value),
  authorizationList: (value) => formatRecords(['chainId', 'address', 'nonce', 'yParity', 'r', 's'], value),
};

function formatRecord(names: string[], record: Value): Record<string, unknown> {
  if (record.length !== names.length) throw new Error(`record has ${record.length} fields, expected ${names.join(', ')}`);
  return Object.fromEntries(names.map((name, index) => [name, (FIELD_FORMATS[name] ?? formatQuantity)(record[index] as Uint8Array)]));
}

/** Converts a decoded list of RLP lists to JSON objects with the given field names. */
export function formatRecords(names: string[], records: Value): Record<string, unknown>[] {
  return (records as Value[]).map((record) => formatRecord(names, record));
}

/** The fields of a transaction's JSON that other results are derived from. */
export interface Transaction extends Record<'type' | 'hash' | 'from' | 'nonce' | 'gasPrice' | 'v' | 'r' | 's', Hex> {
  to: Hex | null;
  chainId?: Hex;
  yParity?: Hex;
  maxFeePerGas?: Hex;
  maxPriorityFeePerGas?: Hex;
  blobVersionedHashes?: Hex[];
}

export function hashTransaction(encoded: Uint8Array): Hex {
  return encodeHex(keccak_256(encoded));
}

export function deriveAddress(preimage: Uint8Array): Hex {
  return encodeHex(keccak_256(preimage).subarray(-ADDRESS_SIZE));
}

export function formatPosition(header: Header, index: number): Record<'blockHash' | 'blockNumber' | 'blockTimestamp' | 'transactionIndex', Hex> {
  return { blockHash: header.hash, blockNumber: header.number, blockTimestamp: header.timestamp, transactionIndex: formatQuantity(index) };
}

function splitEnvelope(encoded: Uint8Array): { typePrefix: Uint8Array; type: number; names: string[] } {
  const typePrefix = (encoded[0] ?? 0) < 0x80 ? encoded.subarray(0, 1) : EMPTY_BYTES;
  const type = typePrefix[0] ?? 0;
  const names = FIELDS_BY_TYPE[type];
  if (!names) throw new UpgradeRequiredError(`transaction type ${type} is not supported`);
  return { typePrefix, type, names };
}

/** Reads two fields of a consensus encoding, without copying the others. */
export function decodeGasFields(encoded: Uint8Array): Record<'gasLimit' | 'blobCount', bigint> {
  const { typePrefix, names } = splitEnvelope(encoded);
  const items = [...iterateList(parseItem(encoded.subarray(typePrefix.length)))];
  const blobHashes = items[names.indexOf('blobVersionedHashes')];
  const blobCount = blobHashes ? [...iterateList(blobHashes)].length : 0;
  return { gasLimit: decodeInteger(readString(items[names.indexOf('gas')])), blobCount: BigInt(blobCount) };
}

/** Returns the result of `eth_getTransactionByBlockNumberAndIndex` for a consensus encoding. */
export function formatTransaction(header: Header, encoded: Uint8Array, index: number): Transaction {
  const { typePrefix, type, names } = splitEnvelope(encoded);
  const values = RLP.decode(encoded.subarray(typePrefix.length)) as Value[];
  const transaction = formatRecord([...names, 'v', 'r', 's'], values) as unknown as Transaction;
  const signedValues: Input[] = values.slice(0, names.length);
  let parity = BigInt(transaction.v);
  if (type > 0) {
    transaction.yParity = transaction.v;
  } else if (parity >= PROTECTED_V) {
    const chainId = (parity - PROTECTED_V) / 2n;
    transaction.chainId = formatQuantity(chainId);
    signedValues.push(chainId, 0, 0);
    parity = (parity - PROTECTED_V) % 2n;
  } else {
    parity -= UNPROTECTED_V;
  }
  return {
    ...formatPosition(header, index),
    ...transaction,
    type: formatQuantity(type),
    hash: hashTransaction(encoded),
    from: recoverSender(transaction, Number(parity), keccak_256(concatBytes(typePrefix, RLP.encode(signedValues)))),
    gasPrice: computeGasPrice(transaction, header),
  };
}

function computeGasPrice({ gasPrice, maxFeePerGas, maxPriorityFeePerGas }: Transaction, { baseFeePerGas }: Header): Hex {
  if (!maxFeePerGas || !maxPriorityFeePerGas || !baseFeePerGas) return maxFeePerGas ?? gasPrice;
  const price = BigInt(baseFeePerGas) + BigInt(maxPriorityFeePerGas);
  return price < BigInt(maxFeePerGas) ? formatQuantity(price) : maxFeePerGas;
}

/** Like geth, returns the zero address for an invalid signature, which only generated ledgers have. */
function recoverSender({ r, s }: Transaction, parity: number, digest: Uint8Array): Hex {
  try {
    const signature = new secp256k1.Signature(BigInt(r), BigInt(s), parity);
    return deriveAddress(signature.recoverPublicKey(digest).toBytes(false).subarray(1));
  } catch {
    return encodeHex(new Uint8Array(ADDRESS_SIZE));
  }
}
