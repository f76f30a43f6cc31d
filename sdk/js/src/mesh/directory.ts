// Parses the lists of nodes that a gateway returns. Nothing in them is verified.
import { encodeHex, type Hex } from '../bytes.js';
import { parseArray, parseChoice, parseHash, parseInteger, parseObject, rejectValue } from '../network.js';
import { type Connection, MAX_CONTROL_SIZE, STATUS_OK } from './connection.js';

const COPY_STATES = ['held', 'absent', 'unreachable'] as const;
/** A node has a current and a next certificate. */
const MAX_CERTIFICATE_COUNT = 2;

// Host names in the form that the URL parser normalizes them to, by ascending reach.
// Unspecified, IPv4-mapped, link-local and multicast addresses are never dialed.
const UNUSABLE_HOST = /^(0\.|169\.254\.|2(2[4-9]|[3-5]\d)\.|\[(::(?!1\])|fe[89ab][\da-f]:|ff[\da-f]{2}:))/;
const HOST_SCOPES = [
  /^(localhost|127\.[\d.]+|\[::1\])$/,
  /^(10|192\.168|172\.(1[6-9]|2\d|3[01])|100\.(6[4-9]|[7-9]\d|1[01]\d|12[0-7]))\.[\d.]+$|^\[f[cd][\da-f]{2}:/,
  /^/,
];

/** A node that accepts WebTransport sessions. */
export interface SessionAddress {
  address: string;
  url: string;
  certificateHashes: Uint8Array[];
}

/** A node that a gateway has listed. */
export interface Referral extends SessionAddress {
  /** The referrer's round trip to the node. */
  roundTripMs: number;
  /** When the client got the referral, in Unix milliseconds. */
  time: number;
}

/** A node's unproven statement about holding a block, relayed by a gateway. */
export interface Copy {
  nodeId: Hex;
  address: string;
  state: (typeof COPY_STATES)[number];
}

/** A node may name only addresses at least as public as its own, so it cannot aim a browser at its local network. */
export function canRefer(referrerUrl: string, targetUrl: string): boolean {
  const getScope = (url: string): number => HOST_SCOPES.findIndex((pattern) => pattern.test(new URL(url).hostname));
  return !UNUSABLE_HOST.test(new URL(targetUrl).hostname) && getScope(targetUrl) >= getScope(referrerUrl);
}

/** Without a certificate hash, a browser would open a session with any server that has a public certificate. */
export function canDial(referrerUrl: string, { url, certificateHashes }: SessionAddress): boolean {
  return certificateHashes.length > 0 && canRefer(referrerUrl, url);
}

export function parseSessionAddress(fields: Record<string, unknown>): SessionAddress {
  const address = parseAddress(fields.address);
  return {
    address,
    url: new URL(`https://${address}`).origin,
    certificateHashes: parseArray('certificate_hashes', fields.certificate_hashes, parseHash).slice(0, MAX_CERTIFICATE_COUNT),
  };
}

function parseReferral(fields: Record<string, unknown>): Referral {
  return {
    ...parseSessionAddress(fields),
    roundTripMs: parseInteger('round_trip_ms', fields.round_trip_ms ?? 0, 0),
    time: parseInteger('time', fields.time, 0),
  };
}

/** Returns the JSON value that `decodeReferrals` accepts in an array. */
export function encodeReferral({ address, certificateHashes, time }: Referral): object {
  return { address, certificate_hashes: certificateHashes.map(encodeHex), time };
}

export function decodeReferrals(saved: unknown): Referral[] {
  return parseArray('referrals', saved, parseObject).map(parseReferral);
}

export async function fetchReferrals(connection: Connection, signal: AbortSignal): Promise<Referral[]> {
  const referrals = (await fetchObjects(connection, '/v1/peers', signal)).map((fields) => parseReferral({ ...fields, time: Date.now() }));
  return referrals.filter((referral) => canDial(connection.url, referral));
}

export async function fetchCopies(connection: Connection, hash: Hex, signal: AbortSignal): Promise<Copy[]> {
  return (await fetchObjects(connection, `/v1/copies/${hash}`, signal)).map((fields) => ({
    nodeId: encodeHex(parseHash('node_id', fields.node_id)),
    address: parseAddress(fields.address),
    state: parseChoice('state', fields.state, COPY_STATES),
  }));
}

/** Bypasses caches, because a cached list would name the same nodes to every page, long after they have left. */
async function fetchObjects(connection: Connection, path: string, signal: AbortSignal): Promise<Record<string, unknown>[]> {
  const { status, body } = await connection.sendRequest({ path, signal, sizeLimit: MAX_CONTROL_SIZE, bypassesCaches: true });
  if (status !== STATUS_OK) throw new Error(`${path} has status ${status}`);
  return parseArray(path, JSON.parse(new TextDecoder().decode(await body.peekBytes())), parseObject);
}

function parseAddress(value: unknown): string {
  const isValid = typeof value === 'string' && /^([\d.]{7,15}|\[[\da-f:]{2,39}\]):\d{1,5}$/.test(value);
  return isValid ? value : rejectValue('address', value, 'IP:PORT');
}
