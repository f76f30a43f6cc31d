# Memory of an idle node

## Problem

An idle node must stay under 30 MB resident, and the goal is 15. `scenario idle` showed 31 MB. The first changes below
left 30.8 MB with its default 10,000 blocks. All figures are means over the nodes, on a shared 32-core virtual machine.

| Part, with 10,000 blocks | MB |
| --- | --- |
| The executable, which all nodes of a host share | 21.7 |
| Heap and stacks, of which 2.5 to 2.9 are live | About 5.5 |
| Runtime metadata, after a heap of 37 to 58 MB during publishing | About 3 |

The kernel maps a file in windows of 64 KiB, and a node touches 85% of the executable's windows. Package initializers allocate under
1 MB in all. The largest live item is the maps of `placement.Holding`, at 0.7 to 0.8 MB.

## Changes

A wrong assumption: a node trimmed its memory once it allocated under 256 KiB in 5 s. The scrub alone read 1 MB in that time, so a
sampled node had never been trimmed. A node now counts as idle when clients do not read from it.

The variants of a row ran concurrently.

| Change | Mesh | Without, MB | With, MB |
| --- | --- | --- | --- |
| Trim unless clients read (13777d2), against no trim | 40 nodes, 600 blocks | 34.1 | 30.0 |
| No heap profiler (e603b44) | The same | 30.0 | 29.4 |
| Both, against the old trim with a slower scrub | 100 nodes, 3,000 blocks | 30.4, 30.5, 30.5 | 29.2, 29.3, 29.7 |
| Trim after 256 KiB instead of 1 MiB (b02cf43) | The same | 29.2, 29.1 | 29.0, 28.8 |

The last change raises idle CPU from 0.13% to 0.16% of a core; the limit is 0.3%.

## What did not suffice

Single runs with 10,000 blocks, against 30.8 MB in an earlier run:

- Trimming 100 ms after the other periodic tasks, and building only the `node` command (82a00d5, removed by 83f2e83): 30.6 MB.
- The same with `GOGC` at 25 while no client reads: 30.3 MB. Its cost in publishing and repair was not measured.

What remains is the size of the executable. Single nodes in one mesh had this much of it resident:

| Executable | MB |
| --- | --- |
| `nuvola-lab`, which the scenario measures | 21.1 |
| `nuvola`, on ext4 or tmpfs | 19.8 |
| A trial with only the `node` command | 17.4 |

go-ethereum's RPC server and `text/template` look methods up by reflection, so the linker keeps every exported method of a reachable
type. Unmapping the executable's pages after the start would lower the figure and free nothing, and was not tried.

## Holdings and traffic

A partner's holdings are now one byte for each record instead of a map (251af6f). One run of 100 nodes with 10,000 blocks of 30 kB then gave
29.2 MB; its smaller blocks may account for part of that.

A new node sent 2.01 kB/s, much of it in repeated lookups of its neighborhood. Their interval now grows 9 times after a lookup that adds nothing
(067ecd7). The same measurement then gave 0.37 kB/s, partly because no lookup falls into its minute any more.

## Protocol 2

The limit is **missed** again. Two sampled nodes of 24-node meshes differed by 2.5 MB in pages of the executable and by 0.3 MB in anonymous memory.
The code and constant data of `nuvola-lab` had grown from 25.0 to 28.0 MB, over dozens of packages. Initializers allocated only 0.1 MB more.

25516e7 serves metrics without `promhttp` (0.4 MB of the executable), releases the flags of the other commands (0.3 MB of heap), and compiles a pattern on first use.
These are single runs of `scenario idle --blocks 2000`, with 100 nodes on 8 cores. All but that of 25516e7 shared the host with one or two other meshes.

| Commit | Resident MB | Exchanges/s | kB/s sent | % of a core |
| --- | --- | --- | --- | --- |
| Limit | 30 | 2 | 2 | 0.3 |
| 6ec52d7 | 28.3 | 0.88 | 0.33 | 0.19 |
| 25516e7's changes, on a slightly older base | **30.9** | **3.18** | **2.27** | **0.41** |
| 2c54b70, which adds the full-node proxy | **31.4** | **2.03** | 1.05 | 0.29 |
| The same with `--duration 3m` | **31.6** | 1.93 | 1.21 | 0.21 |
| The same with `--block-interval 0` | **31.3** | 0.81 | 0.33 | 0.12 |

A devnet of the same size with `nuvola`, built with the second run's `nuvola-lab`, had 28.9 MB, of which 21.8 were the executable.

The added traffic comes with new blocks. In a trace of 70 nodes, pings were half of the requests and repair's inventories a quarter. Lookups ended
75 s after publishing, so the second run, which began to measure 30 s earlier than the others, probably includes more of the start.

| Option not taken | Reason |
| --- | --- |
| No inlining in seldom used libraries | It saves under 0.1 MB of the executable |
| The standard library's HPKE | An estimated 0.5 MB, for a [slower handshake](datagram-encryption.md) |
| Metrics without the Prometheus client and protobuf | An estimated 2 MB, and the largest single item. It changes every role's metrics, and was not tried |

## Announcements, and the executable's floor

The added traffic was announcements to all neighbors: in one run, they and their pings back were three quarters of the pings in the measured minute. They ended when deletions were
[no longer announced](restart-pings.md#a-stored-table-and-one-pace). Three runs at adc4780 had 1.14 to 1.25 exchanges/s and 0.18 to 0.20% of a core.

**Memory still misses its limit,** at 32.8 to 33.2 MB. One node of each kind, 100 s after it joined a mesh of 40 with 800 blocks:

| Executable | Anonymous, MB | Pages of the executable, MB |
| --- | --- | --- |
| `nuvola-lab` | 6.2 | 24.1 |
| The same, started with an empty page cache | 6.6 | 23.7 |
| `nuvola` | 6.3 | 22.7 |
| Only the `node` command | 6.2 | 18.8 |
| `nuvola-lab`, with `MADV_DONTNEED` on its read-only segments at each trim | 6.1 | 2.8 |

The last row shows that an idle node uses about 9 MB. It was not adopted: the pages stay in the page cache, so it lowers the figure and frees nothing.
A separate executable for nodes would save 4 to 5 MB, and would need a second one in every release and in the lab.
The figure also depends on the kernel. A build with cgo that was mapped in huge pages had 28 MB of its executable resident, and 37 to 38 MB in all.

## A busy node

A node must stay under 100 MB resident. In `scenario production` the largest had 96 to 104 MB, and one of 50,160 nodes had 444.

The largest volunteer of a mesh of 72 had 30 MB of the executable, 6 of the runtime, and a heap of up to 60: its slot (18), headers (4), blocks in transit (about 10), and then garbage and free spans.
The collector's percentage was set every 5 s, and also applied to a collection that happened to meet blocks in transit.

A fixed memory limit would make an entry node, or a node that receives a large record, collect without pause. `heapgoal.LimitMemory` therefore sets it after each collection: 60 MiB, or more if the live heap could not grow by a quarter.
Any excess counts twice, so that a process that needs 130 MB or more collects at its usual pace.

One run each of `scenario production --nodes 72 --blocks 200 --block-size 10kB --fast-interval 500ms --setup-time 30s --settle-time 10s --warm-up 10s --duration 50s --native`, with the heap profiler on. The second build also has other changes to serving.

| | Median; largest volunteer; largest node, MB | Largest anonymous memory in samples, MB | Share of the collector in the sampled nodes' time |
| --- | --- | --- | --- |
| Without the limit | 81; **101**; **114** | 73 | 0.5 to 0.8% |
| With it | 79; 90; 91 | 59 | 0.4 to 0.7% |

Peaks come with publishing. `devnet up --nodes 24 --blocks 100 --block-size 1100kB --cap 1GB --link reference` gave these, in alternating runs on 4 shared cores. The first two of each row are from builds with further differences, and had the heap profiler on.

| | Highest `VmHWM`, MB | CPU of all nodes, s |
| --- | --- | --- |
| Without the limit | 133, 131, 146, 124 | 37.5, 32.4 |
| With it | 89, 92, 92, 89 | 38.1, 36.5 |
| The percentage is also set after each collection | 91, 91 | 40.0, 31.8 |

The guess behind the last row was that a percentage for a small heap inflated the goal in a burst. It gained nothing, and was not committed.

**On 4,180 nodes the limit held under load, but not throughout.** In one run the largest node of each 10 s had 90 to 95 MB, and once 117. Yet 190 nodes had exceeded 100 MB at some time, up to 158, against about 200 MB in a run without the limit.
Their live heap must then have been 45 to 70 MB. Those meshes import a day of large blocks in 90 s, and a node may receive 32 MB of offers at once and decode them beside its slot and near copies. No profile of such a peak was taken (F740).

**The node with 444 MB was probably an entry node,** and not a seed as first guessed. The run did not record its role.

| One node, in one run each | Resident MB |
| --- | --- |
| The only seed, with a ninth of a core, and 500 new wallets a second, of which 98% failed | At most 58 |
| The same as the only entry node | At most 65 |
| An entry node with 4,000; 8,000 idle HTTP connections | 125; 208 |

A seed's queues are bounded by count. A connection takes 20 kB in `net/http`, so the 16,384 that an entry node accepts make about 400 MB beside a slot, and wallets fell back to the entry nodes in that run. That limit stays: 12,500 tabs need it.
