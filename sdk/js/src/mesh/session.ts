import { createView, utf8ToBytes } from '@noble/hashes/utils.js';
import pLimit from 'p-limit';

import { concatBytes } from '../bytes.js';
import { Body } from './body.js';
import {
  BUSY_STATUSES, BusyError, type Connection, type GatewayRequest, type GatewayResponse, STATUS_REFERRAL,
} from './connection.js';
import type { SessionAddress } from './directory.js';
import { waitForDelay } from './timeout.js';

const SESSION_PATH = '/v1/session';
const LENGTH_SIZE = 4;
const STATUS_SIZE = 2;
// Safari has been reported to stall after about 7,000 streams, and a node closes
// a connection after an hour, so a session is replaced when it reaches any of these limits.
const MAX_REQUEST_COUNT = 4000;
const MAX_RECEIVED_BYTES = 8 << 20;
const MAX_AGE_MS = 30 * 60_000;
/** Chromium rejects a stream beyond the limit of the node, and has no event for a raised limit. Polling for that sends no request. */
const STREAM_POLL_MS = 10;

/** A WebTransport session with one node. Each request takes its own stream. */
export class Session implements Connection {
  readonly transport = 'webtransport';
  /** Resolves when the session has ended for any reason. */
  readonly closed: Promise<unknown>;

  readonly #session: WebTransport;
  readonly #startTime = performance.now();
  readonly #runInOrder = pLimit(1);
  #requestCount = 0;
  #activeCount = 0;
  #receivedBytes = 0;
  #isRetired = false;
  #isClosed = false;

  private constructor(readonly url: string, certificateHashes: Uint8Array[], firstPath?: string) {
    this.#session = new WebTransport(url + SESSION_PATH + (firstPath ? `?request=${firstPath}` : ''), {
      serverCertificateHashes: certificateHashes.map((hash) => ({ algorithm: 'sha-256', value: Uint8Array.from(hash) })),
    });
    this.closed = Promise.allSettled([this.#session.closed]).then(() => (this.#isClosed = true));
  }

  /**
   * Returns undefined if the handshake fails or a policy forbids it. It cannot be canceled, which Chrome would
   * penalize like a failure. The handshake carries a request for `firstPath`, whose answer `acceptResponse` reads.
   */
  static async open({ url, certificateHashes }: SessionAddress, firstPath?: string): Promise<Session | undefined> {
    try {
      const session = new Session(url, certificateHashes, firstPath);
      await session.#session.ready;
      return session;
    } catch {
      return undefined;
    }
  }

  needsRotation(): boolean {
    return this.#requestCount >= MAX_REQUEST_COUNT || this.#receivedBytes >= MAX_RECEIVED_BYTES || performance.now() - this.#startTime >= MAX_AGE_MS;
  }

  async sendRequest(request: GatewayRequest): Promise<GatewayResponse> {
    const { signal } = request;
    const path = request.acceptsReferral ? `${request.path}/nonce/refer` : request.path;
    signal.throwIfAborted();
    this.#requestCount++;
    this.#activeCount++;
    signal.addEventListener('abort', () => {
      if (--this.#activeCount === 0 && this.#isRetired) this.close();
    }, { once: true });
    const frame = concatBytes(new Uint8Array(LENGTH_SIZE), utf8ToBytes(path));
    createView(frame).setUint32(0, frame.length - LENGTH_SIZE);
    const stream = await this.#runInOrder(() => this.#openStream(signal));
    const writer = stream.writable.getWriter();
    // The node stops reading after the frame, which rejects these promises. A real failure also fails the read.
    void Promise.allSettled([writer.write(frame), writer.close()]);
    return this.#readResponse(stream.readable as ReadableStream<Uint8Array>, request);
  }

  /** Reads the answer to the `firstPath` of `open`. */
  async acceptResponse(request: GatewayRequest): Promise<GatewayResponse> {
    const streams = this.#session.incomingUnidirectionalStreams as ReadableStream<ReadableStream<Uint8Array>>;
    const { value: stream } = await streams.getReader().read();
    if (!stream) throw new Error('the session has ended');
    return this.#readResponse(stream, request);
  }

  /** Closes the session after the requests in progress. */
  closeWhenIdle(): void {
    this.#isRetired = true;
    if (this.#activeCount === 0) this.close();
  }

  close(): void {
    this.#session.close();
  }

  async #readResponse(stream: ReadableStream<Uint8Array>, request: GatewayRequest): Promise<GatewayResponse> {
    const body = new Body(stream, request.sizeLimit, request.signal);
    body.expectedSize = STATUS_SIZE + LENGTH_SIZE;
    const header = createView(await body.peekBytes(body.expectedSize));
    const status = header.getUint16(0);
    body.consumeBytes(body.expectedSize);
    body.expectedSize += header.getUint32(STATUS_SIZE);
    if (BUSY_STATUSES.includes(status)) throw new BusyError(status);
    body.onProgress = (byteCount) => {
      this.#receivedBytes += byteCount;
      if (status !== STATUS_REFERRAL) request.onProgress?.(byteCount);
    };
    body.onProgress(body.receivedSize);
    return { status, mayBeCached: false, body };
  }

  async #openStream(signal: AbortSignal): Promise<WebTransportBidirectionalStream> {
    signal.throwIfAborted();
    return this.#session.createBidirectionalStream().catch((error: unknown) => {
      if (this.#isClosed) throw error;
      return waitForDelay(STREAM_POLL_MS, signal).then(() => this.#openStream(signal));
    });
  }
}
