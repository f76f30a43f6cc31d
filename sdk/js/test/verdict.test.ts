import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import type { RequestListener } from 'node:http';
import { test } from 'node:test';

import { RLP } from '@ethereumjs/rlp';
import { ed25519 } from '@noble/curves/ed25519.js';
import { keccak_256 } from '@noble/hashes/sha3.js';

import { encodeHex } from '../src/bytes.js';
import { type ClientOptions, NuvolaClient, NuvolaProvider } from '../src/index.js';
import { PACKAGE_DIRECTORY, readJson, startServer } from './fixtures.js';

/** internal/fetch/verdict_table_test.go documents both formats. */
interface VerdictCase {
  request: string;
  clock_offset_ms?: number;
  has_checkpoint?: boolean;
  peers: PeerGroup[];
  outcome: 'ok' | keyof typeof ERROR_NAMES;
  number?: number;
  message?: string;
}

interface PeerGroup extends Record<'count' | 'age_ms' | 'final' | 'pending' | 'unconfirmed', number> {
  missing?: number;
  is_forked?: boolean;
  is_silent?: boolean;
  delay_ms?: number;
}

const CASES = readJson(PACKAGE_DIRECTORY, '../../internal/fetch/testdata/verdicts.json') as Record<string, VerdictCase>;
const ERROR_NAMES = { not_yet_available: 'NotYetAvailableError', not_found: 'NotFoundError', unavailable: 'UnavailableError', timeout: 'UnavailableError' };
const TRUE_TIME = 1_800_000_000_000;
const NETWORK_ID = Buffer.alloc(32, 1);
const SIGNER_KEY = Buffer.alloc(32, 2);
const STALE_GROUP = { count: 3, age_ms: 180_000, final: 5, pending: 5, unconfirmed: 5 };

const buildHeader = (number: number, extraData = 'canonical'): Uint8Array =>
  RLP.encode([...[32, 32, 20, 32, 32, 32, 256].map((size) => new Uint8Array(size)), 1, number, 0, 0, 0, extraData, new Uint8Array(32), new Uint8Array(8)]);
const computeBlockHash = (number: number): string => encodeHex(keccak_256(buildHeader(number)));
const encodeInteger = (value: number, size: number): Buffer => Buffer.from(value.toString(16).padStart(2 * size, '0'), 'hex');
const hashParts = (...parts: Uint8Array[]): Buffer => createHash('sha256').update(Buffer.concat(parts)).digest();

/** Returns the RFC 6962 root of `leaves`, and the proof of the leaf at `index`. */
function buildTree(leaves: Uint8Array[], index = 0): { root: Uint8Array; proof: Uint8Array[] } {
  if (leaves.length <= 1) return { root: hashParts(...leaves.flatMap((leaf) => [Buffer.of(0), leaf])), proof: [] };
  const split = 2 ** Math.floor(Math.log2(leaves.length - 1));
  const [left, right] = [buildTree(leaves.slice(0, split), index), buildTree(leaves.slice(split), index - split)];
  return { root: hashParts(Buffer.of(1), left.root, right.root), proof: index < split ? [...left.proof, right.root] : [...right.proof, left.root] };
}

/** The gateway denies every block that it lacks, however old its checkpoint is. */
function createGateway(group: PeerGroup): RequestListener {
  const committedCount = group.final + group.pending;
  const headers = Array.from({ length: committedCount + group.unconfirmed }, (_, number) =>
    buildHeader(number, group.is_forked && number === committedCount - 1 ? 'orphan' : undefined));
  const hashes = headers.map((header) => keccak_256(header));
  const [final, pending] = [hashes.slice(0, group.final), hashes.slice(group.final, committedCount)];
  const body = Buffer.concat([
    Buffer.of(1), encodeInteger(group.final, 8), buildTree(final).root, encodeInteger(TRUE_TIME - group.age_ms, 8),
    encodeInteger(group.pending, 2), buildTree(pending).root, Buffer.of(group.unconfirmed), ...hashes.slice(committedCount).map((hash) => hash.slice(0, 8)),
  ]);
  const checkpoint = Buffer.concat([body, Buffer.of(1, 0), ed25519.sign(Buffer.concat([Buffer.from('nuvola checkpoint\n'), NETWORK_ID, body]), SIGNER_KEY)]);
  return (request, response) => {
    if (group.is_silent) return;
    const reference = request.url?.split('/')[3] ?? '';
    const number = hashes.findIndex((hash, index) => reference === String(index) || reference === encodeHex(hash));
    const header = headers.slice(0, committedCount - (group.missing ?? 0))[number];
    const { proof } = number < group.final ? buildTree(final, number) : buildTree(pending, number - group.final);
    const envelope = header ? [checkpoint, 1, number, Buffer.concat(proof), '', header] : [checkpoint, 0, 0, '', '', ''];
    const denialStatus = reference.startsWith('0x') ? 404 : 202;
    setTimeout(() => response.writeHead(header ? 200 : denialStatus, { 'Content-Type': 'application/vnd.nuvola.reply' }).end(RLP.encode([envelope, ''])), group.delay_ms);
  };
}

const createGateways = (group: PeerGroup): RequestListener[] => Array<RequestListener>(group.count).fill(createGateway(group));

async function createClient(gateways: RequestListener[], options: ClientOptions = {}): Promise<NuvolaClient> {
  return new NuvolaClient({
    version: 1,
    network_id: encodeHex(NETWORK_ID),
    signer_sets: [{ threshold: 1, keys: [encodeHex(ed25519.getPublicKey(SIGNER_KEY))] }],
    entry_urls: await Promise.all(gateways.map(startServer)),
  }, { now: () => TRUE_TIME, timeoutMs: 30_000, ...options });
}

for (const [name, { request, peers, outcome, number = 0, message = '', ...setup }] of Object.entries(CASES)) {
  test(`verdict table: ${name}`, async () => {
    const options = { now: () => TRUE_TIME + (setup.clock_offset_ms ?? 0), ...(outcome === 'timeout' && { timeoutMs: 700 }) };
    const client = await createClient(peers.flatMap(createGateways), options);
    if (setup.has_checkpoint) await client.fetchCheckpoint();
    const [form, argument = 'latest'] = request.split(' ');
    const result = client.fetchPiece('header', form === 'hash' ? computeBlockHash(Number(argument)) : argument);
    if (outcome === 'ok') assert.equal((await result).hash, computeBlockHash(number));
    else await assert.rejects(result, { name: ERROR_NAMES[outcome], message: new RegExp(message) });
    assert.equal(client.getStats().rejectedCount, 0);
  });
}

test('an earlier checkpoint exposes staleness that a slow clock hides', async (t) => {
  const readMonotonicClock = performance.now.bind(performance);
  let elapsedMs = 0;
  t.mock.method(performance, 'now', () => readMonotonicClock() + elapsedMs);
  let gateway = createGateway({ ...STALE_GROUP, age_ms: 0 });
  const client = await createClient([(request, response) => gateway(request, response)], { now: () => TRUE_TIME + elapsedMs - 600_000 });
  await client.fetchPiece('header', 0);
  gateway = createGateway({ ...STALE_GROUP, age_ms: -10_000 });
  elapsedMs = 610_000;
  await assert.rejects(client.fetchPiece('header', 'latest'), { name: 'UnavailableError', message: /6\d\d s old/ });
});

test('while signers are down, the provider serves numbered blocks and refuses tags and absence', async () => {
  const provider = new NuvolaProvider(await createClient(createGateways(STALE_GROUP)));
  for (const [method, ...params] of [
    ['eth_blockNumber'],
    ...['latest', 'safe', 'finalized', '0xa'].map((block) => ['eth_getHeaderByNumber', block] as const),
    ['eth_getHeaderByHash', computeBlockHash(20)],
    ...['latest', 'finalized', '0xa'].map((toBlock) => ['eth_getLogs', { fromBlock: '0x0', toBlock }] as const),
  ] as const) {
    await assert.rejects(provider.request({ method, params }), /180 s old/, `${method} ${JSON.stringify(params)}`);
  }
  assert.deepEqual(await provider.request({ method: 'eth_getLogs', params: [{ fromBlock: '0x9', toBlock: '0x9' }] }), []);
});
