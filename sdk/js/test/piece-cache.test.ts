import assert from 'node:assert/strict';
import { test } from 'node:test';
import { setImmediate } from 'node:timers/promises';

import fc from 'fast-check';

import { formatQuantity, type Hex } from '../src/bytes.js';
import { decodeHeader, type FetchOptions, type Kind, type NuvolaClient, NuvolaProvider, type Piece, UnavailableError } from '../src/index.js';
import { MAX_CACHE_SIZE, PieceCache, type Reference } from '../src/provider/piece-cache.js';
import { PARTS_BY_KIND } from '../src/verify/manifest.js';
import { loadMainnetBlocks, NEEDS_TESTDATA } from './fixtures.js';
import './mutations.js';

/** A client whose block N has the hash 0xNV, where V is the version of the chain. Each part starts with that byte. */
class FakeClient {
  readonly downloads: string[] = [];
  version = 1;
  headNumber = 3;
  partSize = 1;
  error: Error | undefined;
  waitForReply: () => Promise<unknown> = () => setImmediate();
  readonly cache = new PieceCache(this as unknown as NuvolaClient);

  async fetchPiece(kind: Kind, reference: Reference, { signal }: FetchOptions): Promise<Partial<Piece>> {
    const number = reference === 'latest' ? this.headNumber : reference;
    const id = typeof number === 'number' ? 16 * number + this.version : Number(number);
    if (kind !== 'header') this.downloads.push(kind);
    await this.waitForReply();
    signal?.throwIfAborted();
    if (this.error) throw this.error;
    const parts = PARTS_BY_KIND[kind].map((part) => [part, new Uint8Array(this.partSize).fill(id, 0, 1)] as const);
    return { number: id >> 4, hash: formatQuantity(id), ...Object.fromEntries(parts) };
  }
}

test('concurrent and later requests download each part once', async () => {
  const client = new FakeClient();
  const requests: [Kind, Reference][] = [['body', 3], ['body', 3], ['block', 3], ['block', 3]];
  await Promise.all(requests.map((request) => client.cache.fetchPiece(...request)));
  for (const kind of ['body', 'receipts', 'block'] as const) await client.cache.fetchPiece(kind, '0x31');
  assert.deepEqual(client.downloads, ['body', 'receipts']);
});

test('concurrent requests for the latest block share one download of each head', async () => {
  const client = new FakeClient();
  for (client.headNumber of [3, 3, 4]) {
    const pieces = await Promise.all([1, 2, 3].map(() => client.cache.fetchPiece('body', 'latest')));
    assert.deepEqual(pieces.map(({ number }) => number), Array(3).fill(client.headNumber));
  }
  assert.deepEqual(client.downloads, ['body', 'body']);
});

test('a cached block is not returned after a reorganization, or once the client refuses it', async () => {
  const client = new FakeClient();
  await client.cache.fetchPiece('block', 3);
  client.version = 2;
  assert.deepEqual((await client.cache.fetchPiece('block', 3)).body, Uint8Array.of(0x32));
  client.error = new UnavailableError('the lease has expired');
  for (const reference of [3, '0x32'] as const) await assert.rejects(client.cache.fetchPiece('block', reference), client.error);
  client.error = undefined;
  assert.equal((await client.cache.fetchPiece('block', 3)).hash, '0x32');
});

test('a request after a reorganization does not return the block of a download that started before it', async () => {
  for (const reference of [3, 'latest'] as const) {
    const client = new FakeClient();
    const earlier = client.cache.fetchPiece('body', reference);
    client.version = 2;
    const pieces = await Promise.all([earlier, client.cache.fetchPiece('body', reference)]);
    assert.deepEqual(pieces.map(({ body }) => body), [Uint8Array.of(0x31), Uint8Array.of(0x32)]);
  }
});

test('a download ends with its last waiter, and not with its first', async () => {
  const client = new FakeClient();
  const controller = new AbortController();
  const canceled = [1, 2].map((number) => assert.rejects(client.cache.fetchPiece('body', number, controller.signal), { name: 'AbortError' }));
  const joined = client.cache.fetchPiece('body', 1);
  controller.abort();
  await Promise.all([...canceled, joined]);
  await client.cache.fetchPiece('body', 2);
  assert.equal(client.downloads.length, 3);
});

test('the least recently used part is evicted', async () => {
  const client = new FakeClient();
  client.partSize = Math.floor(MAX_CACHE_SIZE / 2.5);
  const counts = [];
  for (const number of [1, 2, 1, 3, 1, 2]) {
    await client.cache.fetchPiece('body', number);
    counts.push(client.downloads.length);
  }
  assert.deepEqual(counts, [1, 2, 2, 3, 3, 4]);
});

test('in any order of replies and reorganizations, a result has the parts of its own block', async () => {
  const requests = fc.array(fc.record({
    kind: fc.constantFrom<Kind>('body', 'receipts', 'block'),
    reference: fc.constantFrom<Reference>(2, 3, 'latest', '0x31', '0x32'),
    version: fc.constantFrom(1, 2),
  }), { maxLength: 12 });
  await fc.assert(fc.asyncProperty(fc.scheduler(), requests, async (scheduler, calls) => {
    const client = new FakeClient();
    client.waitForReply = () => scheduler.schedule(Promise.resolve());
    await scheduler.waitFor(Promise.all(calls.map(async ({ kind, reference, version }) => {
      await client.waitForReply();
      client.version = version;
      const piece = await client.cache.fetchPiece(kind, reference);
      assert.ok([piece.number, piece.hash, 'latest'].includes(reference));
      for (const part of PARTS_BY_KIND[kind]) assert.deepEqual(piece[part], Uint8Array.of(Number(piece.hash)));
    })));
  }), { numRuns: 300 });
});

test('a log query reads the body only after a match in the receipts', NEEDS_TESTDATA, async () => {
  const block = loadMainnetBlocks().find(({ header }) => Number(decodeHeader(header).number) === 17034870) ?? assert.fail();
  const { hash } = decodeHeader(block.header);
  const kinds: Kind[] = [];
  const fetchPiece = (kind: Kind): Promise<object> => {
    if (kind !== 'header') kinds.push(kind);
    const parts = Object.fromEntries(PARTS_BY_KIND[kind].map((part) => [part, block[part]]));
    return Promise.resolve({ number: 1, hash, finalized: true, header: block.header, ...parts });
  };
  const createQuery = (): (filter: object) => Promise<{ address: Hex; topics: Hex[] }[]> => {
    const provider = new NuvolaProvider({ fetchPiece } as unknown as NuvolaClient, { chainConfig: null });
    return (filter) => provider.request({ method: 'eth_getLogs', params: [{ blockHash: hash, ...filter }] }) as never;
  };
  const logs = await createQuery()({});
  assert.deepEqual(kinds.splice(0), ['block']);
  const { address, topics: [topic] } = logs[0] ?? assert.fail();
  const queryLogs = createQuery();
  // The bloom has the topic, but no log has it at this position.
  assert.deepEqual(await queryLogs({ topics: [null, null, null, topic] }), []);
  assert.deepEqual(kinds, ['receipts']);
  assert.deepEqual(await queryLogs({ address }), logs.filter((log) => log.address === address));
  assert.deepEqual(kinds, ['receipts', 'body']);
});
