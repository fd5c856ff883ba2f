# K2616: A stream that is cancelled after its entry router is killed is billed no output

**Status:** open

**Rank:** 2

**Issue:** A stream is billed no output tokens if it is cancelled after its entry router is killed and before the standby has continued it

**Workaround:** Run a second router in the entry metro, so that the standby continues the stream at once

**Found by:** an independent model-run test

**Symptom:** Ten clients each received one unbroken stream that ended with `request_cancelled`. Of 1,635 delivered output tokens, 0 were billed, against BIL2 and BIL3. The prompts were billed. With the cancel after the continuation, 5,332 of 5,332 were billed. Release 0.9.0 also bills no output, but its stream breaks.

**Cause:** A router sends a receipt only when a stream ends (`_serve_stream` in `router/api/endpoints.py`), so the killed router sent none. The continuation of a cancelled request has no tokens to count. This is a larger case of [K130](K130.md), which covers only a crash just after a reply.

**Test:** `tests/simulator/test_pending_receipts.py::test_stream_that_is_cancelled_after_its_entry_router_is_killed_is_billed`, an expected failure. The simulator has no standby, so the test requests the replay itself.

**Failed attempts:** None.
