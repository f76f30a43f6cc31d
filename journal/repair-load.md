# The cost of the new placement on real nodes

[placement.md](placement.md) chose the rule in the simulator, which has no CPU. This entry is what real processes added.
Every run is single, with 300 nodes on one 8-core virtual machine, which leaves a node 2.6% of a core.

## Memory

The first release copied the store's index for each pass, and kept a byte for each record and partner, and a list entry for each offer.
With 150,000 records under repair it peaked at 1,100 MB. Records that are close have nearly the same owners, so repair now keeps pages of
64 records with a few bit masks for each partner, and plans at most 512 pages a second. With the store's paged index, the peak is 66 to 73 MB.

## A filling mesh saturated its host

`scenario capacity` publishes years of growth in three minutes. Each trim changes the node's epoch, so it cost two exchanges with each of 150
neighbors, a new plan on each of them, and about 90 inventories.

| Change, cumulative | Result |
| --- | --- |
| None | 20,000 blocks of 25 kB: publishing fell to 2 blocks/s, at 87% of the ledger for a 65% share and at 98% for 45% |
| Limits on announcements and on planning everything again; 8 records for each challenge; offers to nearly full nodes wait 2 minutes | The 45% ledger was saved in 250 s. 8,000 blocks of 75 kB at 64% were saved in 200 s, but 37% of the next minute's fetches failed |
| An unchanged answer causes no new plan; passes slow down when timers fire late | Saved in 159 s at 65%; no failure, p99 1.07 s |
| One rank between accepted and trimmed copies | No gain: 1.74 bytes received per byte kept, as before |

The changes within a row were not measured apart. The first guess, that planning dominated, was wrong: it took a fifth of the CPU, and the
storage proofs of deletions a quarter. The background work ends by itself: 130 nodes at an 80% share went from 90 kB/s of
records each to 3 kB/s in four minutes. While it lasts it can still saturate this host. At 82%, 40% of the first minute's fetches failed.

Three runs were invalid because the binary was replaced while they ran, so that new processes spoke another protocol. In one of them the
ledger had been saved at 80% before that.

## Taking an outage for a partition

A node was first cut off whenever most of its partners were silent. In a 30% outage that happens to a few nodes by chance, and their records are the
ones that need repair most. A test on 40 nodes showed it in 1 of 8 runs. The node now also needs most of all peers that it has probed since
to be silent; 32 of 32 runs passed.

## Repair's share of the uplink

At a 45% share on 50,000 simulated nodes, 8 copies returned after 228 to 960 s, because a few survivors held all unsaved records. The uplink's
scheduler serves reads first anyway, so repair's limit went from 40% to 80% of `--upload-limit`. That gave 120 to 372 s.

## The deletion property was blind at first

`TestNoDeletionLeavesFewerThanSavedCopies` counted copies on disks, and passed 20 seeds with the withdrawal removed. It now checks the order of
each deletion, and catches that mutant in 8 of 9 seeds. The review that found this also found six ways in which a peer could stall repair or a drain;
`obstruction_test.go` has them.

## Chosen IDs

The first runs of `scenario chosen-ids` removed every seed for good, and 3 or 4 returning clients that knew only withholders failed. Clients now
return to the seeds, and the scenario replaces a seed by an empty node with the same key. Its 460 processes saturate 8 cores while nodes join:
four runs had scheduling lags of 1 to 11 s at p99, and 0, 234, 365 and 2,001 failed background requests. On 32 cores, the last of those variants had none.
