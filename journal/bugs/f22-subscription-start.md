# The start of a subscription

Found by an independent, model-run test. A new subscription skipped the replacements below its first head. A second one in the SDK began with a replaced or stale head.

**Cause.** The walk to the fork stopped at the first head, and the SDK replayed its last head unchecked.

**Fix.** Each subscriber has its own chain, which includes the parent and the unconfirmed ancestors of its first head. A deeper fork is delivered from the last final block on, for at most 64 blocks, so unchanged ancestors can precede the first replacement. Fetching 64 ancestors at each start would be exact, and was rejected for its cost.

**Test.** `TestSubscriptionDeliversReplacementsBelowItsFirstHead`, and "a second subscription starts with neither a replaced nor a stale head".
