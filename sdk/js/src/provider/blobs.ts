// Computes the blob base fee, by the rules of `nuvola rpc`.
import type { NuvolaClient } from '../client.js';
import { GAS_PER_BLOB } from '../decode/transaction.js';
import { runWithTimeout } from '../mesh/timeout.js';
import { decodeHeader, type Header, mayHaveUnknownFork } from '../verify/header.js';
import { type BlobParameters, type Chain, PUBLIC_CHAINS } from './chain.js';

/** The execution gas whose price is the reserve price of a blob (EIP-7918). */
const BLOB_BASE_COST = 1n << 13n;
/** Bounds the input of the blob fee's power series, whose running time grows with it. */
const MAX_EXCESS_BLOB_GAS = 2 ** 34;
/** Bounds the fetch of the parent's header, so that receipts still arrive within 2 s. */
const PARENT_TIMEOUT_MS = 1000;
/** Configs disable a fork with a later time than this. */
const MAX_FORK_TIME = 2 ** 32 - 1;

/** The formula of EIP-4844. */
export function computePrice(excess: number, { updateFraction }: BlobParameters): bigint {
  const fraction = BigInt(updateFraction);
  let sum = 0n;
  for (let index = 1n, term = fraction; term > 0; term = (term * BigInt(excess)) / (fraction * index++)) sum += term;
  return sum / fraction;
}

/** Returns the excess blob gas of the child of `parent`, or NaN if the parent's is too large. */
export function computeExcess(parent: Header, parameters: BlobParameters, hasReservePrice: boolean): number {
  const { target, max } = parameters;
  const [excess, used] = [Number(parent.excessBlobGas ?? 0), Number(parent.blobGasUsed ?? 0)];
  if (excess > MAX_EXCESS_BLOB_GAS) return NaN;
  if (excess + used < target * GAS_PER_BLOB) return 0;
  const isBelowReservePrice = hasReservePrice && BLOB_BASE_COST * BigInt(parent.baseFeePerGas ?? 0) > BigInt(GAS_PER_BLOB) * computePrice(excess, parameters);
  return excess + (isBelowReservePrice ? Math.floor((used * (max - target)) / max) : used - target * GAS_PER_BLOB);
}

export function followsSchedule(parent: Header, header: Header, parameters: BlobParameters, { osakaTime }: Chain): boolean {
  return Number(header.blobGasUsed) <= parameters.max * GAS_PER_BLOB && Number(header.excessBlobGas) === computeExcess(parent, parameters, Number(header.timestamp) >= osakaTime);
}

function findPublicChain(chainId: number): Chain | undefined {
  return Object.values(PUBLIC_CHAINS).find(({ id }) => id === chainId);
}

/** Returns the entry of the chain's schedule for `header`, if it gives a price. */
export function findScheduleEntry(header: Header, chain: Chain | undefined): BlobParameters | undefined {
  const entry = chain?.blobSchedule.findLast(({ time }) => time <= Number(header.timestamp));
  return entry?.max && Number(header.excessBlobGas ?? Infinity) <= MAX_EXCESS_BLOB_GAS ? entry : undefined;
}

function isBuiltInEntry(header: Header, { target, max, updateFraction }: BlobParameters, chain: Chain): boolean {
  const builtIn = findScheduleEntry(header, findPublicChain(chain.id));
  return !mayHaveUnknownFork(header) && builtIn?.updateFraction === updateFraction
    && builtIn.target === target && builtIn.max === max;
}

/**
 * Returns the entry for `header` if it was in force, unless other headers contradict it.
 * No header commits to the update fraction, and a fork can change it alone (EIP-7892). So the schedule's last entry
 * applies only to a block of a public chain that cannot be of an unknown fork.
 */
export function findKnownEntry(header: Header, chain: Chain | undefined): BlobParameters | undefined {
  const entry = findScheduleEntry(header, chain);
  if (!chain || !entry) return undefined;
  const isLast = chain.blobSchedule.findLast(({ time }) => time <= MAX_FORK_TIME) === entry;
  return !isLast || isBuiltInEntry(header, entry, chain) ? entry : undefined;
}

/** Returns undefined if the schedule of chain `chainId` is unknown, or the parent's header does not confirm it. */
export async function findBlobGasPrice(client: NuvolaClient, header: Header, chainId: number, configured: Chain | undefined): Promise<bigint | undefined> {
  const chain = configured?.id === chainId ? configured : findPublicChain(chainId);
  const excess = Number(header.excessBlobGas);
  // Without excess, every schedule gives the minimum price.
  const entry = excess === 0 ? findScheduleEntry(header, chain) : findKnownEntry(header, chain);
  if (!chain || !entry) return undefined;
  const price = computePrice(excess, entry);
  if (excess === 0 || isBuiltInEntry(header, entry, chain)) return price;
  // The schedule may lack an earlier fork, which only the parent's header can show.
  const parent = await runWithTimeout(PARENT_TIMEOUT_MS, [], (signal) => client.fetchPiece('header', header.parentHash, { signal }))
    .then((piece) => decodeHeader(piece.header)).catch(() => undefined);
  return parent && followsSchedule(parent, header, entry, chain) ? price : undefined;
}
