// Gateways of a small signed ledger of headers.
import { createHash } from 'node:crypto';
import type { RequestListener } from 'node:http';

import { RLP } from '@ethereumjs/rlp';
import { ed25519 } from '@noble/curves/ed25519.js';
import { keccak_256 } from '@noble/hashes/sha3.js';

import { encodeHex } from '../src/bytes.js';
import { type ClientOptions, NuvolaClient } from '../src/index.js';
import { startServer } from './fixtures.js';

export interface PeerGroup extends Record<'count' | 'age_ms' | 'final' | 'pending' | 'unconfirmed', number> {
  missing?: number;
  held_unconfirmed?: number;
  is_forked?: boolean;
  /** The first block that differs from the canonical chain, in place of `is_forked`. */
  fork_number?: number;
  is_silent?: boolean;
  delay_ms?: number;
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
export function createGateway(group: PeerGroup): RequestListener {
  const committedCount = group.final + group.pending;
  const headers = Array.from({ length: committedCount + group.unconfirmed }, (_, number) =>
    buildHeader(number, group.is_forked ? committedCount - 1 : group.fork_number));
  const hashes = headers.map((header) => keccak_256(header));
  const [final, pending] = [hashes.slice(0, group.final), hashes.slice(group.final, committedCount)];
  const body = Buffer.concat([
    Buffer.of(2), encodeInteger(group.final, 8), buildTree(final).root, encodeInteger(TRUE_TIME - group.age_ms, 8),
    encodeInteger(group.pending, 2), buildTree(pending).root, Buffer.of(group.unconfirmed), ...hashes.slice(committedCount),
  ]);
  const checkpoint = Buffer.concat([body, Buffer.of(1, 0), ed25519.sign(Buffer.concat([Buffer.from('nuvola checkpoint\n'), NETWORK_ID, body]), SIGNER_KEY)]);
  return (request, response) => {
    if (group.is_silent) return;
    const reference = request.url?.split('/')[3] ?? '';
    const number = hashes.findIndex((hash, index) => reference === String(index) || reference === encodeHex(hash));
    const header = headers.slice(0, committedCount - (group.missing ?? 0) + (reference.startsWith('0x') ? (group.held_unconfirmed ?? 0) : 0))[number];
    const { proof } = number < group.final ? buildTree(final, number) : buildTree(number < committedCount ? pending : [], number - group.final);
    const envelope = header ? [checkpoint, 1, number, Buffer.concat(proof), '', header] : [checkpoint, 0, 0, '', '', ''];
    const denialStatus = reference.startsWith('0x') ? 404 : 202;
    setTimeout(() => response.writeHead(header ? 200 : denialStatus, { 'Content-Type': 'application/vnd.nuvola.reply' }).end(RLP.encode([envelope, ''])), group.delay_ms);
  };
}

export const createGateways = (group: PeerGroup): RequestListener[] => Array<RequestListener>(group.count).fill(createGateway(group));

export async function createClient(gateways: RequestListener[], options: ClientOptions = {}): Promise<NuvolaClient> {
  return new NuvolaClient({
    version: 1,
    network_id: encodeHex(NETWORK_ID),
    signer_sets: [{ threshold: 1, keys: [encodeHex(ed25519.getPublicKey(SIGNER_KEY))] }],
    entry_urls: await Promise.all(gateways.map(startServer)),
  }, { now: () => TRUE_TIME, timeoutMs: 30_000, ...options });
}
