# F89: "one honest entry node among forgers" failed once

It failed once at a3d598d. The cause of that run is not known, and 120 runs of today's code on busy cores all passed. Reading gave two ways to fail, and both are closed.

| Way | Evidence | Change |
| --- | --- | --- |
| The test requires a rejected reply, but an honest node that answers first can serve all calls | Over WebTransport the count ranged from 2 to 43 in 60 runs | The page holds requests to the honest node until a reply has been rejected, so every run starts with the forgers. The assertions are unchanged |
| One failed handshake kept the only honest referrer from being asked for 5 minutes | A unit test with mocked sessions | See `f83-webtransport-pause.md` |

The changed test passed 30 times on each transport.
