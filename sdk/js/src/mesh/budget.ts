// Bounds hedges and retries, by the rule and the constants of the Go package retry, which gives their reasons.

/** A gateway answers with a whole lookup, so a request costs as much as asking this many nodes. */
const REQUEST_TOKENS = 3;
const MAX_FETCH_TOKENS = 9;
const SUCCESS_TOKENS = 4;
const CAPACITY = 8 * MAX_FETCH_TOKENS;
const MAX_BACKOFF_MS = 2000;

/** The tokens of one client. Only successes refill them. */
export class Budget {
  tokenCount = CAPACITY;

  /** `drawRandom` spreads the backoffs. */
  constructor(readonly drawRandom: () => number = Math.random) {}

  recordSuccess(): void {
    this.tokenCount = Math.min(this.tokenCount + SUCCESS_TOKENS, CAPACITY);
  }
}

/** The requests that one fetch may still send. */
export class Allowance {
  backoffEndTime = Infinity;
  #spentCount = 0;
  #backoffMs = 0;

  /** The fetch needs `neededCount` answers, whose first requests cost no tokens. `freeCount` such requests remain. */
  constructor(private readonly budget: Budget, public neededCount: number, public freeCount = neededCount) {}

  requireAnswers(count: number, minFreeCount: number): void {
    this.freeCount = Math.max(this.freeCount + Math.max(count - this.neededCount, 0), minFreeCount);
    this.neededCount = Math.max(this.neededCount, count);
  }

  takeRequest(startsNoLookup = false): boolean {
    const price = startsNoLookup ? 1 : REQUEST_TOKENS;
    const cost = this.freeCount > 0 ? 0 : price;
    if (cost > Math.min(this.budget.tokenCount, MAX_FETCH_TOKENS - this.#spentCount)) return false;
    this.freeCount = Math.max(this.freeCount - 1, 0);
    this.budget.tokenCount -= cost;
    this.#spentCount += cost;
    return true;
  }

  /** The first backoff lasts 1 to 2 times `replyTimeoutMs`, and the longest 1.5 to 2 s. A running one continues. */
  startBackoff(replyTimeoutMs: number, now: number): void {
    if (this.backoffEndTime < Infinity) return;
    this.#backoffMs = Math.min(2 * Math.max(this.#backoffMs, replyTimeoutMs), MAX_BACKOFF_MS);
    this.backoffEndTime = now + this.#backoffMs - this.budget.drawRandom() * Math.min(this.#backoffMs / 2, MAX_BACKOFF_MS / 4);
  }

  /** Reports whether a backoff has just ended, which allows one request without tokens. */
  endBackoff(now: number): boolean {
    if (now < this.backoffEndTime) return false;
    this.backoffEndTime = Infinity;
    this.freeCount ||= 1;
    return true;
  }
}
