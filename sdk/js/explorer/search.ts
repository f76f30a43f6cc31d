import {
  type FetchOptions, NotFoundError, type NuvolaClient, OutsideIndexError, type Piece, TooManyTransactionsError,
} from '../src/index.js';
import { createElement, findElement, formatCount } from './dom.js';
import { formatRoute } from './route.js';
import { createRow } from './transactions.js';

/** The explorer searches this many newest blocks for an address, one range after another, until it has enough. */
const HISTORY_BLOCK_COUNTS = [256, 8192, 262_144, Infinity];
/** Enough blocks with a transaction for one page. */
const MAX_LISTED_BLOCK_COUNT = 100;
/** Bounds the rows that the browser lays out for a busy address. */
const MAX_ROW_COUNT = 500;

export function isAddress(text: string): boolean {
  return /^0x[\da-f]{40}$/i.test(text.trim());
}

/** Returns the block that `reference` names, or else the transaction with that hash. */
export async function searchReference(mesh: NuvolaClient, reference: string, options: FetchOptions): Promise<Piece> {
  try {
    return await mesh.fetchPiece('block', reference, options);
  } catch (error) {
    if (!(error instanceof NotFoundError) || mesh.network.indexFromBlock === undefined) throw error;
    return mesh.findTransaction(reference, options);
  }
}

/** Returns the first block of the newest `MAX_LISTED_BLOCK_COUNT` that touch `address`, or that of the index. */
async function findFirstBlock(mesh: NuvolaClient, address: string, last: number, signal: AbortSignal): Promise<number> {
  let searchedFirst: number | undefined;
  for (const blockCount of HISTORY_BLOCK_COUNTS) {
    const first = Math.max(last + 1 - blockCount, mesh.network.indexFromBlock ?? 0);
    if (first === searchedFirst) break;
    try {
      const oldest = (await mesh.listCandidateBlocks([address], first, last, { signal })).at(-MAX_LISTED_BLOCK_COUNT);
      if (oldest) return oldest.number;
    } catch (error) {
      const isLasting = error instanceof OutsideIndexError || error instanceof TooManyTransactionsError;
      if (!isLasting || searchedFirst === undefined) throw error;
      break;
    }
    searchedFirst = first;
  }
  return searchedFirst ?? last;
}

/** Shows the transactions of `address` in the newest blocks, newest first, and returns what has been verified. */
export async function renderHistory(mesh: NuvolaClient, address: string, signal: AbortSignal): Promise<string> {
  const { number } = await mesh.fetchPiece('header', 'latest', { signal });
  const first = await findFirstBlock(mesh, address, number, signal);
  const { blocks } = await mesh.fetchHistory(address, first, number, { signal });
  signal.throwIfAborted();
  const listed = blocks.flatMap((block) => block.transactions.map((found) => ({ block, ...found }))).reverse();
  const rows = listed.slice(0, MAX_ROW_COUNT).map(({ block, transaction, receipt }) => {
    const index = Number(transaction.transactionIndex);
    const row = createRow(formatRoute({ reference: block.hash, index }), transaction, receipt);
    row.firstElementChild?.replaceWith(createElement('td', 'index', `${block.number}:${index}`));
    return row;
  });
  findElement('transaction-rows').replaceChildren(...rows);
  const shownText = listed.length > MAX_ROW_COUNT ? `The newest ${MAX_ROW_COUNT} of ` : '';
  findElement('transaction-summary').textContent = `${shownText}${formatCount(listed.length, 'transaction')}, `
    + 'by block and index. Transfers inside calls that emit no log are not listed.';
  findElement('more-transactions').hidden = true;
  findElement('transactions').hidden = false;
  return `The list is complete for blocks ${first} to ${number}`;
}
