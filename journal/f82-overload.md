# F82: an overload wastes most of the throughput (open)

**Found by:** `scenario recovery`; the runs are in `recovery-runs.md`.

**Symptom.** An eightfold CPU overload leaves 14 to 24% of the throughput, and fetches still fail over 30 s after an uplink overload.

**Cause.** Nodes drop requests without regard to the fetch that they belong to. A fetch needs several in a row, so most of those that are served belong to fetches that then fail.

**State.** No fix was tried. Nodes already drop before any cryptography, and clients of earlier releases will not send less. Two changes bear on it in opposite directions: a stalled client holds fewer connections to entry nodes, but it now tries them after any stall, and sends a last round before its deadline. `scenario recovery` has not been run on them.

**Test.** `TestEightfoldCPUOverloadKeepsTheThroughput` is expected to fail: 2 to 9 of 303 fetches verified within 2 s in 4 runs, where 29 are due. The uplink overload has no such test.
