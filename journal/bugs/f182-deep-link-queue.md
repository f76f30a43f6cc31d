# F182: concurrent SDK fetches fail behind a link queue of 4 s (open)

Found by two independent, model-run tests of the SDK. Node.js fetched 30 blocks, 1.6 MB in all, over HTTP on a shaped loopback link of 400 kbit/s.

| Variant, one run each on a loaded host | Failed of 30 | Bytes on the link |
| --- | --- | --- |
| A queue of 1 s | 0 | 2.2 MB |
| A queue of 4 s, as in all rows below | 4 | 8.9 MB |
| The SDK tolerates 60 s of silence instead of 4 | 4 | 13.5 MB |
| The same, and it defers hedges by 6 s instead of 1.2 | 2 | 11.6 MB |
| The SDK runs 4 fetches at once instead of 24 | 4 | 11.9 MB |
| The SDK hedges only after 15 s of silence | 3 | 14.8 MB |
| The gateway allows 30 s for 16 KiB instead of 5 | 2 | 9.5 MB |
| The last two together | 3 | 9.6 MB |
| That gateway, and plain `fetch` without a timeout | 0 | 9.4 MB |

**Cause.** The last row sends each request once, so the extra bytes are TCP's own, presumably retransmissions after the round trip has jumped from nothing to 4 s. Single connections then stall.
The gateway ends a response after 5 s of that, and without this limit the fetch's own timeout of 10 s without progress ends some.

**State.** The gateway now lets all writes of a response exceed their deadlines by 5 s in total, so a slow reader holds its buffer only that much longer. `TestResponseSurvivesRetransmissionBehindDeepQueue` passes.
The shaped link was not measured again. With a limit of 30 s, 2 fetches still failed, so the client's part stays open. The result is an error, never a wrong block.
