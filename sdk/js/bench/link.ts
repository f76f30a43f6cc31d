// Completes the reference link for a browser. `nuvola-lab devnet up --link` delays
// only the datagrams that nodes send, which is half of a UDP round trip and no TCP.
import { createSocket, type Socket as UdpSocket } from 'node:dgram';
import { once } from 'node:events';
import { type AddressInfo, connect, createServer, type Socket } from 'node:net';
import { setTimeout as sleep } from 'node:timers/promises';

const LOOPBACK = '127.0.0.1';
/** Half of the reference round trip of 80 ms and of its mean jitter of 5 ms. */
const ONE_WAY_DELAY_MS = 43;

/** Relays datagrams, delaying those toward `nodeAddress`, and returns the relay's address. */
export async function startUdpRelay(nodeAddress: string): Promise<string> {
  const node = new URL(`udp://${nodeAddress}`);
  const relay = createSocket('udp4').bind(0, LOOPBACK).unref();
  const upstreams = new Map<number, UdpSocket>();
  relay.on('message', (datagram, { port }) => {
    const upstream = upstreams.get(port) ?? createSocket('udp4', (reply) => relay.send(reply, port, LOOPBACK)).bind(0, LOOPBACK).unref();
    upstreams.set(port, upstream);
    setTimeout(() => upstream.send(datagram, Number(node.port), node.hostname), ONE_WAY_DELAY_MS);
  });
  await once(relay, 'listening');
  return `${LOOPBACK}:${relay.address().port}`;
}

function forwardDelayed(from: Socket, to: Socket, initialDelayMs: number): void {
  let queue: Promise<unknown> = sleep(initialDelayMs);
  const enqueueAction = (action: () => unknown): void => {
    queue = Promise.all([queue, sleep(ONE_WAY_DELAY_MS)]).then(action);
  };
  from.setNoDelay().unref();
  from.on('data', (data) => enqueueAction(() => to.write(data)));
  for (const event of ['close', 'error']) from.on(event, () => enqueueAction(() => to.end()));
}

/** Relays TCP with the delay in both directions and a round trip for the handshake. It models neither slow start nor TLS. */
export async function startTcpRelay(entryUrl: string): Promise<string> {
  const relay = createServer((browser) => {
    const node = connect(Number(new URL(entryUrl).port), new URL(entryUrl).hostname);
    forwardDelayed(browser, node, 3 * ONE_WAY_DELAY_MS);
    forwardDelayed(node, browser, 0);
  });
  await once(relay.listen(0, LOOPBACK).unref(), 'listening');
  return `http://${LOOPBACK}:${(relay.address() as AddressInfo).port}`;
}
