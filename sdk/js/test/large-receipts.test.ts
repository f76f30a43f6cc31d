import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { test } from 'node:test';

import { RLP } from '@ethereumjs/rlp';

import { decodeHeader, trustHash, verifyReply } from '../src/index.js';
import { verifyManifest } from '../src/verify/manifest.js';
import { getReply, PACKAGE_DIRECTORY, readJson } from './fixtures.js';

/** content/wrapper_test.go writes the file. */
const VECTOR = readJson(PACKAGE_DIRECTORY, '../../content/testdata/large-receipts.json') as Record<'header' | 'payload' | 'digest', string>;
const HEADER = Buffer.from(VECTOR.header, 'base64');
const PAYLOAD = Buffer.from(VECTOR.payload, 'base64');

test('receipts above 32 MiB verify', async () => {
  const [[checkpoint]] = RLP.decode(getReply('block by hash')) as [[Uint8Array]];
  const { hash } = decodeHeader(HEADER);
  const reply = RLP.encode([[checkpoint, 1, 0, '', '', HEADER], PAYLOAD]);
  const { receipts = assert.fail() } = await verifyReply(trustHash(hash), { kind: 'receipts', block: hash }, reply);
  assert.equal(`0x${createHash('sha256').update(receipts).digest('hex')}`, VECTOR.digest);
});

test("receipts that the block's gas cannot have paid for are refused before they are decoded", () => {
  assert.throws(() => verifyManifest({ ...decodeHeader(HEADER), gasUsed: '0x8f0d180' }, { kind: 'receipts' }, PAYLOAD), /decoded size/);
});
