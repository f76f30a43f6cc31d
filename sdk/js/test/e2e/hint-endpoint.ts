import { json } from 'node:stream/consumers';

import { startServer } from '../fixtures.js';

/** Starts an endpoint that answers `eth_getTransactionByHash` with the result of `findResult`, also to pages. */
export function startHintEndpoint(findResult: (hash: string) => unknown): Promise<string> {
  return startServer((request, response) => {
    response.setHeaders(new Headers({ 'Access-Control-Allow-Origin': '*', 'Access-Control-Allow-Headers': 'Content-Type' }));
    if (request.method !== 'POST') response.end();
    else void json(request).then((call) => response.end(JSON.stringify({ result: findResult((call as { params: [string] }).params[0]) ?? null })));
  });
}
