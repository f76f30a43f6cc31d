import type { Hex } from '../bytes.js';

/** The parameters of Cancun, Prague, BPO1 and BPO2 on the public chains. */
const PUBLIC_BLOB_PARAMETERS = [
  { target: 3, max: 6, updateFraction: 3338477 },
  { target: 6, max: 9, updateFraction: 5007716 },
  { target: 10, max: 15, updateFraction: 8346193 },
  { target: 14, max: 21, updateFraction: 11684671 },
];

export type BlobParameters = Record<'target' | 'max' | 'updateFraction', number>;

/** The parts of a chain config that history depends on. */
export interface Chain {
  id: number;
  blobSchedule: (BlobParameters & { time: number })[];
  londonBlock: number;
  osakaTime: number;
}

function createPublicChain(id: number, londonBlock: number, osakaTime: number, forkTimes: number[]): Chain {
  return { id, londonBlock, osakaTime, blobSchedule: PUBLIC_BLOB_PARAMETERS.map((parameters, index) => ({ time: forkTimes[index] ?? Infinity, ...parameters })) };
}

/** Mainnet, Sepolia and Hoodi, by genesis hash. */
export const PUBLIC_CHAINS: Record<Hex, Chain> = {
  '0xd4e56740f876aef8c010b86a40d5f56745a118d0906a34e69aec8c0db1cb8fa3': createPublicChain(1, 12965000, 1764798551, [1710338135, 1746612311, 1765290071, 1767747671]),
  '0x25a5cc106eea7138acab33231d7160d69cb777ee0c2c553fcddf5138993e6dd9': createPublicChain(11155111, 0, 1760427360, [1706655072, 1741159776, 1761017184, 1761607008]),
  '0xbbe312868b376a3001692a646dd2d7d1e4406380dfd86b98aa8a34d1557c971b': createPublicChain(560048, 0, 1761677592, [0, 1742999832, 1762365720, 1762955544]),
};
