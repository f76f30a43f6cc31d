# F78: a port in X-Forwarded-For merged all clients

**Found by:** An independent, model-run test of situations from public bug reports.

**Symptom.** 386 of 600 clients got status 429 for their first request.

**Cause.** Only a bare address was parsed.

**Fix.** An entry may have a port or brackets.

**Cost and limits.** Found by reading: a CDN that replaces the bodies of 404 and 504 removed their evidence. After such a page, a client now repeats the request with the nonce `wrapped`, and the gateway sends the same body under status 203. Changing the statuses for all would break released clients. It costs a second request, and a browser sees the error page's status only if that page allows its origin. No real CDN was tested.

**Test:** `limits_test.go` in `internal/node/gateway`, `TestErrorStatusIsWrappedOnRequest`, `TestReplyPassesProxyThatReplacesErrorBodies`, and "an absence proof passes a proxy that replaces the bodies of errors".
