# F86: tests that were weakened when the design changed

**Found by:** An independent, model-run review of the history.

| Test | Change | Now |
| --- | --- | --- |
| `TestReturningClientGetsPayloadWithFirstReply` | It allowed one request for each node, because a referral named a second one | The holder has no live peer to refer to, and the assertion is one request again |
| `TestKnownCheckpointIsOmitted` | It ignored the second node's bytes | The same set-up, and it counts all bytes again |
| `TestPromisedUplinkRedirectsToSwarm` | It lost the threshold of three hosts, whose message no longer exists | `TestBlockIsHotOnlyAfterThreeWalletsWereRefused` asserts that threshold |

905d880 only fixed the order of a test's cases, e4ac566 restored limits, and 966f4dd changed no test.

**Cost.** None.
