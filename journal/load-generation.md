# Generating load and judging it

## Problem

The headline figures are p99 latency and CPU per fetch on a delayed, lossy link, with mostly new connections. The link emulator
and the load generator run inside the measured processes, so their cost counts toward a goal of 2 ms per fetch, and any delay in
them appears as latency.

All figures here come from one 32-core virtual machine that was running other builds and meshes, with load averages from 50 to 160.
Single runs, unless a range is given. They compare options; they are not the product's performance.

## Link emulation

One heap and one reusable timer serve all sockets of a process or client. A batched write stays one batch and leaves when its last
datagram is due. Scheduling and copying a batch of 16 datagrams takes 0.68 µs and allocates nothing (`BenchmarkScheduleBatch`). In a
profile of clients under header load, the release path took 9.0% of the CPU, of which 8.0 points were the socket writes that a real
link needs too. Timer wake-ups of an otherwise idle node were not measured apart.

Considered and not built: a timer for each datagram, which undoes segmentation offload; and `tc netem`, which needs root and a
queue for each short-lived client.

## Returning clients

A real client fetches once in 67 s, which is longer than a one-minute trace. If returning clients are drawn uniformly from those
seen so far, they return within seconds and reuse state that real ones have dropped. The generator draws from the half that has
been idle longest, and scenarios begin with 10 s of new clients only. By calculation the gap is then 12 to 28 s in a one-minute run.

## Rate of one replay process

The target was 5,000 requests/s. It is met by the generator alone, and was **not reached with real clients** on this machine.
The real-client rows are header requests on the reference link.

| Variant | Rate | CPU per request | Scheduling lag, p99 |
| --- | --- | --- | --- |
| Fake client (`BenchmarkRun`, 3 runs) | 5,000/s | 0.11 to 0.12 ms | 4 to 7 ms |
| Real clients, 100 nodes | 1,500/s | 2.9 ms | 50 ms, no failure |
| The same | 3,000/s | 2.7 ms | 6.3 s |
| 60 nodes, garbage collection off | 5,000/s | 1.4 ms | 11.5 s |
| The same, nodes and replay on separate cores | 5,000/s | 1.6 ms | 3.1 s |
| No mutex around the history writer or the network file | 5,000/s | 1.5 to 2.6 ms | 2.7 to 3.8 s |
| The same, `GOGC=800` | 5,000/s | 1.7 to 2.4 ms | 1.4 to 5.5 s |
| No mutex, 5 shard processes | 5,000/s | 1.9 ms | 1.6 to 3.0 s |

The first guess was file descriptors, but no sample showed more than 3,000. The process received only 2 to 8 cores while 13 to 26 of
its threads were runnable. A goroutine dump showed 8,500 goroutines waiting for mutexes, most of them at the history writer and at
client creation. Both locks are gone, though the noise hides what that gained. Sharding did not remove the lag, which points at the
machine's CPU and scheduler more than at one process. Each node calls `setsid` and so has its own Linux autogroup, while the replay
shares its shell's; this is a suspected cause, not a confirmed one. Key encapsulation was 45% of the clients' CPU. `GOGC` stays at its
default, since it showed no consistent gain.

The summary prints the lag, so that a starved generator is not mistaken for a slow mesh.

## Comparing answers

Comparing costs 0.15 ms per fetch of the reference mix with 75 kB blocks. It runs after the latency is taken, on at most half of the
processors, and is timed with the thread's CPU clock and subtracted. Its share of garbage collection still counts as client CPU.
The history keeps a SHA-256 of each answer, so that `check` compares again without trusting the outcome.

## Wrong guesses in the checker

- The first version took the bridge's saved count as a prefix of the ledger, and reported 118 false P2 violations in one run.
  Blocks are saved out of order; only the cursor bounds a prefix.
- `replace` kept killing nodes after a round had timed out, and so destroyed the data itself. It now stops at that round.
- A signer that crashed at start-up showed up only as a two-minute publishing timeout. The harness now ends the run at the first
  crash and quotes the panic.
- A 200 s `finality` run contained no reorganization. The scenario requires one, and its default is now 7 minutes.
