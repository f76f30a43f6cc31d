import { ZSTDDecoder } from 'zstddec';

import { describeError, UnsupportedEnvironmentError } from '../errors.js';
import type { Key } from '../key.js';

/** Returns a decoder for the payloads of `kind`. All decoders share one WebAssembly instance, which a header does not need. */
export async function loadDecoder(kind: Key['kind']): Promise<ZSTDDecoder> {
  const decoder = new ZSTDDecoder();
  try {
    if (kind !== 'header') await decoder.init();
  } catch (cause) {
    const requirement = "a Content Security Policy must allow 'wasm-unsafe-eval' in script-src and data: in connect-src";
    throw new UnsupportedEnvironmentError(`cannot load the WebAssembly decoder of bodies and receipts (${requirement}): ${describeError(cause)}`, { cause });
  }
  return decoder;
}
