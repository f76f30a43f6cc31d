// Downloads a payload from the holders that a gateway has named. The chunks form the response that the
// gateway would have sent, so that the same code verifies it, and hedges it if it is slow.
import { concatBytes, encodeHex } from '../bytes.js';
import { describeError } from '../errors.js';
import type { Kind } from '../key.js';
import { parseArray, parseBytes, parseHash, parseInteger, parseObject } from '../network.js';
import { Body } from './body.js';
import { type GatewayRequest, type GatewayResponse, MAX_CONTROL_SIZE, STATUS_OK } from './connection.js';
import type { Dialer } from './dialer.js';
import { canDial, parseSessionAddress, type SessionAddress } from './directory.js';
import type { Session } from './session.js';
import { type Stripe, StripePlan } from './stripe-plan.js';

/** No holder has sent the payload. The gateway can still relay it. */
export class HolderError extends Error {}

/** The gateway's answer with `STATUS_REFERRAL`. Nothing in it is verified. */
interface HolderReferral {
  /** The bytes of the reply before its payload. */
  prefix: Uint8Array;
  /** The path of a stripe, without its first chunk and its step. */
  basePath: string;
  payloadSize: number;
  holders: SessionAddress[];
}

export function decodeReferral(encoded: Uint8Array, kind: Kind, sizeLimit: number): HolderReferral {
  const fields = parseObject('referral', JSON.parse(new TextDecoder().decode(encoded)));
  return {
    prefix: parseBytes('prefix', fields.prefix),
    basePath: `/v1/stripe/${kind}/${encodeHex(parseHash('block_hash', fields.block_hash))}`,
    payloadSize: parseInteger('payload_size', fields.payload_size, 1, sizeLimit),
    holders: parseArray('holders', fields.holders, parseObject).map(parseSessionAddress),
  };
}

/** The reason of a request's signal, if the response was at fault. */
export class ResponseFault extends Error {
  constructor(readonly kind: 'invalid' | 'overdue') {
    super(`the response is ${kind}`);
  }
}

/** Returns the response to `request`, which the gateway at `gatewayUrl` has answered with a referral. */
export async function followReferral(
  dialer: Dialer, gatewayUrl: string, kind: Kind, request: GatewayRequest, { body, date }: GatewayResponse,
): Promise<GatewayResponse> {
  const encoded = await body.peekBytes(MAX_CONTROL_SIZE);
  const referral = decodeReferral(encoded, kind, request.sizeLimit);
  const holders = referral.holders.filter((holder) => canDial(gatewayUrl, holder) && !dialer.isPenalized(holder.url));
  referral.holders = holders.slice(0, Math.max(dialer.countSpareHandshakes(), 1));
  if (referral.holders.length === 0) throw new HolderError('no holder of the referral can be dialed');
  const stream = new ReadableStream<Uint8Array>({
    start: (output) => new StripedDownload(dialer, referral, request.signal, output).dialHolders(),
  });
  // As with a cache, invalid bytes are no proof against the gateway.
  const joined = new Body(stream, request.sizeLimit, request.signal, request.onProgress);
  return { status: STATUS_OK, mayBeCached: true, date, body: joined };
}

/** Writes the chunks of a referral's payload to `output`, in order. */
class StripedDownload {
  readonly #plan: StripePlan;
  /** By holder. Each ends the holder's requests and its session. */
  readonly #controllers: AbortController[];
  readonly #sessions = new Map<number, Session>();
  /** By index: the chunks that wait for an earlier one. */
  readonly #chunks = new Map<number, Uint8Array>();
  #nextChunk = 0;

  constructor(
    private readonly dialer: Dialer,
    private readonly referral: HolderReferral,
    private readonly signal: AbortSignal,
    private readonly output: ReadableStreamDefaultController<Uint8Array>,
  ) {
    this.#plan = new StripePlan(referral.payloadSize, referral.holders.length);
    this.#controllers = referral.holders.map(() => new AbortController());
    signal.addEventListener('abort', () => this.#handleAbort(signal.reason), { once: true });
  }

  dialHolders(): void {
    for (const stripe of this.#plan.stripes) void this.#dialHolder(stripe);
  }

  /** Any holder may have sent invalid bytes. A delay is that of the holder whose chunk is next. */
  #handleAbort(reason: unknown): void {
    this.#closeSessions();
    if (!(reason instanceof ResponseFault)) return;
    for (const { holder, nextChunk } of this.#plan.stripes) {
      const isNext = nextChunk === this.#nextChunk && this.#plan.getChunkSize(nextChunk) > 0;
      if (reason.kind === 'invalid' || isNext) this.#penalizeHolder(holder);
    }
  }

  #penalizeHolder(holder: number): void {
    const address = this.referral.holders[holder];
    if (address) this.dialer.penalizeHolder(address.url);
  }

  async #dialHolder(stripe: Stripe): Promise<void> {
    const { holder } = stripe;
    const address = this.referral.holders[holder];
    const session = address && await this.dialer.openSession(address, this.#formatPath(stripe));
    if (this.#controllers[holder]?.signal.aborted) {
      session?.close();
    } else if (session) {
      this.#sessions.set(holder, session);
      await this.#readStripe(stripe, (request) => session.acceptResponse(request));
    } else {
      this.#handleFailure(holder, 'the handshake failed');
    }
  }

  #formatPath({ nextChunk }: Stripe): string {
    return `${this.referral.basePath}/${nextChunk}/${this.#plan.holderCount}`;
  }

  async #readStripe(stripe: Stripe, sendRequest: (request: GatewayRequest) => Promise<GatewayResponse>): Promise<void> {
    const { holder } = stripe;
    const signal = this.#controllers[holder]?.signal ?? this.signal;
    try {
      const { status, body } = await sendRequest({ path: this.#formatPath(stripe), sizeLimit: Infinity, signal });
      if (status !== STATUS_OK) throw new Error(`status ${status}`);
      for (let size; (size = this.#plan.getChunkSize(stripe.nextChunk)) > 0; ) {
        const chunk = (await body.peekBytes(size)).subarray(0, size);
        signal.throwIfAborted();
        if (chunk.length < size) throw new Error(`chunk ${stripe.nextChunk} has ${chunk.length} of ${size} bytes`);
        body.consumeBytes(size);
        this.#chunks.set(stripe.nextChunk, chunk);
        this.#reassignStripes(this.#plan.recordChunk(stripe));
        this.#writeChunks();
      }
    } catch (error) {
      if (!signal.aborted) this.#handleFailure(holder, describeError(error));
    }
  }

  #handleFailure(holder: number, reason: string): void {
    this.#reassignStripes(this.#plan.recordFailure(holder));
    if (!this.#plan.hasHolders()) this.output.error(new HolderError(`no holder has sent the payload: ${reason}`));
  }

  #reassignStripes(moved: Stripe[]): void {
    for (const holder of this.#plan.abandonedHolders) {
      this.#closeSession(holder);
      this.#penalizeHolder(holder);
    }
    for (const stripe of moved) {
      const session = this.#sessions.get(stripe.holder);
      if (session) void this.#readStripe(stripe, (request) => session.sendRequest(request));
    }
  }

  /** The prefix waits for the first chunk, because the scheduler allows less time between bytes than before them. */
  #writeChunks(): void {
    for (let chunk; (chunk = this.#chunks.get(this.#nextChunk)); this.#chunks.delete(this.#nextChunk++)) {
      this.output.enqueue(this.#nextChunk === 0 ? concatBytes(this.referral.prefix, chunk) : chunk);
    }
    if (this.#plan.getChunkSize(this.#nextChunk) > 0) return;
    this.output.close();
    this.#closeSessions();
  }

  #closeSessions(): void {
    for (const holder of this.#controllers.keys()) this.#closeSession(holder);
  }

  #closeSession(holder: number): void {
    this.#controllers[holder]?.abort();
    this.#sessions.get(holder)?.close();
    this.#sessions.delete(holder);
  }
}
