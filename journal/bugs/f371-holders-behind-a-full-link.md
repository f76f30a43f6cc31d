# F371: a fetch behind the client's own downloads timed out

**Symptom.** With 30 blocks at once on `weak` with a 50 ms buffer, one fetch timed out in under 1 of 400 bursts.

**Cause.** The full queue drops the replies of holders, which have several datagrams, and passes referrals. The lookup took its few live owners for dead, and asked for referrals of 48 contacts.
It then went through those for 6 s or more before it asked an owner again.

**Fix.** A search does not count as failed, and so the next one is no wider, while the client's own downloads delay its fetches.

**Measured** in virtual time, as the time until a fetch's first holder answers:

| | Bursts | Fetches with 5 s or more, per 100 bursts | The longest, s | Timeouts |
| --- | --- | --- | --- | --- |
| Before | 720 | 6.8 | 13 | 0 |
| After | 1,500 | 4.8 | 7.7 | 0 |

A timeout needs 20 s, and neither sample has one. So they show that the long searches are gone, and not that the rate of timeouts is 0.

**Cost.** A client that keeps its link full does not look for a last copy beyond the owners until the link has room.

**Test.** `TestSearchesDoNotWidenWhileTheClientFillsItsLink`. `TestConcurrentFetchesOfOneClientWaitInsteadOfFailing` is unchanged.
