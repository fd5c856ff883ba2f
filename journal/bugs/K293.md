# K293: A throttled refusal waited 1 s

**Status:** fixed

**Found by:** a model-run comparison of the manual with the promises

**Symptom:** Beyond a tenant's budget for refusals, its 429 came after P4's 800 ms.

**Cause:** The delay that slows a client without backoff was 1 s.

**Fix:** It is 0.75 s. An earlier wait for a turn to parse the body is not deducted.

**Test:** `tests/api/test_gate.py::test_throttled_busy_reply_is_due_within_800_ms`

**Cost:** A flood on very many connections can get a third more refusals a second. That was not measured.

**Failed attempts:** None.
