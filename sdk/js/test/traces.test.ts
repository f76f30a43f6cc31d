// Replays the Go client's event traces of fetches from entry nodes. Its timers differ, so only the outcome is
// compared, and that it rests on all events.
import assert from 'node:assert/strict';
import { readdirSync } from 'node:fs';
import type { RequestListener } from 'node:http';
import { join } from 'node:path';
import { test } from 'node:test';
import { scheduler } from 'node:timers/promises';

import { PACKAGE_DIRECTORY, readJson, waitUntil } from './fixtures.js';
import { computeBlockHash, createClient, createGateway } from './gateways.js';

const TRACE_DIRECTORY = join(PACKAGE_DIRECTORY, '../../internal/fetch/control/testdata');
const ENTRY_COUNT = 8;

/** The README of `TRACE_DIRECTORY` documents the format. */
interface Reply {
  at_ms: number;
  peer?: string;
  lease_version?: number;
  checkpoint?: { final: number; pending?: number; unconfirmed?: number; age_ms?: number; fork?: number };
  block?: number;
}

interface Trace {
  request: string;
  routes: string[];
  events: Reply[];
  expected: string[];
}

/** Holds its requests until an event of the trace lets it answer them. */
class EntryNode {
  #answer: { gateway: RequestListener; hasPiece: boolean } | undefined;
  #held: Parameters<RequestListener>[] = [];

  readonly serveRequest: RequestListener = (request, response) => {
    const isPiece = request.url?.startsWith('/v1/header/');
    if (this.#answer && (this.#answer.hasPiece || !isPiece)) this.#answer.gateway(request, response);
    else this.#held.push([request, response]);
  };

  isAskedForPiece(): boolean {
    return this.#held.some(([{ url }]) => url?.startsWith('/v1/header/'));
  }

  applyReply({ lease_version: leaseVersion, checkpoint, block }: Reply): void {
    const { final = 1, pending = 0, unconfirmed = 0, age_ms: ageMs = 0, fork } = checkpoint ?? {};
    const gateway = createGateway({
      count: 1, final, pending, unconfirmed, age_ms: ageMs, fork_number: fork ? final : undefined,
      is_earlier_release: leaseVersion === 0, successor: leaseVersion === 2 ? 3 : undefined,
    });
    // A reply without a checkpoint only claims a lease, which the request for it then brings.
    this.#answer = { gateway, hasPiece: block !== undefined };
    for (const [request, response] of this.#held.splice(0)) this.serveRequest(request, response);
  }
}

const traces = readdirSync(TRACE_DIRECTORY).filter((name) => name.endsWith('.json'))
  .map((name) => ({ name, ...readJson(TRACE_DIRECTORY, name) as Trace }))
  .filter(({ routes }) => routes.join() === 'entries');
assert.ok(traces.length >= 3);

for (const { name, request, events, expected } of traces) {
  test(`trace of the Go client: ${name}`, async (t) => {
    const nodes = Array.from({ length: ENTRY_COUNT }, () => new EntryNode());
    const client = await createClient(nodes.map(({ serveRequest }) => serveRequest));
    t.after(() => client.close());
    let hasFinished = false;
    const fetching = client.fetchPiece('header', request).finally(() => (hasFinished = true));
    await waitUntil(() => nodes.some((node) => node.isAskedForPiece()));
    nodes.sort((a, b) => Number(b.isAskedForPiece()) - Number(a.isAskedForPiece()));
    let previousTime = 0;
    for (const reply of events) {
      await scheduler.wait(reply.at_ms - previousTime);
      previousTime = reply.at_ms;
      assert.ok(!hasFinished, `the fetch has finished before the event at ${reply.at_ms} ms`);
      nodes[Number(reply.peer?.replace('entry-', '')) - 1]?.applyReply(reply);
    }
    const { number, hash } = await fetching;
    const outcome = `finish block ${number} of fork ${Number(hash !== computeBlockHash(number))}`;
    assert.equal(outcome, expected.at(-1)?.replace(/^\d+ /, ''));
  });
}
