# K555: A TLS reply that arrived whole can count as undelivered

**Severity:** minor

**Issue:** With the router's own TLS, a reply of about 40 KB or more can count as undelivered if its client reads it and closes at once, mostly on a busy router. Until it is fetched or expires, its `store: false` text is then kept, and such a call without a stream is not billed

**Workaround:** Reuse connections, or terminate TLS at the load balancer

**Status:** open

**Found by:** an independent model-run test. The fix of [K550](K550.md) caused it.

**Symptom:** curl received whole `store: false` replies of 40 to 100 KB over TLS. After 72 s their text was still served, and those without a stream had no usage record.
With the router paused for 30 ms in every 40, that was 9 of 250 replies, against 0 of 252 before that fix. Without pauses it was 1 of 400.

**Cause:** `finish_response` waits for room in the kernel's send buffer, even if the kernel already has the whole reply. If the client reads it and closes before the handler resumes, no complete receipt is sent.

**Fix:** None. The fix of K550 stays, because that bug lost data.

**Test:** `tests/known_issues/test_tls_receipt.py`

**Cost:** None.

**Failed attempts:** By reasoning only: ignoring a close during that wait would count an unread end as delivered, and omitting the wait with keep-alive would bring back [K522](K522.md).
