# F251: a burst of headers on a slow link fell back to HTTPS

**Found by:** an independent, model-run test of the clients.

**Symptom.** With entry URLs in the file, working UDP and 128 kbit/s, 131 to 214 of 300 concurrent headers failed, and the client opened thousands of connections.

**Cause.** Only a datagram of full size showed that UDP works, and the replies were shorter. The waiting fetches fell back, and HTTPS has [no window](f253-slow-link-without-udp.md).

**Fix.** A header that succeeds over UDP while headers fill the link counts for the other headers. Blocks still need a full datagram, because a path may drop those.
That left 2 failures in 1,600, of fetches that had got only referrals. The single restart of a timeout now applies if the link was full since the last answer, and not only without any. Then 0 of 3,200 failed, with no connection.

**Cost.** During such a burst, a header whose reply the path drops does not fall back, and a fetch of a missing piece can take 20 s to fail.

**Test.** `TestHeadersThatFillASlowLinkStayOnUDP`. The wider restart has no test of its own.
