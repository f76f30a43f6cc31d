import assert from 'node:assert/strict';
import { execFile } from 'node:child_process';
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { promisify } from 'node:util';
import { gzipSync } from 'node:zlib';

import { getReply, getVector, NETWORK, PACKAGE_DIRECTORY, startServer } from './fixtures.js';

const MAX_GZIPPED_SIZE = 100_000;

async function runCommand(directory: string, command: string, ...commandArguments: string[]): Promise<string> {
  return (await promisify(execFile)(command, commandArguments, { cwd: directory })).stdout.trim();
}

test('the tarball type-checks and fetches in a new project, and its bundle has every license and is under 100 kB gzipped', async (t) => {
  const directory = mkdtempSync(join(tmpdir(), 'nuvola-package-'));
  t.after(() => rmSync(directory, { recursive: true }));
  const entryUrl = await startServer((_, response) => response.setHeader('Content-Type', 'application/vnd.nuvola.reply').end(getReply('block by hash')));
  const { reference } = getVector('block by hash');
  writeFileSync(join(directory, 'package.json'), '{"type": "module"}');
  writeFileSync(join(directory, 'main.ts'), `
    import { NuvolaClient, type Piece } from '@nuvola-mesh/client';
    import * as bundle from '@nuvola-mesh/client/bundle';
    for (const Client of [NuvolaClient, bundle.NuvolaClient]) {
      const piece: Piece = await new Client(${JSON.stringify({ ...NETWORK, entry_urls: [entryUrl] })}).fetchPiece('block', '${reference}');
      console.log(piece.hash);
    }`);

  const tarball = await runCommand(PACKAGE_DIRECTORY, 'npm', 'pack', '--silent', '--pack-destination', directory);
  await runCommand(directory, 'npm', 'install', '--prefer-offline', '--no-audit', '--engine-strict', `./${tarball}`);
  await runCommand(directory, join(PACKAGE_DIRECTORY, 'node_modules/.bin/tsc'), '--strict', '--module', 'nodenext', 'main.ts');
  assert.equal(await runCommand(directory, process.execPath, 'main.js'), `${reference}\n${reference}`);

  const bundle = readFileSync(join(directory, 'node_modules/@nuvola-mesh/client/dist/nuvola.min.js'), 'utf8');
  const licensePaths = readdirSync(directory, { recursive: true, encoding: 'utf8' }).filter((path) => /^node_modules\/(@[^/]+\/)?[^/]+\/license$/i.test(path));
  assert.ok(licensePaths.length > 1);
  for (const path of licensePaths) assert.ok(bundle.includes(readFileSync(join(directory, path), 'utf8')), `the bundle lacks the text of ${path}`);

  const size = gzipSync(bundle).length;
  t.diagnostic(`gzipped bundle: ${size} bytes`);
  assert.ok(size < MAX_GZIPPED_SIZE, `the bundle has ${size} bytes gzipped`);
});

test('the lock file names no registry', () => {
  assert.doesNotMatch(readFileSync(join(PACKAGE_DIRECTORY, 'package-lock.json'), 'utf8'), /"resolved"/);
});
