# F18: A head from before an outage was signed as current

Found by an independent, model-run test of the running programs.

- **Cause.** The extent's cache lifetime began with the reply.
- **Fix.** It begins with the request.
- **Cost.** None known.
- **Tests.** TestDelayedExtentIsNotCached.
