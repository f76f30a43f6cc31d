import { splitBody } from '../src/decode/block.js';
import { describeError } from '../src/errors.js';
import {
  decodeReceipt, decodeReceipts, decodeTransaction, decodeTransactions, type Hex, type ItemPiece, type Log, type Piece,
  type Receipt, type Transaction,
} from '../src/index.js';
import { abbreviateHash, describeState, renderChecks } from './block.js';
import { createElement, createFields, findElement, formatCount } from './dom.js';
import { createRoute, formatRoute } from './route.js';

/** Recovering the senders of one page takes about a fifth of a second. */
const PAGE_SIZE = 50;
/** These bound the text that the browser lays out for one transaction. */
const MAX_SHOWN_BYTE_COUNT = 1024;
const MAX_SHOWN_LOG_COUNT = 100;
const ETHER_DIGIT_COUNT = 18;
const GWEI_DIGIT_COUNT = 9;

/** Returns the exact decimal form of `value` divided by 10 to the power of `digitCount`. */
function formatDecimal(value: Hex, digitCount: number): string {
  const unit = 10n ** BigInt(digitCount);
  const fraction = (BigInt(value) % unit).toString().padStart(digitCount, '0').replace(/0+$/, '');
  return (BigInt(value) / unit).toLocaleString('en') + (fraction && `.${fraction}`);
}

function formatEther(value: Hex): string {
  return `${formatDecimal(value, ETHER_DIGIT_COUNT)} ETH`;
}

function formatData(data: Hex): string {
  const byteCount = data.length / 2 - 1;
  if (byteCount === 0) return 'none';
  if (byteCount <= MAX_SHOWN_BYTE_COUNT) return data;
  return `${data.slice(0, 2 + 2 * MAX_SHOWN_BYTE_COUNT)}… (${formatCount(byteCount, 'byte')})`;
}

function formatShownCount(maxCount: number, totalCount: number, noun: string): string {
  return `${maxCount < totalCount ? `${maxCount} of ` : ''}${formatCount(totalCount, noun)}`;
}

function createStatus({ status }: Receipt): HTMLElement {
  if (!status) return createElement('span', 'absent', 'not recorded'); // Receipts have a status since Byzantium.
  return status === '0x1' ? createElement('span', 'verified', 'success') : createElement('span', 'error', 'failed');
}

function createLink(text: string, href: string): HTMLElement {
  return Object.assign(createElement('a', '', text), { href });
}

function createAddress(address: Hex): HTMLElement {
  return Object.assign(createElement('span', '', `${address.slice(0, 8)}…${address.slice(-6)}`), { title: address });
}

export function createRow(href: string, transaction: Transaction, receipt: Receipt): HTMLElement {
  const index = Number(transaction.transactionIndex);
  const cells = {
    index: String(index),
    hash: createLink(abbreviateHash(transaction.hash), href),
    sender: createAddress(transaction.from),
    recipient: transaction.to ? createAddress(transaction.to) : 'new contract',
    value: formatEther(transaction.value),
    status: createStatus(receipt),
  };
  const elements = Object.entries(cells).map(([className, content]) => createElement('td', className, content));
  return createElement('tr', '', ...elements);
}

/** Lists the first page of a block's transactions, with a button that appends the next. */
export async function renderTransactionList(piece: Piece, signal: AbortSignal): Promise<void> {
  const rows = findElement('transaction-rows');
  const summary = findElement('transaction-summary');
  const moreButton = findElement('more-transactions');
  const totalCount = splitBody(piece).transactions.length;
  const appendPage = async (): Promise<void> => {
    const start = rows.childElementCount;
    const end = Math.min(start + PAGE_SIZE, totalCount);
    moreButton.hidden = true;
    try {
      const transactions = await decodeTransactions(piece, start, end);
      const receipts = await decodeReceipts(piece, start, end);
      if (signal.aborted) return;
      for (const [offset, transaction] of transactions.entries()) {
        const href = formatRoute(createRoute(piece, start + offset));
        if (receipts[offset]) rows.append(createRow(href, transaction, receipts[offset]));
      }
      summary.textContent = formatShownCount(end, totalCount, 'transaction');
      moreButton.hidden = end === totalCount;
    } catch (error) {
      if (!signal.aborted) summary.textContent = describeError(error);
    }
  };
  rows.replaceChildren();
  summary.textContent = 'Recovering the senders…';
  moreButton.onclick = appendPage;
  findElement('transactions').hidden = false;
  await appendPage();
}

function createLog({ address, topics, data }: Log): HTMLElement {
  const topicFields = Object.fromEntries(topics.map((topic, index) => [`Topic ${index}`, topic]));
  return createElement('dl', 'log', ...createFields({ Address: address, ...topicFields, Data: formatData(data) }));
}

export async function renderTransaction(piece: ItemPiece, signal: AbortSignal): Promise<void> {
  const transaction = await decodeTransaction(piece);
  const receipt = await decodeReceipt(piece);
  signal.throwIfAborted();
  const gasLimit = BigInt(transaction.gas).toLocaleString('en');
  findElement('transaction-fields').replaceChildren(...createFields({
    Hash: transaction.hash,
    Status: createStatus(receipt),
    Block: createElement('span', '', createLink(String(piece.number), formatRoute(createRoute(piece))), `, index ${piece.item.index}`),
    State: describeState(piece),
    Sender: transaction.from,
    Recipient: transaction.to ?? `new contract ${receipt.contractAddress ?? ''}`,
    Value: formatEther(transaction.value),
    Gas: receipt.gasUsed ? `${BigInt(receipt.gasUsed).toLocaleString('en')} of ${gasLimit}` : `at most ${gasLimit}`,
    'Gas price': `${formatDecimal(receipt.effectiveGasPrice, GWEI_DIGIT_COUNT)} gwei`,
    Nonce: BigInt(transaction.nonce).toString(),
    Type: BigInt(transaction.type).toString(),
    Input: formatData(transaction.input),
  }));
  const logCount = receipt.logs.length;
  findElement('log-summary').textContent = formatShownCount(MAX_SHOWN_LOG_COUNT, logCount, 'log');
  findElement('log-list').replaceChildren(...receipt.logs.slice(0, MAX_SHOWN_LOG_COUNT).map(createLog));
  renderChecks(piece, {
    Transaction: `A trie proof links it to index ${piece.item.index} of the header's transactions root`,
    Receipt: "A trie proof links it to the same index of the header's receipts root",
  });
  findElement('transaction').hidden = false;
  findElement('logs').hidden = logCount === 0;
}
