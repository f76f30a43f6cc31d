# F81: another protocol version got no error

**Found by:** A model-run review of the code.

**Symptom.** Such requests were only counted as malformed.

**Cause.** Nothing read the version of an unknown datagram type.

**Fix.** A node logs the address and version, at most once in 15 s. A failed crawl names its own version.

**Cost and limits.** The sender still gets no reply, since no format is common to all versions.

**Test:** `TestRequestOfAnotherProtocolVersionIsLoggedOnce`.
