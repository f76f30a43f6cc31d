# F38: the SDK banned relays for frames that it could not decode

Found by an independent, model-run test; see `f38-relays-banned-for-foreign-bytes.md`.

**Cause.** A segment that did not decompress to its stated size counted as forgery. Gateways of earlier releases pass on frames that only Go's decoder accepts.

**Fix.** Such a reply is rejected, counted and not asked for again in that fetch, without a ban. The manifest's own sizes are checked by the same rules in Go, so they still prove forgery.

**Cost.** A forger that sends undecodable bytes is only demoted. Three shared segment vectors are forgeries in Go and not in the SDK.

**Test.** "a relay is not banned for a frame that only another decoder accepts".
