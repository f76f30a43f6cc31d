import { execFileSync } from 'node:child_process';
import { basename, extname } from 'node:path';

import { build } from 'esbuild';
import { type Browser, chromium, type Page } from 'playwright-core';

import type * as sdk from '../../src/index.js';
import { PACKAGE_DIRECTORY, startServer } from '../fixtures.js';

declare global {
  /** The SDK inside a page from `openSdkPage`. */
  const nuvola: typeof sdk;
}

const CONTENT_TYPES: Record<string, string> = { '.js': 'text/javascript', '.css': 'text/css' };

/** Starts the browser that CHROMIUM names, or `chromium` on PATH. */
export function launchChromium(): Promise<Browser> {
  return chromium.launch({
    executablePath: process.env.CHROMIUM ?? execFileSync('sh', ['-c', 'command -v chromium'], { encoding: 'utf8' }).trim(),
    // Playwright turns off background traffic, and this rule keeps any that remains on the machine.
    args: ['--disable-gpu', '--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.*'],
  });
}

/** Serves the explorer at /index.html, the SDK at /sdk.js, each of `modules` at /NAME.js, and an empty page at every other path. */
export async function serveSite(modules: Record<string, string> = {}): Promise<string> {
  const { outputFiles } = await build({
    absWorkingDir: PACKAGE_DIRECTORY,
    entryPoints: { ...modules, sdk: 'src/index.ts', main: 'explorer/main.ts', index: 'explorer/index.html', style: 'explorer/style.css' },
    loader: { '.html': 'copy' }, bundle: true, minify: true, format: 'esm', outdir: 'build', write: false,
  });
  return startServer(({ url = '' }, response) => {
    response.setHeader('Content-Type', CONTENT_TYPES[extname(url)] ?? 'text/html').end(outputFiles.find(({ path }) => basename(path) === basename(url))?.contents);
  });
}

/** Opens a page with its own caches and connections, and loads the SDK as `nuvola`. */
export async function openSdkPage(browser: Browser, siteUrl: string): Promise<Page> {
  const page = await browser.newPage();
  await page.goto(siteUrl);
  await page.evaluate('import("/sdk.js").then((sdk) => { globalThis.nuvola = sdk; })');
  return page;
}
