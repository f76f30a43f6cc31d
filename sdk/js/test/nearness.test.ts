import assert from 'node:assert/strict';
import { test } from 'node:test';

import { rankReferrals } from '../src/mesh/nearness.js';

for (const [name, listedMs, referrerMs, measuredMs, expected] of [
  ['a near referrer', [25, 90, 180], 40, [40, 105], [25, true]],
  ['a far referrer, on a cellular link', [25, 90, 180], 140, [75, 140], [90, true]],
  ['the nearest referrer, on a weak link', [25, 90, 180], 175, [175, 330], [25, true]],
  ['a client that is far from all its peers', [25, 90, 150, 190], 200, [195, 200], [190, true]],
  ['the same, with no listed node of its region', [25, 90, 150], 200, [195, 200], [150, false]],
  ['the same, with one retransmitted handshake', [25, 105, 165, 225], 253, [252, 253, 253, 253, 383], [225, true]],
] satisfies [string, number[], number, number[], [number, boolean]][]) {
  test(`the nearest referral: ${name}`, () => {
    const [nearest] = rankReferrals(listedMs.map((roundTripMs) => ({ roundTripMs })), referrerMs, measuredMs);
    assert.deepEqual([nearest?.referral.roundTripMs, nearest?.isNear], expected);
  });
}
