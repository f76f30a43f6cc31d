import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import type { RequestListener } from 'node:http';
import { test } from 'node:test';

import { createMerkleProof, createMPT, type MerklePatriciaTrie } from '@ethereumjs/mpt';
import { type NestedUint8Array, RLP } from '@ethereumjs/rlp';
import fc from 'fast-check';

import { concatBytes, encodeHex } from '../src/bytes.js';
import { splitBody } from '../src/decode/block.js';
import { computeItemHash } from '../src/decode/item.js';
import {
  decodeHeader, decodeReceipt, decodeReceipts, decodeTransaction, decodeTransactions, InvalidInputError,
  NoSuchIndexError, NotYetAvailableError, type ProvenItem, trustHash, UpgradeRequiredError, VerificationError,
  verifyReply, WrongPositionError,
} from '../src/index.js';
import { loadDecoder } from '../src/verify/decoder.js';
import { verifyItemSegment } from '../src/verify/item.js';
import { expandReceipt, splitReceipts } from '../src/verify/ledger.js';
import { verifyWholeManifest } from '../src/verify/manifest.js';
import { decodeReply } from '../src/verify/reply.js';
import { runToEnd } from '../src/verify/task.js';
import { getReply, isProbe, loadMainnetBlocks, NEEDS_TESTDATA } from './fixtures.js';
import { createClient } from './gateways.js';
import { ITEM_BLOCK_NUMBER, ITEM_VECTORS, loadItemVector, serveItemVector } from './items.js';
import { spliceBytes } from './mutations.js';

/** A trusted hash needs none, but every reply has one. */
const CHECKPOINT = decodeReply(getReply('block by number')).checkpoint;
const VALID_NAME = 'proofs: unknown field';
const VALID_INDEX = loadItemVector(VALID_NAME).index;

async function verifyVector({ header, index, payload }: { header: Uint8Array; index: number; payload: Uint8Array }): Promise<ProvenItem | undefined> {
  const { hash, number } = decodeHeader(header);
  const reply = RLP.encode([[CHECKPOINT, 1, BigInt(number), '', '', header], payload]);
  return (await verifyReply(trustHash(hash), { kind: 'item', block: hash, index }, reply)).item;
}

for (const [name, { digests, gas_used: gasUsed, error }] of Object.entries(ITEM_VECTORS)) {
  test(`item vector: ${name}`, async () => {
    const result = verifyVector(loadItemVector(name));
    if (error) {
      // An honest gateway can pass on a frame that only Go's decoder accepts.
      return assert.rejects(result, (thrown) => thrown instanceof VerificationError && thrown.message.includes(error)
        && thrown.isForged !== thrown.message.includes('decompress'));
    }
    const item = await result;
    const values = [item?.transaction, item?.receipt, item?.previousReceipt];
    assert.deepEqual(values.map((value) => (value ? encodeHex(createHash('sha256').update(value).digest()) : null)), digests);
    assert.equal(item?.gasUsed, gasUsed === 0 ? undefined : BigInt(gasUsed));
  });
}

for (const name of ['index 16 of 300', 'index 300 of 300', 'gas: witness']) {
  test(`a mutated item yields the same values or a VerificationError: ${name}`, async () => {
    const vector = loadItemVector(name);
    const header = decodeHeader(vector.header);
    const expected = await verifyVector(vector);
    const checkOutcome = (outcome: unknown): void => {
      if (!(outcome instanceof VerificationError)) assert.deepEqual(outcome, expected);
    };
    await fc.assert(fc.asyncProperty(spliceBytes(vector.payload), async (payload) => {
      checkOutcome(await verifyVector({ ...vector, payload }).catch((error: unknown) => error));
    }), { numRuns: 200 });

    // Few mutations of a frame decompress, so these are of the segment itself.
    const { offset, decodedSize } = verifyWholeManifest(header, { kind: 'item' }, vector.payload).segments[0] ?? assert.fail();
    const segment = (await loadDecoder('item')).decode(vector.payload.subarray(offset), decodedSize);
    const [transactionNodes, receiptNodes] = RLP.decode(segment) as [NestedUint8Array, NestedUint8Array];
    const nodeLists = [transactionNodes, receiptNodes].map((own) => fc.oneof(
      fc.shuffledSubarray(own, { minLength: own.length }), fc.shuffledSubarray([...transactionNodes, ...receiptNodes]),
    ));
    const reordered = fc.tuple(...nodeLists, fc.nat(4)).map((fields) => RLP.encode(fields));
    fc.assert(fc.property(fc.oneof(spliceBytes(segment), reordered), (data) => {
      try {
        const item = runToEnd(verifyItemSegment(header, vector.index, data));
        // Another witness may leave the gas unproven.
        assert.deepEqual(item && { ...item, gasUsed: item.gasUsed ?? expected?.gasUsed }, expected);
      } catch (error) {
        checkOutcome(error);
      }
    }));
  });
}

async function buildTrie(values: Uint8Array[]): Promise<MerklePatriciaTrie> {
  const trie = await createMPT();
  for (const [index, value] of values.entries()) await trie.put(RLP.encode(index), value);
  return trie;
}

async function proveIndexes(trie: MerklePatriciaTrie, indexes: number[]): Promise<unknown[]> {
  const nodes = new Map<string, unknown>();
  for (const index of indexes) {
    for (const node of await createMerkleProof(trie, RLP.encode(index))) nodes.set(encodeHex(node), RLP.decode(node));
  }
  return [...nodes.values()];
}

test('every item of the mainnet blocks, proven by @ethereumjs/mpt, equals the answer of its whole block', NEEDS_TESTDATA, async (t) => {
  let itemCount = 0;
  for (const block of loadMainnetBlocks()) {
    const transactions = await decodeTransactions(block);
    const receipts = await decodeReceipts(block);
    const transactionTrie = await buildTrie(splitBody(block).transactions);
    const receiptTrie = await buildTrie(splitReceipts(block.receipts).map((receipt) => runToEnd(expandReceipt(receipt)).encoded));
    const witnessIndex = transactions.findLastIndex(({ gas }, index) => Number(receipts[index]?.cumulativeGasUsed) > Number(gas));
    for (let index = 0; index <= transactions.length; index++) {
      const indexes = witnessIndex > 0 ? [index, witnessIndex] : [index];
      const receiptIndexes = index < transactions.length ? [...indexes, Math.max(index - 1, 0)] : [];
      const proofs = [await proveIndexes(transactionTrie, indexes), await proveIndexes(receiptTrie, receiptIndexes)];
      const segment = RLP.encode([...(proofs as NestedUint8Array), Math.max(witnessIndex, 0)]);
      const item = runToEnd(verifyItemSegment(decodeHeader(block.header), index, segment));
      assert.deepEqual(item && (await decodeTransaction({ header: block.header, item })), transactions[index]);
      assert.deepEqual(item && (await decodeReceipt({ header: block.header, receipts: block.receipts, item })), receipts[index]);
      const logs = item ? (await decodeReceipt({ header: block.header, item })).logs : [];
      assert.ok(logs.every(({ logIndex }, offset) => logIndex === (index > 1 ? undefined : receipts[index]?.logs[offset]?.logIndex)));
      itemCount += Number(item !== undefined);
    }
  }
  assert.equal(itemCount, 416);
  t.diagnostic(`compared ${itemCount} items`);
});

test('a known type with another layout needs an upgrade, like an unknown type', async () => {
  const { header } = loadItemVector(VALID_NAME);
  const item = (await verifyVector(loadItemVector(VALID_NAME))) ?? assert.fail();
  const unknown = (await verifyVector(loadItemVector('gas: unknown transaction type'))) ?? assert.fail();
  const digest = new Uint8Array(32).fill(0xaa);
  const encodings = [concatBytes(Uint8Array.of(2), digest), concatBytes(Uint8Array.of(0), item.transaction), RLP.encode([1, 2])];
  for (const edited of [unknown, ...encodings.flatMap((encoded) => [{ ...item, transaction: encoded }, { ...item, receipt: encoded }])]) {
    await assert.rejects(computeItemHash(edited), UpgradeRequiredError);
    await assert.rejects(decodeReceipt({ header, item: edited }), UpgradeRequiredError);
  }
});

test('forged items are rejected and counted, and a node without items is skipped', async (t) => {
  const forgers = ['false absence', 'another index', 'changed receipt node', 'unused node'].map((name) => serveItemVector(`proofs: ${name}`));
  const honest = serveItemVector(VALID_NAME);
  const paths = new Set<string | undefined>();
  const earlierRelease: RequestListener = (request, response) => (isProbe(request.url) ? honest(request, response) : void response.writeHead(400).end());
  // The honest node serves nothing until every forger has been asked.
  const lastResort: RequestListener = (request, response) => {
    if (!isProbe(request.url)) paths.add(request.url);
    (client.getStats().rejectedCount < forgers.length ? earlierRelease : honest)(request, response);
  };
  const client = await createClient([...forgers, earlierRelease, lastResort]);
  t.after(() => client.close());
  const { item } = await client.fetchItem(ITEM_BLOCK_NUMBER, VALID_INDEX);
  assert.deepEqual(item, await verifyVector(loadItemVector(VALID_NAME)));
  assert.equal(client.getStats().rejectedCount, forgers.length);
  assert.ok([...paths].every((path) => path?.startsWith('/v1/item/5/17')));
});

test('each kind of false position has its own error', async (t) => {
  const client = await createClient([serveItemVector(VALID_NAME)]);
  const shorter = await createClient([serveItemVector('index 300 of 300')]);
  t.after(() => [client, shorter].forEach((open) => open.close()));
  const { hash } = await decodeTransaction(await client.fetchItem(ITEM_BLOCK_NUMBER, VALID_INDEX));
  assert.equal((await client.fetchTransaction(hash.toUpperCase(), ITEM_BLOCK_NUMBER, VALID_INDEX)).item.index, VALID_INDEX);
  await assert.rejects(client.fetchTransaction('ab'.repeat(32), ITEM_BLOCK_NUMBER, VALID_INDEX), WrongPositionError);
  await assert.rejects(client.fetchTransaction(hash, 8, VALID_INDEX), NotYetAvailableError);
  await assert.rejects(shorter.fetchItem(ITEM_BLOCK_NUMBER, 300), NoSuchIndexError);
  await assert.rejects(shorter.fetchTransaction(hash, ITEM_BLOCK_NUMBER, 300), WrongPositionError);
  for (const index of [-1, 0.5, NaN]) await assert.rejects(client.fetchItem(ITEM_BLOCK_NUMBER, index), InvalidInputError);
});

test('an unknown type needs an upgrade before its hash is compared', async (t) => {
  const name = 'gas: unknown transaction type';
  const number = Number(decodeHeader(loadItemVector(name).header).number);
  const client = await createClient([serveItemVector(name, number)]);
  t.after(() => client.close());
  await assert.rejects(client.fetchTransaction('ab'.repeat(32), number, 1), UpgradeRequiredError);
  assert.equal(client.getStats().rejectedCount, 0);
});
