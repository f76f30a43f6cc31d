import assert from 'node:assert/strict';
import { test } from 'node:test';

import fc from 'fast-check';

import { concatBytes } from '../src/bytes.js';
import { parseNetwork, VerificationError } from '../src/index.js';
import { checkRunRoot, decodeRunRoot } from '../src/verify/bucket.js';
import {
  type BucketRequest, checkStoredBucket, createBucketRequest, encodePrefix, formatBits,
} from '../src/verify/stored-bucket.js';
import { runToEnd } from '../src/verify/task.js';
import { PACKAGE_DIRECTORY, readJson } from './fixtures.js';

/** index/stored_vectors_test.go documents the format. */
interface StoredVector {
  fingerprint?: string;
  request: BucketRequest;
  proof: string;
  is_forged?: boolean;
  entries?: string;
  remaining?: BucketRequest[];
}

const file = readJson(PACKAGE_DIRECTORY, '../../index/testdata/stored_buckets.json') as {
  network: object;
  root: string;
  vectors: Record<string, StoredVector>;
};
const decodeBase64 = (text: string): Uint8Array => Buffer.from(text, 'base64');
const encodeBase64 = (bytes: Uint8Array): string => Buffer.from(bytes).toString('base64');
const root = decodeRunRoot(decodeBase64(file.root), 16);

function decodeRequest({ page, prefix }: BucketRequest): BucketRequest {
  const decodePrefix = (encoded: Uint8Array): string => formatBits(encoded.subarray(1)).slice(0, encoded[0]);
  return { page: decodePrefix(decodeBase64(page)), prefix: decodePrefix(decodeBase64(prefix)) };
}

function encodeRequest({ page, prefix }: BucketRequest): BucketRequest {
  return { page: encodeBase64(encodePrefix(page)), prefix: encodeBase64(encodePrefix(prefix)) };
}

test('the signatures of a stored root cover its entry count', () => {
  checkRunRoot(parseNetwork(file.network), root);
  const body = root.body.map((byte, index) => (index === root.body.length - 1 ? byte ^ 1 : byte));
  assert.throws(() => checkRunRoot(parseNetwork(file.network), { ...root, body }), VerificationError);
});

for (const [name, vector] of Object.entries(file.vectors)) {
  test(`stored bucket vector: ${name}`, () => {
    const task = checkStoredBucket(root, decodeRequest(vector.request), decodeBase64(vector.proof));
    if (vector.fingerprint) {
      assert.deepEqual(encodeRequest(createBucketRequest(root, decodeBase64(vector.fingerprint))), vector.request);
    }
    if (vector.is_forged) {
      assert.throws(() => runToEnd(task), VerificationError);
      return;
    }
    const { entries, remaining } = runToEnd(task);
    assert.equal(encodeBase64(concatBytes(...entries)), vector.entries ?? '');
    assert.deepEqual(remaining.map(encodeRequest), vector.remaining ?? []);
  });
}

test('a changed or missing byte of a proof is rejected', () => {
  const vector = file.vectors['nested pages'] ?? assert.fail();
  const proof = decodeBase64(vector.proof);
  fc.assert(fc.property(fc.nat(proof.length - 1), fc.nat(255), (offset, mask) => {
    const changed = mask ? proof.map((byte, index) => (index === offset ? byte ^ mask : byte)) : proof.subarray(0, offset);
    assert.throws(() => runToEnd(checkStoredBucket(root, decodeRequest(vector.request), changed)), VerificationError);
  }), { seed: 1, numRuns: 300 });
});
