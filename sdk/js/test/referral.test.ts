import assert from 'node:assert/strict';
import type { RequestListener } from 'node:http';
import { test, type TestContext } from 'node:test';

import { RLP } from '@ethereumjs/rlp';
import fc from 'fast-check';

import { encodeHex } from '../src/bytes.js';
import { InvalidInputError, type NuvolaClient } from '../src/index.js';
import { Body } from '../src/mesh/body.js';
import type { GatewayRequest, GatewayResponse } from '../src/mesh/connection.js';
import { Dialer } from '../src/mesh/dialer.js';
import type { SessionAddress } from '../src/mesh/directory.js';
import { Peer } from '../src/mesh/peer.js';
import { decodeReferral } from '../src/mesh/referral.js';
import { Session } from '../src/mesh/session.js';
import { CHUNK_SIZE, StripePlan } from '../src/mesh/stripe-plan.js';
import { createClient, waitUntil } from './fixtures.js';
import { BODY, encodeReply, HASH } from './segmented-body.js';

Object.assign(globalThis, { WebTransport: Object });

const GATEWAY_PORT = 1000;
const REPLY = encodeReply(0);
const [, PAYLOAD] = RLP.decode(REPLY) as [unknown, Uint8Array];

type Behavior = 'serves' | 'is down' | 'never answers' | 'lacks the piece' | 'ends early' | 'forges' | 'stalls';

/** Gateways that refer to holders on the ports from 0 on. */
class Mesh {
  readonly dialedUrls: string[] = [];
  readonly openUrls = new Set<string>();
  isReferring = false;
  referralCount = 0;
  relayCount = 0;
  /** The payload that the holders send. */
  payload = PAYLOAD;

  constructor(private readonly behaviors: Behavior[], private readonly fields: object = {}) {}

  async connectClient(t: TestContext, gatewayCount = 1): Promise<NuvolaClient> {
    t.mock.method(Session, 'open', (address: SessionAddress) => Promise.resolve(this.#openSession(address)));
    t.mock.method(Peer.prototype, 'recordRoundTrip', function (this: Peer) {
      this.roundTripMs = 1;
    });
    const entryNodes = Array.from({ length: gatewayCount }, (_, index): RequestListener => {
      const peers = JSON.stringify([{ address: `127.0.0.1:${GATEWAY_PORT + index}`, certificate_hashes: [HASH] }]);
      return (_, response) => response.writeHead(200, { 'Content-Type': 'application/json' }).end(peers);
    });
    const client = await createClient(entryNodes, { transport: 'webtransport' });
    t.after(() => client.close());
    await client.fetchForTrustedHash('body', HASH); // The gateway's round trip is known afterwards.
    await waitUntil(() => this.openUrls.size === gatewayCount);
    return client;
  }

  #openSession({ url }: SessionAddress): Pick<Session, keyof Session> | undefined {
    const port = Number(new URL(url).port);
    this.dialedUrls.push(url);
    if (this.behaviors[port] === 'is down') return undefined;
    this.openUrls.add(url);
    const close = (): void => void this.openUrls.delete(url);
    const sendRequest = async (request: GatewayRequest): Promise<GatewayResponse> => {
      if (this.behaviors[port] === 'never answers') await new Promise(() => undefined);
      const [status, data] = port >= GATEWAY_PORT ? this.#answerAsGateway(request) : this.#sendStripe(port, request);
      const stream = this.behaviors[port] === 'stalls'
        ? new ReadableStream<Uint8Array>({ start: (output) => output.enqueue(data.subarray(0, 2 * CHUNK_SIZE)) })
        : new Blob([Uint8Array.from(data)]).stream();
      const onProgress = status === 200 ? request.onProgress : undefined;
      return { status, mayBeCached: false, body: new Body(stream, request.sizeLimit, request.signal, onProgress) };
    };
    const closed = new Promise(() => undefined);
    const methods = { close, closeWhenIdle: close, needsRotation: () => false, sendRequest };
    return { url, transport: 'webtransport', closed, ...methods, acceptResponse: sendRequest };
  }

  #answerAsGateway({ path, acceptsReferral }: GatewayRequest): [number, Uint8Array] {
    if (!path.startsWith('/v1/body/')) return [200, Buffer.from('[]')];
    if (!acceptsReferral || !this.isReferring) {
      this.relayCount += Number(this.isReferring);
      return [200, encodeReply(Number(/from\/(\d+)/.exec(path)?.[1] ?? 0))];
    }
    this.referralCount++;
    return [300, Buffer.from(JSON.stringify({
      prefix: encodeHex(REPLY.subarray(0, -PAYLOAD.length)),
      block_hash: HASH,
      payload_size: PAYLOAD.length,
      holders: this.behaviors.map((_, port) => ({ address: `127.0.0.1:${port}`, certificate_hashes: [HASH] })),
      ...this.fields,
    }))];
  }

  #sendStripe(port: number, { path }: GatewayRequest): [number, Uint8Array] {
    const behavior = this.behaviors[port];
    const [firstChunk = 0, step = 1] = path.replace(`/v1/stripe/body/${HASH}/`, '').split('/').map(Number);
    const chunks = [];
    for (let offset = firstChunk * CHUNK_SIZE; offset < PAYLOAD.length; offset += step * CHUNK_SIZE) {
      chunks.push(this.payload.subarray(offset, offset + CHUNK_SIZE));
    }
    const stripe = Buffer.concat(chunks);
    if (behavior === 'forges') stripe.fill(0, 3 * CHUNK_SIZE);
    const status = behavior === 'lacks the piece' ? 404 : 200;
    return [status, behavior === 'ends early' ? stripe.subarray(0, 40_000) : stripe];
  }
}

async function fetchThroughReferral(t: TestContext, mesh: Mesh): Promise<NuvolaClient> {
  const client = await mesh.connectClient(t);
  mesh.isReferring = true;
  assert.deepEqual((await client.fetchForTrustedHash('body', HASH)).body, BODY);
  assert.equal(mesh.referralCount, 1);
  await waitUntil(() => mesh.openUrls.size === 1);
  return client;
}

for (const [behaviors, isRelayed] of [
  [['serves'], false],
  [['serves', 'serves', 'serves'], false],
  [['is down', 'serves', 'lacks the piece'], false],
  [['ends early', 'serves', 'ends early'], false],
  [['never answers', 'serves'], false],
  [['is down', 'lacks the piece', 'ends early'], true],
  [['serves', 'forges'], true],
] satisfies [Behavior[], boolean][]) {
  test(`the gateway ${isRelayed ? 'relays' : 'need not relay'} if a holder ${behaviors.join(', one ')}`, async (t) => {
    const mesh = new Mesh(behaviors);
    const client = await fetchThroughReferral(t, mesh);
    assert.equal(mesh.relayCount, Number(isRelayed));
    assert.equal(client.getStats().rejectedCount, Number(mesh.relayCount > 0 && behaviors.at(-1) === 'forges'));
    mesh.isReferring = false;
    await client.fetchForTrustedHash('body', HASH); // The gateway is not banned.
  });
}

test('another gateway relays the rest if a holder stalls too late to count as lagging', async (t) => {
  const mesh = new Mesh(['serves', 'stalls']);
  const client = await mesh.connectClient(t, 2);
  mesh.isReferring = true;
  assert.deepEqual((await client.fetchForTrustedHash('body', HASH)).body, BODY);
  assert.deepEqual([mesh.referralCount, mesh.relayCount, client.getStats().rejectedCount], [1, 1, 0]);
  await waitUntil(() => mesh.openUrls.size === 2);
});

for (const [behavior, dialedPorts] of [['stalls', [0]], ['never answers', [0]], ['forges', []]] as const) {
  test(`a holder that ${behavior} is not dialed again`, async (t) => {
    t.mock.method(Peer.prototype, 'recordReferralFailure', () => undefined); // The gateway keeps naming it.
    const mesh = new Mesh(['serves', behavior]);
    const client = await mesh.connectClient(t, 2);
    mesh.isReferring = true;
    await client.fetchForTrustedHash('body', HASH);
    const dialCount = mesh.dialedUrls.length;
    for (let index = 0; index < 3; index++) {
      assert.deepEqual((await client.fetchForTrustedHash('body', HASH)).body, BODY);
    }
    const ports = new Set(mesh.dialedUrls.slice(dialCount).map((url) => Number(new URL(url).port)));
    assert.deepEqual([...ports], dialedPorts);
  });
}

test('a changed byte of the stripes or of the referral gives no wrong body, failure or ban', async (t) => {
  const prefix = REPLY.subarray(0, -PAYLOAD.length);
  const fields = { prefix: '', payload_size: 0 };
  const mesh = new Mesh(['serves', 'serves', 'serves'], fields);
  // Each change must reach the client, which would otherwise avoid these holders after the first.
  t.mock.method(Dialer.prototype, 'penalizeHolder', () => undefined);
  t.mock.method(Peer.prototype, 'recordReferralFailure', () => undefined);
  const client = await mesh.connectClient(t);
  mesh.isReferring = true;
  // The first 1,000 bytes of the payload hold the manifest and the header of a frame.
  const index = fc.oneof(fc.nat(prefix.length + 1000), fc.nat(REPLY.length - 1));
  const sizeError = fc.oneof({ arbitrary: fc.constant(0), weight: 4 }, fc.integer({ min: -40_000, max: 40_000 }));
  const changes = fc.record({ index, mask: fc.integer({ min: 1, max: 255 }), sizeError });
  const runCount = 60;
  await fc.assert(fc.asyncProperty(changes, async (change) => {
    const reply = Buffer.from(REPLY);
    reply.writeUInt8(reply.readUInt8(change.index) ^ change.mask, change.index);
    mesh.payload = reply.subarray(prefix.length);
    fields.prefix = encodeHex(reply.subarray(0, prefix.length));
    fields.payload_size = PAYLOAD.length + change.sizeError;
    assert.deepEqual((await client.fetchForTrustedHash('body', HASH)).body, BODY);
    await waitUntil(() => mesh.openUrls.size === 1);
  }), { seed: 1, numRuns: runCount, endOnFailure: true });
  assert.equal(mesh.referralCount, runCount);
});

test('a canceled fetch closes its sessions with holders', async (t) => {
  const mesh = new Mesh(['never answers', 'never answers']);
  const client = await mesh.connectClient(t);
  mesh.isReferring = true;
  const controller = new AbortController();
  const fetching = client.fetchForTrustedHash('body', HASH, { signal: controller.signal });
  await waitUntil(() => mesh.openUrls.size === 3);
  controller.abort();
  await assert.rejects(fetching, { name: 'AbortError' });
  await waitUntil(() => mesh.openUrls.size === 1);
});

test('a malformed referral, or one to an unusable address, is not dialed', async (t) => {
  const nameHolder = (address: string): object => ({ holders: [{ address, certificate_hashes: [HASH] }] });
  for (const fields of [
    nameHolder('224.0.0.1:1'), nameHolder('holder.test:1'), { holders: [] }, { block_hash: '../ping' },
    { payload_size: 2 ** 40 }, { holders: [{ address: '127.0.0.1:0', certificate_hashes: [] }] },
  ]) {
    const mesh = new Mesh(['serves'], fields);
    await fetchThroughReferral(t, mesh);
    assert.equal(mesh.dialedUrls.length, 1);
  }
});

test('any referral that decodes has a fixed form of path, a bounded size and only IP addresses', () => {
  const mutate = (valid: unknown): fc.Arbitrary<unknown> =>
    fc.oneof({ arbitrary: fc.constant(valid), weight: 3 }, fc.jsonValue());
  const holder = fc.record({ address: mutate('127.0.0.1:1'), certificate_hashes: mutate([HASH]) });
  const referrals = fc.record({
    prefix: mutate('0x01'), block_hash: mutate(HASH), payload_size: mutate(5),
    holders: fc.array(holder, { maxLength: 2 }),
  });
  let decodedCount = 0;
  fc.assert(fc.property(referrals, (fields) => {
    let referral;
    try {
      referral = decodeReferral(Buffer.from(JSON.stringify(fields)), 'body', 1000);
    } catch (error) {
      return error instanceof InvalidInputError;
    }
    decodedCount++;
    return referral.basePath === `/v1/stripe/body/${HASH}` && referral.payloadSize <= 1000
      && referral.holders.every(({ url }) => url === 'https://127.0.0.1:1');
  }), { seed: 1, numRuns: 2000 });
  assert.ok(decodedCount > 100);
});

test('a client dials at most 3 holders at once, and none after 3 failed handshakes', async (t) => {
  const mesh = new Mesh(Array<Behavior>(8).fill('is down'));
  const client = await mesh.connectClient(t);
  mesh.isReferring = true;
  await Promise.all(Array.from({ length: 10 }, () => client.fetchForTrustedHash('body', HASH)));
  await client.fetchForTrustedHash('body', HASH);
  assert.deepEqual([mesh.referralCount, client.getStats().failedHandshakeCount], [1, 3]);
});

test('one working holder completes a plan, whatever the others do', () => {
  const events = fc.array(fc.record({ index: fc.nat(2), isFailure: fc.boolean() }), { maxLength: 60 });
  fc.assert(fc.property(fc.integer({ min: 1, max: 1_500_000 }), events, (payloadSize, steps) => {
    const plan = new StripePlan(payloadSize, 3);
    const received: number[] = [];
    const receiveChunk = (index: number): boolean => {
      const stripe = plan.stripes[index] ?? assert.fail();
      if (plan.abandonedHolders.has(stripe.holder) || plan.getChunkSize(stripe.nextChunk) === 0) return false;
      received.push(stripe.nextChunk);
      plan.recordChunk(stripe);
      return true;
    };
    receiveChunk(0);
    for (const { index, isFailure } of steps) {
      const isLastHolder = plan.abandonedHolders.size === 2;
      if (isFailure && index > 0 && !isLastHolder) plan.recordFailure(index);
      else receiveChunk(index);
    }
    while ([0, 1, 2].some(receiveChunk));
    const expected = Array.from({ length: Math.ceil(payloadSize / CHUNK_SIZE) }, (_, index) => index);
    assert.deepEqual(received.sort((a, b) => a - b), expected);
  }), { seed: 1, numRuns: 500 });
});
