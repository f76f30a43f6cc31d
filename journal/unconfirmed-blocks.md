# Unconfirmed blocks and unknown hashes

## Problem

A checkpoint had 8 bytes of each unconfirmed hash, so a block was published only once it was pending, 61 to 77 s after it appeared.

## Committing to unconfirmed blocks

| Option | Result |
| --- | --- |
| Put them in the pending tree, with a count | No larger checkpoint. A client could not tell from a newer checkpoint whether a block was replaced. Not built. |
| List the hashes in full | 440 bytes in place of 320, which a reply omits if the client has them. Proofs are empty, and a replacement is visible. Chosen. |

The checkpoint maps an unconfirmed number to its hash, so a client that accepts fewer confirmations asks by hash. No message changed, and the
verifier rejects any proof of an unconfirmed block by number.

The first version ended a fetch of an unconfirmed hash after one round. The verdict table showed that this refused a held block while signers
were down, because the proof of an old checkpoint is usable only from the second round on.

## Unknown hashes

The targets of 1 s and 40 kB are not met. Three things stand in the way:

- "Not found" waits 2 s, so that a block that has just appeared is signed, and a client whose contacts collude reaches its seeds.
- A request to a new peer is padded to a third of a two-datagram reply, so asking the 48 closest nodes alone costs about 40 kB. Requests that expect a denial could be short.
- The second round asks 128 random contacts. Stopping after a few agreeing lists of owners would save most of that, but chosen IDs can supply all those lists. Not built.

Ending the first round as soon as the owners deny the hash gained nothing, because further rounds fill the 2 s. On 40 nodes with a simulated
clock, 4 fetches took 2.23 s and 205 to 210 kB each, with and without it. It was dropped.

## Measurement

`nuvola-lab scenario new-blocks` measures both. Its first two runs, of 60 nodes, shared a host with a load average of 520 on 32 cores,
and had a scheduling lag of 1.4 and 1.6 s at p99. Both missed every target, and do not show what the mesh does on an idle host.

One run of 40 nodes at 5 fetches per second, on the reference link, had a lag of 13 ms and 16 samples of each kind. A new block arrived after 1.6 s at
the median and 3.0 s at most. An unknown hash took 3.0 s and 155 kB at the median, and at least one fetch did not end as "not found".

One run for each link then had 100 nodes on 8 dedicated cores, 30 of them paused, 150 fetches per second and 100 samples of each kind:

| Link | Blocks | Lag p99 | New block p50, p99 | Unknown hash p50 | P3 |
| --- | --- | --- | --- | --- | --- |
| Reference | 2,000 | 3 ms | 1.5 s, 3.7 s | 2.1 s, 213 kB | Holds |
| Field, before the fixes below | 10,000 | 13 ms | 1.9 s, 9.6 s | 2.3 s, 276 kB | 26 violations in 35,521. The 25 after the warm-up were on weak links |

In both, some unknown hashes did not end as "not found".

## Faults found in review

The design assumed that a record which is not pending is never stored or proven. Storing unconfirmed blocks broke that in three places:

- Owners keep a replaced block until its number is final, and did not deny what they stored. On a devnet its hash timed out after 10 s. The test had accepted any "unavailable".
- Repair and drains skipped unconfirmed blocks, although those count as saved.
- A fetch of an old number continues by hash. An outdated holder proves that hash as unconfirmed, and was banned for it.
