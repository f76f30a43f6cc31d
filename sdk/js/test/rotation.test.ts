import assert from 'node:assert/strict';
import { test } from 'node:test';

import { RLP } from '@ethereumjs/rlp';

import { NuvolaClient, parseNetwork, type StateStorage, VerificationError } from '../src/index.js';
import { decodeCheckpoint } from '../src/verify/checkpoint.js';
import { SignerChain } from '../src/verify/rotation.js';
import { PACKAGE_DIRECTORY, readJson, REPLY_HEADERS, startServer } from './fixtures.js';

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
    const extendChain = (): void => chain.extend(decodeBase64(rotations));
    if (error) assert.throws(extendChain, { name: 'VerificationError', message: new RegExp(error) });
    else extendChain();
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

test('a client follows rotations past a withholding peer, and never returns to a retired set', async () => {
  const items = new Map<string, string>();
  const storage: StateStorage = { getItem: (key) => items.get(key), setItem: (key, value) => items.set(key, value) };
  const first = await createClient({ storage }, ['C', 'no rotation'], ['C', 'two rotations'], ['C', 'two rotations'], ['C', 'two rotations']);
  assert.equal((await first.fetchCheckpoint()).rotationCount, 2);

  const lagging = await createClient({ storage }, ['BBC', 'no rotation']);
  assert.equal((await lagging.fetchCheckpoint()).rotationCount, 2);
  assert.equal(lagging.getStats().rejectedCount, 0);

  const attacked = await createClient({ storage, timeoutMs: 3000 }, ['A', 'no rotation'], ['B', 'one rotation'], ['X', 'conflict with the file']);
  await assert.rejects(attacked.fetchCheckpoint(), { name: 'UnavailableError' });
  assert.equal(attacked.getStats().rejectedCount, 2);
});
