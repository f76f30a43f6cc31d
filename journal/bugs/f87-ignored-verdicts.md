# F87: scenario tests ignored their verdicts

**Found by:** An independent, model-run review of the tests.

- The tests of `field` and `download` now fail on a failed request or a violation of P1, P2, P4 or P5. They leave out only P3's latency, which depends on the machine. The test of `byzantine` already asserted all five promises.
- `scenario recovery` stopped its sampler, which would have taken a restart for a crash. It now samples the disks throughout, and detects crashes at the end.
- The burst tests allow 3 s for a promise of 2. With 2 s they failed in 4 of 20 runs, so that limit stays as a guard against regressions, and an expected failure asserts the promise ([F84](f84-latency-of-bursts.md)).
- **Cost.** None.
