# The baseline

The baseline, commit 18d297ef28f9a6ef4d10d1019eff64f4cd72f41f, reads payloads over QUIC and has no demand cache.
Tuning is judged against it. Each cell lists 3 alternating runs of `CGO_ENABLED=0` builds on an otherwise idle 32-core
AMD EPYC virtual machine, with data on tmpfs: reference link and mix, 750 fetches/s, 30% of nodes silenced midway, no churn.

    nuvola-lab scenario peak --nodes 500 --blocks 1000 --duration 30s --dir /dev/shm

| | 18d297e | c8000ff |
| --- | --- | --- |
| p50, ms | 186, 178, 180 | 176, 175, 175 |
| p99, ms | 595, 586, 590 | 317, 318, 322 |
| p99 after the outage, ms | 590, 583, 596 | 311, 313, 311 |
| p99 of the slowest class, ms | 684, 818, 687 | 390, 365, 375 |
| Header p50, ms | 172, 171, 171 | 88, 88, 88 |
| Body p50, ms | 398, 386, 388 | 207, 205, 206 |
| Failed or wrong, of 29,746 | 0, 0, 0 | 0, 0, 0 |
| Node plus client CPU per fetch, ms | 19.92, 16.62, 17.17 | 7.39, 6.94, 7.01 |
| Client bytes per verified byte | 1.31, 1.31, 1.31 | 1.24, 1.24, 1.24 |
| Volunteer upload p50, kbit/s | 222, 227, 213 | 294, 291, 300 |
| Volunteer upload p99, kbit/s | 2769, 2584, 2243 | 2825, 3564, 3217 |
| Volunteer upload maximum, kbit/s | 3695, 4327, 2779 | 5011, 4315, 5331 |
| Start and publishing, s | 51, 39, 40 | 16, 14, 14 |

The p99 fell by 46% and CPU by 59%, but c8000ff misses the 6 ms target, and the median volunteer uploads a third more.
The first pair of runs waited for the physical host's CPUs. In both versions, 23% of the requests are for blocks that
are not committed yet; those cheap answers count in the CPU figure, but not in the latencies.

## The first attempt

With `--blocks 8000`, the baseline had saved only 7,141, 7,289 and 7,056 blocks when a 170 s timeout ended the runs, so
it has no latency at that size. Commit 0788aab published in 81, 74 and 74 s, and gave a p99 of 356, 339 and 334 ms
for 8.50, 6.29 and 6.80 ms of CPU, with no failure. Neither ledger is long enough to need tile lookups by number.
