import { splitBody } from '../src/decode/block.js';
import { type Checkpoint, decodeHeader, type Piece } from '../src/index.js';
import { createElement, createFields, findElement, formatCount } from './dom.js';

function formatTime(milliseconds: number): string {
  return `${new Date(milliseconds).toLocaleString('sv', { timeZone: 'UTC' })} UTC`; // The Swedish format is that of ISO 8601.
}

export function abbreviateHash(hash: string): string {
  return `${hash.slice(0, 10)}…`;
}

function listCommitmentChecks({ finalized, unconfirmed, proofLength, number }: Piece, checkpoint: Checkpoint): Record<string, string> {
  const root = finalized ? `final root ${abbreviateHash(checkpoint.root)}` : `pending root ${abbreviateHash(checkpoint.pendingRoot)}`;
  return {
    Checkpoint: `${formatCount(checkpoint.signatures.length, 'signer')} of the current lease signed ${formatCount(checkpoint.committedCount, 'block')} at ${formatTime(checkpoint.time)}`,
    'Inclusion proof': unconfirmed ? `The checkpoint lists the hash of block ${number}` : `A path of ${formatCount(proofLength, 'hash', 'hashes')} links block ${number} to the ${root}`,
  };
}

export function describeState({ finalized, unconfirmed, confirmations }: Piece): string {
  const state = unconfirmed ? `unconfirmed, with ${formatCount(confirmations, 'confirmation')}` : 'pending';
  return finalized ? 'final' : `${state}: a reorganization can replace it`;
}

/** Lists the checks of the header, and then `payloadChecks`. */
export function renderChecks(piece: Piece, payloadChecks: Record<string, string>): void {
  const checks = {
    ...(piece.checkpoint && listCommitmentChecks(piece, piece.checkpoint)),
    Header: `Its Keccak-256 is the block hash ${abbreviateHash(piece.hash)}`,
    ...payloadChecks,
  };
  findElement('check-list').replaceChildren(...Object.entries(checks).map(([name, text]) => createElement('li', '', createElement('strong', '', name), createElement('p', '', text))));
  findElement('checks').hidden = false;
}

export function renderBlock(piece: Piece): void {
  const header = decodeHeader(piece.header);
  const transactionCount = splitBody(piece).transactions.length;
  const fields = {
    Number: String(piece.number),
    State: describeState(piece),
    Hash: piece.hash,
    Parent: header.parentHash,
    Time: formatTime(1000 * Number(header.timestamp)),
    Transactions: String(transactionCount),
    'Gas used': Number(header.gasUsed).toLocaleString('en'),
    Body: formatCount(piece.body?.length ?? 0, 'byte'),
    Receipts: formatCount(piece.receipts?.length ?? 0, 'byte'),
  };
  renderChecks(piece, {
    Body: `${formatCount(transactionCount, 'transaction')}${header.withdrawalsRoot ? ', the withdrawals' : ''} and the ommers match the header`,
    Receipts: `With recomputed blooms, they match the root ${abbreviateHash(header.receiptsRoot)}`,
  });
  findElement('block-fields').replaceChildren(...createFields(fields));
  findElement('block').hidden = false;
}
