// Verifies the uncompressed segments of one piece. docs/protocol.md has the rules.
import { equalBytes, HASH_SIZE } from '../bytes.js';
import { assertValid } from '../errors.js';
import type { Header } from './header.js';
import { checkRoot, encodeReceipt, hasUnknownType, MAX_ITEM_COUNT, unwrapTransaction, verifyBody, verifyReceipts, verifyTrailer } from './ledger.js';
import { encodeList, type Item, iterateList, parseItem, readList, splitItems } from './rlp.js';
import { runToEnd, type Task } from './task.js';
import { encodeReference, hashNode, ListTrie, type TrieNode, type Value } from './trie.js';

export type PartName = 'body' | 'receipts';

/** The items of one segment. The three numbers are 0 if the segment is the whole piece. */
export interface Span {
  part: PartName;
  first: number;
  itemCount: number;
  /** Only all segments together prove it. */
  listLength: number;
  /** The largest nodes that lie within the segment, with their verified references. */
  subtrees: { node: TrieNode; reference: Uint8Array }[];
}

export function getListRoot(header: Header, part: PartName): Header['receiptsRoot'] {
  return part === 'body' ? header.transactionsRoot : header.receiptsRoot;
}

/** Checks the list `references` against the header's root, and adds a span to each entry. */
export function verifyLayout<T extends { itemCount: number }>(header: Header, part: PartName, entries: T[], references: Item | undefined): (T & Span)[] {
  const listLength = entries.reduce((sum, { itemCount }) => sum + itemCount, 0);
  const isWhole = entries.length === 1 && listLength === 0;
  assertValid(isWhole || (entries.length > 1 && entries.every(({ itemCount }) => itemCount > 0)), 'expected a whole piece, or several segments with an item count above 0');
  assertValid(listLength <= MAX_ITEM_COUNT, `item count is ${listLength}, limit is ${MAX_ITEM_COUNT}`);
  let end = 0;
  const spans = entries.map((entry): T & Span => ({ ...entry, part, first: (end += entry.itemCount) - entry.itemCount, listLength, subtrees: [] }));
  const unread = iterateList(references);
  const trie = new ListTrie(listLength);
  const getReference = function* (node: TrieNode): Task<Uint8Array> {
    // Below the root, key order is index order.
    const span = findSpan(spans, trie.getIndex(node.start));
    if (!span || trie.getIndex(node.end - 1) >= span.first + span.itemCount) return yield* encodeReference(yield* trie.encodeParent(node, getReference));
    const next = unread.next();
    assertValid(!next.done && next.value.encoded.length <= 1 + HASH_SIZE, 'a reference is missing or too long');
    span.subtrees.push({ node, reference: Uint8Array.from(next.value.encoded) });
    return next.value.encoded;
  };
  const root = isWhole ? undefined : hashNode(runToEnd(trie.encodeParent({ start: 0, end: listLength, depth: 0 }, getReference)));
  assertValid(unread.next().done === true, 'trailing bytes after the last reference');
  if (root) checkRoot('root of the manifest', root, getListRoot(header, part));
  return spans;
}

function findSpan(spans: Span[], index: number): Span | undefined {
  let [low, high] = [0, spans.length];
  while (high - low > 1) {
    const middle = (low + high) >> 1;
    if ((spans[middle]?.first ?? Infinity) <= index) low = middle;
    else high = middle;
  }
  return spans[low];
}

/** Checks a segment of a body, and returns whether one of its transactions has an unknown type. */
export function* verifyBodySegment(header: Header, span: Span, data: Uint8Array): Task<boolean> {
  if (span.listLength === 0) return (yield* verifyBody(header, data)).some(hasUnknownType);
  const { items, rest } = yield* checkSubtrees(span, data, unwrapTransaction);
  if (span.first + span.itemCount === span.listLength) yield* verifyTrailer(header, readList(parseItem(encodeList([rest])), 2));
  else requireEnd(rest);
  return items.some(hasUnknownType);
}

export function* verifyReceiptsSegment(header: Header, span: Span, data: Uint8Array, isUnknownFork: boolean): Task {
  if (span.listLength === 0) yield* verifyReceipts(header, data, isUnknownFork);
  else requireEnd((yield* checkSubtrees(span, data, (item) => encodeReceipt(item, isUnknownFork))).rest);
}

function requireEnd(rest: Uint8Array): void {
  assertValid(rest.length === 0, `${rest.length} trailing bytes after the last item`);
}

function* checkSubtrees(span: Span, data: Uint8Array, encodeValue: (item: Item) => Value): Task<{ items: Item[]; rest: Uint8Array }> {
  const split = splitItems(data, span.itemCount);
  const getValue = (index: number): Value => {
    const item = split.items[index - span.first];
    assertValid(item !== undefined, 'subtree is outside its segment');
    return encodeValue(item);
  };
  const trie = new ListTrie(span.listLength);
  for (const { node, reference } of span.subtrees) {
    assertValid(equalBytes(yield* trie.encodeReference(node, getValue), reference), `subtree at item ${trie.getIndex(node.start)} differs from the manifest`);
  }
  return split;
}

/** Returns the canonical RLP of a piece from all of its verified segments. */
export function joinSegments(segments: { span: Span; data: Uint8Array }[]): Uint8Array | undefined {
  const last = segments.at(-1);
  if (!last || last.span.listLength === 0) return last?.data;
  const runs = segments.map(({ data }) => data);
  if (last.span.part === 'receipts') return encodeList(runs);
  const trailer = splitItems(last.data, last.span.itemCount).rest;
  return encodeList([encodeList([...runs.slice(0, -1), last.data.subarray(0, -trailer.length)]), trailer]);
}
