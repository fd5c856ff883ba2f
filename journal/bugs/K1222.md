# K1222: A router that lacked a metro dropped that metro's turns

**Status:** fixed

**Rank:** 1

**Found by:** an independent model-run test of release 0.9.0

**Symptom:** A turn was `completed` and had no items. A delete gave 200 and left its text.

**Cause:** The lookup answered 404 for a metro that its configuration lacked, and callers took that for a deleted response.

**Fix:** Such a lookup gives 503, for requests, conversations, files and batches. It gives 404 only if a complete registry's forwarding table lacks the metro.

**Test:** `tests/simulator/test_conversation_jobs.py::test_router_that_lacks_a_metro_takes_no_turn_for_absent`

**Cost:** A fleet without a forwarding table answers 503 for the IDs of a removed metro.
