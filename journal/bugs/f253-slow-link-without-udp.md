# F253: concurrent fetches fail on a slow link without UDP (open)

**Found by:** an independent, model-run test of the clients.

**Symptom.** At 128 kbit/s, 259 and 276 of a Go client's 300 concurrent headers failed. So did 1 of 16 blocks, which was not traced.

**Cause.** By reading: only the fetches of a range have a limit over HTTPS. All others start at once, and their requests are given up and repeated while the responses wait for the link.

**Why it is open.** A limit must also suspend the timeout over UDP of each waiting fetch, and stalled fetches would then delay all others. That was not built.

**Test.** `TestManyHeadersAtOnceDoNotTimeOutOverHTTPSOnASlowLink` models the link without TCP, and is expected to fail.
