import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate as waitForTasks } from 'node:timers/promises';

import fc from 'fast-check';

import { concatBytes, type Hex } from '../src/bytes.js';
import {
  decodeHeader, type Key, NotFoundError, type NuvolaClient, OutsideIndexError, parseNetwork, type Piece,
  trustSigners, UnavailableError, VerificationError, verifyReply,
} from '../src/index.js';
import type { View } from '../src/mesh/view.js';
import { parseAddress } from '../src/network.js';
import { BucketReader } from '../src/transactions/buckets.js';
import { waitForTransaction } from '../src/transactions/find.js';
import { fetchHistory } from '../src/transactions/history.js';
import { followAddress } from '../src/transactions/subscription.js';
import { type Bucket, RUN_STRIDE, verifyBucketSegment } from '../src/verify/bucket.js';
import { loadDecoder } from '../src/verify/decoder.js';
import { verifyWholeManifest } from '../src/verify/manifest.js';
import { decodeReply } from '../src/verify/reply.js';
import { runToEnd } from '../src/verify/task.js';
import { PACKAGE_DIRECTORY, readJson } from './fixtures.js';

/** content/bucket_vectors_test.go documents the format. */
interface BucketVector {
  number: number;
  query: number;
  reply: string;
  entries?: string[];
  error?: string;
}

const { network, vectors } = readJson(PACKAGE_DIRECTORY, '../../content/testdata/buckets.json') as { network: object; vectors: Record<string, BucketVector> };
const anchor = trustSigners(parseNetwork(network));

for (const [name, { number, query, reply, entries, error }] of Object.entries(vectors)) {
  test(`bucket vector: ${name}`, async () => {
    const outcome = await verifyReply(anchor, { kind: 'bucket', block: number, index: query }, Buffer.from(reply, 'base64')).then(
      ({ buckets }) => buckets?.map((bucket) => Buffer.from(concatBytes(...bucket.entries)).toString('base64')),
      (reason: unknown) => (reason instanceof VerificationError ? (reason.isForged ? 'forged' : 'unverifiable') : reason),
    );
    assert.deepEqual(outcome, error ?? entries);
  });
}

test('a changed byte of a segment is rejected', async () => {
  const { query, reply } = vectors['leaf above the prefix'] ?? assert.fail();
  const { header: encodedHeader, payload } = decodeReply(Buffer.from(reply, 'base64'));
  const header = decodeHeader(encodedHeader);
  const { size, segments: [segment = assert.fail()] } = verifyWholeManifest(header, { kind: 'bucket' }, payload);
  const data = (await loadDecoder('bucket')).decode(payload.subarray(size), segment.decodedSize);
  const verify = (changed: Uint8Array): Bucket[] => runToEnd(verifyBucketSegment(header, query, changed, anchor.checkRunRoot ?? assert.fail()));
  assert.equal(verify(data).length, 1);
  fc.assert(fc.property(fc.nat(data.length - 1), fc.integer({ min: 1, max: 255 }), (offset, mask) => {
    assert.throws(() => verify(data.map((byte, index) => (index === offset ? byte ^ mask : byte))), VerificationError);
  }), { seed: 1, numRuns: 200 });
});

const ADDRESS: Hex = `0x${'11'.repeat(20)}`;

/** A chain whose blocks have empty buckets. The hash of a block is its fork and its number. */
class FakeChain {
  hashes: Hex[] = [];
  finalCount = 0;
  readonly withheldNumbers = new Set<number>();
  readonly requests: Key[] = [];
  #onHead: ((head: Piece) => void) | undefined;

  readonly reader = new BucketReader({
    confirmSigners: () => Promise.resolve(),
    client: {
      network: { indexFromBlock: 0 },
      fetchPiece: () => Promise.resolve(this.#getHead()),
      subscribeHeads: (onHead: (head: Piece) => void) => {
        (this.#onHead = onHead)(this.#getHead());
        return () => undefined;
      },
    } as unknown as NuvolaClient,
    getView: () => ({ checkpoint: { signerGeneration: 1, size: this.finalCount, committedCount: this.hashes.length, unconfirmed: [] } }) as unknown as View,
    runQuery: () => assert.fail('the chain has no stored run'),
    fetchKey: (key) => Promise.resolve().then(() => this.#answerRequest(key)),
  });

  async replaceBlocks(first: number, count: number, fork: string): Promise<void> {
    this.hashes = [...this.hashes.slice(0, first), ...Array.from({ length: count }, (_, offset): Hex => `0x${fork}${first + offset}`)];
    this.#onHead?.(this.#getHead());
    await waitForTasks();
  }

  #getHead(): Piece {
    return { number: this.hashes.length - 1, hash: this.hashes.at(-1), checkpoint: { size: this.finalCount } } as Piece;
  }

  #answerRequest(key: Key): Piece {
    this.requests.push(key);
    const newest = typeof key.block === 'number' ? key.block : this.hashes.indexOf(key.block);
    if (newest < 0) throw new NotFoundError('no such block');
    if (this.withheldNumbers.has(newest)) throw new UnavailableError('withheld');
    const buckets = Array.from({ length: ((key.index ?? 0) >> 8) + 1 }, (_, offset) => {
      const number = newest - RUN_STRIDE * offset;
      return { number, hash: this.hashes[number], parentHash: this.hashes[number - 1], strideHash: this.hashes[number - RUN_STRIDE], entries: [] };
    });
    return { buckets } as unknown as Piece;
  }
}

test('a history takes one request per slot, and then only reads new and replaced blocks', async () => {
  const chain = new FakeChain();
  await chain.replaceBlocks(0, 600, 'a');
  const countRequests = async (first: number): Promise<number> => {
    await fetchHistory(chain.reader, ADDRESS, first, 'latest', {});
    return chain.requests.splice(0).length;
  };
  assert.equal(await countRequests(344), RUN_STRIDE);
  await chain.replaceBlocks(597, 4, 'b');
  assert.equal(await countRequests(344), 4);
  await assert.rejects(countRequests(88), OutsideIndexError);
  chain.withheldNumbers.add(100);
  await assert.rejects(countRequests(89), UnavailableError);
});

test('a subscription skips no block, and repeats replaced ones', async (t) => {
  const chain = new FakeChain();
  await chain.replaceBlocks(0, 4, 'a');
  const events: unknown[] = [];
  const options = { firstBlock: 2, onError: () => events.push('error') };
  void followAddress(chain.reader, ADDRESS, ({ hash }) => events.push(hash), options, t.signal);
  await waitForTasks();
  await chain.replaceBlocks(3, 3, 'b');
  chain.withheldNumbers.add(6);
  await chain.replaceBlocks(6, 1, 'b');
  chain.withheldNumbers.clear();
  await chain.replaceBlocks(7, 1, 'b');
  assert.deepEqual(events, ['0xa2', '0xa3', '0xb3', '0xb4', '0xb5', 'error', '0xb6', '0xb7']);
});

test('a subscription resumes at its oldest block that is not final', async (t) => {
  const chain = new FakeChain();
  await chain.replaceBlocks(0, 4, 'a');
  const resumeNumbers: number[] = [];
  const options = { firstBlock: 2 };
  void followAddress(chain.reader, ADDRESS, (block) => resumeNumbers.push(block.resumeNumber), options, t.signal);
  await waitForTasks();
  chain.finalCount = 5;
  await chain.replaceBlocks(3, 4, 'b');
  assert.deepEqual(resumeNumbers, [2, 2, 4, 5, 5, 5]);
});

/** Starts a wait for a transaction that no block has, and returns the list that receives its error. */
async function startWait(chain: FakeChain, firstBlock: number, signal: AbortSignal): Promise<unknown[]> {
  const errors: unknown[] = [];
  waitForTransaction(chain.reader, `0x${'22'.repeat(32)}`, firstBlock, { signal })
    .catch((error: unknown) => errors.push(error));
  await waitForTasks();
  return errors;
}

test('a wait fails if blocks have left the index before it searched them', async (t) => {
  for (const firstBlock of [0, 2]) {
    const chain = new FakeChain();
    chain.finalCount = 4;
    await chain.replaceBlocks(0, 6, 'a');
    const errors = await startWait(chain, firstBlock, t.signal);
    // Blocks 4 and 5 were searched, but were not final.
    await chain.replaceBlocks(4, 513, 'b');
    assert.ok(errors[0] instanceof OutsideIndexError);
    assert.ok((await startWait(chain, 4, t.signal))[0] instanceof OutsideIndexError);
  }
});

test('a wait continues while the blocks that leave the index have been searched', async (t) => {
  const chain = new FakeChain();
  await chain.replaceBlocks(0, 600, 'a');
  chain.withheldNumbers.add(88);
  const errors = await startWait(chain, 0, t.signal);
  for (let count = 0; count < 4; count++) await chain.replaceBlocks(chain.hashes.length, 200, 'a');
  assert.deepEqual(errors, []);
});

test('an address in mixed case needs its checksum', () => {
  const address = '0x5aAeb6053F3E94C9b9A09f33669435E7Ef1BeAed';
  for (const text of [address, address.slice(2), address.toLowerCase(), address.toUpperCase()]) {
    assert.equal(parseAddress(text), address.toLowerCase());
  }
  assert.throws(() => parseAddress(address.replace('53', '35')), /checksum/);
});
