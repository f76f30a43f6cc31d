// Computes the blob base fee, by the rules of `nuvola rpc`.
import type { NuvolaClient } from '../client.js';
import { decodeHeader, type Header } from '../verify/header.js';
import { type BlobParameters, type Chain, PUBLIC_CHAINS } from './chain.js';

export const GAS_PER_BLOB = 1 << 17;
/** The execution gas whose price is the reserve price of a blob (EIP-7918). */
const BLOB_BASE_COST = 1n << 13n;
/** Bounds the input of the blob fee's power series, whose running time grows with it. */
const MAX_EXCESS_BLOB_GAS = 2 ** 34;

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

/**
 * Returns undefined if the schedule of the chain with `chainId` is unknown, or the parent's header contradicts it.
 * A fork that changes only the schedule (EIP-7892) adds no header field.
 */
export async function findBlobGasPrice(client: NuvolaClient, header: Header, chainId: number, configured: Chain | undefined): Promise<bigint | undefined> {
  const chain = [configured, ...Object.values(PUBLIC_CHAINS)].find((candidate) => candidate?.id === chainId);
  const fork = chain?.blobSchedule.findLast(({ time }) => time <= Number(header.timestamp));
  const excess = Number(header.excessBlobGas ?? Infinity);
  if (!chain || !fork || excess > MAX_EXCESS_BLOB_GAS) return undefined;
  // Without excess, every schedule gives the minimum price.
  if (excess > 0) {
    const parent = decodeHeader((await client.fetchPiece('header', header.parentHash)).header);
    if (Number(header.blobGasUsed) > fork.max * GAS_PER_BLOB || excess !== computeExcess(parent, fork, Number(header.timestamp) >= chain.osakaTime)) return undefined;
  }
  return computePrice(excess, fork);
}
