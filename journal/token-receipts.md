# What an address token earns

## Problem

A token was valid for every port and session of an IP address, so anybody behind a carrier address could aim whole ranges at another port.
But a returning wallet has a new port for each fetch, and needs its token to get a payload with the first reply.

## Options

| Option | Verdict |
| --- | --- |
| Bind the token to a port or a session | Every returning wallet loses a round trip. Not built |
| A bound per session or per token | Both are free to obtain. Not built |
| A new acknowledgment message | Earlier clients never send it. Not built |
| A receipt inside the token, and one allowance per host for sessions without one | Chosen. Earlier clients present the latest token, and so its receipt |

A fetch that ends with the first reply presents no receipt, so a few wallets would spend a carrier's allowance. The first version asked for an acknowledgment
of every long reply, which made a 30 kB fetch two requests instead of one. Now the node asks only when less than 128 KiB would remain.
A receipt repays only what went to its own port. Otherwise a sender could spend on a victim's port and repay from its own.

## Result

Bytes toward a silent port for 50 requests of 100 kB (`TestTokenEarnsBoundedBytesTowardSilentPort`):

| Request | a3d598d | Now |
| --- | --- | --- |
| GetRange | 5,125,500 | 104,760 |
| Get with a credit | 5,242,400 | 302,095 |

An unpadded request with a token still earns 3 fragments, because clients with a token do not pad. On 100 node processes, clients of a3d598d had a p50 and
p99 of 171 and 278 ms, against 171 and 275 ms on nodes of a3d598d (one run of 326 fetches each).
