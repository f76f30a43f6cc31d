import { createView, utf8ToBytes } from '@noble/hashes/utils.js';

import { concatBytes } from '../bytes.js';
import { type Connection, type GatewayRequest, type GatewayResponse, readResponse } from './connection.js';
import type { Referral } from './directory.js';

const SESSION_PATH = '/v1/session';
const LENGTH_SIZE = 4;
const STATUS_SIZE = 2;
// Safari has been reported to stall after about 7,000 streams, and a node closes
// a connection after an hour, so a session is replaced when it reaches any of these limits.
const MAX_REQUEST_COUNT = 4000;
const MAX_RECEIVED_BYTES = 8 << 20;
const MAX_AGE_MS = 30 * 60_000;

/** A WebTransport session with one node. Each request takes its own stream. */
export class Session implements Connection {
  readonly transport = 'webtransport';
  readonly url: string;
  /** Resolves to false if the handshake fails. */
  readonly ready: Promise<boolean>;
  /** Resolves when the session has ended for any reason. */
  readonly closed: Promise<unknown>;

  readonly #session: WebTransport;
  readonly #startTime = performance.now();
  readonly #exchanges = new Set<Promise<GatewayResponse>>();
  #requestCount = 0;
  #receivedBytes = 0;

  constructor({ url, certificateHashes }: Referral) {
    this.url = url;
    this.#session = new WebTransport(url + SESSION_PATH, {
      serverCertificateHashes: certificateHashes.map((hash) => ({ algorithm: 'sha-256', value: Uint8Array.from(hash) })),
    });
    this.ready = this.#session.ready.then(() => true, () => false);
    this.closed = Promise.allSettled([this.#session.closed]);
  }

  needsRotation(): boolean {
    return this.#requestCount >= MAX_REQUEST_COUNT || this.#receivedBytes >= MAX_RECEIVED_BYTES || performance.now() - this.#startTime >= MAX_AGE_MS;
  }

  async sendRequest(request: GatewayRequest): Promise<GatewayResponse> {
    this.#requestCount++;
    const exchange = this.#exchangeFrames(request);
    this.#exchanges.add(exchange);
    return exchange.finally(() => this.#exchanges.delete(exchange));
  }

  async #exchangeFrames(request: GatewayRequest): Promise<GatewayResponse> {
    const frame = concatBytes(new Uint8Array(LENGTH_SIZE), utf8ToBytes(request.path));
    createView(frame).setUint32(0, frame.length - LENGTH_SIZE);
    const stream = await this.#session.createBidirectionalStream();
    const writer = stream.writable.getWriter();
    // The node stops reading after the frame, which rejects these promises. A real failure also fails the read.
    void Promise.allSettled([writer.write(frame), writer.close()]);
    const response = await readResponse(stream.readable as ReadableStream<Uint8Array>, request);
    this.#receivedBytes += response.length;
    const body = response.subarray(STATUS_SIZE + LENGTH_SIZE);
    if (body.length === 0 || createView(response).getUint32(STATUS_SIZE) !== body.length) {
      throw new Error(`response ended after ${response.length} bytes`);
    }
    return { status: createView(response).getUint16(0), body };
  }

  /** Closes the session after the requests in progress. */
  closeWhenIdle(): void {
    void Promise.allSettled(this.#exchanges).then(() => this.close());
  }

  /** Call it only after `ready`, because Chrome penalizes a canceled handshake like a failed one. */
  close(): void {
    this.#session.close();
  }
}
