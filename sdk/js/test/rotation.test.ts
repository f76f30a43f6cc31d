import assert from 'node:assert/strict';
import type { RequestListener } from 'node:http';
import { test } from 'node:test';
import { setTimeout } from 'node:timers/promises';

import { RLP } from '@ethereumjs/rlp';

import { NuvolaClient, parseNetwork, type StateStorage, VerificationError } from '../src/index.js';
import { decodeCheckpoint } from '../src/verify/checkpoint.js';
import { SignerChain } from '../src/verify/rotation.js';
import { PACKAGE_DIRECTORY, readJson, REPLY_HEADERS, startServer } from './fixtures.js';
import { computeBlockHash, createClient as createLedgerClient, createGateway, createGateways } from './gateways.js';
import { expectFailure } from './known-issue.js';

/** commitment/rotation_test.go documents the format. */
const { networks, checkpoints, vectors } = readJson(PACKAGE_DIRECTORY, '../../commitment/testdata/rotations.json') as {
  networks: Record<string, object>;
  checkpoints: Record<string, string>;
  vectors: Record<string, { network: string; accepted: string; error?: string; rotations: string }>;
};
const decodeBase64 = (text: string | undefined): Buffer => Buffer.from(text ?? assert.fail(), 'base64');

for (const [name, { network, accepted, error, rotations }] of Object.entries(vectors)) {
  test(`rotation vector: ${name}`, () => {
    const chain = new SignerChain(parseNetwork(networks[network]));
    const extendChain = (): string => chain.extend(decodeBase64(rotations));
    if (error) assert.throws(extendChain, { name: 'VerificationError', message: new RegExp(error) });
    else extendChain();
    assert.equal(chain.conflictingSetId !== undefined, name === 'conflicting rotation');
    for (const [setName, encoded] of Object.entries(checkpoints)) {
      const verifyCheckpoint = (): void => chain.verifyCheckpoint(decodeCheckpoint(decodeBase64(encoded)));
      if (setName === accepted) verifyCheckpoint();
      else assert.throws(verifyCheckpoint, VerificationError);
    }
  });
}

test('no changed or truncated rotation is adopted', () => {
  const [chain, valid] = [new SignerChain(parseNetwork(networks.A)), decodeBase64(vectors['one rotation']?.rotations)];
  for (const changed of [...valid].flatMap((byte, index) => [valid.subarray(0, index), Uint8Array.from(valid).fill(byte ^ (1 << index % 8), index, index + 1)])) {
    try {
      chain.extend(changed);
    } catch (error) {
      assert.ok(error instanceof VerificationError);
    }
    assert.equal(chain.rotationCount, 0);
  }
});

test('a network file with a broken chain is refused', () => {
  const rotation = decodeBase64(vectors['withheld first rotation']?.rotations).toString('hex');
  for (const text of [rotation, rotation.slice(2), 'xyz']) {
    assert.throws(() => new NuvolaClient({ ...networks.A, entry_urls: ['http://127.0.0.1'], signer_rotations: [text] }), { name: 'InvalidInputError', message: /signer_rotations\[0\]/ });
  }
});

/** Each gateway shows the checkpoints of `setNames` in turn, the last one for good, and serves the rotations of `vectorName`. */
async function createClient(options: { storage: StateStorage; timeoutMs?: number }, ...gateways: [setNames: string, vectorName: string][]): Promise<NuvolaClient> {
  const urls = gateways.map(([setNames, vectorName]) => {
    let count = 0;
    return startServer(({ url }, response) => {
      response.writeHead(200, REPLY_HEADERS);
      if (!url?.startsWith('/v1/checkpoint')) response.end(url?.startsWith('/v1/rotations/') ? decodeBase64(vectors[vectorName]?.rotations) : '');
      else response.end(RLP.encode([[decodeBase64(checkpoints[setNames.charAt(Math.min(count++, setNames.length - 1))]), 0, 0, '', '', ''], '']));
    });
  });
  return new NuvolaClient({ ...networks.A, entry_urls: await Promise.all(urls) }, { now: () => 1, timeoutMs: 60_000, ...options });
}

function createStorage(): StateStorage {
  const items = new Map<string, string>();
  return { getItem: (key) => items.get(key), setItem: (key, value) => items.set(key, value) };
}

test('a client follows rotations past a withholding peer, and never returns to a retired set', async () => {
  const storage = createStorage();
  const first = await createClient({ storage }, ['C', 'no rotation'], ['C', 'two rotations'], ['C', 'two rotations'], ['C', 'two rotations']);
  assert.equal((await first.fetchCheckpoint()).rotationCount, 2);

  const lagging = await createClient({ storage }, ['BBC', 'no rotation']);
  assert.equal((await lagging.fetchCheckpoint()).rotationCount, 2);
  assert.equal(lagging.getStats().rejectedCount, 0);

  const attacked = await createClient({ storage, timeoutMs: 3000 }, ['A', 'no rotation'], ['B', 'one rotation'], ['X', 'no rotation']);
  await assert.rejects(attacked.fetchCheckpoint(), { name: 'UnavailableError' });
  assert.equal(attacked.getStats().rejectedCount, 2);
});

const FORGER = { count: 1, age_ms: 0, final: 8, pending: 0, unconfirmed: 0, fork_number: 0 };
const HONEST_GROUP = { ...FORGER, count: 4, final: 6, fork_number: undefined, successor: 3, delay_ms: 40 };

test('the fastest reply is not accepted if retired signers have signed it', async () => {
  for (const isEarlierRelease of [false, true]) {
    const gateways = [FORGER, { ...HONEST_GROUP, count: 2, is_earlier_release: isEarlierRelease }].flatMap(createGateways);
    // A client asks a random entry node first.
    for (let count = 0; count < 12; count++) assert.equal((await (await createLedgerClient(gateways)).fetchPiece('header', 2)).hash, computeBlockHash(2));
  }
});

test('three fast forgers among eight entry nodes do not end the wait for witnesses', async () => {
  const gateways = [{ ...FORGER, count: 3 }, { ...HONEST_GROUP, count: 5 }].flatMap(createGateways);
  for (let count = 0; count < 6; count++) assert.equal((await (await createLedgerClient(gateways)).fetchPiece('header', 2)).hash, computeBlockHash(2));
});

test('a minority of forgers deceives no client while the honest entry nodes are a second slower', async () => {
  for (const [forgerCount, honestCount] of [[1, 2], [4, 4], [7, 9]] as const) {
    const gateways = [{ ...FORGER, count: forgerCount }, { ...HONEST_GROUP, count: honestCount, delay_ms: 1000 }].flatMap(createGateways);
    await Promise.all(Array.from({ length: 3 }, async () => {
      assert.equal((await (await createLedgerClient(gateways)).fetchPiece('header', 2)).hash, computeBlockHash(2));
    }));
  }
});

test('a client keeps asking for rotations until a majority has answered, and then asks one entry node at a time', async (t) => {
  const readClock = performance.now.bind(performance);
  let offsetMs = 0;
  let maxTime = Infinity;
  t.mock.method(performance, 'now', () => Math.min(readClock() + offsetMs, maxTime));
  const [forger, rotated] = [createGateway(FORGER), createGateway(HONEST_GROUP)];
  const failRequest: RequestListener = (_, response) => response.writeHead(502).end();
  for (const [initial, intervalMs] of [[failRequest, 5000], [forger, 31_000]] as const) {
    let honest = initial;
    // Only a request for rotations can expose the forger.
    const serveRequest: RequestListener = (request, response) => (request.url?.startsWith('/v1/rotations/') ? honest : forger)(request, response);
    const client = await createLedgerClient([forger, serveRequest, serveRequest], { timeoutMs: 4000 });
    // The client's clock stops after 500 ms, so a fetch that is held for longer never ends, however fast the machine is.
    maxTime = performance.now() + 500;
    await client.fetchPiece('header', 2, { signal: AbortSignal.timeout(10_000) });
    maxTime = Infinity;
    honest = rotated;
    await assert.rejects(async () => {
      for (let count = 0; count < 6; count++) {
        offsetMs += intervalMs;
        await client.fetchPiece('header', 2);
        await setTimeout(200);
      }
    }, { name: 'UnavailableError' });
    client.close();
  }
});

test('forgers that are the only entry nodes to answer', async () => {
  const client = await createLedgerClient([FORGER, { ...HONEST_GROUP, is_silent: true }].flatMap(createGateways), { timeoutMs: 5000 });
  const hash = await client.fetchPiece('header', 2).then((piece) => piece.hash, () => undefined);
  client.close();
  await expectFailure('F20', () => assert.notEqual(hash, computeBlockHash(2, 0)));
});

test('a second successor is an error, also after a restart', async () => {
  const [storage, forger] = [createStorage(), createGateway({ ...FORGER, successor: 4 })];
  await (await createLedgerClient([forger], { storage })).fetchPiece('header', 2);
  for (const gateways of [[forger, ...createGateways(HONEST_GROUP)], [forger]]) {
    await assert.rejects((await createLedgerClient(gateways, { storage })).fetchPiece('header', 2), { name: 'ConflictingHistoriesError', message: /two successors/ });
  }
});

test('two ledgers of the current signers are an error', async () => {
  for (const [final, message] of [[8, /root at size 8/], [6, /final block 2/]] as const) {
    let gateway = createGateway(FORGER);
    const client = await createLedgerClient([(request, response) => gateway(request, response)]);
    await client.fetchPiece('header', 2);
    gateway = createGateway({ ...FORGER, final, fork_number: undefined });
    await assert.rejects(client.fetchPiece('header', final === 8 ? 3 : 2), { name: 'ConflictingHistoriesError', message });
  }
});

test('a node that withholds its rotations cannot hold a result for good', async () => {
  const liar = createGateway({ ...FORGER, successor: 4 });
  const client = await createLedgerClient([
    (request, response) => request.url?.startsWith('/v1/rotations/') === true || liar(request, response), ...createGateways({ ...HONEST_GROUP, successor: undefined }),
  ]);
  assert.equal((await client.fetchCheckpoint()).size, HONEST_GROUP.final);
  // The request for the rotations is still open, because its failure would be counted.
  assert.equal(client.getStats().rejectedCount, 0);
  client.close();
});
