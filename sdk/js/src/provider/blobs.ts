// Computes the blob base fee, by the rules of `nuvola rpc`.
import type { Hex } from '../bytes.js';
import type { NuvolaClient } from '../client.js';
import { runWithTimeout } from '../mesh/timeout.js';
import { decodeHeader, type Header } from '../verify/header.js';
import { type BlobParameters, type Chain, PUBLIC_CHAINS, PUBLIC_SCHEDULE_TIME } from './chain.js';

export const GAS_PER_BLOB = 1 << 17;
/** The execution gas whose price is the reserve price of a blob (EIP-7918). */
const BLOB_BASE_COST = 1n << 13n;
/** Bounds the input of the blob fee's power series, whose running time grows with it. */
const MAX_EXCESS_BLOB_GAS = 2 ** 34;
/** Bounds the search for a header that shows the blob target. */
const MAX_DESCENDANT_COUNT = 128;
/** The first headers that are fetched at once. Each further batch doubles the total. */
const MIN_BATCH_SIZE = 8;
/** Bounds the fetches of other headers, so that receipts still arrive within 2 s. */
const CONFIRMATION_TIMEOUT_MS = 1000;
/** Configs disable a fork with a later time than this. */
const MAX_FORK_TIME = 2 ** 32 - 1;

/** Resolves to undefined for a header that is unavailable or of an unknown fork, which is no evidence. */
type HeaderFetcher = (reference: number | Hex) => Promise<Header | undefined>;

/** The formula of EIP-4844. */
function computePrice(excess: number, { updateFraction }: BlobParameters): bigint {
  const fraction = BigInt(updateFraction);
  let sum = 0n;
  for (let index = 1n, term = fraction; term > 0; term = (term * BigInt(excess)) / (fraction * index++)) sum += term;
  return sum / fraction;
}

/** Returns the excess blob gas of the child of `parent`, or NaN if the parent's is too large. */
function computeExcess(parent: Header, parameters: BlobParameters, hasReservePrice: boolean): number {
  const { target, max } = parameters;
  const [excess, used] = [Number(parent.excessBlobGas ?? 0), Number(parent.blobGasUsed ?? 0)];
  if (excess > MAX_EXCESS_BLOB_GAS) return NaN;
  if (excess + used < target * GAS_PER_BLOB) return 0;
  const isBelowReservePrice = hasReservePrice && BLOB_BASE_COST * BigInt(parent.baseFeePerGas ?? 0) > BigInt(GAS_PER_BLOB) * computePrice(excess, parameters);
  return excess + (isBelowReservePrice ? Math.floor((used * (max - target)) / max) : used - target * GAS_PER_BLOB);
}

function followsSchedule(parent: Header, header: Header, parameters: BlobParameters, { osakaTime }: Chain): boolean {
  return Number(header.blobGasUsed) <= parameters.max * GAS_PER_BLOB && Number(header.excessBlobGas) === computeExcess(parent, parameters, Number(header.timestamp) >= osakaTime);
}

/** Reports whether `header` has subtracted the target from the excess. After a full parent, the rule of the reserve price gives the same excess. */
function showsTarget(parent: Header, header: Header, { target, max }: BlobParameters): boolean {
  const [excess, used] = [Number(header.excessBlobGas), Number(parent.blobGasUsed)];
  return excess > 0 && used < max * GAS_PER_BLOB && excess + target * GAS_PER_BLOB === Number(parent.excessBlobGas) + used;
}

/**
 * Reports whether a descendant of `ancestor` shows that the target was still in force.
 * At the reserve price, headers show only the ratio of target to maximum, which forks keep.
 */
async function confirmTarget(fetchHeader: HeaderFetcher, ancestor: Header, parameters: BlobParameters, chain: Chain): Promise<boolean> {
  let parent = ancestor;
  for (let count = 0; count < MAX_DESCENDANT_COUNT; ) {
    for (const fetched of Array.from({ length: Math.max(count, MIN_BATCH_SIZE) }, () => fetchHeader(Number(ancestor.number) + ++count))) {
      const header = await fetched;
      if (!header || !followsSchedule(parent, header, parameters, chain)) return false;
      if (showsTarget(parent, header, parameters)) return true;
      parent = header;
    }
  }
  return false;
}

/**
 * Returns undefined if the schedule of the chain with `chainId` is unknown, or the parent's header contradicts it.
 * A fork that changes only the schedule (EIP-7892) adds no header field, so the schedule's last entry also needs the confirmation of a header.
 */
export async function findBlobGasPrice(client: NuvolaClient, header: Header, chainId: number, configured: Chain | undefined): Promise<bigint | undefined> {
  const publicChain = Object.values(PUBLIC_CHAINS).find(({ id }) => id === chainId);
  const chain = configured?.id === chainId ? configured : publicChain;
  const [fork, publicFork] = [chain, publicChain].map((candidate) => candidate?.blobSchedule.findLast(({ time }) => time <= Number(header.timestamp)));
  const excess = Number(header.excessBlobGas ?? Infinity);
  if (!chain || !fork || excess > MAX_EXCESS_BLOB_GAS) return undefined;
  const price = computePrice(excess, fork);
  // Without excess, every schedule gives the minimum price.
  if (excess === 0) return price;
  const hasLaterFork = chain.blobSchedule.findLast(({ time }) => time <= MAX_FORK_TIME)?.max !== fork.max;
  const isBuiltIn = Number(header.timestamp) <= PUBLIC_SCHEDULE_TIME && publicFork?.updateFraction === fork.updateFraction;
  // A higher update fraction does not change the minimum price.
  const needsHeader = price > 1n && !hasLaterFork && !isBuiltIn;
  const isConfirmed = await runWithTimeout(CONFIRMATION_TIMEOUT_MS, [], async (signal) => {
    const fetchHeader: HeaderFetcher = (reference) => client.fetchPiece('header', reference, { signal }).then((piece) => decodeHeader(piece.header)).catch(() => undefined);
    const parent = await fetchHeader(header.parentHash);
    if (!parent) return !needsHeader;
    return followsSchedule(parent, header, fork, chain) && (!needsHeader || showsTarget(parent, header, fork) || confirmTarget(fetchHeader, header, fork, chain));
  });
  return isConfirmed ? price : undefined;
}
