# Opening every release's data, and upgrading a mesh under load

An independent, model-run check. `test/compatibility` opens one stored sample of the first release. This check built all four releases from their commits, let their own programs write the data, and followed only the changelog.
Everything ran as real processes on loopback, on 4 cores of a busy host, so the latencies show stalls and not speed.

**No record was lost or changed, no answer was wrong, and no node banned another.** It found [F780 and F781](#findings).

## Stored data

Each release ran a devnet of 8 nodes with 8,704 blocks (2,304 for the first release, whose publishing stalled at the larger size beside the other three).
From the second release on, it also rotated its signers, counted a monthly upload and built a local transaction index. Two nodes and a signer then got SIGKILL, and the rest SIGTERM.
"Whole" means that every record ID is still on the same node, and that its decompressed content and proof equal the source.

| Check | 6ec52d7 | a3d598d | 9774ee6 | e161c7d |
| --- | --- | --- | --- | --- |
| Records that are whole after the changelog's steps, and again after `devnet up` on a copy | 18,592 | 70,159 | 70,159 | 70,152 |
| One node alone, so that repair hides nothing, after 12 SIGKILLs in its start and migration: blocks fetched and compared | 2,312 | 8,724 | 8,724 | 8,724 |
| Node keys, signed sizes and signer sets stay; the bridge resumes at its cursor; the client's stored contacts alone lead to the mesh | Yes | Yes | Yes | Yes |
| `init-root` on a file without the rotation learns it from the mesh | | Yes | Yes | Yes |
| The local index finds 200 of 200 transactions without indexing again | | After 8 SIGKILLs in the conversion | Yes | Yes |
| A full mesh of 20 nodes, a minute after the upgrade: fewest copies, and the largest share of a cap | 8, 0.89 | 8, 0.81 | 8, 0.81 | 8, 0.82 |
| Near copies that 36 killed nodes index again | | | 370 of 370 | 868 of 868 |
| Blocks without proofs, behind a checkpoint jump of 9,500 with `tiles.metadata` | | | | All served |

The first release's node had 2,260 records to migrate at the first SIGKILL after a complete start, and 1,940 at the last. A full mesh of one of the first three releases trims about 1,000 to 1,600 surplus copies after the upgrade, and then saves 19 to 84 more blocks.

A second run, at 95243906, failed twice by the check's own errors. It called the RPC port before that listened. And its lone node had been killed a checkpoint before the others, so it could not prove the 8 blocks of the last peak of the mesh's lease:
they were "unavailable", which is right for a node that is behind. A run that forced this lag gave the same error, and served every block under a lease of the node's own tree, which the check now uses.

The table is from 7201841e. Its first five rows passed again for all four releases at 5b202ce2, the final product code. The other rows, Chromium and the manual were not repeated.

## A mesh of e161c7d under load

72 nodes, of which 8 are seeds and entry nodes, 4 signers and a bridge, with 9,000 blocks of 3 kB and a new one of 300 kB every 4 s. A first run had 40 nodes, but a node keeps no slot below 64, so it sent no `AnnounceBlock`.
Each version's Go client replayed 30 requests a second over UDP and 3 over HTTP, and its SDK 5 in Node.js beside a head subscription. A fifth came from new clients, and every answer was compared with the source.
Wallets kept the network file with which they started, and today's SDK started from the storage of the old one. Half of the upgraded volunteers kept their old file.

The table is the last run, at 5b202ce2, with p50 / p99 in milliseconds. The host was slower then: the old Go client's median was 9 ms before any upgrade, against 3 in the other runs.
Several phases exceed 2 s over HTTP, for both versions. In the two earlier runs on 72 nodes, none did. A block without its 5 confirmations is "not yet available", which is no failure.

| Phase, in order | Seconds | Fetches | Failed | Old Go, UDP | Old Go, HTTP | Old SDK | New Go, UDP | New Go, HTTP | New SDK |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| All old | 16 | 566 | 0 | 9 / 86 | 21 / 603 | 30 / 378 |  |  |  |
| `init-root`; new wallets start | 15 | 1,166 | 0 | 7 / 50 | 18 / 565 | 19 / 158 | 7 / 1,655 | 21 / 1,562 | 20 / 316 |
| Seeds restart | 12 | 915 | 0 | 10 / 121 | 19 / 448 | 22 / 513 | 9 / 1,593 | 21 / 1,351 | 22 / 295 |
| Signers and the bridge restart | 12 | 969 | 0 | 6 / 61 | 14 / 396 | 17 / 322 | 7 / 389 | 13 / 352 | 24 / 148 |
| A rotation, with 8 nodes upgraded | 33 | 2,438 | 0 | 9 / 117 | 17 / 616 | 24 / 397 | 11 / 1,449 | 18 / 410 | 27 / 318 |
| 28 more restart; the index is turned on | 17 | 1,328 | 0 | 14 / 357 | 27 / 706 | 55 / 4,225 | 12 / 221 | 37 / 513 | 54 / 1,782 |
| Half old | 37 | 2,786 | 0 | 20 / 363 | 44 / 1,035 | 120 / 2,321 | 19 / 253 | 55 / 814 | 128 / 3,149 |
| Half old, busy seeds | 15 | 1,142 | 0 | 15 / 226 | 70 / 2,298 | 44 / 754 | 17 / 227 | 72 / 596 | 121 / 714 |
| Half old, 30% paused | 50 | 3,837 | 0 | 15 / 157 | 44 / 2,079 | 39 / 343 | 12 / 137 | 51 / 1,132 | 40 / 383 |
| Half old, resumed | 10 | 775 | 0 | 13 / 115 | 31 / 830 | 37 / 359 | 12 / 109 | 28 / 492 | 36 / 243 |
| Half old, a rotation | 23 | 1,648 | 0 | 48 / 774 | 89 / 1,495 | 112 / 2,531 | 69 / 789 | 81 / 2,241 | 116 / 1,623 |
| The other 36 restart | 32 | 2,453 | 0 | 26 / 432 | 52 / 1,007 | 66 / 1,232 | 23 / 224 | 47 / 600 | 61 / 1,298 |
| All new; a renewal | 50 | 1,594 | 0 | 16 / 379 | 29 / 899 | 49 / 1,177 | 14 / 133 | 45 / 497 | 41 / 1,216 |

| Run | Nodes | Fetches | Failed or wrong | Copies of a saved piece at the end | Transaction searches, and the unavailable ones |
| --- | --- | --- | --- | --- | --- |
| 7201841e | 40 | 16,720 | 0 | 16 to 22 | 87, 7 |
| 7201841e | 72 | 19,191 | 0 | 16 to 27 | 114, 8 |
| 95243906 | 72 | 19,500 | 0 | 16 to 24 | 108, 5 |
| 5b202ce2 | 72 | 21,617 | 0 | 16 to 27 | 84, 5 |

In the other runs, the slowest phases were the rotation of F781; the old Go client's during the pause on 40 nodes (p99 1,827 ms over UDP and 2,316 over HTTP), and the new one's 1.6 s before the seeds had upgraded: it waits for 3 nodes with a lease, so wallets get the file last.
Every record on every disk equaled the source, no subscription skipped a head (the longest gap was 16 s), and a deletion rehearsal passed.

- **New messages.** Nodes send `AnnounceBlock`, and wallets `FindEntries`, to slot nodes, which have upgraded. Seeds that were paused for 80 of every 110 ms redirected wallets, in a mesh that was half old.
- **Old nodes** counted about 9 malformed messages a second each once the transaction index was on, and almost none before. The bridge sends run roots to the closest nodes of any version, which is the likely source.
- **`get transaction`** was "unavailable" for old blocks for about a minute after the index was turned on, and for 20 s after a rotation, as [documented](../docs/stored-runs.md). One search in each of those periods timed out instead, after 20 and 15 s. It was never wrong, and never denied a transaction.
- **Chromium.** Each version's SDK made 75 fetches of up to 900 kB in a mesh of 32 nodes, half of them old, with WebTransport sessions to both kinds. None failed or rejected a reply.

## The manual of e161c7d

Its README commands, the commands of `cli.md` and `deployment.md` on a synthetic ledger, its Go example and its SDK example with viem and ethers work with today's programs. So do its fleet directory, a range bridge's directory and a half-signed `rotation.json`.
`nuvola` has lost no command or flag, and no metric name is gone. The JSON of `get`, `locate` and `audit` has lost no field. The commands that need geth, and the mobile examples, were not run.

The changelog lacked these breaks, which it now names: the fourth release refuses to rewrite the new network file; `State.AttachStatement` has lost a parameter; the SDK's `Network.signerRotations` is gone.

The network file (in Go and in the SDK), a genesis file, a list of identities, `rotation.json` and `lease.json` were rewritten in 139 ways, such as other encodings, line ends and spellings of numbers.
Each variant gave the original's result or an error. None was misread.

## Findings

**F780: `network init-root` can lease retired signers.** It learns rotations from the mesh. If no node answers and the file lacks the last rotation, it signs for the file's signers and exits with 0, warning only that "the lease gains no blocks".
With that file, upgraded signers, nodes and the bridge returned to the retired set, and a wallet of e161c7d that knew the rotation got nothing. No record was lost.
`init-root` on the current file, with the `lease` files of signers and bridges deleted, restored the mesh. The manual now says to run it while the mesh runs. `network renew` fails when no node answers, and `init-root` could do the same.

**F781: after a rotation, a wallet rejects the replies of nodes without a lease.** Those are nodes of e161c7d, and upgraded ones with an old file. They show the new signers' checkpoint, but not the lease that makes it valid.
The wallet counts each such reply as rejected and avoids the node for 2 minutes, without a ban, until it meets a lease. Upgraded nodes that get the checkpoint before the lease count it in `nuvola_rejected_total`, also without a ban.
To imitate a large mesh in which only the seeds have upgraded, 4 seeds were kept out of all routing tables beside 32 old nodes, at a round trip of 60 ms.
Each of 100 wallets then needed 1.0 to 1.4 s for one fetch, against a median of 33 ms, and rejected about 10 replies. None of 1,500 fetches failed, with or without entry nodes.
In the mesh of 72, a wallet's first "not yet available" after the rotation took up to 2.5 s. The check expected no rejected reply, and fails on that.
