// Runs the vectors of index/testdata, as the Go tests do.
import assert from 'node:assert/strict';
import { test } from 'node:test';

import type { Hex } from '../src/bytes.js';
import { selectIndexedAddresses } from '../src/provider/indexed-logs.js';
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
