// Compares a configured chain ID with the ledger, by the rules of `nuvola rpc`.
import type { NuvolaClient } from '../client.js';
import { NuvolaError } from '../errors.js';
import { decodeHeader } from '../verify/header.js';
import type { Piece } from '../verify/reply.js';
import { splitBody } from './block.js';
import { PUBLIC_CHAINS } from './chain.js';
import { parseChainConfig } from './config.js';
import { formatTransaction } from './transaction.js';

/** Bounds the bodies that are searched for a transaction with a chain ID. */
const SEARCH_DEPTH = 16;

/** Returns undefined for an invalid chain config too, which the provider's option may replace. */
function getNetworkChainId({ network }: NuvolaClient): number | undefined {
  try {
    return parseChainConfig(network.chainConfig).id;
  } catch {
    return undefined;
  }
}

/** Returns the body of the latest block, or else of the newest final one, which needs no fresh checkpoint. */
async function fetchNewestBody(client: NuvolaClient): Promise<Piece> {
  try {
    return await client.fetchPiece('body', 'latest');
  } catch (error) {
    const { size } = await client.fetchCheckpoint().catch(() => ({ size: 0 }));
    if (size === 0) throw error;
    return client.fetchPiece('body', size - 1);
  }
}

/** Returns the chain ID of a transaction in the newest blocks, or undefined if none has one. */
async function findSignedChainId(client: NuvolaClient): Promise<number | undefined> {
  let piece = await fetchNewestBody(client);
  for (let depth = 1; ; depth++) {
    for (const [index, encoded] of splitBody(piece).transactions.entries()) {
      const { chainId } = formatTransaction(decodeHeader(piece.header), encoded, index);
      if (chainId) return Number(chainId);
    }
    if (depth === SEARCH_DEPTH || piece.number === 0) return undefined;
    piece = await client.fetchPiece('body', piece.number - 1);
  }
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
