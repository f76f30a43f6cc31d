import { type FetchOptions, NotFoundError, type NuvolaClient, type Piece, RECENT_BLOCK_COUNT } from '../src/index.js';
import { createElement, findElement, formatCount } from './dom.js';
import { formatRoute } from './route.js';
import { createRow } from './transactions.js';

/** The explorer lists an address's transactions in this many newest blocks, which one request to each slot covers. */
const HISTORY_BLOCK_COUNT = RECENT_BLOCK_COUNT / 2;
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

/** Shows the transactions of `address` in the newest blocks, newest first, and returns what has been verified. */
export async function renderHistory(mesh: NuvolaClient, address: string, signal: AbortSignal): Promise<string> {
  const { number } = await mesh.fetchPiece('header', 'latest', { signal });
  const first = Math.max(number + 1 - HISTORY_BLOCK_COUNT, mesh.network.indexFromBlock ?? 0);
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
