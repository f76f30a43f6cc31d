import { EMPTY_BYTES } from '../bytes.js';
import { assertValid } from '../errors.js';

/** Buffers a response as far as its consumer asks. It allocates only for bytes that have arrived. */
export class Body {
  /** The bytes that have arrived, and how many of them `consumeBytes` has dropped. */
  receivedSize = 0;
  consumedSize = 0;
  /** The size that the transport has announced, unless it checks that itself. */
  expectedSize: number | undefined;

  readonly #reader: ReadableStreamDefaultReader<Uint8Array>;
  /** The unconsumed bytes, followed by free space. */
  #buffer = EMPTY_BYTES;

  /** `signal` cancels the stream, and must abort after the last read. */
  constructor(stream: ReadableStream<Uint8Array>, private readonly sizeLimit: number, readonly signal: AbortSignal, public onProgress?: (byteCount: number) => void) {
    this.#reader = stream.getReader();
    const cancelStream = (): void => void Promise.allSettled([this.#reader.cancel()]);
    if (signal.aborted) cancelStream();
    else signal.addEventListener('abort', cancelStream, { once: true });
  }

  /** Returns the unconsumed bytes once there are `minSize`, or the response has ended. They are never overwritten. */
  async peekBytes(minSize = Infinity): Promise<Uint8Array> {
    while (this.receivedSize - this.consumedSize < minSize) {
      const { value: chunk } = await this.#reader.read();
      this.signal.throwIfAborted();
      if (chunk) this.#appendChunk(chunk);
      else if ((this.expectedSize ?? this.receivedSize) === this.receivedSize) break;
      else throw new Error(`response ended after ${this.receivedSize} bytes`);
    }
    return this.#buffer.subarray(0, this.receivedSize - this.consumedSize);
  }

  /** Drops bytes that `peekBytes` has returned. */
  consumeBytes(size: number): void {
    this.#buffer = this.#buffer.subarray(size);
    this.consumedSize += size;
  }

  #appendChunk(chunk: Uint8Array): void {
    assertValid(this.receivedSize + chunk.length <= this.sizeLimit, `response exceeds the limit of ${this.sizeLimit} bytes`);
    const unconsumed = this.#buffer.subarray(0, this.receivedSize - this.consumedSize);
    if (unconsumed.length + chunk.length > this.#buffer.length) {
      this.#buffer = new Uint8Array(Math.min(2 * (unconsumed.length + chunk.length), this.sizeLimit));
      this.#buffer.set(unconsumed);
    }
    this.#buffer.set(chunk, unconsumed.length);
    this.receivedSize += chunk.length;
    this.onProgress?.(chunk.length);
  }
}
