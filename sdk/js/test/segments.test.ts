import assert from 'node:assert/strict';
import { test } from 'node:test';

import { sha256 } from '@noble/hashes/sha2.js';
import fc from 'fast-check';

import { encodeHex } from '../src/bytes.js';
import { decodeHeader, InvalidInputError, VerificationError } from '../src/index.js';
import { loadDecoder } from '../src/verify/decoder.js';
import { type Manifest, type SegmentSet, verifyManifest, verifyWholeManifest } from '../src/verify/manifest.js';
import { addErrorContext, markForged } from '../src/errors.js';
import { verifyItemProof } from '../src/verify/proof.js';
import { runToEnd } from '../src/verify/task.js';
import { PACKAGE_DIRECTORY, readJson } from './fixtures.js';
import { flipBit, spliceBytes } from './mutations.js';

/** content/segment_vectors_test.go documents the format. */
interface Vector {
  kind: 'body' | 'receipts' | 'block';
  indexes?: number[];
  digests?: (string | null)[];
  error?: string;
  is_forged?: boolean;
  header: string;
  data: string;
}

const VECTORS = readJson(PACKAGE_DIRECTORY, '../../content/testdata/segments.json') as Record<string, Vector>;
const decoder = await loadDecoder('block');

function loadVector(name: string): Omit<Vector, 'header' | 'data'> & { header: ReturnType<typeof decodeHeader>; data: Buffer } {
  const vector = VECTORS[name] ?? assert.fail(`vector "${name}" does not exist`);
  return { ...vector, header: decodeHeader(Buffer.from(vector.header, 'base64')), data: Buffer.from(vector.data, 'base64') };
}

function hashValues(values: (Uint8Array | undefined)[]): (string | null)[] {
  return values.map((value) => (value ? encodeHex(sha256(value)) : null));
}

function addSegment(manifest: Manifest, index: number, payload: Uint8Array, verified: SegmentSet): void {
  const { offset, size } = manifest.segments[index] ?? assert.fail();
  runToEnd(manifest.checkSegment(decoder, index, payload.subarray(offset, offset + size), verified));
}

function verifyVector({ header, kind, indexes, data }: ReturnType<typeof loadVector>, input: Uint8Array = data): (string | null)[] {
  if (indexes && kind !== 'block') {
    const task = verifyItemProof(header, kind, indexes, input);
    return hashValues(markForged(() => addErrorContext('invalid item proof', () => runToEnd(task))).values);
  }
  const manifest = verifyWholeManifest(header, { kind }, input);
  const verified: SegmentSet = new Map();
  for (const index of manifest.segments.keys()) addSegment(manifest, index, input, verified);
  const { body, receipts } = manifest.assembleParts(verified);
  return hashValues([body, receipts]);
}

for (const [name, { digests, error = '', is_forged: isForged = false }] of Object.entries(VECTORS)) {
  test(`segment vector: ${name}`, () => {
    const expectedError = error === 'upgrade required' ? { name: 'UpgradeRequiredError' } : { name: 'VerificationError', isForged };
    if (digests) assert.deepEqual(verifyVector(loadVector(name)), digests);
    else assert.throws(() => verifyVector(loadVector(name)), { message: new RegExp(error), ...expectedError });
  });
}

test('a manifest verifies from any prefix that contains it', () => {
  const { header, kind, data } = loadVector('129 items');
  const { size } = verifyWholeManifest(header, { kind }, data);
  for (let length = 0; length < size + 3; length++) {
    assert.equal(verifyManifest(header, { kind }, data.subarray(0, length))?.payloadSize, length < size ? undefined : data.length);
  }
  assert.throws(() => verifyManifest(header, { kind }, Buffer.alloc(1 << 20, 0xfb)), { message: /manifest exceeds the limit/, isForged: true });
});

test('segments combine across manifests of one block only', () => {
  const holders = ['manifest: own compressor', 'manifest: another compressor'].map(loadVector);
  assert.notEqual(holders[0]?.data.length, holders[1]?.data.length);
  const verified: SegmentSet = new Map();
  for (const index of [2, 1, 0]) {
    const { header, kind, data } = holders[index % 2] ?? assert.fail();
    const prefix = Buffer.from(data);
    const manifest = verifyWholeManifest(header, { kind }, prefix);
    prefix.fill(0); // A caller may reuse its buffers.
    assert.throws(() => manifest.assembleParts(verified), InvalidInputError);
    addSegment(manifest, index, data, verified);
  }
  for (const { header, kind, data, digests } of holders) {
    assert.deepEqual(hashValues([verifyWholeManifest(header, { kind }, data).assembleParts(verified).body, undefined]), digests);
    assert.throws(() => verifyWholeManifest({ ...header, hash: header.parentHash }, { kind }, data).assembleParts(verified), InvalidInputError);
  }
});

for (const name of ['manifest: own compressor', 'embedded references: proof in body']) {
  test(`a mutation of "${name}" yields the same result or a VerificationError`, () => {
    const vector = loadVector(name);
    const checkMutation = (input: Uint8Array): void => {
      try {
        assert.deepEqual(verifyVector(vector, input), vector.digests);
      } catch (error) {
        if (!(error instanceof VerificationError)) throw error;
      }
    };
    for (const byteIndex of vector.data.keys()) checkMutation(flipBit(vector.data, byteIndex));
    fc.assert(fc.property(spliceBytes(vector.data), checkMutation));
  });
}
