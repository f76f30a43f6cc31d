# The wakeups of the emulated link

## Problem

On production's traffic, [half of a node's wakeups](cpu-per-fetch.md#wakeups-follow-datagrams-not-requests) are those of its emulated link. The scheduler, the system calls and the emulator were 22 of 47 ms per fetch.
A cheaper emulator gains nothing for users, but it decides how many nodes fit on a test cluster. No option of the first attempt lowered the sum of the nodes' and the clients' CPU time.
[A driver and envelopes](#a-driver-and-envelopes) later did, and are in use.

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

## A driver and envelopes

All gains here are the lab's. A user has none of them.

### Problem

Per fetch of `production` on 64 nodes, the replay made 184 context switches and 723 system calls. Each run of 2 ms woke it when it arrived and when it was due, and each wakeup
started a spinning thread. Between machines, a tunnel in user space handles every packet: about 250 per fetch, which at 30,000 fetches/s is about the best rate that the tunnels have shown.

### Design

| Part | What it does | Why the model stays |
| --- | --- | --- |
| Driver | One goroutine runs the timers of all clients' links at whole milliseconds, and polls their sockets every 4 ms. No datagram wakes the process | The downlink counts from the kernel's timestamp, and the shortest access network takes 5 ms. A client sees the due time as the arrival time |
| Envelopes | A batch travels as one datagram | MTU, loss and queues still apply to each packet in it |
| The client waits | A node writes a batch at once, with each packet's delay or loss, if the client's envelope asked for that | `TestEnvelopesChangeNoArrival`: the same datagrams at the same times, within 1 µs |
| 4 processors | `production` starts its replays with `GOMAXPROCS=4` | |

The third part is the design that was removed above. It pays now because the client's wait joins a tick that runs anyway, and because the offer travels inside the envelope.
A program without an emulated link sends first, and a node then answers it plainly. Nodes of e161c7d do not know envelopes, so they are a parameter of the link.

### Each part by itself

Four meshes of `production --nodes 120 --blocks 256 --empty-blocks 0 --fast-blocks 32 --duration 36s` ran at once, on 8 cores each of a 32-core machine, 6 times. Each column is one such run, with 30% down.
**The host withheld 14 to 24% of the CPU time in all runs but the first,** so compare within a column.

| Clients; nodes, ms per fetch | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Unchanged | 20.7; 19.4 | 22.3; 23.0 | 23.1; 21.3 | 22.6; 23.2 | 23.2; 23.0 | 23.5; 20.7 |
| Driver | 19.1; 17.1 | | 19.2; 22.3 | | 19.6; 22.8 | |
| 3 processors | | 18.8; 23.8 | | 18.2; 23.2 | | 19.1; 20.6 |
| Driver and envelopes | 18.2; 15.1 | 19.1; 21.2 | 18.9; 19.7 | 20.6; 21.5 | 19.9; 19.2 | 19.2; 20.1 |
| Those and 3 processors | 16.0; 14.7 | | 18.0; 22.8 | | 17.1; 21.8 | |
| Those and 2 processors | | **Collapsed** | | 15.4; 23.8 | | 16.4; 19.9 |

- The driver saves the clients 8 to 17%, fewer processors 16 to 19%, and all three 22 to 26%. Envelopes save the nodes 3 to 22% in this phase, and **nothing clear before the fault.**
- With 2 processors and withheld CPU time, one replay fell behind for good, and 1,642 fetches failed. That is why it gets 4.
- **The cost is latency.** The p50 of a recent header on `wifi` went from 49 to 50 ms on the quiet host, and by up to 10 ms under steal, when a stolen core stops every link of its driver.
- A node that is paused no longer holds back what was already in its link's queue for a client. A real modem would send that too.
- At 29 fetches/s on busy cores, the clients took between 6% more and 11% less. A tick costs the same at any rate, and a busy host batches wakeups by itself.

### What failed

- The first driver polled its sockets only between ticks, and ended a tick only when no timer was due. On starved cores a tick never ended, replies waited for seconds, and the clients' repeats kept it so: 26 requests per fetch.
- One processor for the replay saved 18%, but its scheduling lag rose from 2.5 to 19 ms at p99: a comparison or a collection stops every client.
- With delays relative to the arrival, the real network's jitter reorders packets that are due together, and a client takes that for loss. The receiver keeps each sender's order.
- A wrong guess: that the scheduler's 23% would vanish with the wakeups. It fell to 13%, because each goroutine that a tick readies still wakes a thread.
