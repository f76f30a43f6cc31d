// The Go package gateway documents the protocol.
import { Body } from './body.js';

export const STATUS_OK = 200;
export const STATUS_NOT_YET_AVAILABLE = 202;
export const STATUS_REFERRAL = 300;
export const STATUS_NOT_FOUND = 404;
export const STATUS_UNAVAILABLE = 504;
/** The statuses whose body is an encoded reply. */
export const REPLY_STATUSES = [STATUS_OK, STATUS_NOT_YET_AVAILABLE, STATUS_NOT_FOUND, STATUS_UNAVAILABLE];
export const BUSY_STATUSES = [429, 503];
/** Bounds every response that has no payload: a header, a checkpoint or a list of nodes. */
export const MAX_CONTROL_SIZE = 64 << 10;

/** A proxy may replace the bodies of these statuses. On request, a gateway sends them under `STATUS_WRAPPED`. */
const REPLACEABLE_STATUSES = [STATUS_NOT_FOUND, STATUS_UNAVAILABLE];
const STATUS_WRAPPED = 203;
const CONTENT_TYPES = ['application/vnd.nuvola.reply', 'application/json'];
/** A cache cannot compute a lifetime without one of these (RFC 9111, section 4.2). Every gateway sends the first. */
const CACHE_HEADERS = ['Cache-Control', 'Expires', 'Last-Modified'];

/** The node or its proxy refuses requests for `delayMs`: the seconds of Retry-After, and at least one. */
export class BusyError extends Error {
  readonly delayMs: number;

  constructor(status: number, retryAfter?: string | null) {
    super(`status ${status}: the node is busy`);
    this.delayMs = 1000 * Math.max(Number(retryAfter) || 0, 1);
  }
}

/** The protocol that reaches a node. */
export type Transport = 'http' | 'webtransport';

export interface GatewayRequest {
  path: string;
  sizeLimit: number;
  /** Cancels the request. It must also abort after the response has been read. */
  signal: AbortSignal;
  bypassesCaches?: boolean;
  /** Lets the node of a session answer with `STATUS_REFERRAL`. */
  acceptsReferral?: boolean;
  onProgress?: (byteCount: number) => void;
}

export interface GatewayResponse {
  status: number;
  /** Whether a cache, and not the node, may be the source. */
  mayBeCached: boolean;
  /** The sender's wall clock in Unix milliseconds, if it states one. */
  date?: number;
  body: Body;
}

/** The channel to one node's gateway. */
export interface Connection {
  readonly url: string;
  readonly transport: Transport;
  sendRequest: (request: GatewayRequest) => Promise<GatewayResponse>;
}

export function createHttpConnection(url: string): Connection {
  async function sendRequest(request: GatewayRequest, noncePrefix = ''): Promise<GatewayResponse> {
    const { path, sizeLimit, signal, bypassesCaches, onProgress } = request;
    const nonce = bypassesCaches ? `/nonce/${noncePrefix}${Math.random().toString(36).slice(2)}` : '';
    // A redirect would let an entry node aim the browser at any other host.
    const response = await fetch(url + path + nonce, { signal, redirect: 'error', credentials: 'omit', referrerPolicy: 'no-referrer' });
    // The error page of a proxy or captive portal is a failure, not a forgery.
    const acceptedTypes = response.ok ? CONTENT_TYPES : CONTENT_TYPES.slice(0, 1);
    if (!response.body || !acceptedTypes.includes(response.headers.get('Content-Type') ?? '')) {
      await response.body?.cancel();
      if (BUSY_STATUSES.includes(response.status)) throw new BusyError(response.status, response.headers.get('Retry-After'));
      if (!noncePrefix && REPLACEABLE_STATUSES.includes(response.status)) return sendRequest({ ...request, bypassesCaches: true }, 'wrapped');
      throw new Error(`status ${response.status} without a gateway response`);
    }
    const status = response.status === STATUS_WRAPPED ? Number(response.headers.get('Nuvola-Status')) : response.status;
    const mayBeCached = !bypassesCaches && CACHE_HEADERS.some((name) => response.headers.has(name));
    return { status, mayBeCached, date: Date.parse(response.headers.get('Date') ?? '') || undefined, body: new Body(response.body, sizeLimit, signal, onProgress) };
  }
  return { url, transport: 'http', sendRequest };
}
