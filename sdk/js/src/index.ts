export type { Hex } from './bytes.js';
export { type ClientOptions, type CopyReport, type FetchOptions, NuvolaClient } from './client.js';
export { decodeReceipts, decodeTransactions } from './decode/block.js';
export { decodeReceipt, decodeTransaction, type ItemPiece } from './decode/item.js';
export type { Log, Receipt } from './decode/receipt.js';
export type { Transaction } from './decode/transaction.js';
export {
  ConflictingHistoriesError, InvalidInputError, LeaseExpiredError, NoSuchIndexError, NotFoundError,
  NotYetAvailableError, NuvolaError, OutsideAnchorError, OutsideIndexError, TooManyTransactionsError, UnavailableError,
  UnsupportedEnvironmentError, UpgradeRequiredError, VerificationError, WrongPositionError,
} from './errors.js';
export type { SubscriptionOptions } from './heads.js';
export type { BlockReference, Key, Kind } from './key.js';
export type { Transport } from './mesh/connection.js';
export type { Copy } from './mesh/directory.js';
export type { TraceEvent } from './mesh/operation.js';
export type { Stats } from './mesh/pool.js';
export { type Network, parseNetwork, type SignerSet } from './network.js';
export { ProviderRpcError } from './provider/errors.js';
export { NuvolaProvider, type ProviderMessage, type ProviderOptions } from './provider/provider.js';
export type { StateStorage } from './storage.js';
export { RECENT_BLOCK_COUNT } from './transactions/buckets.js';
export type { CandidateBlock } from './transactions/candidates.js';
export type { WaitOptions } from './transactions/find.js';
export type { AddressBlock, AddressTransaction, History } from './transactions/history.js';
export { MAX_HISTORY_LENGTH } from './transactions/positions.js';
export type { AddressSubscriptionOptions, WatchedBlock } from './transactions/subscription.js';
export { type Anchor, type PinnedRoot, trustHash, trustRoot, trustSigners } from './verify/anchor.js';
export type { Checkpoint } from './verify/checkpoint.js';
export { decodeHeader, type Header } from './verify/header.js';
export type { ProvenItem } from './verify/item.js';
export { type Piece, verifyReply } from './verify/reply.js';
