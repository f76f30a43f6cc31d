# Requests that wait for the CPU

## Problem

A node read its socket in FIFO order and answered everything. Under overload a 4 MiB buffer held requests until their senders had given up, so the
CPU went to handshakes that nobody awaited. A 212 kB buffer dropped replies, credits and pings along with the excess.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
| --- | --- |
| One age limit, such as 150 ms | Under lasting overload every request waits that long, and one scheduling delay drops a whole backlog |
| CoDel on the kernel's queue | It cannot put running transfers first, and a small buffer overflows before the rule acts |
| A second goroutine for handshakes | A node has one thread, and the runtime polls a parked reader only about every 10 ms |
| Empty the socket before each request, into one CoDel queue per class | Chosen. It costs one more system call per request |

The age limit is 500 ms, and 20 ms once a queue has been served for 100 ms without becoming empty. One step counts for at most 20 ms of that, so a
descheduled process does not look overloaded. The reader yields every 4 requests, so that its handlers' work counts as service time.

## Measurements

`BenchmarkOverloadedNode` sends header requests from new sessions to one node process, and counts answers within 300 ms. Three alternating runs of 5 s,
in answers per second. The 32-core host had a load average of 54 to 159 from other work, so single runs vary widely.

| Offered per second | a3d598d, 4 MiB | Now, 4 MiB | a3d598d, 212 kB | Now, 212 kB |
| --- | --- | --- | --- | --- |
| 7,000, about 90% of a core | 6,728; 5,656; 6,996 | 6,629; 6,320; 6,999 | 6,793; 5,139; 6,585 | 6,936; 6,169; 6,812 |
| 14,000 | 1,814; 707; 3,716 | 7,431; 6,622; 7,373 | 4,594; 4,848; 5,191 | 6,582; 9,457; 10,340 |
| 35,000 | 240; 2,878; 1,692 | 4,772; 10,116; 9,500 | 4,520; 4,467; 4,655 | 4,923; 10,980; 10,033 |

The first runs at 35,000 reached only about 70% of the rate at 7,000. The median latency under overload was 20 to 22 ms.

## Pings

New wallets evict a neighbor's session within seconds under overload, so priority for established sessions does not protect probes. The request ID marks
a ping instead. The first version cut the ping queue to 20 ms too. That was wrong, because a prober accepts a reply for 30 s: see [own-lateness.md](own-lateness.md).

## A crowd behind one address

The limit of 300 requests/s per address made an idle node drop 1,101 of 3,000 requests from 100 wallets. That rate is now a share, beyond which a request
gets only idle CPU, and the limit is 5,000. All 3,000 are answered, and a crowd that offers twice the node's capacity costs other senders no reply once its burst is spent.

## Causes

Wallets export no metrics, so the cause of a request travels in the first byte of its padding, which earlier nodes ignore.
