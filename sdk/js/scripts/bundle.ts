// Builds dist/nuvola.min.js. Sites copy that file alone, so it ends with the license of each package in it.
import { appendFileSync, readdirSync, readFileSync } from 'node:fs';
import { join } from 'node:path';
import { gzipSync } from 'node:zlib';

import { build, type Plugin } from 'esbuild';

const BUNDLE_PATH = 'dist/nuvola.min.js';

function formatNotice(directory: string): string {
  const { name, version } = JSON.parse(readFileSync(join(directory, 'package.json'), 'utf8')) as { name: string; version: string };
  const texts = readdirSync(directory).filter((file) => /^(licen[cs]e|notice)/i.test(file)).map((file) => readFileSync(join(directory, file), 'utf8'));
  if (texts.length === 0) throw new Error(`package ${name} has no license file in ${directory}`);
  return `=== ${name}@${version} (source code: the npm package of this name and version) ===\n\n${texts.join('\n')}`;
}

function replaceOnce(source: string, pattern: RegExp, replace: (match: string) => string): string {
  if (!pattern.test(source)) throw new Error(`the source of zstddec does not match ${pattern.source}`);
  return source.replace(pattern, replace);
}

/** Base64 hides the redundancy of WebAssembly from gzip, so compressing the decoder first saves 8 kB. */
const compressDecoder: Plugin = {
  name: 'compress-decoder',
  setup: (builder) => builder.onLoad({ filter: /zstddec\.mjs$/ }, ({ path }) => {
    const source = replaceOnce(readFileSync(path, 'utf8'), /(?<=const wasm = ")[^"]+/, (encoded) =>
      gzipSync(Buffer.from(encoded, 'base64'), { level: 9 }).toString('base64'));
    const contents = replaceOnce(source, /response\.arrayBuffer\(\)/, () =>
      "new Response(response.body.pipeThrough(new DecompressionStream('gzip'))).arrayBuffer()");
    return { contents };
  }),
};

const { metafile } = await build({
  entryPoints: ['src/index.ts'], outfile: BUNDLE_PATH, bundle: true, minify: true, format: 'esm', metafile: true, logLevel: 'warning',
  plugins: [compressDecoder], legalComments: 'none', // The notices below have the whole licenses.
});
const directories = new Set(Object.keys(metafile.inputs).map((path) => /^.*node_modules\/(@[^/]+\/)?[^/]+/.exec(path)?.[0] ?? '.'));
const notices = [...directories].sort().map(formatNotice).join('\n');
appendFileSync(BUNDLE_PATH, `/*!\n${notices.replaceAll('*/', '* /')}\n*/\n`);
