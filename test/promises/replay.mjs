// Replays the requests on standard input through the SDK or `nuvola rpc`, and writes results like internal/lab/recorder.
//
//     node replay.mjs NETWORK_FILE RPC_URL
import { createHash } from 'node:crypto';
import { readFileSync } from 'node:fs';
import { setTimeout as sleep } from 'node:timers/promises';
import * as sdk from '../../sdk/js/dist/index.js';

const [networkFile, rpcUrl] = process.argv.slice(2);
const networkText = readFileSync(networkFile, 'utf8');
const RPC_TIMEOUT_MS = 40_000;
/** Ordered from the most specific error to the least. */
const OUTCOMES = [
  ['conflict', sdk.ConflictingHistoriesError], ['no_such_index', sdk.NoSuchIndexError], ['not_found', sdk.NotFoundError],
  ['not_yet_available', sdk.NotYetAvailableError], ['outside_index', sdk.OutsideIndexError], ['unavailable', sdk.UnavailableError],
];

const computeDigest = (data) => (data ? createHash('sha256').update(data).digest('hex').slice(0, 24) : '');

function describePiece({ number, hash, finalized, unconfirmed, confirmations, header, body, receipts, item }) {
  return {
    number, hash, finalized, unconfirmed, confirmations,
    header: computeDigest(header), body: computeDigest(body), receipts: computeDigest(receipts),
    ...(item && { index: item.index, transaction: computeDigest(item.transaction), receipt: computeDigest(item.receipt) }),
  };
}

function describeAddressBlock({ number, hash, transactions }) {
  return { number, hash, transactions: transactions.map((entry) => entry.transaction.hash) };
}

function describeError(error) {
  return { outcome: OUTCOMES.find(([, type]) => error instanceof type)?.[0] ?? 'other', error: String(error) };
}

async function callRpc({ block }) {
  const isHash = block.startsWith('0x');
  const parameter = isHash || block === 'latest' ? block : `0x${Number(block).toString(16)}`;
  const call = { jsonrpc: '2.0', id: 1, method: isHash ? 'eth_getBlockByHash' : 'eth_getBlockByNumber', params: [parameter, false] };
  const { result, error } = await fetch(rpcUrl, {
    method: 'POST', headers: { 'content-type': 'application/json' }, body: JSON.stringify(call), signal: AbortSignal.timeout(RPC_TIMEOUT_MS),
  }).then((response) => response.json(), (cause) => ({ error: cause }));
  if (error) return { outcome: 'unavailable', error: error.message };
  if (result === null) return { outcome: 'not_yet_available' };
  return { number: Number(result.number), hash: result.hash, transactions: result.transactions };
}

async function runRequest(client, request) {
  const reference = /^\d+$/.test(request.block) ? Number(request.block) : request.block;
  switch (request.operation) {
    case 'rpc':
      return callRpc(request);
    case 'item':
      return describePiece(await client.fetchItem(reference, request.index));
    case 'find':
      return describePiece(await client.findTransaction(request.hash));
    case 'history': {
      const { last, blocks } = await client.fetchHistory(request.address, request.first, reference);
      return { ...describePiece(last), blocks: blocks.map(describeAddressBlock) };
    }
    default:
      return describePiece(await client.fetchPiece(request.kind, reference));
  }
}

async function recordRequest(client, request) {
  const startTime = Date.now() / 1000;
  const writeResult = (fields) => console.log(JSON.stringify({
    id: request.id, outcome: 'ok', start_time: startTime, end_time: Date.now() / 1000, ...fields,
  }));
  const onError = (error) => writeResult(describeError(error));
  if (!['heads', 'watch'].includes(request.operation)) return runRequest(client, request).then(writeResult, onError);
  const unsubscribe = request.operation === 'heads'
    ? client.subscribeHeads((head) => writeResult(describePiece(head)), { onError })
    : client.subscribeAddress(request.address, (block) => writeResult(describeAddressBlock(block)), { firstBlock: request.first, onError });
  await sleep(request.timeout * 1000);
  unsubscribe();
}

const returningClients = new Map();
const recordings = [];
for (const request of readFileSync(0, 'utf8').trim().split('\n').map((line) => JSON.parse(line))) {
  await sleep(Math.max(0, request.time * 1000 - Date.now()));
  const client = returningClients.get(request.client) ?? new sdk.NuvolaClient(networkText, { confirmations: request.confirmations });
  if (request.client) returningClients.set(request.client, client);
  recordings.push(recordRequest(client, request).finally(() => request.client || client.close()));
}
await Promise.all(recordings);
returningClients.forEach((client) => client.close());
