import assert from 'node:assert/strict';
import type { RequestListener } from 'node:http';
import { test } from 'node:test';

import { RLP } from '@ethereumjs/rlp';
import { keccak_256 } from '@noble/hashes/sha3.js';

import { decodeHex, encodeHex } from '../src/bytes.js';
import { runToEnd } from '../src/verify/task.js';
import { computeListRoot } from '../src/verify/trie.js';
import { createClient, getReply, isProbe, REPLY_HEADERS, waitUntil } from './fixtures.js';
import { encodeFrame } from './zstd.js';

const [[CHECKPOINT]] = RLP.decode(getReply('block by hash')) as [[Uint8Array]];
const TRANSACTION = Uint8Array.of(6, 0xc0);
const LATER_TIME = 1_800_000_000;

/** Returns a block whose trie holds `trieValue`, and a reply whose body has `transaction`. */
function createBlock(trieValue: Uint8Array, transaction = TRANSACTION): { hash: string; reply: Uint8Array } {
  const root = decodeHex(runToEnd(computeListRoot([trieValue], (value) => value)));
  const header = RLP.encode([
    new Uint8Array(32), keccak_256(RLP.encode([])), new Uint8Array(20), new Uint8Array(32), root, new Uint8Array(32),
    new Uint8Array(256), 1, 1, 0, 0, LATER_TIME, '', new Uint8Array(32), new Uint8Array(8),
  ]);
  const body = RLP.encode([[transaction], []]);
  const frame = encodeFrame(body);
  const payload = Buffer.concat([RLP.encode([[[frame.length, body.length, 0]], []]), frame]);
  return { hash: encodeHex(keccak_256(header)), reply: RLP.encode([[CHECKPOINT, 1, 1, '', '', header], payload]) };
}

const ORDINARY = createBlock(TRANSACTION);
const FORGED = createBlock(TRANSACTION, Uint8Array.of(6, 0x80));
/** As under EIP-8141. */
const REHASHED = createBlock(Buffer.concat([Uint8Array.of(6), keccak_256(TRANSACTION)]));

for (const [entryCount, name] of [[2, 'UnavailableError'], [3, 'UpgradeRequiredError']] as const) {
  test(`a fork that changes what the tries hold bans none of ${entryCount} entry nodes`, async () => {
    const serveRequest: RequestListener = ({ url }, response) => {
      response.writeHead(200, REPLY_HEADERS).end((url?.includes(REHASHED.hash) ? REHASHED : ORDINARY).reply);
    };
    const client = await createClient(Array<RequestListener>(entryCount).fill(serveRequest));
    await assert.rejects(client.fetchForTrustedHash('body', REHASHED.hash), { name, message: /may need an upgrade/ });
    assert.equal(client.getStats().rejectedCount, entryCount);
    assert.equal((await client.fetchForTrustedHash('body', ORDINARY.hash)).hash, ORDINARY.hash);
  });
}

test('forgers of a recent block do not end its fetch, and are banned once it verifies', async () => {
  const forgerCount = 3;
  const forgerHosts = new Set<unknown>();
  const serveRequest: RequestListener = ({ url, headers: { host } }, response) => {
    if (!isProbe(url) && forgerHosts.size < forgerCount) forgerHosts.add(host);
    const isForger = forgerHosts.has(host);
    const isOrdinary = url?.includes(ORDINARY.hash) && !isForger;
    const sendReply = (): unknown => response.writeHead(200, REPLY_HEADERS).end((isOrdinary ? ORDINARY : FORGED).reply);
    void waitUntil(() => !isOrdinary || client.getStats().rejectedCount === forgerCount).then(sendReply);
  };
  const client = await createClient(Array<RequestListener>(forgerCount + 1).fill(serveRequest));
  assert.equal((await client.fetchForTrustedHash('body', ORDINARY.hash)).hash, ORDINARY.hash);
  // A fetch that no node can answer asks all that are not banned.
  const askedUrls = new Set<string>();
  await assert.rejects(client.fetchForTrustedHash('body', REHASHED.hash, { onTrace: ({ url }) => askedUrls.add(url) }));
  assert.deepEqual([...askedUrls].map((url) => forgerHosts.has(new URL(url).host)), [false]);
});
