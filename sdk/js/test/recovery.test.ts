import assert from 'node:assert/strict';
import { test } from 'node:test';

import { secp256k1 } from '@noble/curves/secp256k1.js';
import fc from 'fast-check';

import { recoverPublicKey } from '../src/decode/transaction.js';

function catchFailure(recover: () => Uint8Array): Uint8Array | 'invalid' {
  try {
    return recover();
  } catch {
    return 'invalid';
  }
}

test('the recovered key is that of the library, and so are the invalid signatures', () => {
  const order = secp256k1.Point.Fn.ORDER;
  const scalar = fc.oneof(fc.constantFrom(0n, 1n, order - 1n, order, 2n ** 256n - 1n), fc.bigInt(1n, order));
  const digests = fc.oneof(fc.uint8Array({ minLength: 32, maxLength: 32 }), fc.constantFrom(0, 255).map((byte) => new Uint8Array(32).fill(byte)));
  fc.assert(fc.property(scalar, scalar, fc.integer({ min: -1, max: 1 }), digests, (r, s, parity, digest) => {
    assert.deepEqual(
      catchFailure(() => recoverPublicKey(r, s, parity, digest)),
      catchFailure(() => new secp256k1.Signature(r, s, parity).recoverPublicKey(digest).toBytes(false)),
    );
  }), { seed: 1, numRuns: 400 });
});
