// The fragment of the page's URL selects a block, or one of its transactions.
// It never names a network, because a link would then choose whom the page trusts.
import type { Piece } from '../src/index.js';

export interface Route {
  reference: string;
  index?: number;
}

export function formatRoute({ reference, index }: Route): string {
  const query = new URLSearchParams({ block: reference });
  if (index !== undefined) query.set('transaction', String(index));
  return `#${query.toString()}`;
}

/** Returns undefined if the fragment names no block. The client validates the values. */
export function parseRoute(fragment: string): Route | undefined {
  const query = new URLSearchParams(fragment.slice(1));
  const reference = query.get('block');
  const index = query.get('transaction');
  if (!reference) return undefined;
  return index ? { reference, index: Number(index) } : { reference };
}

/** A block that is not final is named by its hash, because a reorganization can give its number to another. */
export function createRoute({ finalized, number, hash }: Piece, index?: number): Route {
  return { reference: finalized ? String(number) : hash, index };
}
