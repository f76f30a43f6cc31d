import type { CopyReport } from '../src/index.js';
import { createElement, findElement, formatCount, positionElement } from './dom.js';

/** The map uses the first 32 bits of each ID. */
const SPACE_SIZE = 2 ** 32;
/** Adjacent nodes alternate between rows, so that they do not overlap. */
const ROW_COUNT = 4;
const LEGEND = { content: "block's ID", 'node held': 'holds a copy', 'node absent': 'no copy', 'node unreachable': 'no answer' };

function getPosition(id: string): number {
  return Number(id.slice(0, 10));
}

function createFigure(caption: string, { contentId, copies }: CopyReport, first: number, last: number, ...background: HTMLElement[]): HTMLElement {
  const getFraction = (id: string): number => (getPosition(id) - first) / (last - first);
  const markers = copies.toSorted((a, b) => getPosition(a.nodeId) - getPosition(b.nodeId)).map(({ nodeId, address, state }, index) => {
    const marker = Object.assign(createElement('span', `node ${state}`), { title: `${address}: ${state}\n${nodeId}` });
    return positionElement(marker, { left: getFraction(nodeId), top: (1 + (index % ROW_COUNT)) / (1 + ROW_COUNT) });
  });
  const target = positionElement(createElement('span', 'content'), { left: getFraction(contentId) });
  const labels = [first, last].map((position) => createElement('span', '', `0x${position.toString(16).padStart(8, '0')}…`));
  return createElement('figure', '', createElement('figcaption', '', caption), createElement('div', 'axis', ...background, target, ...markers), createElement('div', 'scale', ...labels));
}

export function renderCopyStatus(text: string): void {
  findElement('copy-summary').textContent = text;
  findElement('copy-map').replaceChildren();
  findElement('copies').hidden = false;
}

export function renderCopies(report: CopyReport): void {
  const holders = report.copies.filter(({ state }) => state === 'held');
  const positions = [report.contentId, ...holders.map(({ nodeId }) => nodeId)].map(getPosition);
  const margin = Math.ceil((Math.max(...positions) - Math.min(...positions) + 1) / 20);
  const first = Math.max(Math.min(...positions) - margin, 0);
  const last = Math.min(Math.max(...positions) + margin, SPACE_SIZE - 1);
  const range = positionElement(createElement('span', 'range'), { left: first / SPACE_SIZE, width: (last - first) / SPACE_SIZE });
  renderCopyStatus(
    `${formatCount(holders.length, 'copy', 'copies')} among the ${formatCount(report.copies.length, 'node')} closest to the block's ID by XOR distance. ` +
      `${new URL(report.reporterUrl).host} reports this; it is not verified.`,
  );
  findElement('copy-map').append(
    createFigure('The whole ID space', report, 0, SPACE_SIZE - 1, range),
    createFigure('The shaded range', { ...report, copies: report.copies.filter(({ nodeId }) => getPosition(nodeId) >= first && getPosition(nodeId) <= last) }, first, last),
    createElement('ul', 'legend', ...Object.entries(LEGEND).map(([className, text]) => createElement('li', '', createElement('span', className), text))),
  );
}
