# The wakeups of the emulated link

## Problem

On production's traffic, [half of a node's wakeups](cpu-per-fetch.md#wakeups-follow-datagrams-not-requests) are those of its emulated link. The scheduler, the system calls and the emulator were 22 of 47 ms per fetch.
A cheaper emulator gains nothing for users, but it decides how many nodes fit on a test cluster. **No option lowered the sum of the nodes' and the clients' CPU time.** The emulator is unchanged.

## Options

| Option | Assessment |
| --- | --- |
| netem, or `SO_TXTIME` with fq or etf | The test machines' kernel has none of these qdiscs |
| A timeout linked to a send in io_uring | Its completion runs in the sending task, so the context switch stays. Not built |
| One process on each host that sends for all nodes | It needs every node's descriptor, and on a saturated host its stall would stall all traffic. Not built |
| Every receiver applies the delay | A node would wake at the arrival and again when the datagram is due, so a lone datagram costs the same. Not built |
| Clients apply the delay of the nodes' links | Built and removed |

## The client waits

91f4843f has it, and 98710c47 removes it. A client ended each write with a datagram of one byte, in the same GSO packet. A node that had seen one still drew loss and delay from its own link, but wrote at once, with the delay in a header.
A test showed the same datagrams at the same times, within 5 µs. The emulator fell to 2% of the nodes' CPU in `peak`.

| Scenario | Nodes, ms per fetch | Clients, ms | The nodes' context switches |
| --- | --- | --- | --- |
| `peak`, 80 nodes, 3 concurrent pairs on 4 cores of a busy host | 3.84, 4.23, 4.66; then 3.24, 3.94, 4.52 | 2.83, 3.14, 3.22; then 2.97, 3.32, 3.49 | 25%, 28% and 13% fewer |
| `production`, 48 nodes, 1 such pair | 19.2; then 18.4 | 18.2; then 18.0 | 9% fewer |
| `peak --nodes 400 --blocks 1500 --churn 20% --duration 40s`, alternating on 32 idle cores | 5.24, 6.92, 7.17; then 6.03, 7.06, 6.78 | 3.32, 3.14, 3.14; then 3.36, 3.46, 3.28 | Not counted |

At 400 nodes the medians of the sums are 10.05 and 10.06 ms, and the p99 is 339 to 343 ms in all six runs. The host withheld CPU time in the first three.

The wrong guess was that all wakeups cost the same. The probable explanation: a request's first wakeup pays for the cold caches, and the emulator's follows within 45 ms on a core that is still warm.
In `production`, much of the emulated traffic is between nodes, and the clients' wakeups only moved.

It also had costs. Between machines the offer was a packet of its own, so it had to be limited to loopback. A paused node's queue still arrived, and older nodes counted each offer as malformed.

## Other bounds that the profiles gave

| Idea | Why it was not built |
| --- | --- |
| A timerfd for the uplink and the prober, so that the runtime's monitor thread sleeps | That thread is 27% of a node's context switches in `peak`, but 4.4% of its CPU time, and ticks and file reads wake it too |
| `recvmmsg`, to spare the call that returns `EAGAIN` | All of receiving is 3.5% |
| `sendmmsg` | A wakeup seldom sends to two peers, and GSO already joins the datagrams to one |
| Keeping expanded AES keys | 1.6%, and a cached key is as cold as a new one |

**Context switches overstate what can be saved.** At 400 nodes the CPU per fetch follows the number of requests. The profile of a request is flat: its largest parts are `sendmsg` and X25519, with 5 to 7% each.
