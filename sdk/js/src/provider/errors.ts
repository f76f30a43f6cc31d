import {
  describeError, InvalidInputError, NoSuchIndexError, NotYetAvailableError, NuvolaError, UnavailableError,
  WrongPositionError,
} from '../errors.js';

/** The codes of EIP-1474 that `nuvola rpc` uses too. viem retries only `internal`, so it marks what a retry may resolve. */
export const ERROR_CODES = {
  server: -32000,
  methodNotFound: -32601,
  invalidParams: -32602,
  internal: -32603,
} as const;

const RETRYABLE_ERRORS = [UnavailableError, NotYetAvailableError, WrongPositionError];

/** The error of EIP-1193. */
export class ProviderRpcError extends NuvolaError {
  override name = 'ProviderRpcError';

  constructor(readonly code: number, message: string, options?: ErrorOptions) {
    super(message, options);
  }
}

export function convertError(error: unknown): ProviderRpcError {
  if (error instanceof ProviderRpcError) return error;
  let code: number = ERROR_CODES.server;
  if (error instanceof InvalidInputError) code = ERROR_CODES.invalidParams;
  if (RETRYABLE_ERRORS.some((errorClass) => error instanceof errorClass)) code = ERROR_CODES.internal;
  return new ProviderRpcError(code, describeError(error), { cause: error });
}

/** Returns null for `NoSuchIndexError`, and throws any other error. */
export function ignoreAbsentIndex(error: unknown): null {
  if (error instanceof NoSuchIndexError) return null;
  throw error;
}
