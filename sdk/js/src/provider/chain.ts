import type { Hex } from '../bytes.js';
import type { Header } from '../verify/header.js';

/** The update fractions of Cancun, Prague, BPO1 and BPO2 on the public chains. */
const PUBLIC_UPDATE_FRACTIONS = [3338477, 5007716, 8346193, 11684671];
/** Bounds the input of the blob fee's power series, whose running time grows with it. */
const MAX_EXCESS_BLOB_GAS = 2 ** 34;

/** The parts of a chain config that history depends on. */
export interface Chain {
  id: number;
  blobSchedule: { time: number; updateFraction: number }[];
}

function createPublicChain(id: number, forkTimes: number[]): Chain {
  return { id, blobSchedule: PUBLIC_UPDATE_FRACTIONS.map((updateFraction, index) => ({ time: forkTimes[index] ?? Infinity, updateFraction })) };
}

/** Mainnet, Sepolia and Hoodi, by genesis hash. */
export const PUBLIC_CHAINS: Record<Hex, Chain> = {
  '0xd4e56740f876aef8c010b86a40d5f56745a118d0906a34e69aec8c0db1cb8fa3': createPublicChain(1, [1710338135, 1746612311, 1765290071, 1767747671]),
  '0x25a5cc106eea7138acab33231d7160d69cb777ee0c2c553fcddf5138993e6dd9': createPublicChain(11155111, [1706655072, 1741159776, 1761017184, 1761607008]),
  '0xbbe312868b376a3001692a646dd2d7d1e4406380dfd86b98aa8a34d1557c971b': createPublicChain(560048, [0, 1742999832, 1762365720, 1762955544]),
};

/** Returns the blob base fee of EIP-4844, or undefined if the schedule of the chain with `chainId` is unknown. */
export function computeBlobGasPrice(header: Header, chainId: number, configured: Chain | undefined): bigint | undefined {
  const chain = [configured, ...Object.values(PUBLIC_CHAINS)].find((candidate) => candidate?.id === chainId);
  const fork = chain?.blobSchedule.findLast(({ time }) => time <= Number(header.timestamp));
  if (!fork || !header.excessBlobGas || Number(header.excessBlobGas) > MAX_EXCESS_BLOB_GAS) return undefined;
  const excess = BigInt(header.excessBlobGas);
  const fraction = BigInt(fork.updateFraction);
  let sum = 0n;
  for (let index = 1n, term = fraction; term > 0; term = (term * excess) / (fraction * index++)) sum += term;
  return sum / fraction;
}
