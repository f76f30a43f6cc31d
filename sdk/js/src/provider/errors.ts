import { describeError, InvalidInputError, NotYetAvailableError, NuvolaError, UnavailableError } from '../errors.js';

/** The codes of EIP-1474 that `nuvola rpc` uses too. */
export const ERROR_CODES = {
  server: -32000,
  resourceUnavailable: -32002,
  limitExceeded: -32005,
  methodNotFound: -32601,
  invalidParams: -32602,
} as const;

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
  if (error instanceof UnavailableError || error instanceof NotYetAvailableError) code = ERROR_CODES.resourceUnavailable;
  return new ProviderRpcError(code, describeError(error), { cause: error });
}
