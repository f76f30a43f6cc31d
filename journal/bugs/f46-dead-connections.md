# F46 (sources, signers): A dead HTTP/2 connection stopped publishing for 16 minutes

Found by an independent, model-run test of the running programs.

- **Cause.** A timeout reset only the stream.
- **Fix.** Connections are pinged after 10 s of silence, and a poll's first attempt times out after 10 s.
- **Cost.** The pings.
- **Tests.** TestSilentHTTP2ConnectionIsClosed, TestPollAbandonsDeadConnectionEarly.
