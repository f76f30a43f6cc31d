// Builds dist/nuvola.min.js. Sites copy that file alone, so it ends with the license of each package in it.
import { appendFileSync, readdirSync, readFileSync } from 'node:fs';
import { join } from 'node:path';

import { build } from 'esbuild';

const BUNDLE_PATH = 'dist/nuvola.min.js';

function formatNotice(directory: string): string {
  const { name, version } = JSON.parse(readFileSync(join(directory, 'package.json'), 'utf8')) as { name: string; version: string };
  const texts = readdirSync(directory).filter((file) => /^(licen[cs]e|notice)/i.test(file)).map((file) => readFileSync(join(directory, file), 'utf8'));
  if (texts.length === 0) throw new Error(`package ${name} has no license file in ${directory}`);
  return `=== ${name}@${version} (source code: the npm package of this name and version) ===\n\n${texts.join('\n')}`;
}

const { metafile } = await build({
  entryPoints: ['src/index.ts'], outfile: BUNDLE_PATH, bundle: true, minify: true, format: 'esm', metafile: true, logLevel: 'warning',
});
const directories = new Set(Object.keys(metafile.inputs).map((path) => /^.*node_modules\/(@[^/]+\/)?[^/]+/.exec(path)?.[0] ?? '.'));
const notices = [...directories].sort().map(formatNotice).join('\n');
appendFileSync(BUNDLE_PATH, `/*!\n${notices.replaceAll('*/', '* /')}\n*/\n`);
