// The Go package gateway documents the protocol.
import { EMPTY_BYTES } from '../bytes.js';
import { assertValid } from '../errors.js';

export const STATUS_OK = 200;
export const STATUS_NOT_YET_AVAILABLE = 202;
export const STATUS_NOT_FOUND = 404;
const STATUS_UNAVAILABLE = 504;
/** The statuses whose body is an encoded reply. */
export const REPLY_STATUSES = [STATUS_OK, STATUS_NOT_YET_AVAILABLE, STATUS_NOT_FOUND, STATUS_UNAVAILABLE];
/** Bounds every response that has no payload: a header, a checkpoint or a list of nodes. */
export const MAX_CONTROL_SIZE = 64 << 10;

const CONTENT_TYPES = ['application/vnd.nuvola.reply', 'application/json'];

/** The protocol that reaches a node. */
export type Transport = 'http' | 'webtransport';

export interface GatewayRequest {
  path: string;
  sizeLimit: number;
  signal: AbortSignal;
  onProgress?: (byteCount: number) => void;
}

export interface GatewayResponse {
  status: number;
  body: Uint8Array;
}

/** The channel to one node's gateway. */
export interface Connection {
  readonly url: string;
  readonly transport: Transport;
  sendRequest: (request: GatewayRequest) => Promise<GatewayResponse>;
}

/** Reads `stream` to its end, and cancels it if the request is aborted or its size limit is exceeded. */
export async function readResponse(stream: ReadableStream<Uint8Array>, { sizeLimit, signal, onProgress }: GatewayRequest): Promise<Uint8Array> {
  let buffer = EMPTY_BYTES;
  let size = 0;
  const write = (chunk: Uint8Array): void => {
    assertValid(size + chunk.length <= sizeLimit, `response exceeds the limit of ${sizeLimit} bytes`);
    if (size + chunk.length > buffer.length) {
      const previous = buffer;
      buffer = new Uint8Array(Math.min(2 * (size + chunk.length), sizeLimit));
      buffer.set(previous);
    }
    buffer.set(chunk, size);
    size += chunk.length;
    onProgress?.(chunk.length);
  };
  await stream.pipeTo(new WritableStream({ write }), { signal });
  return buffer.subarray(0, size);
}

export function createHttpConnection(url: string): Connection {
  return {
    url,
    transport: 'http',
    async sendRequest(request) {
      // A redirect would let an entry node aim the browser at any other host.
      const response = await fetch(url + request.path, {
        signal: request.signal, redirect: 'error', cache: 'no-store', credentials: 'omit', referrerPolicy: 'no-referrer',
      });
      // The error page of a proxy or captive portal is a failure, not a forgery.
      const acceptedTypes = response.ok ? CONTENT_TYPES : CONTENT_TYPES.slice(0, 1);
      if (!response.body || !acceptedTypes.includes(response.headers.get('Content-Type') ?? '')) {
        await response.body?.cancel();
        throw new Error(`status ${response.status} without a gateway response`);
      }
      return { status: response.status, body: await readResponse(response.body, request) };
    },
  };
}
