// Scripts of the state machine, in virtual time.
import assert from 'node:assert/strict';
import { test } from 'node:test';

import type { Attempt } from '../src/mesh/attempt.js';
import type { Transport } from '../src/mesh/connection.js';
import type { Action, Event, Failure } from '../src/mesh/events.js';
import { FetchClock } from '../src/mesh/fetch-clock.js';
import { Peer } from '../src/mesh/peer.js';
import { PeerTable } from '../src/mesh/peer-table.js';
import { type QueryLimits, QueryState } from '../src/mesh/query-state.js';
import { Scheduler } from '../src/mesh/scheduler.js';

const PAYLOAD_LIMITS = { timeoutMs: 10_000, initialWidth: 1, witnessCount: 3, hasPayload: true };

/** Runs one query at a time, and logs the actions. Peers whose name starts with `entry` use HTTP. */
class Script {
  readonly log: string[] = [];
  readonly #peers = new Map<string, Peer>();
  readonly #sessions: Set<Peer>;
  readonly #scheduler: Scheduler;
  #query!: QueryState;
  #now = 0;

  constructor(roundTripsMs: Record<string, number>, private readonly limits: QueryLimits = PAYLOAD_LIMITS) {
    for (const [url, roundTripMs] of Object.entries(roundTripsMs)) {
      const transport: Transport = url.startsWith('entry') ? 'http' : 'webtransport';
      const peer = new Peer({ url, transport, sendRequest: () => assert.fail('the scheduler has done I/O') });
      this.#peers.set(url, Object.assign(peer, { roundTripMs, lastReceiveTime: -10_000 }));
    }
    const listPeers = (transport: Transport): Peer[] =>
      [...this.#peers.values()].filter(({ connection }) => connection.transport === transport);
    this.#sessions = new Set(listPeers('webtransport'));
    const table = new PeerTable(listPeers('http'), this.#sessions, true);
    this.#scheduler = new Scheduler(table, () => 0);
    this.#startQuery();
  }

  /** Ends the query, and starts another at `time` with an empty log. */
  startNextQuery(time: number): this {
    this.#scheduler.step(this.#now, { type: 'ended', query: this.#query, outcome: 'result' });
    this.#now = time;
    this.log.length = 0;
    return this.#startQuery();
  }

  /** Fires the timers up to `time`. */
  advanceTo(time: number): this {
    for (let wakeTime; (wakeTime = this.#query.findWakeTime(this.#now)) <= time; ) {
      this.#now = wakeTime;
      this.#applyEvent();
    }
    this.#now = time;
    return this;
  }

  answerProbes(...urls: string[]): this {
    for (const url of urls) this.#applyEvent({ type: 'probeAnswered', peer: this.#peers.get(url) ?? assert.fail() });
    return this;
  }

  answer(...urls: string[]): this {
    for (const url of urls) {
      this.#applyEvent({ type: 'answered', query: this.#query, attempt: this.#getAttempt(url), status: 200 });
    }
    return this;
  }

  /** Adds a session that has just answered its first probe. */
  openSession(url: string, roundTripMs: number): this {
    const peer = new Peer({ url, transport: 'webtransport', sendRequest: () => assert.fail('the scheduler has done I/O') });
    this.#sessions.add(Object.assign(peer, { roundTripMs, lastReceiveTime: this.#now }));
    return this.#applyEvent();
  }

  /** Delivers the first `byteCount` bytes of a response, which include its manifest. */
  startResponse(url: string, byteCount: number, replySize: number): this {
    const [query, attempt] = [this.#query, this.#getAttempt(url)];
    return this.#applyEvent({ type: 'received', query, attempt, byteCount, firstIndex: 0 })
      .#applyEvent({ type: 'verified', query, attempt, replySize });
  }

  refer(url: string): this {
    return this.#applyEvent({ type: 'referred', query: this.#query, attempt: this.#getAttempt(url) });
  }

  fail(url: string, failure: Failure): this {
    return this.#applyEvent({ type: 'failed', query: this.#query, attempt: this.#getAttempt(url), failure });
  }

  #startQuery(): this {
    this.#query = new QueryState(this.#scheduler, this.limits, new FetchClock(this.#now), this.#now);
    return this.#applyEvent({ type: 'started', query: this.#query });
  }

  #getAttempt(url: string): Attempt {
    return [...this.#query.attempts.values()].find(({ peer }) => peer.connection.url === url) ?? assert.fail(url);
  }

  #applyEvent(event?: Event): this {
    const actions = event ? this.#scheduler.step(this.#now, event) : [];
    actions.push(...this.#scheduler.step(this.#now, { type: 'woken', query: this.#query }));
    this.log.push(...actions.map((action) => `${Math.round(this.#now)} ${formatAction(action)}`));
    return this;
  }
}

function formatAction(action: Action): string {
  switch (action.type) {
    case 'sendRequest':
      return `ask ${action.attempt.peer.connection.url}${action.acceptsReferral ? ' or its holders' : ''}`;
    case 'closeRequest':
      return `${action.outcome} ${action.attempt.peer.connection.url}`;
    case 'countRejection':
      return action.type;
    default:
      return `${action.type} ${action.peer.connection.url}`;
  }
}

const NEAR_SESSIONS = { a: 40, b: 42, c: 44 };
const FIRST_ACTIONS = ['0 ask a or its holders', '0 sendProbe a', '0 sendProbe b', '0 sendProbe c'];

test('a live peer replaces a dead one after 1.25 round trips and the margin, and may still refer', () => {
  const { log } = new Script(NEAR_SESSIONS).advanceTo(44).answerProbes('c').advanceTo(300);
  assert.deepEqual(log, [...FIRST_ACTIONS, '80 ask c or its holders']);
});

test('the hedge of silent holders is a relay', () => {
  const { log } = new Script(NEAR_SESSIONS).advanceTo(44).answerProbes('a', 'b')
    .advanceTo(80).refer('a').advanceTo(600);
  assert.deepEqual(log, [...FIRST_ACTIONS, '480 ask b']);
});

test('a gateway whose holders were silent keeps its rank, and relays for 30 s', () => {
  const askAgain = (time: number): string | undefined => new Script(NEAR_SESSIONS)
    .advanceTo(44).answerProbes('a', 'b', 'c').refer('a').advanceTo(600).startNextQuery(time).log[0];
  assert.equal(askAgain(1000), '1000 ask a');
  assert.equal(askAgain(31_000), '31000 ask a or its holders');
});

test('a forgery bans its sender, unless a holder or a cache may be the source', () => {
  const failAfterReferral = (isIndirect: boolean): string[] => new Script(NEAR_SESSIONS)
    .advanceTo(44).answerProbes('a', 'b').refer('a').fail('a', { kind: 'forged', isIndirect })
    .log.slice(FIRST_ACTIONS.length);
  assert.deepEqual(failAfterReferral(true), ['44 countRejection', '44 rejected a', '44 ask a']);
  assert.deepEqual(failAfterReferral(false), ['44 countRejection', '44 dropPeer a', '44 rejected a', '44 ask b']);
});

test('a near entry node precedes a far session, and neither refers', () => {
  assert.equal(new Script({ far: 240, entry: 40 }).log[0], '0 ask entry');
  assert.equal(new Script({ far: 240, entry: 200 }).log[0], '0 ask far');
});

test('a near session takes over a response of a far entry node that has most of its slow start ahead', () => {
  const listTakeover = (entryMs: number, receivedSize: number, replySize: number): string[] => new Script({ entry: entryMs })
    .advanceTo(entryMs).startResponse('entry', receivedSize, replySize).openSession('near', 45).log.slice(2);
  assert.deepEqual(listTakeover(230, 12_000, 500_000), ['230 canceled entry', '230 ask near or its holders']);
  assert.equal(new Script({ entry: 230 }).advanceTo(100).openSession('near', 45).log.at(-1), '100 ask near or its holders');
  assert.deepEqual(listTakeover(110, 12_000, 500_000), []);
  assert.deepEqual(listTakeover(230, 12_000, 60_000), []);
  assert.deepEqual(listTakeover(230, 200_000, 500_000), []);
});

test('a query that has returned to a far entry node stays there', () => {
  const script = new Script({ entry: 230 }).advanceTo(230).startResponse('entry', 12_000, 500_000).answerProbes('entry')
    .openSession('first', 45).fail('first', { kind: 'error' }).startResponse('entry', 12_000, 500_000).openSession('second', 45);
  assert.deepEqual(script.log.slice(4), ['230 failed first', '230 ask entry']);
});

test('peers that withhold get 3 paid hedges, and then one request for each backoff', () => {
  const peers = Object.fromEntries(Array.from({ length: 12 }, (_, index) => [`entry-${index}`, 40]));
  const script = new Script(peers).advanceTo(40).answerProbes(...Object.keys(peers)).advanceTo(9000);
  const askTimes = script.log.filter((line) => line.includes('ask')).map((line) => parseInt(line));
  assert.deepEqual(askTimes, [0, 440, 880, 880, 2120, 3720, 5720, 7720]);
});

test('a silent witness is replaced by three peers at once, and silent peers cost at most 9 tokens', () => {
  const entries = Object.fromEntries(Array.from({ length: 16 }, (_, index) => [`entry-${index}`, 50 + index]));
  const limits = { timeoutMs: 10_000, initialWidth: 3, witnessCount: 3, startsNoLookup: true };
  const script = new Script({ ...NEAR_SESSIONS, ...entries }, limits).advanceTo(44).answerProbes('b', 'c');
  const listAskTimes = (): number[] => script.log.filter((line) => line.includes('ask')).map((line) => parseInt(line));
  script.answer('b', 'c').advanceTo(100);
  assert.deepEqual(listAskTimes(), [0, 0, 0, 80, 80, 80]);
  script.advanceTo(1000);
  assert.equal(listAskTimes().length, 3 + 1 + 9); // A prompt answer earns one free request.
});
