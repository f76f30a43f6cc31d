import type { Hex } from './bytes.js';
import { parseChoice, rejectValue } from './network.js';
import type { Anchor } from './verify/anchor.js';

const KINDS = ['header', 'body', 'receipts', 'block'] as const;

/** The piece of a block to fetch. `block` is all three. */
export type Kind = (typeof KINDS)[number];

/** A block number, a block hash or `latest`. A string may hold any of the three. */
export type BlockReference = number | bigint | string;

/** One kind of piece of the block with a given number or hash. */
export interface Key {
  /** `item` is one transaction with its receipt, and `bucket` a part of the transaction index. */
  kind: Kind | 'item' | 'bucket';
  block: number | Hex;
  /** The index of an item's transaction, or the encoded query of a bucket. */
  index?: number;
  /** Verifies the signed roots of a bucket. */
  anchor?: Anchor;
}

/** What a key asks of its block. */
export type PieceType = Omit<Key, 'block'>;

/** Returns the path at which a gateway serves `key`. */
export function formatKeyPath({ kind, block, index = 0 }: Key): string {
  return isDerived(kind) ? `/v1/${kind}/${block}/${index}` : `/v1/${kind}/${block}`;
}

/** Reports whether a holder builds the payload for each request, as one segment. */
export function isDerived(kind: Key['kind']): kind is 'item' | 'bucket' {
  return kind === 'item' || kind === 'bucket';
}

export function parseKind(kind: unknown): Kind {
  return parseChoice('kind', kind, KINDS);
}

/** Parses a reference by the rules of `nuvola get`, except that numbers end at 2^53 - 1. */
export function parseReference(reference: BlockReference): number | Hex | 'latest' {
  const text = typeof reference === 'object' ? '' : String(reference).trim().toLowerCase();
  if (text === 'latest') return text;
  if (/^(0x)?[\da-f]{64}$/.test(text) && /\D/.test(text)) return `0x${text.slice(-64)}`;
  if (/^(0x[\da-f]{1,16}|\d{1,20})$/.test(text) && Number.isSafeInteger(Number(text))) return Number(text);
  return rejectValue('block reference', reference, 'a block number from 0 to 2^53 - 1, 0x and a hash of 64 hexadecimal digits, or latest');
}
