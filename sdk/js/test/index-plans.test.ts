// Runs the vectors of index/testdata, as the Go tests do.
import assert from 'node:assert/strict';
import { test } from 'node:test';

import type { Hex } from '../src/bytes.js';
import { selectIndexedAddresses } from '../src/provider/indexed-logs.js';
import { findUnlisted, planReads, type Range } from '../src/transactions/read-plan.js';
import { PACKAGE_DIRECTORY, readJson } from './fixtures.js';

function readVectors<T>(fileName: string): [string, T][] {
  return Object.entries(readJson(PACKAGE_DIRECTORY, `../../index/testdata/${fileName}`) as Record<string, T>);
}

test('the indexed addresses of log filters', () => {
  interface Vector { address: Hex[]; topics: Hex[][]; indexed: Hex[] }
  for (const [name, { address, topics, indexed }] of readVectors<Vector>('log_filters.json')) {
    assert.deepEqual(selectIndexedAddresses(address, topics) ?? [], indexed, name);
  }
});

test('the plans of reads', () => {
  type Pair = [number, number];
  type Vector = Record<'known' | 'runs' | 'gaps', Pair[]> & Record<'range' | 'blocks' | 'unlisted', Pair>
    & Record<'recent_start' | 'from_block' | 'final_count', number>;
  const formatRange = ({ first, end }: Range): Pair => [first, end];
  for (const [name, vector] of readVectors<Vector>('read_plans.json')) {
    const known = vector.known.map(([level, number]) => ({ level, number }));
    const range = { first: vector.range[0], end: vector.range[1] };
    const { runs, gaps, blocks } = planReads(known, range, vector.recent_start);
    assert.deepEqual({
      ...vector,
      runs: runs.map(({ level, number }) => [level, number]),
      gaps: gaps.map(formatRange),
      blocks: formatRange(blocks),
      unlisted: formatRange(findUnlisted(known, range, vector.from_block, vector.final_count)),
    }, vector, name);
  }
});
