// Compares a configured chain ID with the ledger, by the rules of `nuvola rpc`.
import type { NuvolaClient } from '../client.js';
import { decodeChainId } from '../decode/transaction.js';
import { NuvolaError } from '../errors.js';
import { PUBLIC_CHAINS } from './chain.js';
import { parseChainConfig } from './config.js';
import { ignoreAbsentIndex } from './errors.js';

/** These bound the blocks, and the transactions of each, that are searched for a chain ID. */
const SEARCH_DEPTH = 16;
const SEARCH_WIDTH = 4;

/** Returns undefined for an invalid chain config too, which the provider's option may replace. */
function getNetworkChainId({ network }: NuvolaClient): number | undefined {
  try {
    return parseChainConfig(network.chainConfig).id;
  } catch {
    return undefined;
  }
}

/** Returns the number of the latest block, or else of the newest final one, which needs no fresh checkpoint. */
async function findNewestNumber(client: NuvolaClient): Promise<number> {
  try {
    return (await client.fetchPiece('header', 'latest')).number;
  } catch (error) {
    const { size } = await client.fetchCheckpoint().catch(() => ({ size: 0 }));
    if (size === 0) throw error;
    return size - 1;
  }
}

/** Returns the chain ID of one of the first transactions of the newest blocks, or undefined if none has one. */
async function findSignedChainId(client: NuvolaClient): Promise<number | undefined> {
  const newestNumber = await findNewestNumber(client);
  for (let number = newestNumber; number >= 0 && number > newestNumber - SEARCH_DEPTH; number--) {
    for (let index = 0; index < SEARCH_WIDTH; index++) {
      const piece = await client.fetchItem(number, index).catch(ignoreAbsentIndex);
      if (!piece) break;
      const chainId = decodeChainId(piece.item.transaction);
      if (chainId !== undefined) return Number(chainId);
    }
  }
  return undefined;
}

/** Returns why block 0 contradicts `chainId`, whose genesis hash is `expectedHash` if it is public. */
async function findGenesisMismatch(client: NuvolaClient, chainId: number, expectedHash: string | undefined): Promise<string | undefined> {
  const { hash } = await client.fetchPiece('header', 0);
  if (expectedHash) return hash === expectedHash ? undefined : `chain ID ${chainId} has genesis hash ${expectedHash}, but the ledger's is ${hash}`;
  const publicChain = PUBLIC_CHAINS[hash];
  return publicChain && `it has chain ID ${chainId}, but genesis hash ${hash} is that of chain ID ${publicChain.id}`;
}

/**
 * Rejects if the ledger contradicts `chainId`. Recent transactions
 * take precedence over an unexpected genesis hash, because a fork keeps its parent's genesis block and a private chain can reuse a public ID.
 */
export async function checkChainId(client: NuvolaClient, chainId: number): Promise<void> {
  const expectedHash = Object.entries(PUBLIC_CHAINS).find(([, { id }]) => id === chainId)?.[0];
  const genesisCheck = findGenesisMismatch(client, chainId, expectedHash);
  const genesisMismatch = await genesisCheck.catch(() => 'block 0 is unavailable'); // The mesh may hold only later blocks.
  if (expectedHash && !genesisMismatch) return;
  // A mesh that has a checkpoint may hold only a range of its blocks. Then the network file's private ID stands.
  const skipMissingBlock = async (error: unknown): Promise<undefined> => {
    if (expectedHash || getNetworkChainId(client) !== chainId || !(error instanceof NuvolaError)) throw error;
    await client.fetchCheckpoint();
  };
  const signedId = await findSignedChainId(client).catch(skipMissingBlock);
  if (signedId === chainId || (signedId === undefined && !(await genesisCheck.catch(skipMissingBlock)))) return;
  const reasons = [genesisMismatch, signedId !== undefined && `the ledger's transactions have chain ID ${signedId}, expected ${chainId}`];
  throw new Error(`the chain config belongs to another chain than the ledger: ${reasons.filter(Boolean).join('; ')}`);
}
