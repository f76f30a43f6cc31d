// The requests for stored runs, as internal/fetch/indexfetch/entries.go sends them.
import { bytesToHex } from '@noble/hashes/utils.js';

import { assertValid, VerificationError } from '../errors.js';
import { MAX_CONTROL_SIZE, STATUS_NOT_FOUND, STATUS_OK } from '../mesh/connection.js';
import type { Query } from '../mesh/operation.js';
import { MIN_WITNESS_COUNT } from '../mesh/verdict.js';
import type { Anchor } from '../verify/anchor.js';
import { decodeRunRoot, type RunRoot } from '../verify/bucket.js';
import { decodeReply } from '../verify/reply.js';
import { parseItem, readList, readString } from '../verify/rlp.js';
import { type BucketRequest, checkStoredBucket, encodePrefix, type StoredBucket } from '../verify/stored-bucket.js';
import { runInSlices, type Task } from '../verify/task.js';
import { formatRange, getRunRange, LEVEL_STEP, MIN_STORED_LEVEL, type Range, selectRuns } from './read-plan.js';

const MAX_ROOT_COUNT = 32;

/** What the queries of one client share. */
export type QueryContext = Pick<Query<unknown>, 'leases' | 'timeoutMs' | 'onTrace'> & {
  anchor: Anchor;
  entryCount: number;
};

type Subject = Pick<Query<unknown>, 'description' | 'path'> & { emptyStatus: number };

/**
 * `verifyPayload` takes that of each response with status 200, and returns undefined if it has no result. The query
 * gives null once several nodes have answered so, or with `emptyStatus`.
 */
function buildQuery<T>(
  { leases, timeoutMs, onTrace, entryCount }: QueryContext, { description, path, emptyStatus }: Subject,
  verifyPayload: (payload: Uint8Array) => Promise<T | undefined>,
): Query<T | null> {
  const witnessCount = Math.min(MIN_WITNESS_COUNT, Math.floor(entryCount / 2) + 1);
  const witnessUrls = new Set<string>();
  let result: T | undefined;
  return {
    description, path, leases, timeoutMs, onTrace, witnessCount, initialWidth: 1, sizeLimit: MAX_CONTROL_SIZE,
    acceptResponse: async (url, { status, body }, _, observer) => {
      const { leaseVersion, payload } = decodeReply(await body.peekBytes());
      await observer.followClaim(leaseVersion);
      const verified = status === STATUS_OK ? await verifyPayload(payload) : undefined;
      result ??= verified;
      if (status === emptyStatus) witnessUrls.add(url);
    },
    decideResult: () => result ?? (witnessUrls.size >= witnessCount ? null : undefined),
  };
}

function* verifyRoots({ checkRunRoot }: Anchor, payload: Uint8Array, maxLevel: number): Task<RunRoot[]> {
  const roots: RunRoot[] = [];
  for (const element of readList(parseItem(payload), MAX_ROOT_COUNT)) {
    const root = decodeRunRoot(readString(element), maxLevel);
    assertValid(root.level >= MIN_STORED_LEVEL && root.level % LEVEL_STEP === 0, `run level is ${root.level}`);
    assertValid(checkRunRoot !== undefined, 'the anchor trusts no signer');
    checkRunRoot(root);
    roots.push(root);
    yield;
  }
  return roots;
}

/** Gives verified runs with one of `blocks`, or null if several nodes know none. With `acceptsEmpty`, one suffices. */
export function buildListQuery(
  context: QueryContext, blocks: Range, maxLevel: number, acceptsEmpty: boolean,
): Query<RunRoot[] | null> {
  const description = `runs of blocks ${formatRange(blocks)}`;
  const path = `/v1/runs/${blocks.first}/${blocks.end}/${maxLevel}`;
  return buildQuery(context, { description, path, emptyStatus: STATUS_OK }, async (payload) => {
    const roots = selectRuns(await runInSlices(verifyRoots(context.anchor, payload, maxLevel)), blocks);
    return roots.length > 0 || acceptsEmpty ? roots : undefined;
  });
}

/** It has the trie root, so no change of signers affects the bucket of a path. */
export function formatBucketPath({ level, number, trieRoot }: RunRoot, { page, prefix }: BucketRequest): string {
  const fields = [trieRoot, encodePrefix(page), encodePrefix(prefix)].map(bytesToHex);
  return `/v1/page/${level}/${number}/${fields.join('/')}`;
}

/** Gives null if several nodes have found no holder of the page. */
export function buildBucketQuery(
  context: QueryContext, root: RunRoot, request: BucketRequest,
): Query<StoredBucket | null> {
  const description = `index of blocks ${formatRange(getRunRange(root))}`;
  const subject = { description, path: formatBucketPath(root, request), emptyStatus: STATUS_NOT_FOUND };
  return buildQuery(context, subject, (proof) => (
    runInSlices(checkStoredBucket(root, request, proof)).catch((error: unknown) => {
      throw error instanceof VerificationError ? Object.assign(error, { isForged: true }) : error;
    })
  ));
}
