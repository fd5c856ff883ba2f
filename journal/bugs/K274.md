# K274: an answer that Ollama aborts for a repeated token is free, and counts against its home

**Status:** open

**Found by:** an independent model-run test, by reading; shown in the simulator only

**Symptom:** A stream that ends in more than 30 equal tokens delivers its text and is billed nothing. If another home then completes the request, the first home
gets a fault, and repeated faults stop its flex work.

**Cause:** The abort is reported as a refusal ([K153](K153.md)), although it depends on the sample. It is the cause of [K266](K266.md) and [K267](K267.md), without a schema.

**Fix:** None.

**Test:** `tests/known_issues/test_late_refusals.py` (expected failures)

**Cost:** None.

**Failed attempts:** None was run. Reporting it as `invalid_output` was rejected: a broken GPU can also repeat one token, and would then fail and bill ordinary
streams without losing rank.
