import { encodeHex } from '../src/bytes.js';
import { describeError } from '../src/errors.js';
import { type FetchOptions, NuvolaClient, type Piece, type TraceEvent } from '../src/index.js';
import { renderBlock } from './block.js';
import { renderCopies, renderCopyStatus } from './copies.js';
import { findElement, formatCount } from './dom.js';
import { createTraceRenderer } from './peers.js';
import { createRoute, formatRoute, parseRoute, type Route } from './route.js';
import { isAddress, renderHistory, searchReference } from './search.js';
import { renderTransaction, renderTransactionList } from './transactions.js';

const MAX_NETWORK_FILE_SIZE = 1 << 20;
const NETWORK_STORAGE_KEY = 'nuvola-explorer-network';

const fileInput = findElement('network-file') as HTMLInputElement;
const referenceInput = findElement('reference') as HTMLInputElement;
const submitButton = findElement('submit') as HTMLButtonElement;

let client: NuvolaClient | undefined;
let controller = new AbortController();

function renderStatus(className: '' | 'verified' | 'error', textContent: string): void {
  Object.assign(findElement('status'), { className, textContent });
}

/** Cancels the previous action, clears its results and runs `action`. */
function startAction(action: (signal: AbortSignal) => Promise<void>): void {
  controller.abort();
  const { signal } = (controller = new AbortController());
  for (const section of document.querySelectorAll('section')) section.hidden = true;
  renderStatus('', '');
  action(signal).catch((error: unknown) => {
    if (!signal.aborted) renderStatus('error', describeError(error));
  });
}

function unloadNetwork(): void {
  client?.close();
  client = undefined;
  submitButton.disabled = true;
  findElement('network-summary').textContent = 'No network is loaded.';
  accessStorage((storage) => storage.removeItem(NETWORK_STORAGE_KEY));
}

/** Returns undefined if the browser refuses storage. The user then chooses the file again after a reload. */
function accessStorage<T>(access: (storage: Storage) => T): T | undefined {
  try {
    return access(localStorage);
  } catch {
    return undefined;
  }
}

function loadNetwork(text: string): void {
  client = new NuvolaClient(text);
  accessStorage((storage) => storage.setItem(NETWORK_STORAGE_KEY, text));
  const { id, entryUrls } = client.network;
  findElement('network-summary').textContent = `Network ${encodeHex(id).slice(0, 18)}… with ${formatCount(entryUrls.length, 'entry node')}`;
  submitButton.disabled = false;
}

/** Shows the requests of `fetchPiece` while it runs. Afterwards the URL names the block that it has returned. */
async function traceFetch<T extends Piece>(
  signal: AbortSignal, fetchPiece: (options: FetchOptions) => Promise<T>,
): Promise<T> {
  renderStatus('', 'Fetching…');
  const startTime = performance.now();
  const renderTrace = createTraceRenderer();
  const onTrace = (event: TraceEvent): void => {
    if (!signal.aborted) renderTrace(event);
  };
  const piece = await fetchPiece({ signal, onTrace });
  signal.throwIfAborted();
  const name = piece.item ? `Transaction ${piece.item.index} of block` : 'Block';
  renderStatus('verified', `${name} ${piece.number} verified in ${Math.round(performance.now() - startTime)} ms`);
  history.replaceState(null, '', formatRoute(createRoute(piece, piece.item?.index)));
  return piece;
}

async function exploreBlock(mesh: NuvolaClient, route: Route, signal: AbortSignal): Promise<void> {
  const piece = await traceFetch(signal, (options) => searchReference(mesh, route.reference, options));
  if (piece.item) return renderTransaction({ ...piece, item: piece.item }, signal);
  renderBlock(piece);
  renderCopyStatus('Asking the closest nodes…');
  await Promise.all([
    renderTransactionList(piece, signal),
    mesh.listCopies(piece.hash, { signal }).then(renderCopies, (error: unknown) => {
      if (!signal.aborted) renderCopyStatus(describeError(error));
    }),
  ]);
}

/** Shows what the page's URL selects. */
async function exploreRoute(signal: AbortSignal): Promise<void> {
  const route = parseRoute(location.hash);
  const mesh = client;
  if (!route) return;
  const { reference, index } = route;
  referenceInput.value = reference;
  if (!mesh) {
    renderStatus('', 'Choose the network file to open this link.');
  } else if (isAddress(reference)) {
    renderStatus('', 'Fetching…');
    renderStatus('verified', await renderHistory(mesh, reference, signal));
  } else if (index === undefined) {
    await exploreBlock(mesh, route, signal);
  } else {
    const piece = await traceFetch(signal, (options) => mesh.fetchItem(reference, index, options));
    await renderTransaction(piece, signal);
  }
}

fileInput.addEventListener('change', () => {
  const file = fileInput.files?.[0];
  if (!file) return;
  startAction(async (signal) => {
    unloadNetwork();
    if (file.size > MAX_NETWORK_FILE_SIZE) throw new Error(`${file.name} has ${file.size} bytes, but a network file has at most ${MAX_NETWORK_FILE_SIZE}`);
    loadNetwork(await file.text());
    await exploreRoute(signal);
  });
});

findElement('query').addEventListener('submit', (event) => {
  event.preventDefault();
  const fragment = formatRoute({ reference: referenceInput.value });
  if (fragment !== location.hash) history.pushState(null, '', fragment);
  startAction(exploreRoute);
});

addEventListener('hashchange', () => {
  scrollTo(0, 0);
  startAction(exploreRoute);
});

startAction(async (signal) => {
  const text = accessStorage((storage) => storage.getItem(NETWORK_STORAGE_KEY));
  if (text) loadNetwork(text);
  await exploreRoute(signal);
});
