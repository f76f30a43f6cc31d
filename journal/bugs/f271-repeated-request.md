# F271: the SDK repeated a request whose reply was unverifiable

**Found by** "an unverifiable reply is rejected once, without a ban": two entry nodes got 3 requests instead of 2, in 1 of 200 runs on saturated cores.

**Cause.** A new client asks one entry node and probes the others. If another probe was answered 10% sooner than the first node's, the client hedged, and *canceled* the first request at once, so that a distant node would not send a second copy of the payload.
Between equally near nodes, that 10% is jitter. If the hedge then failed, the first node was asked again after a backoff. A node that answers probes quickly could therefore also delay a new client's fetch by that backoff.
A trace of 4,800 fetches on 4 saturated cores showed `asked, canceled, asked, rejected, asked, rejected` 51 times, and no other deviation.

**Fix.** That cancellation is removed. The rule for all duplicates already covers it: the first response with a verified manifest ends the others. A request is now abandoned only for verified progress, or for silence.
The same loop then hedged 34 times in 4,800, and never repeated a request. The cost is at most one initial window from the distant node, if it starts to answer before the hedge's manifest has verified; that was not measured.
A margin on the 10% was rejected: it makes the race rarer, and leaves it.

**Test.** "a request to a distant node continues until its hedge has verified, and is not repeated" holds the first node's responses until the hedge has been rejected, and failed on every run without the fix. The original test is unchanged.
