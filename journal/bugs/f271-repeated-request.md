# F271: the SDK sometimes repeats a request whose reply is unverifiable (open)

**Found by** "an unverifiable reply is rejected once, without a ban", in its case with an unknown receipt layout.

**Symptom.** Two entry nodes got 3 requests instead of 2, in 1 of 200 runs on saturated cores. The error and the count of rejections were right.

**Cause.** Not traced.

**Fix.** None was tried.

**Test.** That test is unchanged, and still fails when this happens.
