# F67: a powered-off LAN host blocked the socket

**Found by:** An independent, model-run test of situations from public bug reports.

**Symptom.** Fetches had a p99 of 3 to 6 s.

**Cause.** Linux charges datagrams that wait for ARP to their socket, whose send buffer filled.

**Fix.** While over 64 KiB are queued, a host that has left 16 writes unanswered for 0.5 s gets only 1 write in 128. Treating a full buffer as loss was rejected, because it also drops datagrams to live hosts.

**Cost and limits.** A burst can still fill the buffer within the first 0.5 s of silence.

**Test:** `TestSilentHostCannotFillTheSendBuffer`.
