# K1506: a forwarded large prompt got 503 whatever its deadline

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** On a link with 1% loss, most prompts of 400 KB got 503 after 0.8 s.

**Cause:** The forwarder's timeout allowed no time for the transfer.

**Fix:** It allows for 50 KB/s, as far as the client's own deadline does.

**Test:** `tests/router/test_targets.py`
