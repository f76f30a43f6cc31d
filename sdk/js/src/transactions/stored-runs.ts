// Finds the stored runs of a range, as client/stored_runs.go does.
import { OutsideIndexError, UnavailableError } from '../errors.js';
import type { RunRoot } from '../verify/bucket.js';
import type { Checkpoint } from '../verify/checkpoint.js';
import { type BucketReader, ReplacedError, type ScopedOptions } from './buckets.js';
import {
  findUnlisted, formatRange, intersectRanges, isEmpty, LEVEL_STEP, MAX_STORED_LEVEL, MIN_STORED_LEVEL, planReads,
  type Range, type ReadPlan, selectRuns,
} from './read-plan.js';
import { buildListQuery } from './stored-queries.js';

/** Bounds the request for larger runs than those that already cover a range. */
const OPTIONAL_LIST_TIMEOUT_MS = 1500;

/** The plan is valid even with `listError`, which explains a gap that nodes have not confirmed. */
export type ListedPlan = ReadPlan<RunRoot> & { listError?: UnavailableError };

/** `gaps` are in order. */
export function throwIfGaps(gaps: Range[]): void {
  const newest = gaps.at(-1);
  if (newest) throw new OutsideIndexError(`no run covers blocks ${formatRange(newest)}`);
}

/** The state of the index when a query starts. All reads of the query use its signers. */
export class IndexView {
  readonly checkpoint: Checkpoint;
  /** The oldest block that has a run of its own. */
  readonly recentStart: number;

  constructor(readonly reader: BucketReader) {
    this.checkpoint = reader.getCheckpoint();
    this.recentStart = reader.getRecentStart();
  }

  /** Starts the query again if the signers of the view are no longer current. */
  checkSigners(): void {
    if (this.reader.getCheckpoint().signerGeneration !== this.checkpoint.signerGeneration) throw new ReplacedError();
  }

  /** Covers `blocks` with the largest available runs. */
  async planReads(blocks: Range, options: ScopedOptions): Promise<ListedPlan> {
    const { reader, checkpoint: { signerGeneration, size } } = this;
    const getCached = (): RunRoot[] => (reader.roots.signerGeneration === signerGeneration ? reader.roots.list : []);
    const roots = [...getCached()];
    const unlisted = findUnlisted(roots, blocks, reader.requireIndex(), size);
    const plan = await this.#listAndPlan(roots, blocks, unlisted, MAX_STORED_LEVEL, options);
    this.checkSigners();
    reader.roots = { signerGeneration, list: selectRuns([...getCached(), ...roots], { first: 0, end: Infinity }) };
    return plan;
  }

  /** Like `planReads`, without the run of `level` that contains `blocks`. */
  async planSmallerReads(level: number, blocks: Range, options: ScopedOptions): Promise<ListedPlan> {
    if (level === MIN_STORED_LEVEL) return planReads([], blocks, this.recentStart);
    return this.#listAndPlan([], blocks, blocks, level - LEVEL_STEP, options);
  }

  /**
   * First adds the runs of `unlisted` to `roots`. A reply has only the newest runs and can omit some, so it then asks
   * for each gap, newest first, until that is closed or several nodes have added nothing to it.
   */
  async #listAndPlan(
    roots: RunRoot[], blocks: Range, unlisted: Range, maxLevel: number, options: ScopedOptions,
  ): Promise<ListedPlan> {
    const listRuns = (range: Range, isOptional: boolean): Promise<RunRoot[] | null | UnavailableError> => (
      this.reader.source.runQuery((context) => buildListQuery(
        isOptional ? { ...context, timeoutMs: OPTIONAL_LIST_TIMEOUT_MS } : context, range, maxLevel, isOptional,
      ), options).catch((error: unknown) => {
        if (error instanceof UnavailableError) return error;
        throw error;
      })
    );
    const first = isEmpty(unlisted) ? null : await listRuns(unlisted, true);
    if (Array.isArray(first)) roots.push(...first);
    for (let remaining = unlisted; ; ) {
      const plan = planReads(roots, blocks, this.recentStart);
      const newestGap = plan.gaps.map((gap) => intersectRanges(gap, remaining)).findLast((gap) => !isEmpty(gap));
      if (!newestGap) return plan;
      const listed = await listRuns(newestGap, false);
      if (listed instanceof UnavailableError) return { ...plan, listError: listed };
      if (listed) roots.push(...listed);
      else remaining = { ...remaining, end: newestGap.first };
    }
  }
}
