# F83: four dead referrals stopped a page for 5 minutes

It was known from `browser-transport.md`.

**Cause.** The limit on failed handshakes, and the penalty of their referrers, also applied to a client that had no other way to fetch.

**Fix.** While no peer serves content, the client continues with one handshake at a time, after a backoff of 0.5 to 8 s. It asks the referrer with the oldest penalty, and prefers nodes whose handshake has not failed. A session whose last reply failed verification is replaced, so three such nodes cannot keep all sessions. At first such a node was dialed again at once and counted twice, which failed "forgers alone yield no result"; it now waits 30 s.

**Cost.** Chrome delays handshakes more after each failure, so a long outage can slow the first ones after it.

**Tests.** "a client with only WebTransport keeps dialing after dead referrals" and "nodes whose replies cannot be verified do not keep all sessions". Both replace the browser's sessions with mocks.
