import type { TraceEvent } from '../src/index.js';
import { createElement, findElement, positionElement } from './dom.js';

const TRANSPORT_NAMES = { http: 'HTTP', webtransport: 'WebTransport' };

/** One request to one node, with its last event. */
interface Exchange {
  event: TraceEvent;
  startMs: number;
  endMs: number;
}

/** Returns a trace observer that keeps the table of nodes up to date. */
export function createTraceRenderer(): (event: TraceEvent) => void {
  const startTime = performance.now();
  const exchanges: Exchange[] = [];
  return (event) => {
    const endMs = performance.now() - startTime;
    const open = exchanges.find(({ event: { step, url, path } }) => step === 'asked' && url === event.url && path === event.path);
    if (open) Object.assign(open, { event, endMs });
    else exchanges.push({ event, startMs: endMs, endMs });
    findElement('peer-rows').replaceChildren(...exchanges.flatMap((exchange) => createRows(exchange, Math.max(endMs, 1))));
    findElement('peers').hidden = false;
  };
}

function createRows({ event: { step, url, transport, path, detail }, startMs, endMs }: Exchange, totalMs: number): HTMLElement[] {
  const bar = positionElement(createElement('div', `bar ${step}`), { 'margin-left': startMs / totalMs, width: (endMs - startMs) / totalMs });
  const cells = [new URL(url).host, TRANSPORT_NAMES[transport], path.split('/')[2] ?? path, step === 'asked' ? '' : `${Math.round(endMs - startMs)} ms`, bar];
  const row = createElement('tr', '', createElement('td', step, step), ...cells.map((cell) => createElement('td', '', cell)));
  return detail ? [row, createElement('tr', '', Object.assign(createElement('td', 'detail', detail), { colSpan: row.cells.length }))] : [row];
}
