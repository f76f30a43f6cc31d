import assert from 'node:assert/strict';
import { test } from 'node:test';
import { expectFailure } from './known-issue.js';

test('an expected failure passes only if its assertion fails', async () => {
  await expectFailure('example', () => assert.fail('the bug shows'));
  await assert.rejects(expectFailure('example', () => undefined), /example did not show/);
  await assert.rejects(expectFailure('example', () => Promise.reject(new TypeError('set-up failed'))), TypeError);
});
