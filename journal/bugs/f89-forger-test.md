# F89: "one honest entry node among forgers" failed once

It failed once at a3d598d. The cause of that run is not known, and 120 runs of today's code on busy cores all passed. Three ways to fail were found, and all are closed.

| Way | Evidence | Change |
| --- | --- | --- |
| The test requires a rejected reply, but an honest node that answers first can serve all calls | Over WebTransport the count ranged from 2 to 43 in 60 runs | The page holds requests to the honest node until a reply has been rejected, so every run starts with the forgers. The assertions are unchanged |
| A referrer whose nodes seemed far, as they do when load varies the round trips, passed its turn on. If the last referrer had no usable node, as a banned forger has none, nothing was dialed | Mocked sessions on busy cores timed out; "a far node is dialed if the other referrers have none" | The far node is dialed if the others yield none |
| One failed handshake kept the only honest referrer from being asked for 5 minutes | A unit test with mocked sessions | See `f83-webtransport-pause.md` |

The changed test passed 30 times on each transport.

**Cost.** None.
