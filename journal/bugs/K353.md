# K353: A throttled GPU accepted other tenants' requests at its former speed

**Issue:** A throttled GPU starts a new tenant's request late, about once in 25 s

**Workaround:** Keep a first-token timeout

**Details:** A throttled GPU that at most three tenants have shown to be slow accepts another tenant's request at its former speed, about once in 25 s, and starts it late.

**Status:** partly fixed. Each further tenant's first request, and one after each 25 s without a sample, is still accepted and late.
That is an expected failure in `tests/node/test_learning.py::test_throttled_gpu_refuses_the_first_request_of_another_tenant`.

**Rank:** 3

**Found by:** an independent model-run test. The fix of [K179](K179.md) caused it.

**Symptom:** At a quarter of its speed, a GPU accepted 6 of 20 requests of a second tenant and started them over 1 s late.

**Cause:** A tenant gets the baseline speed until it has had a slow prefill. That was recorded only when its request had finished, and never after a cancel.

**Fix:** The end of the prefill records it, by a first token or a cancel, if it was slow even for a prompt with no cached tokens.

**Test:** `tests/node/test_learning.py::test_slowdown_applies_before_the_tenants_slow_request_has_finished`

**Cost:** None measured.

**Failed attempts:** A prototype took slow decoding beside a slow prefill as the GPU's own slowdown. The expected failure then passed. But a tenant with a large grammar causes both, and another tenant then got an offer from the idle GPU in 2 of 20 tries, against 20.
That is [K179](K179.md) again, so it was not kept. Only a probe request of the agent's own could tell the two apart. It would need a slot and power, and was not built.
