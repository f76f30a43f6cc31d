# F350: three hosts could silence a node with slowly paced ranges

Found by an independent, model-run test, before any release had paced credits.

**Cause.** The uplink drops every reply once 2,048 transfers wait. Only a saturated uplink used to keep them waiting. With pacing, the reader chooses the wait: a range of two datagrams stays for a second, and ranges queue behind each other.
A host may queue 256 for each of three purposes. So three hosts filled the limit, and needed 3 requests per second each to keep it full. Paced bytes also count only in part toward the backlog, which had bounded their memory.

| Option | Verdict |
| --- | --- |
| Refuse paced ranges beyond a count | The same readers would deny paced ranges to every wallet |
| Limit the duration of each queue | Each port has its own queue |
| Beyond 512 ranges or 16 MiB, send the oldest queue without pacing | Chosen. A wallet's queue usually ends within 400 ms, so the oldest is rarely its own. Unpaced bytes count fully as backlog |

**Cost.** Readers that together start over about 1,300 such ranges per second can make a wallet's credit arrive at once, which can overflow its queue. That figure is computed, not measured.

**Tests.** `TestSlowlyPacedRangesCannotSilenceANode` and `TestTransfersBeyondThePacingLimitsLeaveWholeAndInOrder`.
