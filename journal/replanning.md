# Planning 150,000 records again

Any change of a neighbor plans every record again. `BenchmarkNeighborChange` measures those passes and the review of space after each. The host was heavily loaded, so
each cell is the range of 3 or more runs, in ms. The columns are the share of records that each partner has declined at random, which gives neighboring records different holders.

| Change, cumulative | 0% | 1% | 10% | Allocated |
| --- | --- | --- | --- | --- |
| One plan for each record | 602 to 1,211 | 604 to 1,134 | 644 to 1,048 | 256 MB |
| Skip the subnet limits for members that share no subnet | 162 to 272 | 167 to 281 | 176 to 322 | 10 MB |
| Share plans, with the decisive bits of a position computed from all members (replaced) | 99 to 166 | 136 to 191 | 208 to 285 | 10 MB |
| **Instead, a plan reports the bits that its own walk has used;** a pass is bounded by plans instead of pages; cheaper listing | 22 to 43 | 42 to 78 | 144 to 256 | 9 MB |

Listing alone took the last row from 33 to 22 ms in single runs. Scanning all 195 members for decisive bits cost more than the plan that it saved.
Shortcuts for small ranges in `WalkClosest` gained nothing measurable, and were dropped.

The cost still follows the number of pages. Invalidating only the pages that a member's distance can reach was not built: the closest neighbors reach all of them, and
the limit of one replan in 8 s already bounds the rest to about 0.5% of a core in the first column.
