import assert from 'node:assert/strict';
import { test } from 'node:test';

import { RLP } from '@ethereumjs/rlp';

import { type Hex, NuvolaClient, parseNetwork, trustSigners, VerificationError } from '../src/index.js';
import { PACKAGE_DIRECTORY, readJson, REPLY_HEADERS, startServer } from './fixtures.js';
import { computeBlockHash, createClient, createGateway } from './gateways.js';

/** commitment/absence_vectors_test.go documents the format. */
interface AbsenceVector extends Record<'checkpoint' | 'proof' | 'result', string> {
  hash: Hex;
}

const { network, vectors } = readJson(PACKAGE_DIRECTORY, '../../commitment/testdata/absence.json') as { network: object; vectors: Record<string, AbsenceVector> };
const anchor = trustSigners(parseNetwork(network));
const findVector = (expected: string): AbsenceVector => Object.values(vectors).find(({ result }) => result === expected) ?? assert.fail();

function classifyProof({ checkpoint, hash }: AbsenceVector, proof: Uint8Array): string {
  const opened = anchor.openCheckpoint(Buffer.from(checkpoint, 'base64'));
  try {
    (anchor.checkAbsence ?? assert.fail())(opened, hash, proof);
    return 'absent';
  } catch (error) {
    assert.ok(error instanceof VerificationError);
    return error.isForged ? 'mismatch' : 'malformed';
  }
}

for (const [name, vector] of Object.entries(vectors)) {
  test(`absence vector: ${name}`, () => assert.equal(classifyProof(vector, Buffer.from(vector.proof, 'base64')), vector.result));
}

test('no changed or truncated absence proof verifies', () => {
  const vector = findVector('absent');
  const valid = Buffer.from(vector.proof, 'base64');
  for (const [index, byte] of valid.entries()) {
    assert.equal(classifyProof(vector, valid.subarray(0, index)), 'malformed');
    assert.notEqual(classifyProof(vector, valid.with(index, byte ^ (1 << index % 8))), 'absent', `byte ${index}`);
  }
});

test('only a false absence proof bans its sender', async () => {
  for (const [result, requestCount] of [['mismatch', 1], ['malformed', 2]] as const) {
    const { checkpoint, hash, proof } = findVector(result);
    const reply = RLP.encode([[Buffer.from(checkpoint, 'base64'), 0, 0, '', '', '', Buffer.from(proof, 'base64')], '']);
    const client = new NuvolaClient({ ...network, entry_urls: [await startServer((_, response) => response.writeHead(404, REPLY_HEADERS).end(reply))] });
    for (const kind of ['header', 'body'] as const) await assert.rejects(client.fetchPiece(kind, hash), { name: 'UnavailableError' });
    assert.equal(client.getStats().requestCount.http, requestCount);
  }
});

test('the witnesses of an absence proof are not asked to search', async () => {
  const gateway = createGateway({ count: 8, age_ms: 0, final: 5, pending: 5, unconfirmed: 5, is_earlier_release: true });
  const client = await createClient(Array<typeof gateway>(8).fill(gateway));
  const steps: string[] = [];
  await assert.rejects(client.fetchPiece('body', computeBlockHash(20), { onTrace: ({ step, path }) => steps.push(`${step} ${path}`) }), { name: 'NotFoundError' });
  const laterRequests = steps.slice(steps.findIndex((step) => step.startsWith('answered'))).filter((step) => step.startsWith('asked'));
  assert.deepEqual(new Set(laterRequests), new Set(['asked /v1/checkpoint']));
});

test('the probes of a new client witness an absence, but only with valid checkpoints', async () => {
  const group = { count: 1, age_ms: 0, final: 5, pending: 5, unconfirmed: 5 };
  const gateway = createGateway(group);
  const withholdCheckpoint: typeof gateway = (request, response) => request.url?.startsWith('/v1/checkpoint') === true || gateway(request, response);
  const client = await createClient([withholdCheckpoint, withholdCheckpoint, withholdCheckpoint]);
  await assert.rejects(client.fetchPiece('header', computeBlockHash(20)), { name: 'NotFoundError' });

  const foreignReply = RLP.encode([[Buffer.from(findVector('absent').checkpoint, 'base64'), 0, 0, '', '', ''], '']);
  const attacked = await createClient([withholdCheckpoint, withholdCheckpoint, (_, response) => response.writeHead(200, REPLY_HEADERS).end(foreignReply)], { timeoutMs: 700 });
  await assert.rejects(attacked.fetchPiece('header', computeBlockHash(20)), { name: 'UnavailableError' });
});
