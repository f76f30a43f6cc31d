import { createView, utf8ToBytes } from '@noble/hashes/utils.js';
import pLimit from 'p-limit';

import { concatBytes } from '../bytes.js';
import { Body } from './body.js';
import { BUSY_STATUSES, BusyError, type Connection, type GatewayRequest, type GatewayResponse } from './connection.js';
import type { Referral } from './directory.js';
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

  private constructor(readonly url: string, certificateHashes: Uint8Array[]) {
    this.#session = new WebTransport(url + SESSION_PATH, {
      serverCertificateHashes: certificateHashes.map((hash) => ({ algorithm: 'sha-256', value: Uint8Array.from(hash) })),
    });
    this.closed = Promise.allSettled([this.#session.closed]).then(() => (this.#isClosed = true));
  }

  /** Returns undefined if the handshake fails or a policy forbids it. It cannot be canceled, which Chrome would penalize like a failure. */
  static async open({ url, certificateHashes }: Referral): Promise<Session | undefined> {
    try {
      const session = new Session(url, certificateHashes);
      await session.#session.ready;
      return session;
    } catch {
      return undefined;
    }
  }

  needsRotation(): boolean {
    return this.#requestCount >= MAX_REQUEST_COUNT || this.#receivedBytes >= MAX_RECEIVED_BYTES || performance.now() - this.#startTime >= MAX_AGE_MS;
  }

  async sendRequest({ path, sizeLimit, signal, onProgress }: GatewayRequest): Promise<GatewayResponse> {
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
    const body = new Body(stream.readable as ReadableStream<Uint8Array>, sizeLimit, signal, (byteCount) => {
      this.#receivedBytes += byteCount;
      onProgress?.(byteCount);
    });
    body.expectedSize = STATUS_SIZE + LENGTH_SIZE;
    const header = createView(await body.peekBytes(body.expectedSize));
    body.consumeBytes(body.expectedSize);
    body.expectedSize += header.getUint32(STATUS_SIZE);
    if (BUSY_STATUSES.includes(header.getUint16(0))) throw new BusyError(header.getUint16(0));
    return { status: header.getUint16(0), mayBeCached: false, body };
  }

  /** Closes the session after the requests in progress. */
  closeWhenIdle(): void {
    this.#isRetired = true;
    if (this.#activeCount === 0) this.close();
  }

  close(): void {
    this.#session.close();
  }

  async #openStream(signal: AbortSignal): Promise<WebTransportBidirectionalStream> {
    signal.throwIfAborted();
    return this.#session.createBidirectionalStream().catch((error: unknown) => {
      if (this.#isClosed) throw error;
      return waitForDelay(STREAM_POLL_MS, signal).then(() => this.#openStream(signal));
    });
  }
}
