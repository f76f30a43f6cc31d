import assert from 'node:assert/strict';
import { createHash } from 'node:crypto';
import { test } from 'node:test';

import { createMPT } from '@ethereumjs/mpt';
import { RLP } from '@ethereumjs/rlp';

import { encodeHex } from '../src/bytes.js';
import { type Anchor, decodeHeader, parseNetwork, type Piece, trustHash, trustRoot, trustSigners, VerificationError, verifyReply } from '../src/index.js';
import { parseKind, parseReference } from '../src/key.js';
import { verifyBody, verifyReceipts } from '../src/verify/ledger.js';
import { checkInclusion, checkPinnedInclusion, derivePinnedSubtrees, type Inclusion } from '../src/verify/merkle.js';
import { runToEnd } from '../src/verify/task.js';
import { computeListRoot } from '../src/verify/trie.js';
import { getReply, getVector, loadMainnetBlocks, NEEDS_TESTDATA, VECTOR_NETWORK, VECTORS } from './fixtures.js';
import { flipBit } from './mutations.js';

const signerAnchor = trustSigners(parseNetwork(VECTOR_NETWORK));

function hashValues(...values: (Uint8Array | string | undefined)[]): Buffer {
  return values.reduce((hash, value) => hash.update(value ?? ''), createHash('sha256')).digest();
}

function verifyVector(anchor: Anchor, name: string, reply = getReply(name)): Promise<Piece> {
  const block = parseReference(getVector(name).reference);
  assert.ok(block !== 'latest');
  return verifyReply(anchor, { kind: parseKind(getVector(name).kind), block }, reply);
}

for (const [name, { trusted_hash: trustedHash, pinned_root: pinnedRoot, expected, error = '', is_forged: isForged = false }] of Object.entries(VECTORS)) {
  test(`vector: ${name}`, async () => {
    const anchor = trustedHash ? trustHash(trustedHash) : pinnedRoot ? trustRoot(pinnedRoot) : signerAnchor;
    if (pinnedRoot?.after) await verifyVector(anchor, pinnedRoot.after);
    if (!expected) {
      const otherName = { 'outside the pinned tree': 'OutsideAnchorError', 'upgrade required': 'UpgradeRequiredError' }[error];
      return assert.rejects(verifyVector(anchor, name), { message: new RegExp(error), ...(otherName ? { name: otherName } : { name: 'VerificationError', isForged }) });
    }
    const { number, hash, finalized, header, body, receipts } = await verifyVector(anchor, name);
    assert.deepEqual({ number, hash, finalized, digest: encodeHex(hashValues(header, body, receipts)) }, expected);
  });
}

test('a flipped bit in any byte of a reply is rejected or yields the same piece', async () => {
  const name = 'block by hash';
  const expected = await verifyVector(signerAnchor, name);
  let acceptedCount = 0;
  for (const byteIndex of getReply(name).keys()) {
    const outcome = await verifyVector(signerAnchor, name, flipBit(getReply(name), byteIndex)).catch((error: unknown) => error);
    if (outcome instanceof VerificationError) continue;
    assert.deepEqual(outcome, expected);
    acceptedCount++;
  }
  assert.ok(acceptedCount < 8, 'only unused bits of the compressed frames may be ignored');
});

test('mainnet bodies and receipts verify, and their mutations do not', NEEDS_TESTDATA, () => {
  const blocks = loadMainnetBlocks();
  assert.equal(blocks.length, 6);
  for (const { header, body, receipts } of blocks) {
    for (const [verifyPiece, piece, otherPiece] of [[verifyBody, body, receipts], [verifyReceipts, receipts, body]] as const) {
      runToEnd<unknown>(verifyPiece(decodeHeader(header), piece));
      for (const forged of [flipBit(piece, piece.length >> 1), piece.subarray(0, -1), Buffer.concat([piece, Buffer.of(0)]), otherPiece]) {
        assert.throws(() => runToEnd<unknown>(verifyPiece(decodeHeader(header), forged)), VerificationError);
      }
    }
  }
});

test('list roots equal those of @ethereumjs/mpt at every length', async () => {
  for (const maxValueSize of [3, 32]) {
    const trie = await createMPT();
    const values: Uint8Array[] = [];
    for (let index = 0; index < 275; index++) {
      assert.equal(runToEnd(computeListRoot(values, (value) => value)), encodeHex(trie.root()), `${index} values`);
      const value = hashValues(String(index)).subarray(0, 1 + (index % maxValueSize));
      values.push(value);
      await trie.put(RLP.encode(index), value);
    }
  }
});

/** Follows the recursive definitions of RFC 6962, section 2.1. */
function buildTree(leaves: Buffer[], index: number): { root: Buffer; proof: Buffer[] } {
  if (leaves.length === 1) return { root: hashValues('\x00', leaves[0]), proof: [] };
  const split = 2 ** Math.ceil(Math.log2(leaves.length) - 1);
  const left = buildTree(leaves.slice(0, split), index);
  const right = buildTree(leaves.slice(split), index - split);
  return { root: hashValues('\x01', left.root, right.root), proof: index < split ? [...left.proof, right.root] : [...right.proof, left.root] };
}

test('every leaf of every small tree verifies, against its root and against every pinned prefix', () => {
  const leaves: Buffer[] = [];
  for (let size = 1; size <= 18; size++) {
    leaves.push(hashValues(String(size)));
    const getRoot = (prefixSize: number): `0x${string}` => encodeHex(buildTree(leaves.slice(0, prefixSize), 0).root);
    const inclusions = leaves.map((leaf, index): Inclusion => ({ index, size, hash: encodeHex(leaf), proof: buildTree(leaves, index).proof }));
    for (const inclusion of inclusions) {
      checkInclusion(inclusion, getRoot(size));
      assert.throws(() => checkInclusion({ ...inclusion, index: inclusion.index + 1 }, getRoot(size)), VerificationError);
      for (const level of inclusion.proof.keys()) {
        assert.throws(() => checkInclusion({ ...inclusion, proof: inclusion.proof.with(level, hashValues()) }, getRoot(size)), VerificationError);
      }
      const subtrees = derivePinnedSubtrees(inclusion, getRoot(inclusion.index + 1));
      for (const other of inclusions) {
        if (other.index <= inclusion.index) checkPinnedInclusion(other, subtrees);
        else assert.throws(() => checkPinnedInclusion(other, subtrees), VerificationError);
        assert.throws(() => checkPinnedInclusion({ ...other, hash: encodeHex(hashValues()) }, subtrees), VerificationError);
      }
    }
  }
});
