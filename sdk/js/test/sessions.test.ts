import assert from 'node:assert/strict';
import { test, type TestContext } from 'node:test';
import { scheduler } from 'node:timers/promises';

import { NotYetAvailableError, NuvolaClient, type StateStorage } from '../src/index.js';
import { Body } from '../src/mesh/body.js';
import type { GatewayRequest, GatewayResponse } from '../src/mesh/connection.js';
import type { Referral } from '../src/mesh/directory.js';
import { Peer } from '../src/mesh/peer.js';
import { Session } from '../src/mesh/session.js';
import { BLOCK, CHECKPOINT_TIME, getReply, NETWORK, startServer, waitUntil } from './fixtures.js';
import { createClient as createGatewayClient, createGateway } from './gateways.js';

Object.assign(globalThis, { WebTransport: Object });

const FAR_PORT = 2000;

/** Nodes that accept sessions, and the entry nodes that refer to them. */
class Mesh {
  /** By port: the vector with which a node answers. Other nodes are down. */
  readonly vectorNames = new Map<number, string>();
  readonly openPorts = new Set<number>();
  hasEntryNodes = true;
  handshakeMs = 0;

  constructor(t: TestContext) {
    t.mock.method(Session, 'open', async ({ url }: Referral) => {
      if (this.handshakeMs > 0) await scheduler.wait(this.handshakeMs);
      return this.#findReply(url) && this.#createSession(url);
    });
  }

  /** Each entry node refers to one list of ports. */
  async createClientFactory(portLists: number[][], storage: StateStorage | null = null): Promise<() => NuvolaClient> {
    const entryUrls = await Promise.all(portLists.map((ports) => startServer((request, response) => {
      const referrals = ports.map((port) => ({ address: `127.0.0.1:${port}`, certificate_hashes: [BLOCK.hash], round_trip_ms: port === FAR_PORT ? 900 : 0 }));
      if (this.hasEntryNodes) response.writeHead(200, { 'Content-Type': 'application/json' }).end(JSON.stringify(referrals));
      else request.destroy();
    })));
    return () => new NuvolaClient({ ...NETWORK, entry_urls: entryUrls }, { transport: 'webtransport', now: () => CHECKPOINT_TIME, timeoutMs: 25_000, storage });
  }

  #findReply(url: string): Buffer | undefined {
    const name = this.vectorNames.get(Number(new URL(url).port));
    return name === undefined ? undefined : getReply(name);
  }

  #createSession(url: string): Pick<Session, keyof Session> {
    let close!: () => void;
    const closed = new Promise<void>((resolve) => (close = resolve));
    const port = Number(new URL(url).port);
    this.openPorts.add(port);
    void closed.then(() => this.openPorts.delete(port));
    const sendRequest = ({ sizeLimit, signal, onProgress }: GatewayRequest): Promise<GatewayResponse> => {
      const reply = this.#findReply(url);
      if (!reply) return Promise.reject(new Error('the node is down'));
      return Promise.resolve({ status: 200, mayBeCached: false, body: new Body(new Blob([Uint8Array.from(reply)]).stream(), sizeLimit, signal, onProgress) });
    };
    return { url, transport: 'webtransport', closed, close, closeWhenIdle: close, needsRotation: () => false, sendRequest, acceptResponse: sendRequest };
  }
}

async function assertFetchSucceeds(client: NuvolaClient): Promise<void> {
  assert.equal((await client.fetchPiece('block', BLOCK.number)).hash, BLOCK.hash);
}

test('a client with only WebTransport keeps dialing after dead referrals', async (t) => {
  const mesh = new Mesh(t);
  mesh.vectorNames.set(1006, 'block by number');
  const lastPorts = [1005];
  const client = (await mesh.createClientFactory([[1001], [1002], [1003], [1004], lastPorts]))();
  await Promise.all([assertFetchSucceeds(client), waitUntil(() => client.getStats().failedHandshakeCount >= 5).then(() => lastPorts.push(1006))]);
  client.close();
});

test('saved nodes outlast an interruption, and are dialed again while the entry nodes are down', async (t) => {
  const [mesh, items] = [new Mesh(t), new Map<string, string>()];
  const createClient = await mesh.createClientFactory([[1001]], { getItem: (key) => items.get(key), setItem: (key, value) => items.set(key, value) });
  const client = createClient();
  mesh.vectorNames.set(1001, 'block by number');
  await assertFetchSucceeds(client);
  mesh.hasEntryNodes = false;
  mesh.vectorNames.clear();
  await assert.rejects(client.fetchPiece('block', BLOCK.number, { signal: AbortSignal.timeout(7000) }));
  mesh.vectorNames.set(1001, 'block by number');
  for (const recovering of [createClient(), client]) {
    await assertFetchSucceeds(recovering);
    recovering.close();
  }
});

test('nodes whose replies cannot be verified do not keep all sessions', async (t) => {
  const mesh = new Mesh(t);
  for (const port of [1001, 1002, 1003]) mesh.vectorNames.set(port, 'next signer set too early');
  const honestPorts: number[] = [];
  const client = (await mesh.createClientFactory([[1001], [1002], [1003], honestPorts]))();
  await assert.rejects(client.fetchPiece('block', BLOCK.number, { signal: AbortSignal.timeout(2000) }));
  honestPorts.push(1004);
  mesh.vectorNames.set(1004, 'block by number');
  await assertFetchSucceeds(client);
  client.close();
});

test('a node whose reply cannot be verified is not dialed again by the same fetch', async (t) => {
  const [mesh, ports] = [new Mesh(t), [1001, 1002, 1003, 1004, 1005]];
  for (const port of ports) mesh.vectorNames.set(port, 'next signer set too early');
  const client = (await mesh.createClientFactory(ports.map((port) => [port])))();
  await assert.rejects(client.fetchPiece('block', BLOCK.number, { signal: AbortSignal.timeout(15_000) }));
  const { rejectedCount, openedSessionCount } = client.getStats();
  assert.deepEqual([rejectedCount, openedSessionCount], [ports.length, ports.length]);
  client.close();
});

test('a far node is dialed if the other referrers have none', async (t) => {
  const [mesh, farPorts] = [new Mesh(t), [] as number[]];
  mesh.vectorNames.set(FAR_PORT, 'block by number');
  const createClient = await mesh.createClientFactory([farPorts, ...Array<number[]>(11).fill([])]);
  const clients = Array.from({ length: 4 }, createClient);
  // By then, every entry node is live and can be asked in place of another.
  await Promise.all([...clients.map(assertFetchSucceeds), scheduler.wait(2000).then(() => farPorts.push(FAR_PORT))]);
  for (const client of clients) client.close();
});

test('a first fetch of a block that is not yet available opens sessions for the next', async (t) => {
  const mesh = new Mesh(t);
  mesh.vectorNames.set(1001, 'block by number');
  const peers = JSON.stringify([{ address: '127.0.0.1:1001', certificate_hashes: [BLOCK.hash] }]);
  const serveGateway = createGateway({ count: 1, age_ms: 0, final: 4, pending: 0, unconfirmed: 0 });
  const client = await createGatewayClient([(request, response) => {
    if (!request.url?.startsWith('/v1/peers')) serveGateway(request, response);
    else response.writeHead(200, { 'Content-Type': 'application/json' }).end(peers);
  }]);
  t.after(() => client.close());
  await assert.rejects(client.fetchPiece('header', 9), NotYetAvailableError);
  await waitUntil(() => mesh.openPorts.has(1001));
});

test('a first fetch whose entry nodes are far opens one session at their distance, and closes it after a slow handshake', async (t) => {
  // The list arrives after 400 ms or more, which are three round trips. The first node is next to the entry node.
  const listed = [10, 130, 210, 290, 370, 450].map((distanceMs) =>
    ({ address: `127.0.0.1:${distanceMs === 10 ? 1010 : 1150}`, certificate_hashes: [BLOCK.hash], round_trip_ms: distanceMs }));
  const mesh = new Mesh(t);
  mesh.vectorNames.set(1150, 'block by number');
  for (const [handshakeMs, expectedPorts] of [[0, [1150]], [400, []]] as const) {
    mesh.handshakeMs = handshakeMs;
    // The entry node answers nothing else, so the fetch outlasts the handshake.
    const client = await createGatewayClient([(request, response) => {
      if (request.url?.startsWith('/v1/peers')) response.writeHead(200, { 'Content-Type': 'application/json' }).end(JSON.stringify(listed));
    }]);
    const fetching = Promise.allSettled([client.fetchPiece('header', 9)]);
    await waitUntil(() => client.getStats().openedSessionCount === 1);
    assert.deepEqual([...mesh.openPorts], expectedPorts);
    client.close();
    await fetching;
    await waitUntil(() => mesh.openPorts.size === 0);
  }
});

test('a near session displaces a far one', async (t) => {
  const mesh = new Mesh(t);
  const ports = [1001, 1002, FAR_PORT];
  for (const port of [...ports, 1003]) mesh.vectorNames.set(port, 'block by number');
  t.mock.method(Peer.prototype, 'recordRoundTrip', function (this: Peer) {
    const isFar = this.connection.url.endsWith(`:${FAR_PORT}`);
    this.roundTripMs = isFar ? 900 : 1;
    if (isFar) ports.push(1003);
  });
  const client = (await mesh.createClientFactory(Array<number[]>(6).fill(ports)))();
  t.after(() => client.close());
  const signal = AbortSignal.timeout(30_000);
  while (!mesh.openPorts.has(1003) || mesh.openPorts.size !== 3) {
    await assertFetchSucceeds(client);
    await scheduler.wait(100, { signal });
  }
  assert.deepEqual([...mesh.openPorts].sort(), [1001, 1002, 1003]);
});
