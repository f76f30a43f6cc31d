# Hedging at gateways within a budget

## Problem

The SDK and the Go gateway client judged each fetch alone, and asked another gateway whenever one was late. At a3d598d, in Chromium, against 64 node processes:

- A new page that asked for 30 blocks of 150 kB on `weak` with a 1 s queue lost 73 to 82 of 120, and received 4.2 to 5.6 bytes per verified byte.
- An unknown hash took 10 gateway requests and about 13,400 requests between nodes.
- 600 long polls from one address got 88 refusals, and an ordinary fetch from it was refused too.

## Decision

Extra requests draw on the budget of package `retry`, at 3 tokens each. Requests that load cannot cause are free: those for witnesses, and the one after an invalid
reply or a prompt answer. With only 3 paid requests, a fetch cannot afford a dead peer, so it waits for a probe.

A fetch is deferred by the bytes of fetches that started before it, or within one hedge delay after it. If any bytes counted, steady traffic would hide a withholding gateway forever.
Only a response that is not slow defers hedges, and only new bytes restart timeouts, or two failing fetches would keep each other alive.

## Steps

Chromium, 4 pages per run with 30 blocks each, `weak`, 8 entry nodes, BBR, on a 32-core host with a load of 40 to 80. Each row adds to the last, and none lost a block.

| Step | Requests per page | Finding |
| --- | --- | --- |
| Budget and deferral | 30 to 109 | 8 handshakes share the link and all miss the initial timeout. 21 requests move at once, and use up the tokens |
| Scale that timeout with the number of fetches | 30 to 31 | In virtual time, with 3 dead entries, the p99 of 24 fetches rose from 1.3 to 3.1 s. Removed |
| Only one fetch asks a peer of unknown distance, and the others probe different peers | 30 to 56 | That p99 is 1.3 s again. But 20 responses now share one connection |
| Measure the link's rate from all bytes, not from one response times their number | 30 to 64 | A wrong guess at the cause: no gain |
| A rate window that holds two 16 KiB frames of each response | 30 to 31 | HTTP/2 interleaving had left most windows empty. But gateways that stall midway now held 24 fetches for 12 s. Removed |
| Judge a response by its connection's rate; stop deferring a fetch that has hedged | 30 to 37 in 10 of 12 pages, 53 and 60 in the others | Chosen. The stall costs 4 to 6 s. The worst page received 9% more body bytes than without hedges |

With the long window, three runs each gave 1.10 to 1.11 inbound bytes per verified byte on `weak`, and 1.07 to 1.09 on `cellular`, where a3d598d had 1.56 to 1.72.
The Go client without UDP lost none of 360 blocks on `weak`.

## Faulty gateways

The Go client in virtual time, with scripted gateways: 3 of 8 faulty, round trips of 60 to 230 ms, lookups of 150 ms on average, no link limit, 3,000 fetches per figure.
Cells are p99 ms for a new / an open client.

| Fault | 1 fetch, before | Now | 24 at once, before | Now |
| --- | --- | --- | --- | --- |
| None | 1,278 / 929 | 1,257 / 915 | 1,127 / 1,123 | 1,173 / 1,119 |
| Silent | 1,623 / 1,067 | 1,613 / 1,063 | 1,267 / 1,179 | 1,245 / 1,149 |
| Forges | 1,857 / 1,108 | 1,845 / 1,059 | 1,379 / 1,233 | 1,651 / 1,219 |
| Withholds | 2,355 / 2,027 | 2,328 / 1,874 | 2,010 / 1,893 | 2,138 / 3,154 |
| Stalls midway | 2,752 / 2,307 | 2,945 / 2,138 | 2,213 / 1,980 | 3,863 / 5,587 |
| Answers 504 at once | 1,353 / 935 | 1,619 / 1,099 | 1,172 / 1,053 | 2,378 / 2,306 |

In the last row, a fetch sent 14 to 28 requests on average, and now sends 2.2. The other losses come mostly from the deferral, which cannot tell whether the link is full:
in an earlier variant, turning it off took the withholding case from 2.9 s back to 2.0 s. [One deadline](#one-deadline) replaced the windows and the deferral.

In Chromium on the field profile, with 19 of 64 nodes and 3 of 8 entry nodes stopped, neither SDK failed any of 200 fetches. The slowest new page took 1.7 s with both.
Open pages had a p90 of 482 ms before and 508 now, and their two slowest fetches took 0.9 and 1.0 s before, and 1.4 and 2.6 s now. That is one run each, and the cause was not traced.

## Unknown hashes and long polls

With proofs of absence, an unknown hash takes one piece request and three checkpoint requests. 12 s with five of them had 1,172 and 1,183 requests between nodes,
against 1,155 in the quietest 12 s without. The SDK of a3d598d asks 11 new gateways, which costs about 160 requests per hash.

Long polls have their own limit, and the limit on requests per second is gone, because a refusal costs as much as a ping. All 600 polls wait, and the fetch succeeds.

## One deadline

A stalled response waited for up to two rate windows, then for six timeouts after the last byte of any other fetch. Its hedge could go to a gateway at which other fetches were stalled too.
Now received bytes extend one deadline, by at most two timeouts. A peer is demoted when its request becomes overdue, and not when that is canceled.
While other responses arrive, a probe on the silent connection decides: its answer blames the gateway, and its silence a loss or a queue.

The scripted gateways above were written again, with 100 kB in three flights of slow start, so only rows of this table compare. A figure has 5,100 fetches, and moves by about 300 ms between runs.
The last column is Chromium with 30 blocks on `weak,queue=1s`, against 48 node processes with 30% paused: the mean of 8 or 16 pages, each between 30 and 118.

| Variant | 24 at once, stalls: p99 of a new / an open client, ms | Withholding | Requests per page on `weak` |
| --- | --- | --- | --- |
| a3d598d, without a budget | 3,464 / 2,786 | 1,964 / 1,967 | |
| Windows and deferral | 6,585 / 6,036 | 1,973 / 2,919 | 39 |
| One deadline. Other fetches' bytes revive an overdue request, which cancels its hedge | 6,958 / 4,230 | 3,092 / 2,719 | |
| No revival | 3,845 / 3,540 | 2,967 / 3,390 | |
| Later requests, such as hedges, defer nothing | 3,749 / 2,520 | 2,990 / 2,453 | 52: hedges cause hedges |
| They do once their response lasts; the pause has two frames of each response | 4,069 / 2,612 | 2,973 / 2,593 | 47 |
| A probe in place of those frames. Chosen | 3,708 / 2,586 | 2,887 / 2,641 | 39 |

Against stalls, a fetch sends 1.5 / 1.4 requests, and sent 2.2 / 1.4 at a3d598d. The fixed case of `TestConcurrentQueriesLeaveStallingGatewaysTogether` went from 4.0 to 2.1 s, with 31 requests in both.
**Withholding is still slower than at a3d598d, and for a new client slower than before.** The cause was not traced.

The final SDK lost none of 480 blocks on `weak`. It received 1.12 and 1.17 bytes per verified byte with a 1 s queue, and 1.30 and 1.31 with 50 ms. The one before had 1.11 to 1.21, and 1.32.

### Size

Gone are the rate windows, the rate per connection, the separate deferral, the spare witnesses, the rule that spread probes, and the pool's import of the session set.
The code did not shrink: `internal/node/gateway`, `internal/fetch/gatewayclient` and `sdk/js/src/mesh` have 4,343 lines without tests, against 4,263 before and 3,807 at a3d598d.
The checkpoints in probes and the choice of near sessions took what the deletions saved.
