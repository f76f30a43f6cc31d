// Times the verification of the mainnet blocks in the public test data, of the
// most expensive forged receipts, and of one trie root against @ethereumjs/mpt.
import { randomBytes } from 'node:crypto';
import { monitorEventLoopDelay } from 'node:perf_hooks';
import { scheduler } from 'node:timers/promises';

import { createMPT } from '@ethereumjs/mpt';
import { RLP } from '@ethereumjs/rlp';

import { formatBlock, formatReceipts } from '../src/decode/block.js';
import { decodeHeader } from '../src/verify/header.js';
import { encodeReceipt, expandReceipt, verifyBody, verifyReceipts } from '../src/verify/ledger.js';
import { parseItem } from '../src/verify/rlp.js';
import { runInSlices, runToEnd, type Task } from '../src/verify/task.js';
import { computeListRoot } from '../src/verify/trie.js';
import { loadMainnetBlocks } from '../test/fixtures.js';

async function printMedian(name: string, task: () => unknown, runCount = 7): Promise<void> {
  const durations: number[] = [];
  while (durations.length < runCount) {
    const startTime = performance.now();
    await task();
    durations.push(performance.now() - startTime);
  }
  console.log(`${name}: ${durations.sort((a, b) => a - b)[runCount >> 1]?.toFixed(1) ?? ''} ms`);
}

async function printLongestPause(name: string, task: Task<unknown>): Promise<void> {
  const delays = monitorEventLoopDelay({ resolution: 1 });
  delays.enable();
  await scheduler.wait(5);
  await runInSlices(task);
  await scheduler.wait(5);
  delays.disable();
  console.log(`${name}, longest pause of the event loop: ${(delays.max / 1e6).toFixed(0)} ms`);
}

for (const block of loadMainnetBlocks()) {
  const header = decodeHeader(block.header);
  const name = `block ${Number(header.number)}`;
  await printMedian(`${name}, body of ${block.body.length} bytes`, () => runToEnd(verifyBody(header, block.body)));
  await printMedian(`${name}, receipts of ${block.receipts.length} bytes`, () => runToEnd(verifyReceipts(header, block.receipts)));
  await printLongestPause(`${name}, receipts`, verifyReceipts(header, block.receipts));
  await printMedian(`${name}, JSON with ${RLP.decode(block.receipts).length} senders`, () => runToEnd(formatBlock(block, true)));
  await printLongestPause(`${name}, JSON of the receipts`, formatReceipts(block));
}

const values = Array.from({ length: 300 }, () => randomBytes(500));
await printMedian('root of 300 values', () => runToEnd(computeListRoot(values, (value) => value)));
await printMedian('root of 300 values, @ethereumjs/mpt', async () => {
  const trie = await createMPT();
  for (const [index, value] of values.entries()) await trie.put(RLP.encode(index), value);
});

const receipt = parseItem(RLP.encode([0, 1, 1, [[new Uint8Array(20), Array<Uint8Array>(100_000).fill(new Uint8Array(32)), '']]]));
await printMedian('100,000 topics, a tenth of the piece size limit', () => runToEnd(expandReceipt(receipt)), 3);
await printLongestPause('100,000 topics', computeListRoot([receipt], (item) => encodeReceipt(item, false)));
