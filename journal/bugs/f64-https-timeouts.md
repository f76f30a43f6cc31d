# F64: timeouts and connections over HTTPS

**Found by:** An independent, model-run test of the Go client.

**Symptom.** A pause of 3 s ended a long transfer, fetches failed after a change of address, other fetches restarted a timeout, and `Close` left sockets open.

**Cause.** Once UDP had timed out, 2.5 s of silence ended HTTPS too. Each request used up one dead pooled connection. Any finished query restarted the timeout of later ones. A request could start after `Close` had closed the idle connections.

**Fix.** A route that has received 16 KiB runs to its own timeout, and the error names both routes. That alone failed one run of the script: a resumed response that broke was repeated from its own start, which is no progress. Its segments are now kept too. A reused connection that stays silent closes the idle ones. Finished queries no longer extend one that a later query has overtaken; waiting for a 504 as the evidence failed, because a request gives up sooner. Connections end with the client. The one unexplained timeout in 102,109 fetches has not been repeated, so it is not known to be among these.

**Test.** `TestLongTransferOverHTTPSSurvivesAPause`, `TestQueryKeepsTheSegmentsOfAResumedResponse`, `TestOneDeadPooledConnectionDiscardsTheOthers`, `TestFinishedQueriesDoNotExtendOneThatWasOvertaken`, `TestHandshakeEndsWithItsRequestOrItsClient`.

**The timeout, again.** A query that nothing overtook was still restarted: 1 of 121 failed fetches lasted over 15 s, where 56 of 61 had. Counting prompt hedges as overtaking, except beside busy entry nodes, gave 179 of 249 and was removed. A finished query now restarts nothing. Those behind it outlast their timeout only while earlier ones finish at most 4 s apart. The cost: the last query of a real queue has 4 s after its predecessor, where it had 10. Tests: `TestFinishedQueriesDoNotExtendOneOnAnIdleLink`, `TestQueryOutlastsItsTimeoutOnlyWhileItsQueueMoves`.

**The timeout, a third time.** On a saturated host, 1 of 244 failed fetches lasted 17.7 s. No wait on that path ignores its context, and the records of new runs show no pause of the process. Three rules prolonged a fetch:

| Cause | Evidence | Fix | Test |
| --- | --- | --- | --- |
| A fetch that found its holder late counted as a moving queue | The last fetches of two runs, which nothing overtook, ended 4.0 s after such a success, at 17.6 and 19.7 s | A prompt answer to the first request to a peer shows no queue | `TestQueryThatFindsItsHolderLateExtendsNoOther` |
| Progress is 16 KiB divided by the open responses, and a busy host has many short ones open | In 9 runs under more load, most failed fetches lasted over 15 s, up to 44 s, and ended in groups | A response of up to 4 KiB restarts no timeout | `TestSimultaneousShortResponsesRestartNoTimeout` |
| A fetch that waited for one of the 8 trials of HTTPS got a second timeout there | 19.9 s in virtual time | The time before the fallback counts, except while a response is arriving | `TestLateFallbackDoesNotRestartTheTimeout`, `TestInitialTimeoutEndsOnlyAQueryWithoutAnArrivingResponse` |

The last was the first guess, and alone left 3 of 6 runs failing. With all three, 6 of 6 such runs held, and the longest of 1,880 failed fetches took 13.9 s. The cost: a late fallback has 5 s for its first bytes, where it had 10, and its fetch can still last 15 s. A timer that is 2 s late still counts as a suspension, after which a fetch is repeated.
