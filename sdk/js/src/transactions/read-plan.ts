// Covers a range of blocks with runs, as index/read_plan.go does. Both run index/testdata/read_plans.json.

/** A stored run has 256, 4,096 or 65,536 final blocks. Each is the union of 16 runs of the level below. */
export const MIN_STORED_LEVEL = 8;
export const MAX_STORED_LEVEL = 16;
export const LEVEL_STEP = 4;

/** The blocks from `first` up to before `end`. */
export type Range = Record<'first' | 'end', number>;

/** The `2 ** level` blocks from `number`. */
export type RunId = Record<'level' | 'number', number>;

/** Assigns each block of a range to exactly one field. */
export interface ReadPlan<Run> {
  /** Stored runs, oldest first. They can extend beyond the range. */
  runs: Run[];
  /** In no known run, oldest first. */
  gaps: Range[];
  /** Read from their own runs. They end the range, so they are one chain with its last block. */
  blocks: Range;
}

export function isEmpty({ first, end }: Range): boolean {
  return first >= end;
}

export function intersectRanges(a: Range, b: Range): Range {
  return { first: Math.max(a.first, b.first), end: Math.min(a.end, b.end) };
}

export function formatRange({ first, end }: Range): string {
  return `${first} to ${end - 1}`;
}

export function getRunRange({ level, number }: RunId): Range {
  return { first: number, end: number + 2 ** level };
}

/** Returns those of `runs` that have one of `blocks`, and that no other of them contains, oldest first. */
export function selectRuns<Run extends RunId>(runs: Run[], blocks: Range): Run[] {
  let { first } = blocks;
  return [...runs].sort((a, b) => a.number - b.number || b.level - a.level).filter((run) => {
    const range = getRunRange(run);
    if (isEmpty(intersectRanges(range, { first, end: blocks.end }))) return false;
    first = range.end;
    return true;
  });
}

/** Covers `blocks` with the fewest of `runs`, and from `recentStart` on with single blocks where those leave one out. */
export function planReads<Run extends RunId>(runs: Run[], blocks: Range, recentStart: number): ReadPlan<Run> {
  const plan: Omit<ReadPlan<Run>, 'blocks'> = { runs: [], gaps: [] };
  let next = blocks.first;
  /** Reports whether no block before `end` needs its own run. */
  const skipTo = (end: number): boolean => {
    const gap = { first: next, end: Math.min(end, recentStart) };
    if (!isEmpty(gap)) {
      plan.gaps.push(gap);
      next = gap.end;
    }
    return next >= end;
  };
  for (const run of selectRuns(runs, blocks)) {
    if (!skipTo(run.number)) break;
    plan.runs.push(run);
    next = Math.min(getRunRange(run).end, blocks.end);
  }
  skipTo(blocks.end);
  return { ...plan, blocks: { first: next, end: blocks.end } };
}

/** Yields the largest runs of an index that starts at `fromBlock`, on a ledger with `finalCount` final blocks. */
function* iterateStoredRuns(fromBlock: number, finalCount: number): Generator<Range> {
  for (let first = fromBlock - (fromBlock % 2 ** MIN_STORED_LEVEL); first + 2 ** MIN_STORED_LEVEL <= finalCount; ) {
    let level = MAX_STORED_LEVEL;
    while (first % 2 ** level !== 0 || first + 2 ** level > finalCount) level -= LEVEL_STEP;
    yield { first, end: (first += 2 ** level) };
  }
}

/** Returns the least range with all of `blocks` for which a larger stored run than those in `runs` can exist. */
export function findUnlisted(runs: RunId[], blocks: Range, fromBlock: number, finalCount: number): Range {
  const known = runs.map(getRunRange);
  const unlisted = [...iterateStoredRuns(fromBlock, finalCount)]
    .filter((largest) => !known.some(({ first, end }) => first <= largest.first && end >= largest.end))
    .map((largest) => intersectRanges(largest, blocks))
    .filter((needed) => !isEmpty(needed));
  return { first: unlisted[0]?.first ?? 0, end: unlisted.at(-1)?.end ?? 0 };
}
