/** The base class of the SDK's errors. */
export class NuvolaError extends Error {
  override name = 'NuvolaError';
}

/** An argument or the network file is invalid. */
export class InvalidInputError extends NuvolaError {
  override name = 'InvalidInputError';
}

/** A reply is malformed or forged. A client handles it by asking another node. */
export class VerificationError extends NuvolaError {
  override name = 'VerificationError';
}

/** A fresh signed checkpoint shows that the block does not exist yet or is under 2 minutes old. */
export class NotYetAvailableError extends NuvolaError {
  override name = 'NotYetAvailableError';
}

/** No verified reply arrived. */
export class UnavailableError extends NuvolaError {
  override name = 'UnavailableError';
}

/** Several nodes report that the owners of a hash lack the block. That is not a proof of absence. */
export class NotFoundError extends UnavailableError {
  override name = 'NotFoundError';
}

/** The block is newer than the pinned root, or the node's tree is older. The node is not at fault. */
export class OutsideAnchorError extends UnavailableError {
  override name = 'OutsideAnchorError';
}

/** Throws a `VerificationError` with `message` unless `condition` holds. */
export function assertValid(condition: boolean, message: string): asserts condition {
  if (!condition) throw new VerificationError(message);
}

/** Runs `verify`, and prefixes the message of its `VerificationError` with `context`. */
export function addErrorContext<T>(context: string, verify: () => T): T {
  try {
    return verify();
  } catch (error) {
    throw error instanceof VerificationError ? new VerificationError(`${context}: ${error.message}`) : error;
  }
}

export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** Formats an invalid input for an error message. */
export function quoteValue(value: unknown): string {
  const maxLength = 80;
  return typeof value === 'string' ? JSON.stringify(value.slice(0, maxLength)) : String(value).slice(0, maxLength);
}
