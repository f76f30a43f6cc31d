// Completes decoded receipts with the fields that need other pieces or the chain config.
import { formatQuantity } from '../bytes.js';
import { formatReceipts, splitBody } from '../decode/block.js';
import { decodeReceipt, type ItemPiece, needsEarlierReceipts } from '../decode/item.js';
import type { Receipt } from '../decode/receipt.js';
import { decodeChainId } from '../decode/transaction.js';
import { decodeHeader } from '../verify/header.js';
import type { Piece } from '../verify/reply.js';
import { runInSlices } from '../verify/task.js';
import type { Backend } from './backend.js';
import { findBlobGasPrice } from './blobs.js';

/** Adds `blobGasPrice` where it is proven. `getTransaction` returns the encoding at an index of `receipts`. */
async function addBlobGasPrice(
  backend: Backend, piece: Piece, receipts: Receipt[], getTransaction: (index: number) => Uint8Array | undefined,
): Promise<Receipt[]> {
  const blobIndex = receipts.findIndex(({ blobGasUsed }) => blobGasUsed);
  const transaction = blobIndex < 0 ? undefined : getTransaction(blobIndex);
  if (!transaction) return receipts;
  const chainId = Number(decodeChainId(transaction));
  const price = await findBlobGasPrice(backend.client, decodeHeader(piece.header), chainId, backend.chain);
  if (price === undefined) return receipts;
  const blobGasPrice = formatQuantity(price);
  return receipts.map((receipt) => (receipt.blobGasUsed ? { ...receipt, blobGasPrice } : receipt));
}

/** Returns the result of `eth_getBlockReceipts`. */
export async function formatBlockReceipts(piece: Piece, backend: Backend): Promise<Receipt[]> {
  const receipts = await runInSlices(formatReceipts(piece));
  return addBlobGasPrice(backend, piece, receipts, (index) => splitBody(piece).transactions[index]);
}

/** Returns the result of `eth_getTransactionReceipt`. */
export async function formatItemReceipt(piece: ItemPiece, backend: Backend): Promise<Receipt | undefined> {
  const receipts = await fetchItemReceipt(piece, backend);
  return (await addBlobGasPrice(backend, piece, receipts, () => piece.item.transaction))[0];
}

/** Returns a list of one receipt. It fetches the block for an unproven `gasUsed`, or the receipts for `logIndex`. */
async function fetchItemReceipt(piece: ItemPiece, { pieces }: Backend): Promise<Receipt[]> {
  const { hash, item } = piece;
  if (item.gasUsed === undefined) {
    return runInSlices(formatReceipts(await pieces.fetchPiece('block', hash), item.index, item.index + 1));
  }
  const receipts = needsEarlierReceipts(item) ? (await pieces.fetchPiece('receipts', hash)).receipts : undefined;
  return [await decodeReceipt({ ...piece, receipts })];
}
