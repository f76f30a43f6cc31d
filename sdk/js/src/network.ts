import { keccak_256 } from '@noble/hashes/sha3.js';

import { decodeHex, encodeHex, type Hex } from './bytes.js';
import { describeError, InvalidInputError, quoteValue } from './errors.js';

export const MAX_TREE_SIZE = 2 ** 40;
export const MAX_SIGNATURE_COUNT = 8;
export const MAX_SIGNER_COUNT = 15;
/** The edit distance of two swapped letters. */
const MAX_TYPO_DISTANCE = 2;

/** A group of signers, and the lowest committed block count that it may sign. */
export interface SignerSet {
  fromSize: number;
  threshold: number;
  keys: Uint8Array[];
}

/** The fields of a network file that the SDK uses. */
export interface Network {
  id: Uint8Array;
  signerSets: SignerSet[];
  /** The keys that have signed `lease`. A file of an earlier release has neither. */
  rootKeys?: SignerSet;
  /** The encoded lease, whose signers replace `signerSets`. Clients and `trustSigners` verify it. */
  lease?: Uint8Array;
  /** Whether `signerSets` have been retired, so that only a lease can name the current signers. */
  hasRotations?: boolean;
  entryUrls: string[];
  /** The first block of the transaction index, if the network has one. */
  indexFromBlock?: number;
  chainConfig: unknown;
}

/** Parses a network file, given as its text or as the result of `JSON.parse`. Other fields are ignored, unless they look misspelled. */
export function parseNetwork(file: unknown): Network {
  const fields = parseObject('network file', typeof file === 'string' ? parseJson(file) : file);
  if (fields.version !== 1) rejectValue('version', fields.version, '1');
  checkSpelling('', fields, ['network_id', 'signer_sets', 'signer_rotations', 'root_keys', 'lease', 'entry_urls', 'transaction_index', 'chain_config']);
  const signerSets = parseArray('signer_sets', fields.signer_sets, parseSignerSet);
  if (signerSets.length === 0) throw new InvalidInputError('signer_sets is empty');
  signerSets.forEach((set, index) => {
    parseInteger(`signer_sets[${index}].from_size`, set.fromSize, (signerSets[index - 1]?.fromSize ?? -1) + 1, MAX_TREE_SIZE);
  });
  return {
    id: parseHash('network_id', fields.network_id),
    signerSets,
    ...((fields.root_keys ?? fields.lease ?? null) !== null && {
      rootKeys: parseSignerSet('root_keys', fields.root_keys),
      lease: parseBytes('lease', fields.lease),
    }),
    hasRotations: parseArray('signer_rotations', fields.signer_rotations ?? [], parseBytes).length > 0,
    entryUrls: [...new Set(parseArray('entry_urls', fields.entry_urls ?? [], parseEntryUrl))],
    ...(fields.transaction_index != null && { indexFromBlock: parseIndexStart(fields.transaction_index) }),
    chainConfig: fields.chain_config,
  };
}

export function rejectValue(name: string, value: unknown, expected: string): never {
  throw new InvalidInputError(`${name} is ${quoteValue(value)}, expected ${expected}`);
}

function parseJson(text: string): unknown {
  try {
    return JSON.parse(text.trim()); // trim also removes a byte order mark.
  } catch (error) {
    throw new InvalidInputError(`network file is not JSON: ${describeError(error)}`);
  }
}

/** Returns the fields of an object under lower-case names, because Go matches names in any case. */
export function parseObject(name: string, value: unknown): Record<string, unknown> {
  if (typeof value !== 'object' || value === null || Array.isArray(value)) rejectValue(name, value, 'an object');
  return Object.fromEntries(Object.entries(value).map(([key, field]) => [key.toLowerCase(), field]));
}

/** Rejects a field that resembles an absent known one, because ignoring it would silently select that one's default. */
function checkSpelling(pathPrefix: string, fields: Record<string, unknown>, knownNames: string[]): void {
  for (const absentName of knownNames.filter((name) => !(name in fields))) {
    const misspelled = Object.keys(fields).find((name) => isWithinEditDistance(name, absentName, MAX_TYPO_DISTANCE));
    if (misspelled) throw new InvalidInputError(`unknown field ${quoteValue(pathPrefix + misspelled)}, expected "${pathPrefix}${absentName}"`);
  }
}

/** Reports whether the Levenshtein distance of `a` and `b` is at most `limit`. */
function isWithinEditDistance(a: string, b: string, limit: number): boolean {
  if (!a || !b) return a.length + b.length <= limit;
  const [restA, restB] = [a.slice(1), b.slice(1)];
  if (a.charCodeAt(0) === b.charCodeAt(0)) return isWithinEditDistance(restA, restB, limit);
  return limit > 0 && (isWithinEditDistance(restA, b, limit - 1) || isWithinEditDistance(a, restB, limit - 1) || isWithinEditDistance(restA, restB, limit - 1));
}

export function parseArray<T>(name: string, value: unknown, parseElement: (name: string, value: unknown) => T): T[] {
  if (!Array.isArray(value)) rejectValue(name, value, 'an array');
  return value.map((element, index) => parseElement(`${name}[${index}]`, element));
}

export function parseInteger(name: string, value: unknown, min: number, max = Number.MAX_SAFE_INTEGER): number {
  const isValid = typeof value === 'number' && Number.isInteger(value) && value >= min && value <= max;
  return isValid ? value : rejectValue(name, value, `an integer from ${min} to ${max}`);
}

export function parseHash(name: string, value: unknown): Uint8Array {
  const digits = typeof value === 'string' ? /^(?:0x)?([\da-f]{64})$/i.exec(value.trim())?.[1] : undefined;
  return digits ? decodeHex(`0x${digits}`) : rejectValue(name, value, '64 hexadecimal digits');
}

export function parseBytes(name: string, value: unknown): Uint8Array {
  const digits = typeof value === 'string' ? /^(?:0x)?([\da-f]+)$/i.exec(value.trim())?.[1] : undefined;
  return digits && digits.length % 2 === 0 ? decodeHex(`0x${digits}`) : rejectValue(name, value, 'an even number of hexadecimal digits');
}

export function parseChoice<T extends string>(name: string, value: unknown, choices: readonly T[]): T {
  return choices.find((choice) => choice === value) ?? rejectValue(name, value, `one of ${choices.join(', ')}`);
}

function parseSignerSet(name: string, value: unknown): SignerSet {
  const fields = parseObject(name, value);
  checkSpelling(`${name}.`, fields, ['from_size', 'threshold', 'keys']);
  const keys = parseArray(`${name}.keys`, fields.keys, parseHash);
  parseInteger(`${name}.keys.length`, keys.length, 1, MAX_SIGNER_COUNT);
  if (new Set(keys.map(String)).size < keys.length) throw new InvalidInputError(`${name}.keys has a duplicate key`);
  return {
    fromSize: parseInteger(`${name}.from_size`, fields.from_size ?? 0, 0, MAX_TREE_SIZE),
    threshold: parseInteger(`${name}.threshold`, fields.threshold, 1, Math.min(keys.length, MAX_SIGNATURE_COUNT)),
    keys,
  };
}

function parseIndexStart(value: unknown): number {
  const fields = parseObject('transaction_index', value);
  checkSpelling('transaction_index.', fields, ['from_block']);
  return parseInteger('transaction_index.from_block', fields.from_block ?? 0, 0, MAX_TREE_SIZE);
}

/** Returns lowercase `digits` in the mixed case of EIP-55. */
function addChecksum(digits: string): string {
  const hashDigits = encodeHex(keccak_256(new TextEncoder().encode(digits))).slice(2);
  return digits.replace(/[a-f]/g, (letter: string, offset: number) => (
    hashDigits.charAt(offset) >= '8' ? letter.toUpperCase() : letter
  ));
}

/** Digits in mixed case need their checksum, because the history of a mistyped address is empty. */
export function parseAddress(value: unknown): Hex {
  const digits = typeof value === 'string' ? /^(?:0x)?([\da-f]{40})$/i.exec(value.trim())?.[1] : undefined;
  if (!digits) return rejectValue('address', value, '40 hexadecimal digits');
  const lowercase = digits.toLowerCase();
  const isValid = [lowercase, digits.toUpperCase(), addChecksum(lowercase)].includes(digits);
  return isValid ? `0x${lowercase}` : rejectValue('address', value, 'a valid EIP-55 checksum or a single case');
}

function parseEntryUrl(name: string, value: unknown): string {
  const url = typeof value === 'string' && URL.canParse(value) ? new URL(value) : undefined;
  if (!url || !/^https?:$/.test(url.protocol) || url.href !== url.origin + url.pathname) {
    rejectValue(name, value, 'an http or https URL without credentials, query or fragment');
  }
  return url.href.replace(/\/$/, '');
}
