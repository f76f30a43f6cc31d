# F73: broken links made nodes send and trim the same records forever

**Found by** an independent, model-run test of the store and of repair, with 3% of the pairs blocked.

**Cause.** A node that cannot reach one holder adds a copy. Its receiver sees all holders, and trims it after 2 minutes.

**Fix.** A trimmed copy that returns within an hour, and is surplus within a minute of its arrival, stays as a spare. The second condition excludes the copies of a repeated partition.
Declining such records was rejected: the sender would try every other node, and a real outage would meet refusals.

**Cost.** One useless transfer for each such copy, and its space until the node needs it.

**Test.** `TestSurplusCopyThatReturnsIsKept`. On real processes no record reached a node more than twice, and the transfers ended at 1,409.
