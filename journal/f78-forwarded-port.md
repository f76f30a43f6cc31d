# F78: a port in X-Forwarded-For merged all clients

**Found by:** An independent, model-run test of situations from public bug reports.

**Symptom.** 386 of 600 clients got status 429 for their first request.

**Cause.** Only a bare address was parsed.

**Fix.** An entry may have a port or brackets.

**Cost and limits.** Still open, and found by reading: a CDN that replaces the bodies of 404 and 504 removes their evidence.

**Test:** `limits_test.go` in `internal/gateway`; `TestCheckpointSurvivesProxyThatReplacesErrorBodies` is expected to fail.
