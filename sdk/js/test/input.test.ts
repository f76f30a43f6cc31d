import assert from 'node:assert/strict';
import { test } from 'node:test';

import { InvalidInputError, NuvolaClient, parseNetwork } from '../src/index.js';
import { parseReference } from '../src/key.js';
import { canRefer } from '../src/mesh/directory.js';
import { NETWORK } from './fixtures.js';

const DIGITS = 'ab'.repeat(32);

test('block references are parsed as people type them', () => {
  for (const [reference, expected] of [[7, 7], [7n, 7], ['\ufeff 010\r\n', 10], ['0X1f', 31], ['Latest', 'latest'], [DIGITS.toUpperCase(), `0x${DIGITS}`]] as const) {
    assert.equal(parseReference(reference), expected);
  }
  for (const reference of ['', '0x', -1, 1.5, NaN, 2 ** 53, '1e3', 'pending', '1'.repeat(64), `0x${DIGITS}00`, '1/../../status']) {
    assert.throws(() => parseReference(reference), InvalidInputError, String(reference));
  }
});

test('a network file may have a byte order mark, CRLF and upper case', () => {
  assert.deepEqual(parseNetwork(`\ufeff${JSON.stringify(NETWORK, null, 2).replaceAll('\n', '\r\n').toUpperCase().replace(/NULL|FALSE/g, '0')}`).signerSets, parseNetwork(NETWORK).signerSets);
});

test('an invalid network file or option is refused with the name of the field', () => {
  const set = { threshold: 1, keys: [DIGITS] };
  for (const [fields, message] of [
    [{ version: 2 }, /version is 2/],
    [{ network_id: 'abcd' }, /network_id is "abcd"/],
    [{ signer_sets: [] }, /signer_sets is empty/],
    [{ signer_sets: [{ ...set, threshold: 0 }] }, /threshold is 0/],
    [{ signer_sets: [{ ...set, keys: [DIGITS, DIGITS] }] }, /duplicate/],
    [{ signer_sets: [set, set] }, /signer_sets\[1\].from_size/],
    [{ entry_urls: ['ftp://entry.example'] }, /entry_urls\[0\]/],
    [{ signer_sets: [{ ...set, form_size: 5 }] }, /unknown field "signer_sets\[0\].form_size", expected "signer_sets\[0\].from_size"/],
    [{ chainConfig: {} }, /expected "chain_config"/],
    [{ entry_urls: [] }, /no entry_urls/],
  ] as const) {
    assert.throws(() => new NuvolaClient({ ...NETWORK, ...fields }), { name: 'InvalidInputError', message });
  }
  const network = { ...NETWORK, entry_urls: ['https://entry.example'] };
  assert.throws(() => new NuvolaClient('<html>'), /not JSON/);
  assert.throws(() => new NuvolaClient(network, { timeoutMs: Infinity }), /timeoutMs is Infinity/);
  assert.throws(() => new NuvolaClient(network, { pinnedRoot: { size: 0, root: DIGITS } }), /pinnedRoot.size is 0/);
});

test('a node cannot refer to addresses that are less public than its own', () => {
  const listReferrers = (host: string): string[] => ['127.0.0.1', '10.0.0.1', '10.entry.example'].filter((referrer) => canRefer(`http://${referrer}`, `https://${host}:9000`));
  for (const [referrerCount, hosts] of [
    ['0.0.0.0', '169.254.1.1', '224.0.0.1', '255.255.255.255', '[::]', '[::ffff:7f00:1]', '[fe80::1]', '[ff02::1]'],
    ['127.0.0.1', '0177.0.0.1', '2130706433', '[0:0:0:0:0:0:0:1]'],
    ['10.1.2.3', '172.31.0.1', '192.168.1.1', '100.64.0.1', '[fd00::1]'],
    ['203.0.113.1', '172.32.0.1', '[2001:db8::1]'],
  ].entries()) {
    for (const host of hosts) assert.equal(listReferrers(host).length, referrerCount, host);
  }
});
