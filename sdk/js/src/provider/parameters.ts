import { formatQuantity, HASH_SIZE, type Hex } from '../bytes.js';
import { InvalidInputError } from '../errors.js';
import { parseObject, rejectValue } from '../network.js';

const TAGS = ['latest', 'safe', 'finalized', 'pending'] as const;
/** geth stores a block number as a signed 64-bit integer. */
const MAX_BLOCK_NUMBER = 2n ** 63n - 1n;

export type NumberOrTag = number | (typeof TAGS)[number];
export type Selector = NumberOrTag | Hex;

export function isHash(selector: Selector): selector is Hex {
  return typeof selector === 'string' && selector.startsWith('0x');
}

export function parseData(name: string, value: unknown, size: number): Hex {
  const isValid = typeof value === 'string' && value.length === 2 + 2 * size && /^0x[\da-f]*$/i.test(value);
  return isValid ? (value.toLowerCase() as Hex) : rejectValue(name, value, `0x and ${2 * size} hexadecimal digits`);
}

export function parseBlockHash(value: unknown): Hex {
  return parseData('block hash', value, HASH_SIZE);
}

/** Larger values become 2^53 - 1, which is also beyond every block number and index. */
export function parseQuantity(name: string, value: unknown): number {
  const isValid = typeof value === 'string' && /^0x(0|[1-9a-f][\da-f]{0,15})$/i.test(value);
  return isValid ? Math.min(Number(value), Number.MAX_SAFE_INTEGER) : rejectValue(name, value, '0x and 1 to 16 hexadecimal digits without leading zeros');
}

function parseBlockNumber(value: unknown): number {
  const number = parseQuantity('block number', value);
  return BigInt(value as Hex) <= MAX_BLOCK_NUMBER ? number : rejectValue('block number', value, `at most ${formatQuantity(MAX_BLOCK_NUMBER)}`);
}

export function parseNumberOrTag(value: unknown): NumberOrTag {
  return value === 'earliest' ? 0 : (TAGS.find((tag) => tag === value) ?? parseBlockNumber(value));
}

/** Parses a number, tag or hash, or the object of EIP-1898. */
export function parseSelector(value: unknown): Selector {
  if (typeof value === 'string') return value.length === 2 + 2 * HASH_SIZE ? parseBlockHash(value) : parseNumberOrTag(value);
  const { blockhash: hash, blocknumber: number } = parseObject('block', value);
  if (hash != null && number != null) throw new InvalidInputError('block has both blockHash and blockNumber, expected one');
  return hash == null ? parseNumberOrTag(number) : parseBlockHash(hash);
}

/** Returns the `requireCanonical` field of a value that `parseSelector` accepts. */
export function parseRequireCanonical(value: unknown): boolean {
  const flag = typeof value === 'string' ? false : (parseObject('block', value).requirecanonical ?? false);
  return typeof flag === 'boolean' ? flag : rejectValue('requireCanonical', flag, 'true or false');
}
