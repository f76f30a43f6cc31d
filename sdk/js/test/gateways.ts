// Gateways of a small signed ledger of headers.
import { createHash } from 'node:crypto';
import type { RequestListener } from 'node:http';

import { RLP } from '@ethereumjs/rlp';
import { ed25519 } from '@noble/curves/ed25519.js';
import { keccak_256 } from '@noble/hashes/sha3.js';

import { encodeHex } from '../src/bytes.js';
import { type ClientOptions, NuvolaClient } from '../src/index.js';
import { REPLY_HEADERS, startServer } from './fixtures.js';
import { buildLease, encodeInteger, type LeaseFields, ROOT_KEYS } from './leases.js';

export interface PeerGroup extends Record<'count' | 'age_ms' | 'final' | 'pending' | 'unconfirmed', number> {
  missing?: number;
  held_unconfirmed?: number;
  is_forked?: boolean;
  /** The first block that differs from the canonical chain, in place of `is_forked`. */
  fork_number?: number;
  /** Replaces the unconfirmed hashes of the checkpoint. */
  listed_hashes?: string[];
  /** Makes the gateway deny every hash that it lacks, without any proof. */
  has_no_index?: boolean;
  /** The seed of the signer to which the network file's has rotated. */
  successor?: number;
  /** Replaces fields of the gateway's lease, which has version 2 after a rotation. `lease_size` blocks are under its root. */
  lease?: Partial<LeaseFields>;
  lease_size?: number;
  /** Makes the gateway show no lease version, and serve no lease. */
  is_earlier_release?: boolean;
  is_silent?: boolean;
  delay_ms?: number;
  /** Makes the gateway report a clock with this error. */
  clock_offset_ms?: number;
  /** Replaces the header of one block, and gives its replies a payload. */
  block?: { number: number; header: Uint8Array; payload: Uint8Array };
}

export const TRUE_TIME = 1_800_000_000_000;
const NETWORK_ID = Buffer.alloc(32, 1);
const SIGNER_KEY = Buffer.alloc(32, 2);

function buildHeader(number: number, forkNumber = Infinity): Uint8Array {
  const parentHash = number > 0 ? keccak_256(buildHeader(number - 1, forkNumber)) : new Uint8Array(32);
  const extraData = number < forkNumber ? 'canonical' : 'orphan';
  return RLP.encode([parentHash, ...[32, 20, 32, 32, 32, 256].map((size) => new Uint8Array(size)), 1, number, 0, 0, 0, extraData, new Uint8Array(32), new Uint8Array(8)]);
}

export const computeBlockHash = (number: number, forkNumber?: number): string => encodeHex(keccak_256(buildHeader(number, forkNumber)));
const hashParts = (...parts: Uint8Array[]): Buffer => createHash('sha256').update(Buffer.concat(parts)).digest();

/** Returns the RFC 6962 root of `leaves`, and the proof of the leaf at `index`. */
function buildTree(leaves: Uint8Array[], index = 0): { root: Uint8Array; proof: Uint8Array[] } {
  if (leaves.length <= 1) return { root: hashParts(...leaves.flatMap((leaf) => [Buffer.of(0), leaf])), proof: [] };
  const split = 2 ** Math.floor(Math.log2(leaves.length - 1));
  const [left, right] = [buildTree(leaves.slice(0, split), index), buildTree(leaves.slice(split), index - split)];
  return { root: hashParts(Buffer.of(1), left.root, right.root), proof: index < split ? [...left.proof, right.root] : [...right.proof, left.root] };
}

const computeFingerprint = (hash: Uint8Array): Buffer => hashParts(hash).subarray(0, 11);

/** Returns the root of the index of `entries`, which branches at least down to `minDepth`, and the path of `target`. */
function buildIndex(entries: Buffer[], target: Buffer, minDepth: number, depth = 0): { root: Buffer; siblings: Buffer[]; bucket: Buffer[] } {
  if (entries.length <= 8 && depth >= minDepth) return { root: hashParts(Buffer.of(2), ...entries), siblings: [], bucket: entries };
  const isRight = (entry: Buffer): boolean => (entry.readUInt8(depth >> 3) & (0x80 >> depth % 8)) !== 0;
  const buildHalf = (isRightHalf: boolean): ReturnType<typeof buildIndex> => buildIndex(entries.filter((entry) => isRight(entry) === isRightHalf), target, minDepth, depth + 1);
  const left = buildHalf(false);
  const right = entries.length > 0 ? buildHalf(true) : left;
  const [own, other] = isRight(target) ? [right, left] : [left, right];
  return { root: hashParts(Buffer.of(1), left.root, right.root), siblings: [other.root, ...own.siblings], bucket: own.bucket };
}

/** A set of one key: the network file's, or its successor with `seed`. */
export function createSigner(seed?: number): { appendSignature: (domain: string, body: Buffer, context?: Buffer) => Buffer; leaseFields: LeaseFields } {
  const encodeSet = (key: Buffer): Buffer => Buffer.concat([Buffer.of(1, 1), ed25519.getPublicKey(key)]);
  const computeSetId = (key: Buffer): Buffer => hashParts(Buffer.from('nuvola signer set\n'), NETWORK_ID, encodeSet(key));
  const key = seed === undefined ? SIGNER_KEY : Buffer.alloc(32, seed);
  const signingId = seed === undefined ? NETWORK_ID : computeSetId(key);
  return {
    appendSignature: (domain, body, context = Buffer.of()) =>
      Buffer.concat([body, Buffer.of(1, 0), ed25519.sign(Buffer.concat([Buffer.from(`nuvola ${domain}\n`), signingId, context, body]), key)]),
    leaseFields: {
      networkId: NETWORK_ID, threshold: 1, keys: [ed25519.getPublicKey(key)], isRotated: seed !== undefined, version: seed === undefined ? 1 : 2,
    },
  };
}

/** The gateway denies every block that it lacks, however old its checkpoint is. */
export function createGateway(group: PeerGroup): RequestListener {
  const committedCount = group.final + group.pending;
  const headers = Array.from({ length: committedCount + group.unconfirmed }, (_, number) =>
    buildHeader(number, group.is_forked ? committedCount - 1 : group.fork_number));
  if (group.block) headers[group.block.number] = group.block.header;
  const hashes = headers.map((header) => keccak_256(header));
  const [final, pending] = [hashes.slice(0, group.final), hashes.slice(group.final, committedCount)];
  const body = Buffer.concat([
    Buffer.of(2), encodeInteger(group.final, 8), buildTree(final).root, encodeInteger(TRUE_TIME - group.age_ms, 8),
    encodeInteger(group.pending, 2), buildTree(pending).root, Buffer.of(group.unconfirmed),
    ...group.listed_hashes?.map((hash) => Buffer.from(hash.slice(2), 'hex')) ?? hashes.slice(committedCount),
  ]);
  const signer = createSigner(group.successor);
  const checkpoint = signer.appendSignature('checkpoint', body);
  const tree = group.lease_size && { size: group.lease_size, peak: buildTree(final.slice(0, group.lease_size)).root };
  const leaseFields = { ...signer.leaseFields, ...tree, ...group.lease };
  const lease = buildLease(leaseFields);
  const leaseVersion = group.is_earlier_release ? 0 : leaseFields.version;
  const entries = hashes.map((hash, number) => Buffer.concat([computeFingerprint(hash), encodeInteger(number, 5)])).sort((a, b) => a.compare(b));
  const proveAbsence = (hash: string): Buffer => {
    const target = computeFingerprint(Buffer.from(hash.slice(2), 'hex'));
    const trees = [buildIndex([], target, 8), buildIndex(entries, target, 0)];
    const statement = signer.appendSignature('index', Buffer.concat([Buffer.of(1), ...trees.map(({ root }) => root)]), body);
    return Buffer.concat([statement, ...trees.flatMap(({ siblings, bucket }) => [Buffer.of(siblings.length), ...siblings, Buffer.of(bucket.length), ...bucket])]);
  };
  return (request, response) => {
    if (group.is_silent) return;
    if (group.clock_offset_ms !== undefined) response.setHeader('Date', new Date(TRUE_TIME + group.clock_offset_ms).toUTCString());
    const sendResponse = (status: number, data: Uint8Array): void => void setTimeout(() => response.writeHead(status, REPLY_HEADERS).end(data), group.delay_ms);
    const reference = request.url?.split('/')[3] ?? '';
    if (request.url?.startsWith('/v1/lease/')) {
      const payload = (leaseVersion ?? 0) > Number(reference) ? lease : '';
      sendResponse(group.is_earlier_release ? 400 : 200, RLP.encode([[checkpoint, 0, 0, '', '', '', '', leaseVersion], payload]));
      return;
    }
    const number = hashes.findIndex((hash, index) => reference === String(index) || reference === encodeHex(hash));
    const header = headers.slice(0, committedCount - (group.missing ?? 0) + (reference.startsWith('0x') ? (group.held_unconfirmed ?? 0) : 0))[number];
    const { proof } = number < group.final ? buildTree(final, number) : buildTree(number < committedCount ? pending : [], number - group.final);
    const isDenied = reference.startsWith('0x') && (number < 0 || group.has_no_index);
    const absenceProof = isDenied && !group.has_no_index ? proveAbsence(reference) : '';
    const envelope = header ? [checkpoint, 1, number, Buffer.concat(proof), '', header, ''] : [checkpoint, 0, 0, '', '', '', absenceProof];
    const denialStatus = isDenied ? 404 : 202;
    const hasPayload = header && number === group.block?.number && !request.url?.startsWith('/v1/header/');
    sendResponse(header ? 200 : denialStatus, RLP.encode([[...envelope, leaseVersion], hasPayload ? group.block?.payload : '']));
  };
}

export const createGateways = (group: PeerGroup): RequestListener[] => Array<RequestListener>(group.count).fill(createGateway(group));

export async function createClient(gateways: RequestListener[], options: ClientOptions = {}, lease: Partial<LeaseFields> = {}): Promise<NuvolaClient> {
  return new NuvolaClient({
    version: 1,
    network_id: encodeHex(NETWORK_ID),
    signer_sets: [{ threshold: 1, keys: [encodeHex(ed25519.getPublicKey(SIGNER_KEY))] }],
    root_keys: ROOT_KEYS,
    lease: buildLease({ ...createSigner().leaseFields, ...lease }).toString('hex'),
    entry_urls: await Promise.all(gateways.map(startServer)),
  }, { now: () => TRUE_TIME, timeoutMs: 30_000, ...options });
}
