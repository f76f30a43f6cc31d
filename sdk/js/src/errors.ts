/** The base class of the SDK's errors. */
export class NuvolaError extends Error {
  override name = 'NuvolaError';
}

/** An argument or the network file is invalid. */
export class InvalidInputError extends NuvolaError {
  override name = 'InvalidInputError';
}

/** A reply is forged or cannot be verified. A client handles it by asking another node. */
export class VerificationError extends NuvolaError {
  override name = 'VerificationError';
  /**
   * Whether the reply contradicts the anchor, as no honest node's of any version does.
   * Invalid signatures do not: they may be those of a newer signer set.
   */
  isForged = false;
}

/** A contradiction that an honest node can cause, so that `markForged` leaves it unmarked. */
export class InconclusiveError extends VerificationError {}

/** A receipt of an unknown type has other fields than the known types. */
export class UnknownLayoutError extends InconclusiveError {}

/**
 * A payload fails against a committed header, and a forger and a later fork are both possible causes.
 * The sender is a forger once the same piece has verified from another peer.
 */
export class DisputedError extends InconclusiveError {
  constructor(reason: string, readonly blockHash: string) {
    super(`${reason}: the sender is a forger, or this program may need an upgrade`);
  }
}

/** Signatures of the set that the lease has revoked. An honest node shows them until the new set's first checkpoint reaches it. */
export class RetiredSignersError extends VerificationError {}

/** The block is committed, but is of a fork that this version cannot decode. Other blocks are unaffected. */
export class UpgradeRequiredError extends NuvolaError {
  override name = 'UpgradeRequiredError';

  constructor(reason: string) {
    super(`upgrade required: ${reason}`);
  }
}

/** The page or runtime forbids something that the SDK needs. No node is at fault, and a retry cannot help. */
export class UnsupportedEnvironmentError extends NuvolaError {
  override name = 'UnsupportedEnvironmentError';
}

/** A fresh signed checkpoint shows that the block does not exist yet or is under 2 minutes old. */
export class NotYetAvailableError extends NuvolaError {
  override name = 'NotYetAvailableError';
}

/** No verified reply arrived. */
export class UnavailableError extends NuvolaError {
  override name = 'UnavailableError';
}

/** The signers' index proves that no block, or no transaction, had the hash at the time of a fresh checkpoint. A newer block can have it. */
export class NotFoundError extends NotYetAvailableError {
  override name = 'NotFoundError';
}

/** A proof shows that the index is past the block's last transaction. */
export class NoSuchIndexError extends NuvolaError {
  override name = 'NoSuchIndexError';
}

/** A proof shows that the transaction is not at the given position. It may be anywhere else. */
export class WrongPositionError extends NuvolaError {
  override name = 'WrongPositionError';
}

/** The signers have signed two final blocks of one number. It ends with the client, or with a lease for other signers. */
export class ConflictingHistoriesError extends UnavailableError {
  override name = 'ConflictingHistoriesError';

  constructor(reason: string) {
    super(`two signed histories conflict: ${reason}`);
  }
}

/** The range of a query has more transactions of one address than `MAX_HISTORY_LENGTH`. Split the range. */
export class TooManyTransactionsError extends NuvolaError {
  override name = 'TooManyTransactionsError';
}

/** The network has no transaction index, or the answer needs blocks that it does not cover. */
export class OutsideIndexError extends UnavailableError {
  override name = 'OutsideIndexError';

  constructor(reason: string) {
    super(`unavailable: outside the transaction index: ${reason}`);
  }
}

/** The block is newer than the pinned root or a lease's, or the node's tree is older. The node is not at fault. */
export class OutsideAnchorError extends UnavailableError {
  override name = 'OutsideAnchorError';
}

/** The signers' lease has expired, and no node has supplied a renewal. Only the blocks under its root can be fetched. */
export class LeaseExpiredError extends OutsideAnchorError {
  override name = 'LeaseExpiredError';
}

/** Throws a `VerificationError` with `message` unless `condition` holds. */
export function assertValid(condition: boolean, message: string): asserts condition {
  if (!condition) throw new VerificationError(message);
}

/** Runs `verify`, and replaces its `VerificationError` with the result of `convert`. */
export function convertFailure<T>(verify: () => T, convert: (error: VerificationError) => Error): T {
  try {
    return verify();
  } catch (error) {
    throw error instanceof VerificationError ? convert(error) : error;
  }
}

/** Runs `verify`, and prefixes the message of its `VerificationError` with `context`. */
export function addErrorContext<T>(context: string, verify: () => T): T {
  return convertFailure(verify, (error) => Object.assign(error, { message: `${context}: ${error.message}` }));
}

/** Runs a comparison with trusted data, whose `VerificationError` therefore proves forgery. */
export function markForged<T>(verify: () => T): T {
  return convertFailure(verify, (error) => Object.assign(error, { isForged: !(error instanceof InconclusiveError) }));
}

export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** Formats an invalid input for an error message. */
export function quoteValue(value: unknown): string {
  const maxLength = 80;
  // Converting an object to a string can throw.
  if (typeof value === 'object' && value !== null) return Array.isArray(value) ? 'an array' : 'an object';
  return typeof value === 'string' ? JSON.stringify(value.slice(0, maxLength)) : String(value).slice(0, maxLength);
}
