# F305: a provider's own code for a large batch stopped publishing

Found by an independent, model-run test: HTTP 500 with error 31 for each call, above 3 calls per batch.

**Cause.** Batches shrank only for a list of known codes. They also never grew again, and one such code for another reason, such as a disabled module, left them at 1 for good.

**Fix.** A batch that is refused as a whole is repeated at half its size, whatever the code, on the usual retry schedule. The size is kept only once the smaller batch has succeeded. It doubles after 1 s, and each further refusal doubles that delay up to 5 minutes.
A missing method, pruned history, HTTP 401 and network errors say nothing about size. HTTP 502 and above never split a poll, which must reach one server of a load balancer as one batch.

**Cost.** A lasting error of a batch of 100 takes up to 6 more requests to report.

**Tests.** `TestBatchSizeFollowsTheLimitOfAnyRefusal` and `TestOutageSplitsNoPoll`.
