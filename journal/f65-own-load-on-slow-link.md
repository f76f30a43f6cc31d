# F65: a Go client timed out under its own load

**Found by:** An independent, model-run test of the Go client.

**Symptom.** Of 2,000 concurrent headers on 1.6 Mbit/s, hundreds failed. A range failed when its link became slow.

**Cause.** Lookups started faster than the link could carry their replies. Headers had no limit in flight, and a range shrank by one block for each that it yielded.

**Fix.** A window limits the headers without an answer. It grows with prompt answers, shrinks with late ones, and does not apply while nothing answers. A range whose next block is 6 s old halves its depth each second, and cancels the fetches beyond it. A link whose buffer is smaller than one reply still failed in a simulation, at 100 kbit/s with 3 kB.

**Test.** `TestManyHeadersAtOnceDoNotTimeOutOnASlowLink`, `TestRangeContinuesWhenItsLinkBecomesSlow`.
