# F65: a slow CPU timed out concurrent SDK fetches

Found by an independent, model-run test. With tenfold CPU throttling, 18 to 24 of 24 fetches failed, after 103 to 116 MB for 21 MB of blocks.

**Cause.** A response is not read while segments are verified. That time counted as the peer's silence and toward the timeout.

**Fix.** While a segment is verified, the live peers of its fetch, and of the fetches that can wait behind it, are not judged. Its duration is then added to their deadlines and timeouts. Restarting the timeout at each segment was rejected, because a peer could trickle up to 2,048 tiny ones. The same run now has no failure and receives 21.4 MB.

**Cost.** A peer that stalls is replaced only when earlier fetches pause their verification.

**Test.** "on a slow CPU, concurrent fetches are neither hedged nor timed out while they verify".
