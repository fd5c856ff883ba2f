# K413: Streams at healthy routers failed when only their owner lost the journal

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** 12 of 12 streams of adopted requests ended with `journal_unavailable`, at the entry and at the adopter itself.

**Cause:** The old owner failed its readers, and the relaying routers passed that on.

**Fix:** A router whose own session is certain, or one of another metro, asks again by ID.

**Test:** `tests/simulator/test_isolated_owner.py::test_stream_at_another_router_continues_at_the_adopter`

**Cost:** If the whole metro lacks its journal, a forwarded call's error comes at least 12 s later.

**Failed attempts:** None.
