import { encodeHex } from '../src/bytes.js';
import { describeError } from '../src/errors.js';
import { NuvolaClient, type TraceEvent } from '../src/index.js';
import { renderBlock } from './block.js';
import { renderCopies, renderCopyStatus } from './copies.js';
import { findElement, formatCount } from './dom.js';
import { createTraceRenderer } from './peers.js';

const MAX_NETWORK_FILE_SIZE = 1 << 20;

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

async function loadNetwork(file: File): Promise<void> {
  client?.close();
  submitButton.disabled = true;
  findElement('network-summary').textContent = 'No network is loaded.';
  if (file.size > MAX_NETWORK_FILE_SIZE) throw new Error(`${file.name} has ${file.size} bytes, but a network file has at most ${MAX_NETWORK_FILE_SIZE}`);
  client = new NuvolaClient(await file.text());
  const { id, entryUrls } = client.network;
  findElement('network-summary').textContent = `Network ${encodeHex(id).slice(0, 18)}… with ${formatCount(entryUrls.length, 'entry node')}`;
  submitButton.disabled = false;
}

async function exploreBlock(mesh: NuvolaClient, signal: AbortSignal): Promise<void> {
  renderStatus('', 'Fetching…');
  const startTime = performance.now();
  const renderTrace = createTraceRenderer();
  const onTrace = (event: TraceEvent): void => {
    if (!signal.aborted) renderTrace(event);
  };
  const piece = await mesh.fetchPiece('block', referenceInput.value, { signal, onTrace });
  signal.throwIfAborted();
  renderStatus('verified', `Block ${piece.number} verified in ${Math.round(performance.now() - startTime)} ms`);
  renderBlock(piece);
  renderCopyStatus('Asking the closest nodes…');
  await mesh.listCopies(piece.hash, { signal }).then(renderCopies, (error: unknown) => {
    if (!signal.aborted) renderCopyStatus(describeError(error));
  });
}

fileInput.addEventListener('change', () => {
  const file = fileInput.files?.[0];
  if (file) startAction(() => loadNetwork(file));
});

findElement('query').addEventListener('submit', (event) => {
  event.preventDefault();
  const mesh = client;
  if (mesh) startAction((signal) => exploreBlock(mesh, signal));
});
