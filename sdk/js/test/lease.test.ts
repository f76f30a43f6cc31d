import assert from 'node:assert/strict';
import type { RequestListener } from 'node:http';
import { test } from 'node:test';

import { splitBytes } from '../src/bytes.js';
import { type Hex, NuvolaClient, parseNetwork, type StateStorage, trustSigners, VerificationError } from '../src/index.js';
import { trustLeasedSigners } from '../src/verify/anchor.js';
import { decodeCheckpoint } from '../src/verify/checkpoint.js';
import { LeaseTracker } from '../src/verify/lease.js';
import { PACKAGE_DIRECTORY, readJson, VECTOR_NETWORK } from './fixtures.js';
import { computeBlockHash, createClient, createGateway, createGateways, TRUE_TIME } from './gateways.js';

/** content/lease_vectors_test.go documents the format. */
const { network, checkpoints, adoptions, blocks } = readJson(PACKAGE_DIRECTORY, '../../content/testdata/leases.json') as {
  network: Record<string, unknown>;
  checkpoints: Record<string, string>;
  adoptions: Record<string, { leases: string[]; result: string; version: number; accepted: string }>;
  blocks: Record<string, { lease: string; now: number; checkpoint: string; number: number; hash: Hex; proof: string | null; result: string }>;
};
const decodeBase64 = (text: string | undefined): Buffer => Buffer.from(text ?? assert.fail(), 'base64');
const createTracker = (now = 0): LeaseTracker => new LeaseTracker(parseNetwork(network), () => now);

/** Returns the name of the first of `patterns` that matches the error of `run`, or else its result. */
function classifyOutcome(run: () => string, patterns: Record<string, RegExp>): string {
  try {
    return run();
  } catch (error) {
    return Object.entries(patterns).find(([, pattern]) => pattern.test(String(error)))?.[0] ?? String(error);
  }
}

for (const [name, { leases, result, version, accepted }] of Object.entries(adoptions)) {
  test(`lease vector: ${name}`, () => {
    const tracker = createTracker();
    const patterns = { foreign: /another network/, signature: /signatures, threshold|does not verify|duplicate signer/, malformed: /^VerificationError/ };
    const results = leases.map((lease) => classifyOutcome(() => {
      tracker.adoptLease(decodeBase64(lease));
      return 'ok';
    }, patterns));
    assert.deepEqual([results.at(-1), tracker.lease.version], [result, version]);
    for (const [setName, encoded] of Object.entries(checkpoints)) {
      const verifyCheckpoint = (): void => tracker.verifyCheckpoint(decodeCheckpoint(decodeBase64(encoded)));
      if (setName === accepted) verifyCheckpoint();
      else assert.throws(verifyCheckpoint, VerificationError);
    }
  });
}

for (const [name, { lease, now, checkpoint, number, hash, proof, result }] of Object.entries(blocks)) {
  test(`leased block vector: ${name}`, () => {
    const tracker = createTracker(1000 * now);
    tracker.adoptLease(decodeBase64(lease));
    const anchor = trustLeasedSigners(tracker);
    const patterns = { expired: /^LeaseExpired/, behind: /^OutsideAnchor/, signature: /signatures do not match|retired/, forged: /^VerificationError/ };
    assert.equal(classifyOutcome(() => {
      const opened = anchor.openCheckpoint(decodeBase64(checkpoint));
      anchor.checkBlock({ index: number, size: opened.size, hash, proof: splitBytes(decodeBase64(proof ?? ''), 32) }, opened);
      return opened.signerGeneration > 0 ? 'signed' : 'root';
    }, patterns), result);
  });
}

test('no changed or truncated lease is adopted', () => {
  const tracker = createTracker();
  const valid = decodeBase64(adoptions['root succession']?.leases[0]);
  for (const [index, byte] of valid.entries()) {
    for (const changed of [valid.subarray(0, index), Uint8Array.from(valid).fill(byte ^ (1 << index % 8), index, index + 1)]) {
      try {
        tracker.adoptLease(changed);
      } catch (error) {
        assert.ok(error instanceof VerificationError);
      }
      assert.equal(tracker.lease.version, 1);
    }
  }
});

test('a network file without root keys, or with a broken lease, is refused', () => {
  const entries = { entry_urls: ['http://127.0.0.1'] };
  assert.throws(() => new NuvolaClient({ ...VECTOR_NETWORK, ...entries }), { name: 'InvalidInputError', message: /nuvola network init-root/ });
  assert.throws(() => trustSigners(parseNetwork({ ...VECTOR_NETWORK, signer_rotations: ['00'] })), { message: /nuvola network init-root/ });
  for (const lease of [decodeBase64(adoptions['other root keys']?.leases[0]).toString('hex'), String(network.lease).slice(2), 'xyz', undefined]) {
    assert.throws(() => new NuvolaClient({ ...network, ...entries, lease }), { name: 'InvalidInputError', message: /^lease/ });
  }
});

function createStorage(): StateStorage {
  const items = new Map<string, string>();
  return { getItem: (key) => items.get(key), setItem: (key, value) => items.set(key, value) };
}

const FORGER = { count: 1, age_ms: 0, final: 8, pending: 0, unconfirmed: 0, fork_number: 0 };
const HONEST_GROUP = { ...FORGER, count: 4, final: 6, fork_number: undefined, successor: 3, delay_ms: 40 };
const EXPIRED = { expiryTime: TRUE_TIME };

async function requireRealHeader(created: NuvolaClient | Promise<NuvolaClient>): Promise<void> {
  const client = await created;
  assert.equal((await client.fetchPiece('header', 2)).hash, computeBlockHash(2));
  client.close();
}

const withholdLease = (gateway: RequestListener): RequestListener => (request, response) =>
  request.url?.startsWith('/v1/lease/') === true || gateway(request, response);

test('a client follows leases past a withholding peer, and never returns to a retired set', async () => {
  const storage = createStorage();
  const current = { ...HONEST_GROUP, count: 3, lease: { version: 3 } };
  await requireRealHeader(createClient([withholdLease(createGateway(current)), ...createGateways(current)], { storage }));

  let requestCount = 0;
  const gateways = [createGateway({ ...current, successor: undefined }), createGateway(current)];
  const lagging = await createClient([(request, response) => gateways[Number(++requestCount > 3)]?.(request, response)], { storage });
  await requireRealHeader(lagging);
  assert.equal(lagging.getStats().rejectedCount, 0);

  const attacked = await createClient([FORGER, { ...FORGER, successor: 4 }].flatMap(createGateways), { storage, timeoutMs: 3000 });
  await assert.rejects(attacked.fetchCheckpoint(), { name: 'UnavailableError' });
  assert.equal(attacked.getStats().rejectedCount, 1);
});

test('the fastest reply is not accepted if revoked signers have signed it', async () => {
  for (const honestCount of [2, 7]) {
    const gateways = [FORGER, { ...HONEST_GROUP, count: honestCount }].flatMap(createGateways);
    // A client asks a random entry node first.
    for (let count = 0; count < 12; count++) await requireRealHeader(createClient(gateways));
  }
});

test('entry nodes without a lease version are no quorum', async () => {
  const gateways = [{ ...FORGER, count: 7, is_earlier_release: true }, { ...HONEST_GROUP, count: 1 }].flatMap(createGateways);
  for (let count = 0; count < 6; count++) await requireRealHeader(createClient(gateways));
});

test('forgers deceive no client while the honest entry nodes are a second slower', async () => {
  for (const [forgerCount, honestCount, lease] of [[1, 2, {}], [2, 6, {}], [3, 5, EXPIRED], [4, 4, EXPIRED], [7, 9, EXPIRED], [15, 1, EXPIRED]] as const) {
    const gateways = [{ ...FORGER, count: forgerCount }, { ...HONEST_GROUP, count: honestCount, delay_ms: 1000 }].flatMap(createGateways);
    await Promise.all(Array.from({ length: 3 }, () => requireRealHeader(createClient(gateways, {}, lease))));
  }
});

test('many forgers with an expired lease do not use up the default timeout', async () => {
  const gateways = [{ ...FORGER, count: 31 }, { ...HONEST_GROUP, count: 1 }].flatMap(createGateways);
  const createNewClient = (): Promise<NuvolaClient> => createClient(gateways, { timeoutMs: 10_000 }, EXPIRED);
  await Promise.all(Array.from({ length: 6 }, () => requireRealHeader(createNewClient())));
});

test('a client asks for leases again 10 s after a wait without a quorum, and an hour after one with it', async (t) => {
  const readClock = Date.now;
  let offsetMs = 0;
  t.mock.method(Date, 'now', () => readClock() + offsetMs);
  const forger = createGateway(FORGER);
  const failRequest: RequestListener = (_, response) => response.writeHead(502).end();
  for (const [initial, intervalMs] of [[failRequest, 11_000], [forger, 3_601_000]] as const) {
    let honest = initial;
    // Only a request for the lease can expose the forger.
    const serveRequest: RequestListener = (request, response) => (request.url?.startsWith('/v1/lease/') ? honest : forger)(request, response);
    const client = await createClient([forger, serveRequest, serveRequest], { timeoutMs: 500 });
    await client.fetchPiece('header', 2);
    honest = createGateway(HONEST_GROUP);
    offsetMs += intervalMs;
    await assert.rejects(client.fetchPiece('header', 2), { name: 'UnavailableError' });
    client.close();
  }
});

test('expired keys deceive no client if their holders are the only entry nodes to answer', async () => {
  const gateways = [FORGER, { ...HONEST_GROUP, is_silent: true }].flatMap(createGateways);
  const client = await createClient(gateways, { timeoutMs: 2000 }, EXPIRED);
  await Promise.all([2, 9, computeBlockHash(2), 'latest'].map((block) => assert.rejects(client.fetchPiece('header', block), { name: 'LeaseExpiredError' })));
  client.close();
});

test('a second successor neither deceives nor stops a client', async () => {
  const storage = createStorage();
  const forger = createGateway({ ...FORGER, successor: 4, lease: { version: 5, rootKey: Buffer.alloc(32, 4) } });
  await assert.rejects((await createClient([forger], { storage })).fetchPiece('header', 2), { name: 'UnavailableError' });
  await requireRealHeader(createClient([forger, ...createGateways(HONEST_GROUP)], { storage }));
});

test('after a missed renewal only the blocks under the root are served, until a renewal', async () => {
  const ledger = { ...HONEST_GROUP, delay_ms: 0, lease_size: 4 };
  let gateway = createGateway({ ...ledger, lease: EXPIRED });
  const client = await createClient(Array<RequestListener>(3).fill((request, response) => gateway(request, response)), { timeoutMs: 1000 });
  await Promise.all([4, computeBlockHash(4), 'latest'].map((block) =>
    assert.rejects(client.fetchPiece('header', block), { name: 'LeaseExpiredError', message: /version 2 ended at .* first 4 blocks/ })));
  for (const block of [3, computeBlockHash(3)]) assert.equal((await client.fetchPiece('header', block)).hash, computeBlockHash(3));
  gateway = createGateway({ ...ledger, lease: { version: 3 } });
  assert.equal((await client.fetchPiece('header', 4)).hash, computeBlockHash(4));
  assert.equal(client.getStats().rejectedCount, 0);
});

test('two ledgers of the current signers are an error', async () => {
  for (const [final, message] of [[8, /root at size 8/], [6, /final block 2/]] as const) {
    let gateway = createGateway(FORGER);
    const client = await createClient([(request, response) => gateway(request, response)]);
    await client.fetchPiece('header', 2);
    gateway = createGateway({ ...FORGER, final, fork_number: undefined });
    await assert.rejects(client.fetchPiece('header', final === 8 ? 3 : 2), { name: 'ConflictingHistoriesError', message });
  }
});

test('a node that withholds its lease cannot hold a result for good', async () => {
  const liar = withholdLease(createGateway({ ...FORGER, successor: 4 }));
  const client = await createClient([liar, ...createGateways({ ...HONEST_GROUP, successor: undefined })]);
  assert.equal((await client.fetchCheckpoint()).size, HONEST_GROUP.final);
  // The request for the lease is still open, because its failure would be counted.
  assert.equal(client.getStats().rejectedCount, 0);
  client.close();
});

test('the latest block is selected again if the signers of its checkpoint are revoked during its fetch', async () => {
  let gateway = createGateway({ ...FORGER, final: 2 });
  const serveRequest: RequestListener = (request, response) => {
    if (request.url?.startsWith('/v1/header/')) gateway = createGateway(HONEST_GROUP);
    gateway(request, response);
  };
  const client = await createClient([serveRequest, serveRequest, serveRequest]);
  assert.equal((await client.fetchPiece('header', 'latest')).hash, computeBlockHash(HONEST_GROUP.final - 1));
  client.close();
});
