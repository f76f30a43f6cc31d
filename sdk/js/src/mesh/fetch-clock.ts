/** The time without progress that the fetch of one block passes on to the next, in a search for the latest block. */
export interface Stall {
  durationMs: number;
}

/** The progress that all queries of one fetch share, so that none of them restarts the timeout. Times are values of `performance.now()`. */
export class FetchClock {
  /** When the timeout last restarted. */
  progressTime: number;
  /** When a query that this fetch can wait behind last finished. */
  queueTime = -Infinity;
  /** By the index of the first segment: the size of a response when it last restarted the timeout. */
  readonly progressSizes = new Map<number, number>();

  constructor(readonly startTime: number) {
    this.progressTime = startTime;
  }
}
