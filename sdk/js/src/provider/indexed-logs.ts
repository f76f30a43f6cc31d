// Selects the blocks of a log query through the transaction index, as `nuvola rpc` does.
import type { Hex } from '../bytes.js';
import type { NuvolaClient } from '../client.js';
import { OutsideIndexError, TooManyTransactionsError, UnavailableError } from '../errors.js';
import type { CandidateBlock } from '../transactions/candidates.js';

/** The index reads of more addresses cost more than the headers. */
const MAX_INDEXED_ADDRESS_COUNT = 16;
const ADDRESS_PADDING = `0x${'00'.repeat(12)}`;
/** Such a topic is probably an amount, an ID or the zero address. Those are in most blocks. */
const SMALL_NUMBER_PADDING = `0x${'00'.repeat(24)}`;

/**
 * Returns addresses of which the transaction of every matching log touches one, or undefined. It prefers a topic,
 * which usually names an account, to the emitter, which is usually a busy contract. An empty list accepts all values.
 */
export function selectIndexedAddresses(emitters: Hex[], topics: Hex[][]): Hex[] | undefined {
  const padded = topics.filter((values) => values.every((value) => value.startsWith(ADDRESS_PADDING)));
  const hasSmallNumber = (values: Hex[]): boolean => values.some((value) => value.startsWith(SMALL_NUMBER_PADDING));
  return [...padded.filter((values) => !hasSmallNumber(values)), emitters, ...padded.filter(hasSmallNumber)]
    .find(({ length }) => length > 0 && length <= MAX_INDEXED_ADDRESS_COUNT)
    ?.map((value): Hex => `0x${value.slice(-40)}`);
}

/** Returns undefined if the headers of the range have to answer. `canScan` tells whether they are few enough. */
export async function findCandidateBlocks(
  client: NuvolaClient, addresses: Hex[] | undefined, [first, last]: [number, number], canScan: boolean,
  signal: AbortSignal,
): Promise<CandidateBlock[] | undefined> {
  if (!addresses) return undefined;
  try {
    return await client.listCandidateBlocks(addresses, first, last, { signal });
  } catch (error) {
    // The error of a scan that is too long suggests a range, which does not help against an outage.
    const isLasting = error instanceof OutsideIndexError || error instanceof TooManyTransactionsError;
    if (isLasting || (canScan && error instanceof UnavailableError)) return undefined;
    throw error;
  }
}
