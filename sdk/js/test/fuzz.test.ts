// Property tests of the parsers. FUZZ_SEED and FUZZ_RUN_COUNT select another or a longer run.
import assert from 'node:assert/strict';
import { test } from 'node:test';

import { type NestedUint8Array, RLP } from '@ethereumjs/rlp';
import fc from 'fast-check';

import { concatBytes, decodeHex, encodeHex, type Hex } from '../src/bytes.js';
import { decodeHeader, InvalidInputError, parseNetwork, trustSigners, UpgradeRequiredError, VerificationError, verifyReply } from '../src/index.js';
import { parseKind, parseReference } from '../src/key.js';
import { type Checkpoint, decodeCheckpoint } from '../src/verify/checkpoint.js';
import { verifyBody, verifyReceipts } from '../src/verify/ledger.js';
import { encodeInteger, encodeList, encodeString, type Item, iterateList, parseItem } from '../src/verify/rlp.js';
import { runToEnd } from '../src/verify/task.js';
import { BLOCK, getReply, NETWORK } from './fixtures.js';
import { shortStrings, spliceBytes } from './mutations.js';

type Tree = Uint8Array | NestedUint8Array;

const anchor = trustSigners(parseNetwork(NETWORK));
const KEY = { kind: 'block', block: BLOCK.number } as const;
const REPLY = Uint8Array.from(getReply('block by number'));
const PIECE = await verifyReply(anchor, KEY, REPLY);

const { trees } = fc.letrec<{ trees: Tree }>((tie) => ({
  trees: fc.oneof({ maxDepth: 4 }, shortStrings, fc.uint8Array({ maxLength: 300, size: 'max' }), fc.array(tie('trees'), { maxLength: 4 })),
}));

/** Replaces the element that `path` selects with `inserted`, in nested arrays and plain objects. */
function spliceValue(value: unknown, [step = 0, ...path]: number[], inserted: unknown[]): unknown {
  if (typeof value !== 'object' || value === null || value instanceof Uint8Array) return inserted.length > 0 ? inserted[0] : [];
  const elements: unknown[] = Object.values(value);
  const index = step % (elements.length + 1);
  const edited = elements.toSpliced(index, 1, ...(path.length > 0 && index < elements.length ? [spliceValue(elements[index], path, inserted)] : inserted));
  return Array.isArray(value) ? edited : Object.fromEntries(Object.keys(value).map((name, position) => [name, edited[position]]));
}

const paths = fc.array(fc.nat(30), { minLength: 1, maxLength: 5 });

/** Generates damaged bytes, and valid RLP of another structure. */
function mutateEncoding(original: Uint8Array): fc.Arbitrary<Uint8Array> {
  const restructured = fc.tuple(paths, fc.array(trees, { maxLength: 2 })).map(([path, inserted]) => RLP.encode(spliceValue(RLP.decode(original), path, inserted) as Tree));
  return fc.oneof(spliceBytes(original), restructured);
}

/** Returns undefined if `parse` throws one of `errorClasses`. Any other exception fails the test. */
function tryParse<T>(parse: () => T, ...errorClasses: (new (message: string) => Error)[]): T | undefined {
  try {
    return parse();
  } catch (error) {
    if (errorClasses.some((errorClass) => error instanceof errorClass)) return undefined;
    throw error;
  }
}

function decodeTree(item: Item): Tree {
  return item.isList ? Array.from(iterateList(item), decodeTree) : item.content;
}

test('RLP: every value that @ethereumjs/rlp encodes is decoded', () => {
  fc.assert(fc.property(trees, (tree) => assert.deepEqual(decodeTree(parseItem(RLP.encode(tree))), tree)));
});

test('RLP: encodings equal those of @ethereumjs/rlp', () => {
  const encodeTree = (tree: Tree): Uint8Array => (Array.isArray(tree) ? encodeList(tree.map(encodeTree)) : encodeString(tree));
  fc.assert(fc.property(trees, (tree) => assert.deepEqual(encodeTree(tree), RLP.encode(tree))));
  const integers = fc.oneof(fc.nat(300), fc.maxSafeNat(), fc.bigInt(0n, 2n ** 256n));
  fc.assert(fc.property(integers, (value) => assert.deepEqual(encodeInteger(value), RLP.encode(value))));
});

test('RLP: only canonical encodings are accepted', () => {
  fc.assert(fc.property(trees.chain((tree) => spliceBytes(RLP.encode(tree))), (input) => {
    const tree = tryParse(() => decodeTree(parseItem(input)), VerificationError);
    if (tree) assert.deepEqual(RLP.encode(tree), input);
  }));
});

test('a mutated reply yields the same piece or a VerificationError', async () => {
  await fc.assert(fc.asyncProperty(mutateEncoding(REPLY), async (input) => {
    const outcome = await verifyReply(anchor, KEY, input).catch((error: unknown) => error);
    if (!(outcome instanceof VerificationError)) assert.deepEqual(outcome, PIECE);
  }));
});

for (const [name, verifyPart] of [['body', verifyBody], ['receipts', verifyReceipts]] as const) {
  test(`exactly one encoding verifies as the ${name} of a header`, () => {
    const [header, original] = [decodeHeader(PIECE.header), PIECE[name] ?? assert.fail()];
    fc.assert(fc.property(mutateEncoding(original), (input) => {
      if (encodeHex(input) === encodeHex(original)) runToEnd<unknown>(verifyPart(header, input));
      else assert.throws(() => runToEnd<unknown>(verifyPart(header, input)), VerificationError);
    }));
  });
}

function encodeCheckpoint({ size, root, time, committedCount, pendingRoot, unconfirmed, signatures }: Checkpoint): Uint8Array {
  const encodeInteger = (value: number, byteCount = 1): Uint8Array => decodeHex(`0x${value.toString(16).padStart(2 * byteCount, '0')}`);
  return concatBytes(
    encodeInteger(2), encodeInteger(size, 8), decodeHex(root), encodeInteger(time, 8), encodeInteger(committedCount - size, 2), decodeHex(pendingRoot),
    encodeInteger(unconfirmed.length), ...unconfirmed.map(decodeHex),
    encodeInteger(signatures.length), ...signatures.flatMap((signature) => [encodeInteger(signature.signerIndex), signature.bytes]),
  );
}

test('a checkpoint has one encoding, and no mutation of it has valid signatures', () => {
  const original = encodeCheckpoint(PIECE.checkpoint ?? assert.fail());
  fc.assert(fc.property(spliceBytes(original), (input) => {
    const checkpoint = tryParse(() => decodeCheckpoint(input), VerificationError);
    if (checkpoint && Number.isSafeInteger(checkpoint.time)) assert.deepEqual(encodeCheckpoint(checkpoint), input);
    assert.equal(tryParse(() => anchor.openCheckpoint(input), VerificationError) !== undefined, encodeHex(input) === encodeHex(original));
  }));
});

test('the fields of a decoded header determine its encoding', async () => {
  const quantityName = /^(difficulty|number|timestamp|slotNumber)$|gas/i;
  const { header: original } = await verifyReply(anchor, { kind: 'block', block: 0 }, getReply('every known header field'));
  fc.assert(fc.property(mutateEncoding(original), (input) => {
    const header = tryParse(() => decodeHeader(input), VerificationError, UpgradeRequiredError);
    if (!header) return;
    const fields = Object.entries<Hex>(header).filter(([name]) => name !== 'hash');
    assert.deepEqual(RLP.encode(fields.map(([name, value]) => (quantityName.test(name) ? BigInt(value) : decodeHex(value)))), input);
  }));
});

/** Includes objects that cannot be converted to a string. */
const jsonValues = fc.oneof(fc.jsonValue({ maxDepth: 2 }), fc.integer({ min: -1, max: 9 }), fc.webUrl(), fc.constantFrom({ toString: 0 }, [{ toString: 0 }]));

test('an edited network file yields a usable policy or an InvalidInputError', () => {
  const original = { ...NETWORK, entry_urls: ['https://entry.example'] };
  const editedValues = fc.tuple(paths, jsonValues).map(([path, value]) => JSON.stringify(spliceValue(original, path, [value])));
  const editedTexts = spliceBytes(new TextEncoder().encode(JSON.stringify(original))).map((text) => new TextDecoder().decode(text));
  fc.assert(fc.property(fc.oneof(editedValues, editedTexts), (text) => {
    const network = tryParse(() => parseNetwork(text), InvalidInputError);
    if (!network) return;
    assert.ok(network.id.length === 32 && network.signerSets.length > 0);
    for (const [index, { fromSize, threshold, keys }] of network.signerSets.entries()) {
      assert.ok(fromSize > (network.signerSets[index - 1]?.fromSize ?? -1) && keys.every((key) => key.length === 32));
      assert.ok(threshold >= 1 && threshold <= new Set(keys.map(encodeHex)).size);
    }
    for (const url of network.entryUrls) assert.match(url, /^https?:\/\/[^?#]+$/);
  }));
});

test('every spelling of a block number or hash gives the same key', () => {
  const spaces = fc.constantFrom('', ' ', '\t', '\r\n', '\ufeff');
  fc.assert(fc.property(fc.maxSafeNat(), fc.uint8Array({ minLength: 32, maxLength: 32 }).map(encodeHex), spaces, (number, hash, space) => {
    for (const reference of [number, BigInt(number), `${space}${number}`, `0X${number.toString(16)}${space}`]) assert.equal(parseReference(reference), number);
    assert.equal(parseReference(space + hash.toUpperCase() + space), hash);
  }));
});

test('any value yields a key that is safe in a request path, or an InvalidInputError', () => {
  const seeds = fc.constantFrom('header', 'latest', '0x1f', String(Number.MAX_SAFE_INTEGER), BLOCK.hash);
  const editedTexts = seeds.chain((seed) => spliceBytes(new TextEncoder().encode(seed))).map((text) => new TextDecoder().decode(text));
  fc.assert(fc.property(fc.oneof(editedTexts, jsonValues, fc.bigInt(), fc.double()), (value) => {
    assert.match(String(tryParse(() => parseReference(value as string), InvalidInputError) ?? 0), /^(latest|0x[\da-f]{64}|\d{1,16})$/);
    assert.match(tryParse(() => parseKind(value), InvalidInputError) ?? 'header', /^(header|body|receipts|block)$/);
  }));
});
