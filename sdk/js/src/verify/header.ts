import { keccak_256 } from '@noble/hashes/sha3.js';

import { ADDRESS_SIZE, encodeHex, formatQuantity, HASH_SIZE, type Hex } from '../bytes.js';
import { addErrorContext, assertValid, convertFailure, UpgradeRequiredError } from '../errors.js';
import { BLOOM_SIZE } from './bloom.js';
import { type Item, iterateList, parseItem, readInteger, readString } from './rlp.js';

export const MAX_HEADER_SIZE = 16 << 10;
/** 2026-10-23, which is `KnownForkTime` of the Go package ledger. This version knows every fork that was active by then. */
const KNOWN_FORK_TIME = 1792713600;

type FieldReader = (item: Item | undefined) => Hex;

const createBytesReader = (size?: number): FieldReader => (item) => encodeHex(readString(item, size));
const readHash = createBytesReader(HASH_SIZE);
const readUint64: FieldReader = (item) => formatQuantity(readInteger(item));
const readBigInteger: FieldReader = (item) => formatQuantity(readInteger(item, MAX_HEADER_SIZE));

// Both tables are in encoding order. Each fork appends optional fields.
const REQUIRED_FIELDS = {
  parentHash: readHash,
  sha3Uncles: readHash,
  miner: createBytesReader(ADDRESS_SIZE),
  stateRoot: readHash,
  transactionsRoot: readHash,
  receiptsRoot: readHash,
  logsBloom: createBytesReader(BLOOM_SIZE),
  difficulty: readBigInteger,
  number: readUint64,
  gasLimit: readUint64,
  gasUsed: readUint64,
  timestamp: readUint64,
  extraData: createBytesReader(),
  mixHash: readHash,
  nonce: createBytesReader(8),
};
const OPTIONAL_FIELDS = {
  baseFeePerGas: readBigInteger,
  withdrawalsRoot: readHash,
  blobGasUsed: readUint64,
  excessBlobGas: readUint64,
  parentBeaconBlockRoot: readHash,
  requestsHash: readHash,
  blockAccessListHash: readHash,
  slotNumber: readUint64,
};
const FIELDS = Object.entries({ ...REQUIRED_FIELDS, ...OPTIONAL_FIELDS });

/** A block header in the form of `eth_getHeaderByNumber`. */
export type Header = Record<keyof typeof REQUIRED_FIELDS | 'hash', Hex> & Partial<Record<keyof typeof OPTIONAL_FIELDS, Hex>>;

/** Reports whether `header` is new enough to follow rules that this version lacks. A fork need not add a header field. */
export function mayHaveUnknownFork(header: Header): boolean {
  return Number(header.timestamp) > KNOWN_FORK_TIME;
}

export function hashHeader(encoded: Uint8Array): Hex {
  return encodeHex(keccak_256(encoded));
}

/** Decodes the canonical RLP of a header of any known fork. One with more fields gives `UpgradeRequiredError`. */
export function decodeHeader(encoded: Uint8Array): Header {
  return addErrorContext('malformed header', () => {
    assertValid(encoded.length <= MAX_HEADER_SIZE, `size is ${encoded.length} bytes, limit is ${MAX_HEADER_SIZE}`);
    const items = [...iterateList(parseItem(encoded))];
    if (items.length > FIELDS.length) throw new UpgradeRequiredError(`header has ${items.length} fields, this version knows ${FIELDS.length}`);
    const present = FIELDS.filter(([name], index) => index < items.length || name in REQUIRED_FIELDS);
    const fields = Object.fromEntries(present.map(([name, readField], index) => [name, readField(items[index])]));
    return { ...fields, hash: hashHeader(encoded) } as Header;
  });
}

/** Decodes a header whose hash is authenticated. Consensus accepted those bytes, so every error is an `UpgradeRequiredError`. */
export function decodeCommittedHeader(encoded: Uint8Array): Header {
  return convertFailure(() => decodeHeader(encoded), ({ message }) => new UpgradeRequiredError(`header has an unknown format: ${message}`));
}
