# F65: a Go client timed out under its own load

**Found by:** An independent, model-run test of the Go client.

**Symptom.** Of 2,000 concurrent headers on 1.6 Mbit/s, hundreds failed. A range failed when its link became slow.

**Cause.** Lookups started faster than the link could carry their replies. Headers had no limit in flight, and a range shrank by one block for each that it yielded.

**Fix.** A window limits the headers without an answer. It grows with prompt answers, shrinks with late ones, and does not apply while nothing answers. A range whose next block is 6 s old halves its depth each second, and cancels the fetches beyond it.

**Short buffers.** At 100 kbit/s with a buffer of 3 kB, a range still failed. A holder sends a small payload inside its reply, as a burst of up to 4 datagrams, so every repetition lost the same end. The replies of the 8 fetches that a range always kept also collided. From its second round, a lookup now asks for replies of two datagrams, and a late range shrinks to one fetch. Detecting truncated replies was tried first, and failed because a full queue cuts them at varying lengths.

**Cost and limits.** Such a round gets 7 referrals instead of 10, and needs a round trip more for a payload of 2 to 4 kB. Older nodes still send long replies. A buffer that cannot hold one datagram passes no reply of two.

**Test.** `TestManyHeadersAtOnceDoNotTimeOutOnASlowLink`, `TestRangeContinuesWhenItsLinkBecomesSlow`, `TestRangeContinuesOnALinkWhoseBufferIsSmallerThanAReply`. `TestRangeContinuesOnALinkWhoseBufferIsSmallerThanADatagram` is expected to fail.

With 400 headers on 128 kbit/s, `TestManyHeadersAtOnceDoNotTimeOutOnASlowLink` failed in 6 of 80 runs: in the traced one, a fetch got no reply to 22 requests. The default timeout of a fetch without any answer now restarts once if the window was full meanwhile, and the test passed 200 runs. Such a fetch can take 20 s to fail.
