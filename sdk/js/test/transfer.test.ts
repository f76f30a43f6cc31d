import assert from 'node:assert/strict';
import type { RequestListener, ServerResponse } from 'node:http';
import { test } from 'node:test';
import { scheduler } from 'node:timers/promises';

import { type ClientOptions, NuvolaClient, parseNetwork, type StateStorage, trustHash, trustSigners, verifyReply } from '../src/index.js';
import { type Key, parseKind, parseReference } from '../src/key.js';
import { Body } from '../src/mesh/body.js';
import { Download } from '../src/mesh/download.js';
import { Manifest } from '../src/verify/manifest.js';
import { requireKnownFork } from '../src/verify/reply.js';
import type { Task } from '../src/verify/task.js';
import { BLOCK, CHECKPOINT_TIME, createClient, getReply, isProbe, NETWORK, REPLY_HEADERS, serveVector, startServer, VECTORS, waitUntil } from './fixtures.js';
import { BODY, encodeReply, HASH } from './segmented-body.js';

type Sender = (response: ServerResponse, firstIndex: number) => unknown;

const sendAll: Sender = (response, firstIndex) => response.end(encodeReply(firstIndex));
/** Ends inside segment 3. */
const PARTIAL_SIZE = 110_000;

/** Fetches the body from 4 entry nodes. The nth request, to whichever node, gets the nth sender or else the last. */
async function fetchBody(senders: Sender[], options?: ClientOptions): Promise<{ firstIndexes: number[]; bytesPerByte: number; rejectedCount: number }> {
  const firstIndexes: number[] = [];
  const serveRequest: RequestListener = ({ url = '' }, response) => {
    const firstIndex = Number(/from\/(\d+)/.exec(url)?.[1] ?? 0);
    response.writeHead(200, REPLY_HEADERS);
    if (isProbe(url)) response.end();
    else senders[Math.min(firstIndexes.push(firstIndex), senders.length) - 1]?.(response, firstIndex);
  };
  const client = await createClient(Array<RequestListener>(4).fill(serveRequest), options);
  assert.deepEqual((await client.fetchForTrustedHash('body', HASH)).body, BODY);
  const { receivedBytes, rejectedCount } = client.getStats();
  return { firstIndexes, bytesPerByte: receivedBytes / BODY.length, rejectedCount };
}

/** Returns a sender whose responses share one link of `chunkSize` bytes per 20 ms. */
function createLinkSender(chunkSize: number): Sender {
  let link = Promise.resolve();
  return async (response, firstIndex) => {
    const reply = encodeReply(firstIndex);
    for (let offset = 0; offset < reply.length && !response.destroyed; offset += chunkSize) {
      await (link = link.then(() => scheduler.wait(20)));
      response.write(reply.subarray(offset, offset + chunkSize));
    }
    response.end();
  };
}

for (const [name, expectedRejections, sendPart] of [
  ['stalls', 0, (response) => response.write(encodeReply(0).subarray(0, PARTIAL_SIZE))],
  ['trickles', 0, async (response) => {
    const reply = encodeReply(0);
    response.write(reply.subarray(0, PARTIAL_SIZE));
    for (let offset = PARTIAL_SIZE; !response.destroyed; offset++) {
      response.write(reply.subarray(offset, offset + 1));
      await scheduler.wait(20);
    }
  }],
  ['forges a segment', 1, (response) => response.write(encodeReply(0).fill(0, PARTIAL_SIZE).subarray(0, -1))],
] satisfies [string, number, Sender][]) {
  test(`verified segments are kept when their sender ${name}`, async () => {
    const { firstIndexes, rejectedCount } = await fetchBody([(response, firstIndex) => (firstIndex === 0 ? sendPart(response) : sendAll(response, firstIndex))]);
    assert.deepEqual([firstIndexes.at(-1), Math.min(rejectedCount, 1)], [3, expectedRejections]);
  });
}

test('a gateway is banned for a frame that does not decompress', async () => {
  const reply = Buffer.from(encodeReply(0));
  reply[reply.indexOf(Buffer.from('28b52ffd', 'hex'))] = 0;
  let isRepaired = false;
  const client = await createClient([(_, response) => response.writeHead(200, REPLY_HEADERS).end(isRepaired ? encodeReply(0) : reply)]);
  await assert.rejects(client.fetchForTrustedHash('body', HASH), /decompress segment/);
  isRepaired = true;
  await assert.rejects(client.fetchForTrustedHash('body', HASH), /banned for forgery/);
});

test('segments of other boundaries do not keep an honest reply from completing', async () => {
  const { rejectedCount } = await fetchBody([(response) => response.write(encodeReply(0, 32).subarray(0, PARTIAL_SIZE)), sendAll]);
  assert.equal(rejectedCount, 0);
});

test('no peer is asked to resume from a manifest that another has contradicted', async () => {
  const download = new Download(trustHash(HASH), { kind: 'body', block: HASH });
  const readReply = (url: string, reply: Uint8Array, firstIndex: number): Promise<unknown> =>
    download.readReply(url, new Body(new Blob([Uint8Array.from(reply)]).stream(), reply.length, new AbortController().signal), firstIndex);
  await assert.rejects(readReply('hostile', encodeReply(0, 32).subarray(0, PARTIAL_SIZE), 0));
  assert.equal(download.findFirstMissing('second'), 1);
  await assert.rejects(readReply('second', encodeReply(1), 1), /other segments/);
  assert.deepEqual([download.findFirstMissing('second'), download.findFirstMissing('third')], [0, 0]);
});

test('the checkpoint of a reply is observed even if its payload fails', async () => {
  const [reply, times] = [getReply('block by number'), [] as unknown[]];
  const download = new Download(trustSigners(parseNetwork(NETWORK)), { kind: 'block', block: BLOCK.number }, ({ checkpoint }) => times.push(checkpoint?.time));
  await assert.rejects(download.readReply('', new Body(new Blob([Uint8Array.from(reply.subarray(0, -1))]).stream(), reply.length, new AbortController().signal), 0));
  assert.deepEqual(times, [CHECKPOINT_TIME]);
});

test('a slow link is not flooded, and its fetch outlasts the timeout', async () => {
  const startTime = performance.now();
  const { bytesPerByte } = await fetchBody([createLinkSender(800)], { timeoutMs: 3000 });
  assert.ok(performance.now() - startTime > 6000 && bytesPerByte < 1.3, `${bytesPerByte} bytes per byte`);
});

test('a fetch that waits behind the others of its client is neither hedged nor timed out', async () => {
  const [fetchCount, sendSlowly] = [12, createLinkSender(12_000)];
  let queue: Promise<unknown> = Promise.resolve();
  const client = await createClient(Array<RequestListener>(4).fill(({ url = '' }, response) => {
    response.writeHead(200, REPLY_HEADERS);
    if (url.includes(HASH)) queue = queue.then(() => sendSlowly(response, 0));
    else response.end();
  }), { timeoutMs: 3000 });
  await client.fetchForTrustedHash('body', HASH); // A new client may move its first request to a nearer node.
  const initialCount = client.getStats().requestCount.http;
  await Promise.all(Array.from({ length: fetchCount }, () => client.fetchForTrustedHash('body', HASH)));
  assert.equal(client.getStats().requestCount.http - initialCount, fetchCount);
});

test('on a slow CPU, concurrent fetches are neither hedged nor timed out while they verify', async (t) => {
  const fetchCount = 8;
  const reply = encodeReply(0);
  const client = await createClient(Array<RequestListener>(4).fill(({ url }, response) => response.writeHead(200, REPLY_HEADERS).end(isProbe(url) ? '' : reply)), { timeoutMs: 1500 });
  await client.fetchForTrustedHash('body', HASH);
  const checkSegment = Reflect.get(Manifest.prototype, 'checkSegment');
  t.mock.method(Manifest.prototype, 'checkSegment', function* (this: Manifest, ...parameters: Parameters<Manifest['checkSegment']>): Task {
    for (let step = 0; step < 6; step++) yield void Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 10);
    yield* checkSegment.apply(this, parameters);
  });
  const initialCount = client.getStats().requestCount.http;
  await Promise.all(Array.from({ length: fetchCount }, () => client.fetchForTrustedHash('body', HASH)));
  // A request that has not reached its first segment may be hedged.
  assert.ok(client.getStats().requestCount.http - initialCount < 2 * fetchCount);
});

test('fetches that receive the same bytes again and again do not keep each other from the timeout', async () => {
  const client = await createClient(Array<RequestListener>(4).fill((_, response) => {
    response.writeHead(200, REPLY_HEADERS).write(encodeReply(0).subarray(0, 30_000), () => response.destroy());
  }), { timeoutMs: 5000 });
  const signal = AbortSignal.timeout(30_000);
  await Promise.all([1, 2, 3].map(() => assert.rejects(client.fetchForTrustedHash('body', HASH, { signal }), { name: 'UnavailableError' })));
});

test('a peer that repeats the same bytes cannot prevent the timeout', async () => {
  const sendPrefix: Sender = (response) => response.write(encodeReply(0).subarray(0, 30_000), () => response.destroy());
  await assert.rejects(fetchBody([sendPrefix], { timeoutMs: 1000 }), { name: 'UnavailableError' });
});

test('a fetch survives a suspension that breaks its connections and exceeds its timeout', async (t) => {
  const readClock = performance.now.bind(performance);
  let suspendedMs = 0;
  t.mock.method(performance, 'now', () => readClock() + suspendedMs);
  const client = await createClient([(request, response) => {
    if (suspendedMs > 0) serveVector('block by hash')(request, response);
    else if (!isProbe(request.url)) suspendedMs = 3_600_000;
  }]);
  assert.equal((await client.fetchPiece('block', BLOCK.hash)).number, BLOCK.number);
  client.close(); // A probe's timer would otherwise keep the mocked clock's deadline.
});

test('a request on a connection that a change of address has broken is sent again', async () => {
  await Promise.all(([['header', 'header 302', 302], ['block', 'block by number', BLOCK.number]] as const).map(async ([kind, name, number]) => {
    let brokenCount = 2; // The request and its probe.
    const client = await createClient([(request, response) => brokenCount-- > 0 || serveVector(name)(request, response)]);
    assert.equal((await client.fetchPiece(kind, number)).number, number);
  }));
});

/** Serves `cached` unless the request bypasses caches. */
const serveThroughCache = (cached: RequestListener, origin: RequestListener): RequestListener => (request, response) =>
  (request.url?.includes('/nonce/') ? origin : cached)(request, response.setHeader('Cache-Control', 'max-age=86400'));

for (const name of ['proof: flipped bit', "another block's block payload", 'next signer set too early', 'reply: truncation']) {
  test(`a bad cached reply neither bans the only entry node nor blocks the client: ${name}`, async () => {
    const client = await createClient([serveThroughCache(serveVector(name), serveVector('block by number'))]);
    for (let count = 0; count < 2; count++) assert.equal((await client.fetchPiece('block', BLOCK.number)).hash, BLOCK.hash);
  });
}

test('a node that forges behind its cache is banned', async () => {
  const client = await createClient([serveThroughCache(serveVector('proof: flipped bit'), serveVector('proof: flipped bit'))]);
  for (let count = 0; count < 2; count++) await assert.rejects(client.fetchPiece('block', BLOCK.number), /banned/);
  assert.equal(client.getStats().requestCount.http, 2);
});

test('a cache that keeps checkpoints and pending blocks cannot make them look current or stale', async () => {
  const now = (): number => CHECKPOINT_TIME + 60_000;
  const entries = [serveThroughCache(serveVector('header 302'), serveVector('pending block after a reorganization'))];
  assert.equal((await (await createClient(entries, { now })).fetchCheckpoint()).time, now());
  assert.equal((await (await createClient(entries, { now })).fetchPiece('header', 302)).checkpoint?.time, now());
});

test('a reply in chunks has the outcome of the whole reply, for every vector with a payload', async () => {
  const anchor = trustSigners(parseNetwork(NETWORK));
  const describeFailure = (error: unknown): unknown => [(error as Error).name, (error as { isForged?: boolean }).isForged];
  for (const [name, { kind, reference, error = '' }] of Object.entries(VECTORS)) {
    // A stream ends with its last segment, so it never sees bytes after the reply.
    if (kind === 'header' || (name.startsWith('reply:') && /trailing|extension/.test(name + error))) continue;
    const [key, reply] = [{ kind: parseKind(kind), block: parseReference(reference) } as Key, getReply(name)];
    const stream = new ReadableStream<Uint8Array>({
      start(controller) {
        for (let offset = 0; offset < reply.length; offset += 7) controller.enqueue(reply.subarray(offset, offset + 7));
        controller.close();
      },
    });
    const streamed = new Download(anchor, key).readReply('', new Body(stream, reply.length, new AbortController().signal), 0);
    assert.deepEqual(await streamed.then(requireKnownFork).catch(describeFailure), await verifyReply(anchor, key, reply).catch(describeFailure), name);
  }
});

test('verification lets other tasks run inside a segment', async (t) => {
  let clockMs = 1e9;
  t.mock.method(performance, 'now', () => clockMs++);
  const { mock } = t.mock.method(MessagePort.prototype, 'postMessage');
  await verifyReply(trustHash(HASH), { kind: 'body', block: HASH }, encodeReply(0));
  assert.ok(mock.callCount() >= 16, `${mock.callCount()} pauses in 8 segments`);
});

test('a new client starts with the nearest entry node of an earlier one, and ignores damaged or failing storage', async () => {
  const values = new Map<string, string>();
  const storage: StateStorage = { getItem: (key) => Promise.resolve(values.get(key)), setItem: (key, value) => values.set(key, value) };
  const entryUrls = await Promise.all([serveVector('block by hash'), ...Array<RequestListener>(7).fill((_, response) => response.destroy())].map(startServer));
  const findFirstAsked = async (options: ClientOptions): Promise<string | undefined> => {
    const urls: string[] = [];
    await new NuvolaClient({ ...NETWORK, entry_urls: entryUrls }, options).fetchPiece('block', BLOCK.hash, { onTrace: ({ url }) => urls.push(url) });
    return urls[0];
  };
  await findFirstAsked({ storage });
  await waitUntil(() => values.size > 0);
  for (let count = 0; count < 5; count++) assert.equal(await findFirstAsked({ storage }), entryUrls[0]);
  for (const text of ['', 'null', '{', '[{}]', '"text"', JSON.stringify({ [entryUrls[0] ?? '']: -1 })]) {
    await findFirstAsked({ storage: { getItem: () => text, setItem: () => Promise.reject(new Error('quota exceeded')) } });
  }
  await findFirstAsked({ storage: { getItem: () => assert.fail('forbidden'), setItem: () => assert.fail('forbidden') } });
});
